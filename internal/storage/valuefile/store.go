// Package valuefile keeps large values in files of the engine's directory, so that the engine holds only pointers.
//
// Most files are hard links to segments of the Raft log: a value stays where the log wrote it, and the engine's
// directory is complete without the log's. A Writer makes the other files, for Raft snapshots and for the cleaner.
// A file passes through these states:
//
//	held     pointers to it may still be committed, or the log still uses it
//	sealed   every pointer to it has been committed
//	retired  no new or recovered view of the engine has a pointer to it
//	free     no open view has one either, so it is deleted or becomes a segment again
//
// A file's contents are durable before a pointer to them is committed. Its name becomes durable with the
// pointer, because Pebble syncs the same directory before it records a new table.
//
// The package starts no goroutine and does all I/O through a vfs.FS, so it runs unchanged in the simulator.
package valuefile

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A linked segment has the log's sector headers. A packed file has only values.
const linkedSuffix, packedSuffix = ".vlog", ".vpack"

// ErrCorrupt marks a pointer whose file is missing or does not hold its value (S6).
var ErrCorrupt = errors.New("value file is corrupt")

// ID identifies a file. After a restart, that of a retired file may be used again.
type ID uint64

type file struct {
	id       ID
	size     int64
	isLinked bool
	// isRecyclable is set if this process's log has made the file and has closed it. Its inode then has no other name.
	isRecyclable atomic.Bool
	// holdCount rises from 0, at which the file is sealed, only in HoldEarlierLinks, which permits no pointer.
	holdCount       atomic.Int32
	referencedBytes atomic.Int64

	// Store.mutex guards these.
	handle       *handle
	retiredEpoch Epoch
	// narrowedPinCount is the number of pins that have this file in Pin.files.
	narrowedPinCount int
}

func (f *file) formatName() string {
	if f.isLinked {
		return fmt.Sprintf("%012d%s", f.id, linkedSuffix)
	}
	return fmt.Sprintf("%012d%s", f.id, packedSuffix)
}

// Config holds a Store's dependencies and settings.
type Config struct {
	FS vfs.FS
	// A Writer's unfinished file is in StagingDirectory, which the caller empties before Open.
	Directory, StagingDirectory string
	MaxOpenFiles                int
}

// Store is safe for concurrent use.
type Store struct {
	config          Config
	hasEarlierLinks bool
	lastID          atomic.Uint64
	size            atomic.Int64
	// candidateBytes counts since the last NewSegment. candidatePercent is the moving average of its share of a segment.
	candidateBytes, candidatePercent atomic.Int64
	inventory                        inventory

	mutex sync.Mutex // not held during I/O
	// files holds all but the free ones.
	files map[ID]*file
	// retired is in ascending order of retiredEpoch. opened is in the order of eviction.
	retired, free, opened []*file
	epoch                 Epoch
	pinCounts             map[Epoch]int
}

// Open finds the files in config.Directory. All of them are sealed until HoldEarlierLinks.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, files: map[ID]*file{}, pinCounts: map[Epoch]int{}}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		suffix := path.Ext(name)
		id, _ := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		found := &file{id: ID(id), isLinked: suffix == linkedSuffix}
		if name != found.formatName() {
			continue
		}
		info, err := config.FS.Stat(s.getPath(found))
		if err != nil {
			return nil, err
		}
		found.size = info.Size()
		s.addFile(found)
		s.hasEarlierLinks = s.hasEarlierLinks || found.isLinked
		s.lastID.Store(max(s.lastID.Load(), id))
	}
	return s, nil
}

// Close closes the open files. No read may be in progress.
func (s *Store) Close() (err error) {
	for _, opened := range slices.Clone(s.opened) {
		err = errors.Join(err, s.closeFile(opened))
	}
	return err
}

// Size returns the total size of the files, including those that the log still shares.
func (s *Store) Size() int64 { return s.size.Load() }

func (s *Store) getPath(f *file) string {
	return s.config.FS.PathJoin(s.config.Directory, f.formatName())
}

// newHeldFile returns a file with one hold, which the caller adds once it is in the directory.
func (s *Store) newHeldFile(isLinked bool) *file {
	created := &file{id: ID(s.lastID.Add(1)), isLinked: isLinked}
	created.holdCount.Store(1)
	return created
}

func (s *Store) addFile(added *file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[added.id] = added
	s.size.Add(added.size)
}

// SealedFile describes a file to which no pointer will be added.
type SealedFile struct {
	ID ID
	// ReferencedBytes counts the values that got a pointer since Open, deleted or not.
	Size, ReferencedBytes int64
}

// ListSealed returns the sealed files in ID order.
func (s *Store) ListSealed() (sealed []SealedFile) {
	s.mutex.Lock()
	for _, f := range s.files {
		// safeguard: cleaner-skips-held-files
		if f.holdCount.Load() == 0 && f.retiredEpoch == 0 {
			sealed = append(sealed, SealedFile{f.id, f.size, f.referencedBytes.Load()})
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(sealed, func(a, b SealedFile) int { return cmp.Compare(a.ID, b.ID) })
	return sealed
}

// FileReferences keeps files from being sealed while pointers to them are uncommitted. It is for one goroutine.
type FileReferences struct{ files []*file }

// Release is called once the pointers are committed or discarded.
func (r *FileReferences) Release() {
	for _, held := range r.files {
		held.holdCount.Add(-1)
	}
	r.files = slices.Delete(r.files, 0, len(r.files))
}
