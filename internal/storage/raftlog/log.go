// Package raftlog is a node's durable Raft log, shared by all of its replicas.
//
// Mutators encode records into one buffer. Sync writes the buffer as a frame at
// the end of the active segment file, with one sync for all groups, while
// mutators fill the next buffer. An index in memory locates each entry.
// Truncate copies what is still needed out of the oldest segments, and recycles
// their files. Open replays the segments that the manifest lists.
//
// The package starts no goroutine, does all I/O through a vfs.FS, and holds no
// mutex during I/O, so it runs unchanged in the simulator.
package raftlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// DefaultSegmentBytes is the default of Options.SegmentBytes.
const DefaultSegmentBytes = 16 << 20

// maxReusedBufferBytes bounds the memory that a burst leaves in each of the two frame buffers.
// A larger buffer is reused until it is maxBufferSlack times the size of its frame.
const maxReusedBufferBytes, maxBufferSlack = 4 << 20, 16

var (
	// ErrCorrupt marks damage to data that a Sync had made durable (S6).
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("raft log is closed")
)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// GroupID identifies the log of one replica.
type GroupID struct {
	Shard   keyspace.ShardID
	Replica keyspace.ReplicaID
}

func compareGroupIDs(left, right GroupID) int {
	return cmp.Or(cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.Replica, right.Replica))
}

// Sequence numbers the writes of Sync, from 1. A number is used again only if a crash lost its write.
type Sequence uint64

// HardState is the durable state of a Raft replica, apart from its entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Options configures a Log. The zero value is valid.
type Options struct {
	// FS defaults to vfs.Default.
	FS vfs.FS
	// SegmentBytes is the size of a segment file, rounded up to 4 KiB. A larger write gets a larger file.
	SegmentBytes int64
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// ValueFiles, if set, may link segments, and returns their files once it no longer needs them.
	ValueFiles *valuefile.Store
	// Abort, if set, receives the error of a failed read of entries, on which the Raft library would panic. It may end the process.
	Abort func(error)
}

// Log is safe for concurrent use, except that calls of Sync, PrepareSpare, Truncate and Close
// must not overlap. After an I/O error or a checksum mismatch, those four only
// return that error.
type Log struct {
	fs              vfs.FS
	directory       string
	maxSegmentBytes int64
	valueFiles      *valuefile.Store
	abort           func(error)

	syncedSequence atomic.Uint64 // syncedSequence < pending.sequence
	syncedPosition atomic.Int64  // everything below can be read from the segments
	size           atomic.Int64

	// Only the caller of Sync, Truncate and Close uses these.
	segmentBytes  int64 // segmentBytes <= maxSegmentBytes
	directoryLock io.Closer
	manifestFile  vfs.File
	spares        []*segment // files for the next segments, numbered consecutively after the active segment
	freeBuffer    []byte
	truncateCount int // calls of Truncate since the last segment switch

	mutex         sync.Mutex // acquired after Group.mutex, never before
	segments      []*segment // oldest first, the last is active; changed only by the caller of Sync, Truncate and Close
	groups        map[GroupID]*Group
	metadata      []byte
	pending       frame
	needsSync     bool     // pending holds more than changes of Commit
	releaseGroups []*Group // groups that released entries which were not synced yet
	// unsyncedSpares were added since the last SyncSpares began.
	unsyncedSpares []*segment
	err            error
}

// CheckExists returns an error if Open would create a new log in directory.
func CheckExists(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, manifestName)); err != nil {
		return fmt.Errorf("raft log in %s: %s is missing: %w", directory, manifestName, err)
	}
	return nil
}

// Open opens the log in directory, or creates it. The error wraps ErrCorrupt if
// anything is damaged or missing other than part of the last write.
func Open(directory string, options Options) (*Log, error) {
	if options.SegmentBytes < 0 {
		return nil, fmt.Errorf("raft log SegmentBytes is %d, must not be negative", options.SegmentBytes)
	}
	l := &Log{
		fs:              cmp.Or(options.FS, vfs.Default),
		directory:       directory,
		maxSegmentBytes: roundUp(cmp.Or(options.SegmentBytes, DefaultSegmentBytes), blockBytes),
		valueFiles:      options.ValueFiles,
		abort:           options.Abort,
		groups:          map[GroupID]*Group{},
	}
	l.SetSegmentDivisor(1)
	err := l.load(cmp.Or(options.Logger, slog.Default()))
	if err == nil {
		err = l.offerRecoveredValues()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log in %s: %w", directory, err), l.closeFiles())
	}
	return l, nil
}

// Close makes everything that is buffered durable, and closes the files.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.needsSync = len(l.pending.data) > 0
	l.mutex.Unlock()
	_, err := l.Sync()
	if err == nil {
		err = l.saveManifest(l.segments)
	}
	_ = l.recordError(ErrClosed)
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() (err error) {
	l.mutex.Lock()
	segments := slices.Concat(l.segments, l.spares)
	l.segments, l.spares = nil, nil
	l.mutex.Unlock()
	for _, segment := range segments {
		err = errors.Join(err, segment.releaseReference())
	}
	for _, closer := range []io.Closer{l.manifestFile, l.directoryLock} {
		if closer != nil {
			err = errors.Join(err, closer.Close())
		}
	}
	l.manifestFile, l.directoryLock = nil, nil
	return err
}

// recordError makes the first error permanent, and returns it.
func (l *Log) recordError(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil && err != nil {
		l.err = fmt.Errorf("raft log in %s: %w", l.directory, err)
	}
	return l.err
}

// ListGroups returns the IDs of all groups, in ascending order.
func (l *Log) ListGroups() []GroupID {
	l.mutex.Lock()
	ids := slices.Collect(maps.Keys(l.groups))
	l.mutex.Unlock()
	slices.SortFunc(ids, compareGroupIDs)
	return ids
}

// OpenGroup returns the group with the given ID. It creates an empty one if there is none.
func (l *Log) OpenGroup(id GroupID) *Group {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups[id] == nil {
		l.groups[id] = &Group{log: l, id: id}
	}
	return l.groups[id]
}

// HasGroup reports whether the group exists.
func (l *Log) HasGroup(id GroupID) bool { return l.findGroup(id) != nil }

func (l *Log) findGroup(id GroupID) *Group {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.groups[id]
}

// RemoveGroup deletes a group, if it exists, with the next Sync. Its *Group
// then reports all entries as compacted, and must not be mutated.
func (l *Log) RemoveGroup(id GroupID) {
	group := l.findGroup(id)
	if group == nil {
		return
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	if group.isRemoved {
		return
	}
	group.isRemoved = true
	group.discardPrefix(group.getLastIndex())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.groups, id)
	l.pending.appendRecord(recordHeader{kind: kindRemove, group: id}, nil, nil)
	l.needsSync = true
}

// SetMetadata replaces the node-wide record, and returns the Sequence that makes it durable.
func (l *Log) SetMetadata(data []byte) Sequence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.metadata = bytes.Clone(data)
	return l.bufferMetadata()
}

// bufferMetadata requires l.mutex.
func (l *Log) bufferMetadata() Sequence {
	l.pending.appendMetadata(l.metadata)
	l.needsSync = true
	return l.pending.sequence
}

// Metadata returns a copy of the node-wide record, which is empty in a new log.
func (l *Log) Metadata() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return bytes.Clone(l.metadata)
}

// SyncedSequence returns the highest durable Sequence. It takes no lock.
func (l *Log) SyncedSequence() Sequence { return Sequence(l.syncedSequence.Load()) }

// Size returns the total size of the segment files, spares included.
func (l *Log) Size() int64 { return l.size.Load() }

// GetSyncedPosition returns a position that grows by the bytes of each Sync.
func (l *Log) GetSyncedPosition() int64 { return l.syncedPosition.Load() }

// GetBufferedBytes returns the size of the records that await the next Sync.
func (l *Log) GetBufferedBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(len(l.pending.data))
}

// Sync makes all earlier mutations durable, and returns SyncedSequence. It does
// no I/O if there is none, or only changes of Commit.
func (l *Log) Sync() (Sequence, error) {
	l.mutex.Lock()
	if err := l.err; err != nil || !l.needsSync {
		l.mutex.Unlock()
		return l.SyncedSequence(), err
	}
	l.pending.pad()
	padded := l.pending
	l.pending = frame{sequence: padded.sequence + 1, start: padded.end, end: padded.end, data: l.freeBuffer}
	l.needsSync, l.freeBuffer = false, nil
	l.mutex.Unlock()

	if err := l.writeFrame(&padded); err != nil {
		return l.SyncedSequence(), l.recordError(err)
	}
	l.syncedPosition.Store(int64(padded.end))
	l.syncedSequence.Store(uint64(padded.sequence))
	if cap(padded.data) <= max(maxReusedBufferBytes, maxBufferSlack*len(padded.data)) {
		l.freeBuffer = padded.data[:0]
	}
	l.completeReleases()
	return padded.sequence, nil
}

func (l *Log) writeFrame(padded *frame) error {
	if last := len(l.segments) - 1; last < 0 || l.segments[last].usedBytes+int64(len(padded.data)) > l.getCapacityBytes(l.segments[last]) {
		if err := l.switchSegment(padded); err != nil {
			return err
		}
	}
	return l.segments[len(l.segments)-1].writeFrame(padded, l.getMaxPrewritingFrameBytes())
}

// completeReleases evicts the entries that were released before they were synced.
func (l *Log) completeReleases() {
	l.mutex.Lock()
	groups := l.releaseGroups
	l.releaseGroups = nil
	l.mutex.Unlock()
	for _, group := range groups {
		group.mutex.Lock()
		group.isReleaseQueued = false
		group.evictReleased()
		group.mutex.Unlock()
	}
}
