package bootmemory

import (
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// CreateDirectory returns this user's directory for the records of the present boot.
// Its parent is shared with other users, who must not be able to forge a record.
func CreateDirectory() (string, error) {
	prefix, err := getDirectoryPrefix()
	if err != nil {
		return "", err
	}
	path := prefix + strconv.Itoa(os.Geteuid())
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	info, err := os.Lstat(path)
	if err == nil && (!info.IsDir() || info.Mode().Perm() != 0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s must be a directory with mode 0700 that belongs to user %d", path, os.Geteuid())
	}
	return path, err
}
