package mvcc

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

const (
	// A compaction waits deletionTimeout for the deletion of replaced files. A sweep and a blob file rewrite, which Pebble restarts at once, wait longer.
	deletionTimeout, freeBytesTimeout = 100 * time.Millisecond, time.Second
	// flushSpaceTimeout covers the failure of a compaction and the deletion of its output.
	flushSpaceTimeout, spacePollInterval = 3 * time.Second, 5 * time.Millisecond
	// maxCreditBytes bounds the writes of compactions between two reads of the free space.
	maxCreditBytes = 256 << 10
	// A table's index has a key for each block, which is at least half full on average. An entry of
	// maxIndexedEntryBytes counts as a block of its own, with an eighth more for the index's second level.
	indexedBlockBytes, maxIndexedEntryBytes = 2 << 10, 2304
	// A manifest is replaced at 1/manifestSpaceDivisor of the space for cleanup. Pebble keeps the previous one too.
	manifestSpaceDivisor = 4
)

// DiskSpace is the part of diskspace.Allocator that the engine uses.
type DiskSpace interface {
	IsFull() bool
	ReadFreeBytes(diskspace.Class) uint64
	ReadCleanupBytes() uint64
	TrackDeferredWrites(countBytes func() uint64)
}

// countDeferredBytes returns the most that flushes, blob file rewrites, the cleaner and the next manifest will write, which cannot stop halfway.
func (c *compactor) countDeferredBytes() uint64 {
	work := &c.engine.pendingWork
	return uint64(work.countUnflushedBytes() + work.indexes.countUnflushedBytes() + c.copyingBytes.Load() + c.engine.manifests.initialBytes.Load())
}

// measureIndexBytes returns the most that batch adds to the indexes of tables. Between two versions of a key, an index repeats the whole key.
func measureIndexBytes(batch *pebble.Batch) int64 {
	var product int64
	reader := batch.Reader()
	// The commit reports a malformed batch.
	for _, key, value, isValid, _ := reader.Next(); isValid; _, key, value, isValid, _ = reader.Next() {
		product += int64(len(key) * min(len(key)+min(len(value), minBlobValueBytes), maxIndexedEntryBytes))
	}
	return product / indexedBlockBytes
}

func (c *compactor) readFreeBytes() uint64 {
	return c.engine.options.Space.ReadFreeBytes(diskspace.Cleanup)
}

// waitForSpace reports whether hasSpace holds within timeout. In the simulator only Pebble's deletions free space meanwhile, so it waits for nothing else.
func (c *compactor) waitForSpace(timeout time.Duration, hasSpace func() bool) bool {
	for ; !hasSpace(); timeout -= spacePollInterval {
		if timeout <= 0 || (c.engine.options.ManualFlush && !c.hasUnusedTables()) {
			return hasSpace()
		}
		time.Sleep(spacePollInterval) //nolint:forbidigo // This is a goroutine of Pebble, which the simulator does not schedule.
	}
	return true
}

func (c *compactor) hasUnusedTables() bool {
	return c.hasUnusedOutput.Load() || c.engine.db.Metrics().Table.ObsoleteCount > 0
}

// waitForFreeBytes reports whether more than byteCount bytes become free within freeBytesTimeout.
func (c *compactor) waitForFreeBytes(byteCount uint64) bool {
	return c.waitForSpace(freeBytesTimeout, func() bool { return c.readFreeBytes() > byteCount })
}

// waitForUnusedOutput waits while a compaction's tables leave no space for the memtables. An unfinished
// compaction then fails, since those count as written, and Pebble soon deletes the inputs of a finished one.
func (c *compactor) waitForUnusedOutput() {
	if !c.waitForSpace(flushSpaceTimeout, func() bool { return c.readFreeBytes() > uint64(c.bufferedBytes.Load()) || !c.hasUnusedTables() }) {
		c.hasUnusedOutput.Store(false)
	}
}

func (c *compactor) finishCompaction(info pebble.CompactionInfo) {
	if info.Err == nil {
		c.hasUnusedOutput.Store(false)
	} else if cancel := c.cancelManual.Load(); cancel != nil && info.Output.Level == 0 && errors.Is(info.Err, diskspace.ErrNoSpace) {
		(*cancel)(diskspace.ErrNoSpace) // Pebble repeats a compaction within level 0 at once, and starts no manual one meanwhile.
	}
}

// renewCredit reports whether byteCount bytes fit. The credit is half of the rest, because other writers share that.
func (c *compactor) renewCredit(byteCount int64) bool {
	restBytes := int64(min(c.readFreeBytes(), math.MaxInt64)) - c.bufferedBytes.Load() - byteCount
	c.creditBytes.Store(min(restBytes/2, maxCreditBytes))
	return restBytes >= 0
}

// compactionFile fails a compaction that has run out of space, since the size of its output is not known in advance. Pebble deletes that output,
// and omits those tables from its own compactions for 30 s, so that smaller ones can run.
//
// Pebble panics on an error of a blob file, so one that does not fit discards its writes, and fails every open table instead.
// That includes its own, which Pebble creates before the blob file and finishes after it.
type compactionFile struct {
	*tableFile
	compactor  *compactor
	isBlobFile bool
	// initialDiscardCount is compactor.discardCount at the file's creation.
	initialDiscardCount uint64
	// bufferedBytes is this file's part of compactor.bufferedBytes.
	bufferedBytes int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	c, byteCount := f.compactor, int64(len(data))
	if c.discardCount.Load() != f.initialDiscardCount ||
		(c.creditBytes.Add(-byteCount) < 0 && !c.waitForSpace(deletionTimeout, func() bool { return c.renewCredit(byteCount) })) {
		if !f.isBlobFile {
			return 0, diskspace.ErrNoSpace
		}
		c.discardCount.CompareAndSwap(f.initialDiscardCount, f.initialDiscardCount+1)
		return len(data), nil
	}
	c.hasUnusedOutput.Store(true)
	defer func() { f.setBufferedBytes(f.buffer.Buffered()) }()
	return f.tableFile.Write(data)
}

func (f *compactionFile) Close() error {
	defer f.setBufferedBytes(0)
	return f.tableFile.Close()
}

func (f *compactionFile) setBufferedBytes(byteCount int) {
	f.compactor.bufferedBytes.Add(int64(byteCount - f.bufferedBytes))
	f.bufferedBytes = byteCount
}
