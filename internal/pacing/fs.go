package pacing

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFS returns the operating system's file system. Its syncs let other goroutines run, and it paces
// the writers of the storage engine's tables and blob files: flushes, compactions and snapshot imports.
func (p *Pacer) NewFS() vfs.FS { return pacedFS{FS: vfs.Default, pacer: p} }

type pacedFS struct {
	vfs.FS
	pacer *Pacer
}

func (fs pacedFS) Unwrap() vfs.FS { return fs.FS }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

func (fs pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := wrapFile(fs.FS.Create(name, category))
	if err != nil || (!strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".blob")) {
		return file, err
	}
	return pacedFile{File: file, pacer: fs.pacer}, nil
}

func (fs pacedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs pacedFS) OpenDir(name string) (vfs.File, error) { return wrapFile(fs.FS.OpenDir(name)) }

type pacedFile struct {
	vfs.File
	pacer *Pacer
}

func (f pacedFile) Write(data []byte) (int, error) {
	f.pacer.Pace()
	return f.File.Write(data)
}
