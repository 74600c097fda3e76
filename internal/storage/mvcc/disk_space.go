package mvcc

import (
	"bytes"
	"context"
	"errors"
	"math"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction frees its inputs only at its end, so its size is bounded by the free space (S6). Compactions take about a quarter of that.
// On a full disk the cleaner copies one file at a time.
//
// Each step that frees space must still fit after all steps before it, or a full disk would stay full. So their floors descend:
// a log backlog leaves 1/8 of the reserve, or 1/10 without puts, and an import that shrinks its shard leaves 1/12.
// Compactions and the cleaner have no floor, only a margin in proportion to their size.
const (
	compactionDivisor = 4
	// Shrinking imports leave 1/shrinkingImportDivisor of the reserve to flushes and to the log, and so does a large copy of the cleaner.
	shrinkingImportDivisor = 12
	// Partitions shrink with the free space down to 1/partitionReserveDivisor of the reserve, which bounds the number of tables.
	partitionReserveDivisor = 8
	// A manual compaction takes at most 1/minPartitionCount of the tables at once, however much space is free.
	minPartitionCount = 8
	minPartitionBytes = 1 << 20
	// tablesPerCompaction is Pebble's limit on the tables that a new table overlaps in the next level, plus one at each end.
	tablesPerCompaction = 12
)

// ErrNoSpace ends work that would take too much of the free space.
var ErrNoSpace = errors.New("the disk has too little free space")

// readAvailableBytes returns the volume's free space, which is unlimited if it reports no capacity. The node monitors the errors.
func (e *Engine) readAvailableBytes() uint64 {
	if usage, err := e.options.FS.GetDiskUsage(e.directory); err == nil && usage.TotalBytes > 0 {
		return usage.AvailBytes
	}
	return math.MaxUint64
}

// hasSpaceFor reports whether writing byteCount bytes would leave 1/reserveDivisor of the reserve.
func (e *Engine) hasSpaceFor(byteCount, reserveDivisor uint64) bool {
	return e.readAvailableBytes() >= byteCount+e.options.GetReserveBytes()/reserveDivisor
}

// HasHeadroom reports whether writing byteCount bytes would leave more than the reserve, by a margin that keeps puts from being refused.
func (e *Engine) HasHeadroom(byteCount uint64) bool {
	return e.hasSpaceFor(byteCount+e.options.GetReserveBytes()/8, 1)
}

// FitsInReserve reports whether an import that may use the reserve can continue. It may take half of that, or a quarter
// if it enlarges its shard. Such imports keep their space, and could otherwise leave none for those that free some.
// If less of the reserve is left, a differential import that shrinks its shard may take a fifth of the remainder.
func (i *Import) FitsInReserve() bool {
	// The compactions after the installation copy the staged data before they free any.
	const freeBytesPerStagedByte = 4
	e := i.engine
	if i.receivedBytes > i.storedBytes {
		return e.hasSpaceFor(e.options.GetReserveBytes()/4, 2)
	}
	isSmall := freeBytesPerStagedByte*i.GetStagedBytes() <= e.readAvailableBytes()
	return e.hasSpaceFor(0, 2) || (i.IsDifferential() && isSmall && e.hasSpaceFor(0, shrinkingImportDivisor))
}

// FitsWhileBlockingCommits replaces FitsInReserve for an import without which its shard has no majority.
// A differential one may take two thirds of the reserve.
func (i *Import) FitsWhileBlockingCommits() bool {
	return i.FitsInReserve() || (i.IsDifferential() && i.engine.hasSpaceFor(0, 3))
}

// hasSpaceToCopy reports whether a copy of liveBytes would leave as much again, or the floor of shrinking imports.
// The cleaner survives ENOSPC, but a concurrent write of the log or the engine does not.
func (e *Engine) hasSpaceToCopy(liveBytes uint64) bool {
	return liveBytes <= e.readAvailableBytes()/2 || e.hasSpaceFor(liveBytes, shrinkingImportDivisor)
}

// hasSpaceToCompact reports whether a compaction of keys would leave a quarter of the reserve, or half of the free space.
func (e *Engine) hasSpaceToCompact(keys keyRange) (bool, error) {
	inputBytes, err := e.sumTableBytes(keys)
	if err != nil {
		return false, err
	}
	if e.hasSpaceFor(inputBytes, compactionDivisor) {
		return true, nil
	}
	tables, _, err := e.listTables()
	return sumExpandedInputBytes(tables, keys) <= e.readAvailableBytes()/2, err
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
func (e *Engine) computePartitionBytes() uint64 {
	return max(max(e.readAvailableBytes(), e.options.GetReserveBytes()/partitionReserveDivisor)/compactionDivisor, minPartitionBytes)
}

// tableExtent is the key range, with an inclusive end, and the size of a table.
type tableExtent struct {
	keyRange
	level     int
	byteCount uint64
}

// listTables returns the tables of all levels in the order of their first keys, and their total size.
func (e *Engine) listTables() (tables []tableExtent, totalBytes uint64, err error) {
	levels, err := e.db.SSTables()
	for level, infos := range slices.Backward(levels) {
		for _, info := range infos {
			tables = append(tables, tableExtent{keyRange{info.Smallest.UserKey, info.Largest.UserKey}, level, info.Size})
			totalBytes += info.Size
		}
	}
	slices.SortStableFunc(tables, func(a, b tableExtent) int { return bytes.Compare(a.start, b.start) })
	return tables, totalBytes, e.fail(err)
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

// updateCompactionLimits keeps the split keys while they roughly fit, since Pebble compacts overlapping tables of level 0 together.
func (e *Engine) updateCompactionLimits() error {
	tables, totalBytes, err := e.listTables()
	if err != nil {
		return err
	}
	limits, partitionBytes := *e.compactionLimits.Load(), e.computePartitionBytes()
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
	e.compactionLimits.Store(&limits)
	return nil
}

func (e *Engine) getCompactionConcurrency() (lower, upper int) {
	return 1, int(max(min(uint64(runtime.GOMAXPROCS(0)/2), e.compactionLimits.Load().maxConcurrency), 1))
}

// getSpanPolicy returns the policy of a new table that starts at startKey, and the key before which it must end, or nil.
func (e *Engine) getSpanPolicy(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	splitKeys := e.compactionLimits.Load().splitKeys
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

// compactPartitions compacts keys one partition at a time. It skips those that do not fit, as while a reader pins replaced tables.
func (e *Engine) compactPartitions(ctx context.Context, keys keyRange) (isComplete bool, err error) {
	tables, totalBytes, err := e.listTables()
	if err != nil {
		return false, err
	}
	partitionBytes := min(e.computePartitionBytes(), max(totalBytes/minPartitionCount, minPartitionBytes))
	ends := slices.DeleteFunc(choosePartitionKeys(tables, partitionBytes), func(key []byte) bool { return !keys.contains(key) })
	isComplete, start := true, keys.start
	for _, end := range append(ends, keys.end) {
		partition := keyRange{start, makeInclusiveEnd(end)} // Compact includes its end.
		if start = end; partition.isEmpty() {
			continue
		}
		hasSpace, err := e.hasSpaceToCompact(partition)
		if err != nil {
			return false, err
		}
		if !hasSpace {
			isComplete = false
		} else if err := e.db.Compact(ctx, partition.start, partition.end, false); err != nil {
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

func (e *Engine) sumTableBytes(keys keyRange) (totalBytes uint64, err error) {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(keys.start, keys.end))
	for _, table := range slices.Concat(levels...) {
		totalBytes += table.Size
	}
	return totalBytes, e.fail(err)
}
