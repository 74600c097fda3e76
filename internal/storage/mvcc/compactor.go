package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// A compaction frees its inputs only at its end, so its size is bounded by the free space (S6).
const (
	// A partition has 1/partitionDivisor of the free space, because a compaction may span several, and may start when less is free.
	partitionDivisor = 16
	// A manual compaction takes at most 1/minPartitionCount of the tables at once, however much space is free.
	// maxPartitionCount bounds the number of tables, however little is free.
	minPartitionCount, maxPartitionCount = 8, 4096
	// Below minTableBytes, the footers of the tables take more space than their smaller compactions save.
	minTableBytes = 192 << 10
	// tablesPerCompaction is Pebble's limit on the tables that a new table overlaps in the next level, plus one at each end.
	tablesPerCompaction = 12
	// Concurrent compactions take about 1/concurrencyDivisor of the free space.
	concurrencyDivisor = 4
	// maxSplitBytes bounds the delay of Open by splitLargeTables.
	maxSplitBytes = 256 << 20
)

// compactor runs manual compactions, and keeps those and Pebble's own within the free space.
type compactor struct {
	engine *Engine
	limits atomic.Pointer[compactionLimits]
	// Compactions may write creditBytes until they read the free space again, which lacks their bufferedBytes.
	creditBytes, bufferedBytes atomic.Int64
	// copyingBytes bounds the output of the blob file rewrites and of the cleaner's round in progress.
	copyingBytes atomic.Int64
	// discardCount rises before a blob file discards a write, unless it has risen since that file's creation.
	discardCount atomic.Uint64
	// hasUnusedOutput is set while the tables of an unfinished or failed compaction may take space.
	hasUnusedOutput atomic.Bool
	// isFlushStarting is set from the start of a flush until it creates its first file.
	isFlushStarting atomic.Bool
	// manualMutex is held during the manual compactions that cancelManual ends.
	manualMutex  sync.Mutex
	cancelManual atomic.Pointer[context.CancelCauseFunc]
}

// limitTableSizes lets the compaction of one table fit into the space that is left for cleanup, however long ago the table was written.
func (c *compactor) limitTableSizes(options *pebble.Options) {
	maxBytes := max(cmp.Or(c.engine.options.Space.ReadCleanupBytes()/tablesPerCompaction, math.MaxUint32), minTableBytes)
	for level, targetBytes := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(targetBytes, int64(maxBytes))
	}
}

// splitLargeTables rewrites the tables of an earlier build or a larger volume that could not be compacted on a full disk. No write may run meanwhile.
func (c *compactor) splitLargeTables() error {
	e, cleanupBytes := c.engine, c.engine.options.Space.ReadCleanupBytes()
	tables, _, err := c.listTables()
	var ranges []keyRange
	var totalBytes uint64
	for _, table := range tables {
		if cleanupBytes == 0 || e.options.ManualFlush || table.byteCount <= max(cleanupBytes, 2*minTableBytes) || totalBytes+table.byteCount > maxSplitBytes {
			continue
		}
		// Pebble compacts a table of the last level only with another one, so one of its entries is written again.
		ranges, totalBytes = append(ranges, table.keyRange), totalBytes+table.byteCount
		err = cmp.Or(err, e.withIterator(nil, func(iterator *pebble.Iterator) error {
			if !iterator.SeekGE(table.start) {
				return nil
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return err
			}
			return e.db.Set(iterator.Key(), value, pebble.NoSync)
		}))
	}
	if err != nil || len(ranges) == 0 {
		return err
	}
	return ignoreNoSpace(c.compactRanges(context.Background(), ranges...))
}

// computePartitionBytes returns the size of the tables that one compaction may rewrite.
func (c *compactor) computePartitionBytes(totalBytes uint64) uint64 {
	return max(c.readFreeBytes()/partitionDivisor, totalBytes/maxPartitionCount, minTableBytes)
}

// tableExtent is the key range, with an inclusive end, and the size of a table.
type tableExtent struct {
	keyRange
	level     int
	byteCount uint64
}

// listTables returns the tables of all levels in the order of their first keys, and their total size.
func (c *compactor) listTables() (tables []tableExtent, totalBytes uint64, err error) {
	levels, err := c.engine.db.SSTables()
	for level, infos := range slices.Backward(levels) {
		for _, info := range infos {
			tables = append(tables, tableExtent{keyRange{info.Smallest.UserKey, info.Largest.UserKey}, level, info.Size})
			totalBytes += info.Size
		}
	}
	slices.SortStableFunc(tables, func(a, b tableExtent) int { return bytes.Compare(a.start, b.start) })
	return tables, totalBytes, c.engine.fail(err)
}

// choosePartitionKeys returns ascending keys with about partitionBytes of tables between them. None is within a table of a lower level.
func choosePartitionKeys(tables []tableExtent, partitionBytes uint64) (keys [][]byte) {
	var pendingBytes uint64
	var lowest tableExtent
	for _, table := range tables {
		if table.level >= lowest.level || bytes.Compare(table.start, lowest.end) >= 0 {
			if pendingBytes > 0 && pendingBytes+table.byteCount > partitionBytes {
				keys, pendingBytes = append(keys, table.start), 0
			}
			lowest = table
		}
		pendingBytes += table.byteCount
	}
	return slices.CompactFunc(keys, bytes.Equal)
}

// compactionLimits keep Pebble's own compactions within the free space.
type compactionLimits struct {
	// splitKeys end each new table. A sparse table, such as one of deletions, could otherwise overlap all tables of the next level.
	splitKeys      [][]byte
	maxConcurrency uint64
}

// updateLimits keeps the split keys while they roughly fit, since Pebble compacts overlapping tables of level 0 together.
func (c *compactor) updateLimits() error {
	tables, totalBytes, err := c.listTables()
	if err != nil {
		return err
	}
	keys := choosePartitionKeys(tables, c.computePartitionBytes(totalBytes))
	if current := c.limits.Load().splitKeys; isSimilarPartitioning(current, keys) {
		keys = current
	}
	compactionBytes := min(totalBytes, uint64(slices.Max(c.engine.pebbleOptions.TargetFileSizes[:]))*tablesPerCompaction)
	c.limits.Store(&compactionLimits{splitKeys: keys, maxConcurrency: c.readFreeBytes() / concurrencyDivisor / max(compactionBytes, 1)})
	return nil
}

// isSimilarPartitioning reports whether current has at most twice as many keys as ideal, and one within each two adjacent partitions of ideal.
func isSimilarPartitioning(current, ideal [][]byte) bool {
	for index := 2; index < len(ideal); index++ {
		next, _ := slices.BinarySearchFunc(current, ideal[index-2], bytes.Compare)
		if next == len(current) || bytes.Compare(current[next], ideal[index]) >= 0 {
			return false
		}
	}
	return len(ideal) > 2 && len(current) <= 2*len(ideal)
}

func (c *compactor) getConcurrency() (lower, upper int) {
	return 1, int(max(min(uint64(runtime.GOMAXPROCS(0)/2), c.limits.Load().maxConcurrency), 1))
}

// getSpanPolicy returns the policy of a new table that starts at startKey, and the key before which it must end, or nil.
func (c *compactor) getSpanPolicy(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if c.isFlushStarting.Load() { // Several flushes may fill the disk between two calls of ReclaimSpace.
		err = c.updateLimits()
	}
	splitKeys := c.limits.Load().splitKeys
	index, isFound := slices.BinarySearchFunc(splitKeys, startKey, bytes.Compare)
	if isFound {
		index++
	}
	if index < len(splitKeys) {
		endKey = splitKeys[index]
	}
	// A table's value blocks stay on the Go heap until it is finished, in 32 KiB each. Large values are in blob files anyway.
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, endKey, err
}

// compactRanges compacts one partition at a time. It returns diskspace.ErrNoSpace if it has skipped any that does not fit.
func (c *compactor) compactRanges(ctx context.Context, ranges ...keyRange) (result error) {
	// Unlike the flush within Compact, Flush returns when the disk has failed.
	if err := c.engine.Flush(); err != nil {
		return err
	}
	c.manualMutex.Lock()
	defer c.manualMutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.cancelManual.Store(&cancel)
	for _, keys := range ranges {
		tables, totalBytes, err := c.listTables()
		if err != nil {
			return err
		}
		partitionBytes := min(c.computePartitionBytes(totalBytes), max(totalBytes/minPartitionCount, minTableBytes))
		ends := slices.DeleteFunc(choosePartitionKeys(tables, partitionBytes), func(key []byte) bool { return !keys.contains(key) })
		for _, end := range append(ends, keys.end) {
			partition := keyRange{keys.start, makeInclusiveEnd(end)} // Compact includes its end.
			if keys.start = end; partition.isEmpty() {
				continue
			}
			err := c.engine.runUnlessSuspended(func() error { return c.engine.db.Compact(ctx, partition.start, partition.end, false) })
			if result = cmp.Or(err, result); ignoreNoSpace(err) != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
		}
	}
	return result
}

// ignoreNoSpace is for work that is repeated later.
func ignoreNoSpace(err error) error {
	if errors.Is(err, diskspace.ErrNoSpace) {
		return nil
	}
	return err
}

// makeInclusiveEnd returns a key just below end. Its last byte is still the length of its suffix, as the comparer requires.
func makeInclusiveEnd(end []byte) []byte {
	const paddingBytes = 32
	key, suffixBytes := slices.Clone(end[:len(end)-1]), end[len(end)-1]
	if suffixBytes == 0 && bytes.HasSuffix(key, []byte{0}) {
		return key
	}
	for index := len(key) - 1; index >= 0; index-- {
		if key[index]--; key[index] != 0xff {
			break
		}
	}
	if suffixBytes == 0 { // Longer keys start with the decremented bytes.
		key = append(key, bytes.Repeat([]byte{0xff}, paddingBytes)...)
	}
	return append(key, suffixBytes)
}
