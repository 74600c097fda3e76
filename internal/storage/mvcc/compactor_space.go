package mvcc

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

const (
	// compactionRetryDelay precedes the cancellation of a compaction, which Pebble starts again at once.
	compactionRetryDelay = time.Second
	// maxCreditBytes bounds the writes of compactions between two reads of the free space.
	maxCreditBytes = 256 << 10
)

// DiskSpace is the part of diskspace.Allocator that the engine uses.
type DiskSpace interface {
	IsFull() bool
	ReadFreeBytes(diskspace.Class) uint64
}

// readFreeBytes returns the space that cleanup may take. It leaves room for the memtables, since a flush cannot be refused.
func (c *compactor) readFreeBytes() uint64 {
	freeBytes, backlog := c.engine.options.Space.ReadFreeBytes(diskspace.Cleanup), &c.engine.backlog
	flushedBytes := backlog.flushed.Load()
	return freeBytes - min(freeBytes, uint64(backlog.committed.Load()-flushedBytes))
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
	if c.creditBytes.Add(-byteCount) < 0 && !f.isBlobFile && !c.renewCredit(byteCount) {
		time.Sleep(compactionRetryDelay) //nolint:forbidigo // This is a goroutine of Pebble, which the simulator does not schedule.
		if !c.renewCredit(byteCount) {
			return 0, pebble.ErrCancelledCompaction
		}
	}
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

// rewriteTracker holds the blob file rewrites of a full disk whose inputs may still exist. Any reader of an older version pins those,
// such as Pebble's collector of table statistics, which reads the range deletions of a differential import. Until then a rewrite only takes space.
type rewriteTracker struct {
	mutex    sync.Mutex
	rewrites []finishedRewrite
}

type finishedRewrite struct {
	inputPath   string
	outputBytes uint64
}

func (t *rewriteTracker) addRewrite(rewrite finishedRewrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rewrites = append(t.rewrites, rewrite)
}

// sumDuplicatedBytes returns the output size of the rewrites whose inputs still exist, and removes the other rewrites.
func (c *compactor) sumDuplicatedBytes() (totalBytes uint64) {
	t := &c.rewrites
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rewrites = slices.DeleteFunc(t.rewrites, func(rewrite finishedRewrite) bool {
		_, err := c.engine.options.FS.Stat(rewrite.inputPath)
		return err != nil
	})
	for _, rewrite := range t.rewrites {
		totalBytes += rewrite.outputBytes
	}
	return totalBytes
}

// hasSpaceToRewrite reports whether the duplicated values are within the share of the free space that compactions may take (S6).
func (c *compactor) hasSpaceToRewrite() bool {
	duplicatedBytes := c.sumDuplicatedBytes()
	return duplicatedBytes == 0 || duplicatedBytes <= c.readFreeBytes()/compactionDivisor
}
