package pacing

import (
	"errors"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// directAlignment is a multiple of what O_DIRECT requires of offsets, lengths and addresses on most devices.
	directAlignment = 4096
	// Writes up to maxCachedWriteBytes gain little from O_DIRECT, and a follower that catches up
	// is served faster from the page cache. Go aligns every larger allocation.
	maxCachedWriteBytes = 32 << 10
)

// directFile makes large aligned writes with O_DIRECT and O_DSYNC, so they are durable when WriteAt returns, exactly
// as after fdatasync. Everything else uses the page cache, whose copy of a block the kernel drops at such a
// write. See journal/decisions/raft-log.md.
type directFile struct {
	vfs.File
	direct *os.File
	// alignment is what a write needs for an attempt with direct.
	alignment uintptr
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
	return &directFile{File: file, direct: direct, alignment: directAlignment}, nil
}

func (f *directFile) Write(data []byte) (int, error) {
	f.isSynced = false
	return f.File.Write(data)
}

func (f *directFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) <= maxCachedWriteBytes || (uintptr(len(data))|uintptr(offset)|uintptr(unsafe.Pointer(&data[0])))%f.alignment != 0 {
		return f.writeCached(data, offset)
	}
	// After a short write, the next one reports the cause.
	for rest := data; len(rest) > 0; {
		position := offset + int64(len(data)-len(rest))
		count, err := runSync("pwrite", unix.SYS_PWRITE64, f.direct.Fd(), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), uintptr(position))
		if errors.Is(err, unix.EINVAL) { // The device needs more alignment. statx reports that only since Linux 6.1, and not for every file system.
			return f.writeCached(data, offset)
		}
		if err != nil {
			f.isSynced = false
			return len(data) - len(rest), &os.PathError{Op: "write", Path: f.direct.Name(), Err: err}
		}
		rest = rest[count:]
	}
	return len(data), nil
}

func (f *directFile) writeCached(data []byte, offset int64) (int, error) {
	f.isSynced = false
	return f.File.WriteAt(data, offset)
}

func (f *directFile) SyncData() (err error) {
	if !f.isSynced {
		err = f.File.SyncData()
		f.isSynced = err == nil
	}
	return err
}

func (f *directFile) Close() error { return errors.Join(f.direct.Close(), f.File.Close()) }
