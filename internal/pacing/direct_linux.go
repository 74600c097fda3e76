package pacing

import (
	"errors"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// directAlignment is a multiple of what O_DIRECT requires of offsets, lengths and addresses.
const directAlignment = 4096

// directFile writes whole blocks with O_DIRECT and O_DSYNC, so they are durable when WriteAt returns, exactly
// as after fdatasync. Everything else uses the page cache, whose copy of a block the kernel drops at such a
// write. See journal/raft-log.md.
type directFile struct {
	vfs.File
	direct *os.File
	// isSynced is false if the file may hold data that is not durable, also from an earlier process.
	isSynced bool
}

// addDirectWrites owns file, which is open at path.
func addDirectWrites(file vfs.File, path string) (vfs.File, error) {
	direct, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
	switch {
	case errors.Is(err, unix.EINVAL): // The file system has no O_DIRECT.
		return file, nil
	case err != nil:
		return nil, errors.Join(err, file.Close())
	}
	return &directFile{File: file, direct: direct}, nil
}

func (f *directFile) Write(data []byte) (int, error) {
	f.isSynced = false
	return f.File.Write(data)
}

func (f *directFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 || len(data)%directAlignment != 0 || offset%directAlignment != 0 {
		f.isSynced = false
		return f.File.WriteAt(data, offset)
	}
	// After a short write, the next one reports the cause.
	for rest := alignAddress(data); len(rest) > 0; {
		position := offset + int64(len(data)-len(rest))
		count, err := runSync("pwrite", unix.SYS_PWRITE64, f.direct.Fd(), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(position))
		if err != nil {
			f.isSynced = false
			return len(data) - len(rest), &os.PathError{Op: "write", Path: f.direct.Name(), Err: err}
		}
		rest = rest[count:]
	}
	return len(data), nil
}

// alignAddress copies data only if it must. Go aligns every allocation above 32 KiB.
func alignAddress(data []byte) []byte {
	if uintptr(unsafe.Pointer(&data[0]))%directAlignment == 0 {
		return data
	}
	buffer := make([]byte, len(data)+directAlignment)
	start := -uintptr(unsafe.Pointer(&buffer[0])) % directAlignment
	return append(buffer[start:start], data...)
}

func (f *directFile) SyncData() (err error) {
	if !f.isSynced {
		err = f.File.SyncData()
		f.isSynced = err == nil
	}
	return err
}

func (f *directFile) Close() error { return errors.Join(f.direct.Close(), f.File.Close()) }
