package mvcc

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

const (
	// compactionRetryDelay precedes the cancellation of a compaction, which Pebble starts again at once.
	compactionRetryDelay = time.Second
	// flushSpaceTimeout covers the cancellation of a compaction and the deletion of its output.
	flushSpaceTimeout, flushSpacePollInterval = 3 * compactionRetryDelay, 10 * time.Millisecond
	// maxCreditBytes bounds the writes of compactions between two reads of the free space.
	maxCreditBytes = 256 << 10
)

// DiskSpace is the part of diskspace.Allocator that the engine uses.
type DiskSpace interface {
	IsFull() bool
	ReadFreeBytes(diskspace.Class) uint64
	TrackDeferredWrites(countBytes func() uint64)
}

// countDeferredBytes returns the most that flushes, blob file rewrites and the cleaner will write, which cannot stop halfway.
func (c *compactor) countDeferredBytes() uint64 {
	return uint64(c.engine.pendingWork.countUnflushedBytes() + c.copyingBytes.Load())
}

func (c *compactor) readFreeBytes() uint64 {
	return c.engine.options.Space.ReadFreeBytes(diskspace.Cleanup)
}

// waitForSpace returns the error that cancels a compaction, unless hasSpace holds now or after a delay.
func waitForSpace(hasSpace func() bool) error {
	if hasSpace() {
		return nil
	}
	time.Sleep(compactionRetryDelay) //nolint:forbidigo // This is a goroutine of Pebble, which the simulator does not schedule.
	if hasSpace() {
		return nil
	}
	return pebble.ErrCancelledCompaction
}

// waitForFlushSpace delays a flush that does not fit beside a compaction's output. That compaction may have taken the space
// before the memtable was filled, and is cancelled now that the memtable counts as written. A flush itself cannot be refused.
func (c *compactor) waitForFlushSpace() {
	for remaining := flushSpaceTimeout; c.hasUnusedOutput.Load() && c.readFreeBytes() <= uint64(c.bufferedBytes.Load()); remaining -= flushSpacePollInterval {
		if remaining <= 0 {
			c.hasUnusedOutput.Store(false)
			return
		}
		time.Sleep(flushSpacePollInterval) //nolint:forbidigo // This is a goroutine of Pebble, which the simulator does not schedule.
	}
}

func (c *compactor) finishCompaction(info pebble.CompactionInfo) {
	if info.Err == nil {
		c.hasUnusedOutput.Store(false)
	}
}

// renewCredit reports whether byteCount bytes fit. The credit is half of the rest, because other writers share that.
func (c *compactor) renewCredit(byteCount int64) bool {
	restBytes := int64(min(c.readFreeBytes(), math.MaxInt64)) - c.bufferedBytes.Load() - byteCount
	c.creditBytes.Store(min(restBytes/2, maxCreditBytes))
	return restBytes >= 0
}

// compactionFile cancels a compaction that has run out of space, and Pebble then deletes its output. The size of that is not
// known in advance. Only a write to a table can fail, because Pebble panics on an error of a blob file.
type compactionFile struct {
	*tableFile
	compactor  *compactor
	isBlobFile bool
	// bufferedBytes is this file's part of compactor.bufferedBytes.
	bufferedBytes int
}

func (f *compactionFile) Write(data []byte) (int, error) {
	c, byteCount := f.compactor, int64(len(data))
	if c.creditBytes.Add(-byteCount) < 0 && !f.isBlobFile {
		if err := waitForSpace(func() bool { return c.renewCredit(byteCount) }); err != nil {
			return 0, err
		}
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
