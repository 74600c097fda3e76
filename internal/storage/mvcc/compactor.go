package mvcc

import (
	"bytes"
	"context"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

// A compaction frees its inputs only at its end, so its size is bounded by the free space (S6).
const (
	// Compactions are sized for 1/compactionDivisor of the free space.
	compactionDivisor = 4
	// A manual compaction takes at most 1/minPartitionCount of the tables at once, however much space is free.
	// maxPartitionCount bounds the number of tables, however little is free.
	minPartitionCount, maxPartitionCount = 8, 4096
	minPartitionBytes                    = 1 << 20
	// tablesPerCompaction is Pebble's limit on the tables that a new table overlaps in the next level, plus one at each end.
	tablesPerCompaction = 12
)

// compactor runs manual compactions, and keeps those and Pebble's own within the free space.
type compactor struct {
	engine *Engine
	limits atomic.Pointer[compactionLimits]
	// Compactions may write creditBytes until they read the free space again, which lacks their bufferedBytes.
	creditBytes, bufferedBytes atomic.Int64
	// copyingBytes bounds the output of the blob file rewrites and of the cleaner's round in progress.
	copyingBytes atomic.Int64
	// hasUnusedOutput is set while the tables of an unfinished or cancelled compaction may take space.
	hasUnusedOutput atomic.Bool
	// isFlushStarting is set from the start of a flush until it creates its first file.
	isFlushStarting atomic.Bool
}

// hasSpaceToCompact reports whether a copy of all tables that a compaction of keys may read would fit.
func (c *compactor) hasSpaceToCompact(keys keyRange) (bool, error) {
	tables, _, err := c.listTables()
	return sumExpandedInputBytes(tables, keys) <= c.readFreeBytes(), err
}

// sumExpandedInputBytes returns the size of the tables that overlap keys, or another such table of a higher level.
// A table that was written with more free space may span several partitions.
func sumExpandedInputBytes(tables []tableExtent, keys keyRange) (totalBytes uint64) {
	slices.SortStableFunc(tables, func(a, b tableExtent) int { return a.level - b.level })
	expanded, level := keys, 0
	for _, table := range tables {
		if table.level != level {
			keys, level = expanded, table.level
		}
		if bytes.Compare(table.start, keys.end) <= 0 && bytes.Compare(keys.start, table.end) <= 0 {
			totalBytes += table.byteCount
			expanded.start = slices.MinFunc([][]byte{expanded.start, table.start}, bytes.Compare)
			expanded.end = slices.MaxFunc([][]byte{expanded.end, table.end}, bytes.Compare)
		}
	}
	return totalBytes
}

// computePartitionBytes returns the size of the tables that one compaction may rewrite.
func (c *compactor) computePartitionBytes(totalBytes uint64) uint64 {
	return max(c.readFreeBytes()/compactionDivisor, totalBytes/maxPartitionCount, minPartitionBytes)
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
	splitKeys [][]byte
	// partitionBytes and totalBytes are the sizes for which splitKeys were chosen.
	partitionBytes, totalBytes uint64
	maxConcurrency             uint64
}

// updateLimits keeps the split keys while they roughly fit, since Pebble compacts overlapping tables of level 0 together.
func (c *compactor) updateLimits() error {
	tables, totalBytes, err := c.listTables()
	if err != nil {
		return err
	}
	limits, partitionBytes := *c.limits.Load(), c.computePartitionBytes(totalBytes)
	if partitionBytes < limits.partitionBytes/4*3 || partitionBytes/2 > limits.partitionBytes ||
		max(totalBytes, limits.totalBytes)-min(totalBytes, limits.totalBytes) > partitionBytes/2 {
		limits = compactionLimits{splitKeys: choosePartitionKeys(tables, partitionBytes), partitionBytes: partitionBytes, totalBytes: totalBytes}
	}
	var largestBytes uint64
	for _, table := range tables {
		largestBytes = max(largestBytes, table.byteCount)
	}
	limits.maxConcurrency = math.MaxUint64
	if totalBytes > partitionBytes {
		limits.maxConcurrency = partitionBytes / (largestBytes * tablesPerCompaction)
	}
	c.limits.Store(&limits)
	return nil
}

func (c *compactor) getConcurrency() (lower, upper int) {
	return 1, int(max(min(uint64(runtime.GOMAXPROCS(0)/2), c.limits.Load().maxConcurrency), 1))
}

// getSpanPolicy returns the policy of a new table that starts at startKey, and the key before which it must end, or nil.
func (c *compactor) getSpanPolicy(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	splitKeys := c.limits.Load().splitKeys
	index, isFound := slices.BinarySearchFunc(splitKeys, startKey, bytes.Compare)
	if isFound {
		index++
	}
	if index < len(splitKeys) {
		endKey = splitKeys[index]
	}
	// A table's value blocks stay on the Go heap until it is finished, in 32 KiB each. Large values are in blob files anyway.
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, endKey, nil
}

// compactRanges returns diskspace.ErrNoSpace if it has skipped some keys.
func (c *compactor) compactRanges(ctx context.Context, ranges ...keyRange) (result error) {
	// Unlike the flush within Compact, Flush returns when the disk has failed.
	if err := c.engine.Flush(); err != nil {
		return err
	}
	for _, keys := range ranges {
		if isComplete, err := c.compactPartitions(ctx, keys); err != nil {
			return err
		} else if !isComplete {
			result = diskspace.ErrNoSpace
		}
	}
	return result
}

// compactPartitions compacts keys one partition at a time. It skips those that do not fit, as while a reader pins replaced tables.
func (c *compactor) compactPartitions(ctx context.Context, keys keyRange) (isComplete bool, err error) {
	tables, totalBytes, err := c.listTables()
	if err != nil {
		return false, err
	}
	partitionBytes := min(c.computePartitionBytes(totalBytes), max(totalBytes/minPartitionCount, minPartitionBytes))
	ends := slices.DeleteFunc(choosePartitionKeys(tables, partitionBytes), func(key []byte) bool { return !keys.contains(key) })
	isComplete, start := true, keys.start
	for _, end := range append(ends, keys.end) {
		partition := keyRange{start, makeInclusiveEnd(end)} // Compact includes its end.
		if start = end; partition.isEmpty() {
			continue
		}
		hasSpace, err := c.hasSpaceToCompact(partition)
		if err != nil {
			return false, err
		}
		if !hasSpace {
			isComplete = false
		} else if err := c.engine.db.Compact(ctx, partition.start, partition.end, false); err != nil {
			return false, err
		}
	}
	return isComplete, nil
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
