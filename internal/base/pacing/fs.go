package pacing

import "github.com/cockroachdb/pebble/v2/vfs"

// NewFS returns the operating system's file system, with syncs and removals that let other goroutines run.
// On Linux, a file from OpenReadWrite without a category makes large writes past the page cache, and has one writer at a time.
func NewFS() vfs.FS { return yieldingFS{vfs.Default} }

type yieldingFS struct{ vfs.FS }

func (fs yieldingFS) Unwrap() vfs.FS { return fs.FS }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

func (fs yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.Create(name, category))
}

func (fs yieldingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil || category != vfs.WriteCategoryUnspecified {
		return wrapFile(file, err)
	}
	return addDirectWrites(yieldingFile{file}, name)
}

func (fs yieldingFS) OpenDir(name string) (vfs.File, error) { return wrapFile(fs.FS.OpenDir(name)) }
