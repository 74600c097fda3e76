package bulk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// Backups and exports hold the tenants' data, so only their owner can read them.
const (
	DirectoryMode = 0o700
	FileMode      = 0o600
)

// LockDirectory creates the directory if needed, and holds an exclusive lock on it until the result is closed.
func LockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, DirectoryMode); err != nil {
		return nil, err
	}
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot lock %s, which another backup or export may be writing to: %w", path, err), lock.Close())
	}
	return lock, nil
}

// SyncPath makes a file's content, or a directory's entries, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
