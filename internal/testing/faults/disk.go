package faults

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// waitForDisk precedes each sync.
func (i *Injector) waitForDisk() {
	time.Sleep(time.Duration(i.syncDelay.Load()))
	i.diskStall.wait(context.Background())
}

// WrapFS returns a file system whose file and directory syncs block during a disk stall.
func (i *Injector) WrapFS(fs vfs.FS) vfs.FS { return &stallingFS{FS: fs, injector: i} }

type stallingFS struct {
	vfs.FS
	injector *Injector
}

func (fs *stallingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &stallingFile{File: file, injector: fs.injector}, nil
}

func (fs *stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs *stallingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Open(name, options...))
}

func (fs *stallingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs *stallingFS) OpenDir(name string) (vfs.File, error) { return fs.wrapFile(fs.FS.OpenDir(name)) }

func (fs *stallingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs *stallingFS) Unwrap() vfs.FS { return fs.FS }

// stallingFile waits before a sync, so that a crash during the stall finds the data unsynced.
type stallingFile struct {
	vfs.File
	injector *Injector
}

func (f *stallingFile) Sync() error {
	f.injector.waitForDisk()
	return f.File.Sync()
}

func (f *stallingFile) SyncData() error {
	f.injector.waitForDisk()
	return f.File.SyncData()
}

func (f *stallingFile) SyncTo(length int64) (fullSync bool, err error) {
	f.injector.waitForDisk()
	return f.File.SyncTo(length)
}
