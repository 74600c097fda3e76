// Package diskspace divides the free space of a node's volume among its writers (S6).
//
// Each writer belongs to a Class, and stops at that class's floor. The floors descend, so the work that
// frees space still fits after all work that takes space has stopped.
package diskspace

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// SampleInterval is the time between two calls of Allocator.Sample.
	SampleInterval = 250 * time.Millisecond
	// An allocation counts copyCount times, for the log and for the engine, until pendingSampleCount samples have passed.
	copyCount, pendingSampleCount      = 2, 4
	minReserveBytes, maxReserveBytes   = 1 << 30, 16 << 30
	maxSegmentBytes, maxSegmentDivisor = 16 << 20, 16
)

// ErrNoSpace ends work that would pass the floor of its class.
var ErrNoSpace = errors.New("the disk has too little free space")

// Class is a kind of work. The log entries in flight that store no tenant's data have no class, and use what Cleanup leaves.
type Class int

const (
	// Optional work never makes the disk full: a new replica, or log that is kept for other nodes.
	Optional Class = iota
	// Replication keeps a voter current. Below its floor the node's followers are paused, and its leaders take no puts.
	Replication
	// Deletion is the deletes of clients. Each stores a tombstone, and frees nothing before the watermark has passed it.
	Deletion
	// Quorum is replication that the shard's majority needs, or that has neither puts nor deletes.
	Quorum
	// Cleanup copies live data in order to free garbage, and completes the writes in flight that a majority needs.
	Cleanup
)

// Usage is the state of a volume. It is zero if the file system has no capacity to report.
type Usage struct {
	AvailableBytes, TotalBytes uint64
}

// ReserveBytes returns the free space below which the disk is full: 1% of the volume, between 1 and 16 GiB,
// but no more than a quarter of the volume.
func (u Usage) ReserveBytes() uint64 {
	return min(max(u.TotalBytes/100, minReserveBytes), maxReserveBytes, u.TotalBytes/4)
}

// GetSegmentBytes returns the size of a log segment, which is also the floor of Cleanup, or 0 on a volume without a capacity.
// The log frees only whole segments, and takes the entries that a majority needs below all floors. So a few segments must fit below that of Deletion.
func (u Usage) GetSegmentBytes() uint64 { return min(u.ReserveBytes()/16, maxSegmentBytes) }

// GetSegmentDivisor returns the power of two by which the log divides its segments, so that two more fit above the floor of Cleanup.
// The log cannot stop at a floor: even an idle node syncs its peer record ten times a second.
func (u Usage) GetSegmentDivisor() int64 {
	divisor := uint64(1)
	for divisor < maxSegmentDivisor && 2*u.GetSegmentBytes()/divisor > u.GetFreeBytes(Cleanup) {
		divisor *= 2
	}
	return int64(divisor)
}

// GetFreeBytes returns the space above the floor of class. It is unlimited on a volume without a capacity.
func (u Usage) GetFreeBytes(class Class) uint64 {
	if u.TotalBytes == 0 {
		return math.MaxUint64
	}
	reserve := u.ReserveBytes()
	floors := [...]uint64{Optional: reserve / 8 * 9, Replication: reserve / 4 * 3, Deletion: reserve / 4, Quorum: reserve / 8, Cleanup: u.GetSegmentBytes()}
	return subtractBytes(u.AvailableBytes, floors[class])
}

// GetCleanupBytes returns the space that all other classes leave to Cleanup, or 0 on a volume without a capacity.
func (u Usage) GetCleanupBytes() uint64 {
	u.AvailableBytes = u.TotalBytes
	return u.GetFreeBytes(Cleanup) - u.GetFreeBytes(Quorum)
}

func subtractBytes(minuend, subtrahend uint64) uint64 { return minuend - min(minuend, subtrahend) }

// Allocator is safe for concurrent use, except that calls of Sample must not overlap.
type Allocator struct {
	fileSystem vfs.FS
	path       string
	usage      atomic.Pointer[Usage]
	isFull     atomic.Bool
	// allocatedBytes only rises. The last sample is assumed to include settledBytes <= allocatedBytes.
	allocatedBytes, settledBytes atomic.Uint64
	// countDeferredBytes is the argument of TrackDeferredWrites.
	countDeferredBytes atomic.Pointer[func() uint64]
	// reservedBytes is the sum of the arguments of AdjustReservation.
	reservedBytes atomic.Int64
	// history holds allocatedBytes at the last samples, oldest first.
	history [pendingSampleCount]uint64
}

// New returns the allocator of the volume that holds path. Allocate refuses nothing before the first Sample.
func New(fileSystem vfs.FS, path string) *Allocator {
	a := &Allocator{fileSystem: fileSystem, path: path}
	a.usage.Store(new(Usage))
	a.TrackDeferredWrites(func() uint64 { return 0 })
	return a
}

// TrackDeferredWrites takes a function that returns what the engine has yet to write and cannot refuse, such as its memtables. No class may take that space.
func (a *Allocator) TrackDeferredWrites(countBytes func() uint64) {
	a.countDeferredBytes.Store(&countBytes)
}

// AdjustReservation keeps byteCount bytes from all classes, for a later write that cannot be refused. A negative count returns them.
func (a *Allocator) AdjustReservation(byteCount int64) { a.reservedBytes.Add(byteCount) }

func (a *Allocator) computeFreeBytes(usage Usage, class Class) uint64 {
	return subtractBytes(usage.GetFreeBytes(class), (*a.countDeferredBytes.Load())()+uint64(a.reservedBytes.Load()))
}

func (a *Allocator) readUsage() (Usage, error) { return ReadUsage(a.fileSystem, a.path) }

// ReadUsage returns the state of the volume that holds path.
func ReadUsage(fileSystem vfs.FS, path string) (Usage, error) {
	usage, err := fileSystem.GetDiskUsage(path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return Usage{}, nil
	}
	return Usage{AvailableBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes}, err
}

// Sample reads the state of the volume. A full disk stays full until Optional work fits, so that temporary files do not toggle the state.
func (a *Allocator) Sample() error {
	usage, err := a.readUsage()
	if err != nil {
		return err
	}
	a.usage.Store(&usage)
	a.isFull.Store(usage.AvailableBytes < usage.ReserveBytes() || (a.IsFull() && usage.GetFreeBytes(Optional) == 0))
	a.settledBytes.Store(a.history[0])
	copy(a.history[:], a.history[1:])
	a.history[pendingSampleCount-1] = a.allocatedBytes.Load()
	return nil
}

// GetUsage returns the last sample.
func (a *Allocator) GetUsage() Usage { return *a.usage.Load() }

// IsFull reports whether the node is in its reserve, and so counts toward no majority that accepts puts.
func (a *Allocator) IsFull() bool { return a.isFull.Load() }

// IsExhausted reports whether the node has no space for deletes. The shards that need it then refuse those too.
func (a *Allocator) IsExhausted() bool { return a.GetFreeBytes(Deletion) == 0 }

// GetFreeBytes returns what class may take, according to the last sample and the recent allocations.
func (a *Allocator) GetFreeBytes(class Class) uint64 {
	settledBytes := a.settledBytes.Load()
	return subtractBytes(a.computeFreeBytes(a.GetUsage(), class), copyCount*(a.allocatedBytes.Load()-settledBytes))
}

// Allocate reports whether byteCount bytes of log entries fit into class, and if so counts them.
func (a *Allocator) Allocate(class Class, byteCount uint64) bool {
	fits := byteCount <= a.GetFreeBytes(class)
	if fits {
		a.RecordAllocation(byteCount)
	}
	return fits
}

// RecordAllocation counts byteCount bytes of log entries, for a writer that has checked GetFreeBytes before it knew their size.
func (a *Allocator) RecordAllocation(byteCount uint64) { a.allocatedBytes.Add(byteCount) }

// ReadCleanupBytes asks the file system for Usage.GetCleanupBytes.
func (a *Allocator) ReadCleanupBytes() uint64 {
	usage, _ := a.readUsage()
	return usage.GetCleanupBytes()
}

// ReadSegmentBytes asks the file system for Usage.GetSegmentBytes.
func (a *Allocator) ReadSegmentBytes() int64 {
	usage, _ := a.readUsage()
	return int64(usage.GetSegmentBytes())
}

// ReadFreeBytes asks the file system what class may take now. It is for a writer of large files, which calls it between its writes.
// Sample reports a failure of the file system.
func (a *Allocator) ReadFreeBytes(class Class) uint64 {
	usage, _ := a.readUsage()
	return a.computeFreeBytes(usage, class)
}
