package sim

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileSystem implements vfs.FS in memory, and knows what a power loss could take away.
//
// vfs.MemFS does not fit: its CrashClone draws random numbers in map order, and makes
// everything that survives durable, so it cannot model a kill that a power loss follows.
type fileSystem struct {
	// The hooks are set before the first use. They are called without mutex, and also by Pebble's goroutines.
	runSync  func(name string, makeDurable func()) error
	getUsage func() vfs.DiskUsage

	mutex sync.Mutex
	root  *inode
}

func newFileSystem() *fileSystem { return &fileSystem{root: newDirectory()} }

// fork returns an independent copy, in which the same writes are unsynced.
func (f *fileSystem) fork() *fileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &fileSystem{root: f.root.clone(map[*inode]*inode{})}
}

// findParent requires mutex.
func (f *fileSystem) findParent(name string) (parent *inode, base string, err error) {
	directory, base := path.Split(path.Clean("/" + name))
	parent = f.root
	for part := range strings.FieldsFuncSeq(directory, isSeparator) {
		if parent = parent.children[part]; parent == nil || !parent.isDirectory() {
			return nil, "", newNotExistError(name)
		}
	}
	return parent, base, nil
}

func isSeparator(character rune) bool { return character == '/' }

func newNotExistError(name string) error {
	return &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
}

// findInode requires mutex.
func (f *fileSystem) findInode(name string) (*inode, error) {
	parent, base, err := f.findParent(name)
	switch {
	case err != nil || base == "":
		return parent, err
	case parent.children[base] == nil:
		return nil, newNotExistError(name)
	}
	return parent.children[base], nil
}

// setEntry requires mutex. A nil target removes the entry.
func (f *fileSystem) setEntry(name string, target *inode) error {
	parent, base, err := f.findParent(name)
	switch {
	case err != nil:
	case target == nil:
		delete(parent.children, base)
	default:
		parent.children[base] = target
	}
	return err
}

func (f *fileSystem) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	created := &inode{}
	if err := f.setEntry(name, created); err != nil {
		return nil, err
	}
	return &file{fileSystem: f, inode: created, name: name}, nil
}

func (f *fileSystem) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found, err := f.findInode(name)
	if err != nil {
		return nil, err
	}
	return &file{fileSystem: f, inode: found, name: name}, nil
}

func (f *fileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := f.Open(name); err == nil {
		return opened, nil
	}
	return f.Create(name, category)
}

func (f *fileSystem) OpenDir(name string) (vfs.File, error) { return f.Open(name) }

func (f *fileSystem) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.Open(newName)
}

// relink gives oldName's inode the name newName unless that is empty, and removes oldName unless keepsOld.
func (f *fileSystem) relink(oldName, newName string, keepsOld bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found, err := f.findInode(oldName)
	if err == nil && newName != "" {
		err = f.setEntry(newName, found)
	}
	if err == nil && !keepsOld {
		err = f.setEntry(oldName, nil)
	}
	return err
}

func (f *fileSystem) Link(oldName, newName string) error   { return f.relink(oldName, newName, true) }
func (f *fileSystem) Rename(oldName, newName string) error { return f.relink(oldName, newName, false) }
func (f *fileSystem) Remove(name string) error             { return f.relink(name, "", false) }

func (f *fileSystem) RemoveAll(name string) error {
	_ = f.Remove(name) // The only error is that name does not exist.
	return nil
}

func (f *fileSystem) MkdirAll(name string, _ fs.FileMode) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	parent := f.root
	for part := range strings.FieldsFuncSeq(name, isSeparator) {
		if parent.children[part] == nil {
			parent.children[part] = newDirectory()
		}
		parent = parent.children[part]
	}
	return nil
}

// Lock excludes nothing, because each process has a fork of its own.
func (f *fileSystem) Lock(name string) (io.Closer, error) {
	return f.Create(name, vfs.WriteCategoryUnspecified)
}

func (f *fileSystem) List(name string) ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found, err := f.findInode(name)
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(found.children)), nil
}

func (f *fileSystem) Stat(name string) (vfs.FileInfo, error) {
	opened, err := f.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (f *fileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) { return f.getUsage(), nil }
func (*fileSystem) PathBase(name string) string                  { return path.Base(name) }
func (*fileSystem) PathJoin(elements ...string) string           { return path.Join(elements...) }
func (*fileSystem) PathDir(name string) string                   { return path.Dir(name) }
func (*fileSystem) Unwrap() vfs.FS                               { return nil }
