package sim

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorBytes is the unit that a power loss keeps or loses as a whole.
const sectorBytes = 512

// inode is a file or a directory. fileSystem.mutex guards it.
type inode struct {
	// children is nil in a file. syncedChildren is its value at the last sync.
	children, syncedChildren map[string]*inode

	data []byte
	// isShared says that a fork also uses the array of data.
	isShared     bool
	syncedLength int
	// overwrites holds what unsynced writes have replaced, oldest first.
	overwrites []overwrite
	// undoBuffer backs overwrites, and is reused after a sync.
	undoBuffer []byte
}

type overwrite struct {
	offset   int
	previous []byte
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, syncedChildren: map[string]*inode{}}
}

func (n *inode) isDirectory() bool { return n.children != nil }

// clone records each copy in clones, so that hard links remain links.
func (n *inode) clone(clones map[*inode]*inode) *inode {
	if clones[n] != nil {
		return clones[n]
	}
	n.isShared, n.undoBuffer = true, nil
	cloned := &inode{
		children: maps.Clone(n.children), syncedChildren: maps.Clone(n.syncedChildren),
		data: n.data, isShared: true, syncedLength: n.syncedLength, overwrites: slices.Clone(n.overwrites),
	}
	clones[n] = cloned
	for _, children := range []map[string]*inode{cloned.children, cloned.syncedChildren} {
		for name, child := range children {
			children[name] = child.clone(clones)
		}
	}
	return cloned
}

func (n *inode) unshare() {
	if n.isShared {
		n.data, n.isShared = slices.Clone(n.data), false
	}
}

func (n *inode) write(data []byte, offset int) {
	n.unshare()
	end := offset + len(data)
	if offset < n.syncedLength {
		start := len(n.undoBuffer)
		n.undoBuffer = append(n.undoBuffer, n.data[offset:min(end, n.syncedLength)]...)
		n.overwrites = append(n.overwrites, overwrite{offset, n.undoBuffer[start:]})
	}
	if end > len(n.data) {
		n.data = append(n.data, make([]byte, end-len(n.data))...)
	}
	copy(n.data[offset:], data)
}

func (n *inode) sync() {
	n.syncedChildren, n.syncedLength = maps.Clone(n.children), len(n.data)
	n.overwrites, n.undoBuffer = n.overwrites[:0], n.undoBuffer[:0]
}

// loseUnsynced loses each unsynced sector, and the unsynced changes of each directory, with probability lossRate.
// The draws depend only on seed and name, so the files that Pebble deletes in the background do not shift them.
func (n *inode) loseUnsynced(name string, seed uint64, lossRate float64) {
	random := rand.New(rand.NewPCG(seed, xxhash.Sum64String(name)))
	isLost := func() bool { return random.Float64() < lossRate }
	if isLost() {
		n.children, n.data = n.syncedChildren, n.data[:n.syncedLength]
	}
	for _, childName := range slices.Sorted(maps.Keys(n.children)) {
		n.children[childName].loseUnsynced(name+"/"+childName, seed, lossRate)
	}
	// Zeros are what an appended sector held before.
	for _, lost := range slices.Backward(append(n.overwrites, overwrite{n.syncedLength, make([]byte, len(n.data)-n.syncedLength)})) {
		for offset, rest := lost.offset, lost.previous; len(rest) > 0; {
			length := min(len(rest), sectorBytes-offset%sectorBytes)
			if isLost() {
				n.unshare()
				copy(n.data[offset:], rest[:length])
			}
			offset, rest = offset+length, rest[length:]
		}
	}
	n.sync()
}

// file implements vfs.File.
type file struct {
	fileSystem *fileSystem
	inode      *inode
	name       string
	position   int64
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	count := copy(buffer, f.inode.data[min(int(offset), len(f.inode.data)):])
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	if f.position += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.inode.write(data, int(offset))
	return len(data), nil
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) Sync() error {
	return f.fileSystem.runSync(f.name, func() {
		f.fileSystem.mutex.Lock()
		defer f.fileSystem.mutex.Unlock()
		f.inode.sync()
	})
}

func (f *file) Stat() (vfs.FileInfo, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return fileInfo{name: path.Base(f.name), size: int64(len(f.inode.data)), isDirectory: f.inode.isDirectory()}, nil
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Close() error                   { return nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
