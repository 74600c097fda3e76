package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// The reserve is at most a quarter of the volume, so a full disk has at most a third of its data's size free.
func TestCleanupNeedsNoMoreSpaceThanTheReserve(t *testing.T) {
	t.Parallel()
	const keyCount = 64_000
	f := newFixture(t, Options{MemoryBytes: 2 << 20, ManualFlush: true})
	var isRecording atomic.Bool
	var peakBytes atomic.Int64
	f.interceptFiles(func(operation errorfs.Op) error {
		if isRecording.Load() && operation.Kind == errorfs.OpCreate {
			// Pebble deletes replaced tables asynchronously. This volume reports no capacity, so no check of the free space waits for that.
			f.db.TestOnlyWaitForCleaning()
			peakBytes.Store(max(peakBytes.Load(), f.measureFileBytes()))
		}
		return nil
	})
	load := newOverwriteLoad(f, keyCount, 200)
	f.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(t, f.compactRanges(t.Context(), keyRange{[]byte{0}, []byte{0xff, 0}}))
	f.write(func(batch *Batch) {
		for number := 1; number <= keyCount; number++ {
			if number/64%4 == 0 {
				load.putVersion(batch, number, true)
			}
		}
	})
	f.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(t, f.Flush())
	f.db.TestOnlyWaitForCleaning()
	initialBytes := f.measureFileBytes()
	isRecording.Store(true)
	f.reclaimUntil(initialBytes * 9 / 10)
	require.LessOrEqual(t, peakBytes.Load(), initialBytes*4/3)
}

func TestFullDiskReturnsATwentiethOfItsValues(t *testing.T) {
	t.Parallel()
	f := newFixture(t, eagerOptions)
	f.writeSegments(100, func(index int) bool { return index%20 == 0 })
	initialBytes := f.valueFiles.Size()
	f.cleanRepeatedly(makeCleanerHost(0))
	require.Less(t, f.valueFiles.Size(), initialBytes)
}

// limitedFS reports availableBytes as its free space.
type limitedFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (l limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: l.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

// newLimitedLoad returns about 7 MB of compacted tables, on a disk with the given free space.
func newLimitedLoad(t *testing.T, availableBytes *atomic.Uint64, isFull bool) *overwriteLoad {
	f := newFixture(t, Options{MemoryBytes: 2 << 20, ManualFlush: true, IsDiskFull: func() bool { return isFull }})
	require.NoError(t, f.Close())
	options := f.config
	options.FS = limitedFS{f.fs, availableBytes}
	var err error
	f.Engine, err = Open(testDirectory, options)
	require.NoError(t, err)
	load := newOverwriteLoad(f, limitedKeyCount, 200)
	f.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(t, f.Flush())
	require.NoError(t, f.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0}, false))
	return load
}

const limitedKeyCount = 32_000

// deleteShare deletes and sweeps one in divisor keys of each tenant.
func (l *overwriteLoad) deleteShare(divisor int) {
	l.write(func(batch *Batch) {
		for number := 1; number <= limitedKeyCount; number++ {
			if number/64%divisor == 0 {
				l.putVersion(batch, number, true)
			}
		}
	})
	l.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(l.t, l.Flush())
}

func TestNewTablesEndAtPartitionsOfTheFreeSpace(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	availableBytes.Store(compactionDivisor * minPartitionBytes)
	load := newLimitedLoad(t, &availableBytes, false)
	require.NoError(t, load.ReclaimSpace(t.Context()))
	_, concurrency := load.getCompactionConcurrency()
	require.Equal(t, 1, concurrency)
	load.deleteShare(500)
	tables, totalBytes, err := load.listTables()
	require.NoError(t, err)
	for _, table := range tables {
		overlappedBytes, err := load.sumTableBytes(table.keyRange)
		require.NoError(t, err)
		require.Less(t, overlappedBytes, totalBytes/3, "a table of level %d", table.level)
	}
}

// With the race detector, one in twenty Pebble instances panics if the order of two keys is not that of their prefixes and suffixes.
func TestInclusiveEndIsAValidKeyAboveAllLowerKeys(t *testing.T) {
	t.Parallel()
	keys := [][]byte{makeMetadataKey(tagHold, 1, 0, 2), makeMetadataKey(tagGarbage, 1, 256), makeShardRange(tagGarbage, 1).end}
	for _, tag := range []byte{tagRetry, tagVersion} {
		keys = append(keys, makeTagRange(tag).start, makeTagRange(tag).end)
		for _, userKey := range []string{"", "a", "a\x00", "a\xff", "b"} {
			prefix := appendPrefix(nil, tag, 1, []byte(userKey))
			keys = append(keys, prefix, appendPrefixEnd(nil, prefix))
			for _, at := range []hlc.Timestamp{1, 255, 1 << 60} {
				keys = append(keys, appendSeekSuffix(bytes.Clone(prefix), at))
			}
		}
	}
	for _, end := range keys {
		last := makeInclusiveEnd(end)
		for _, key := range keys {
			order := cmp.Or(bytes.Compare(getPrefix(key), getPrefix(last)), bytes.Compare(key[splitKey(key):], last[splitKey(last):]))
			require.Equal(t, bytes.Compare(key, last), order, "order of %q and %q", key, last)
			require.Equal(t, bytes.Compare(key, end) < 0, order <= 0, "key %q, end %q", key, end)
		}
	}
}

func TestCompactionWaitsForFreeSpace(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	load := newLimitedLoad(t, &availableBytes, true)
	initialBytes := load.measureFileBytes()
	load.deleteShare(2)
	compactionCount := load.Metrics().Compact.Count
	require.NoError(t, load.ReclaimSpace(t.Context()))
	require.Equal(t, compactionCount, load.Metrics().Compact.Count)
	availableBytes.Store(1 << 30)
	load.reclaimUntil(initialBytes * 3 / 4)
}

func TestFullDiskFreesTablesThatWereWrittenWithMoreSpace(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	availableBytes.Store(1 << 30)
	load := newLimitedLoad(t, &availableBytes, true)
	tables, _, err := load.listTables()
	require.NoError(t, err)
	largest := slices.MaxFunc(tables, func(a, b tableExtent) int { return cmp.Compare(a.byteCount, b.byteCount) })
	// A copy of that table fits, but would leave less than a quarter of the reserve.
	availableBytes.Store(largest.byteCount * 3 / 2)
	load.options.GetReserveBytes = func() uint64 { return 3 * largest.byteCount }
	hasSpace, err := load.hasSpaceToCompact(largest.keyRange)
	require.NoError(t, err)
	require.True(knownissue.ExpectFailure(t), hasSpace, "no compaction can free the garbage of that table")
}

func TestFullDiskCompactsASmallShareOfGarbage(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	availableBytes.Store(1 << 30)
	load := newLimitedLoad(t, &availableBytes, true)
	require.NoError(t, load.ReclaimSpace(t.Context()))
	initialBytes := load.Metrics().Table.Local.LiveSize
	load.deleteShare(20)
	require.NoError(t, load.ReclaimSpace(t.Context()))
	require.Less(t, load.Metrics().Table.Local.LiveSize, initialBytes*97/100)
}

func TestGrowingImportLeavesSpaceForShrinkingOnes(t *testing.T) {
	const reserveBytes = 100 << 20
	small, large := newFixture(t, eagerOptions), newFixture(t, eagerOptions)
	small.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
	large.writeSparseFiles()
	var availableBytes atomic.Uint64
	for _, f := range []*fixture{small, large} {
		require.NoError(t, f.Flush())
		f.options.FS, f.options.GetReserveBytes = limitedFS{f.fs, &availableBytes}, func() uint64 { return reserveBytes }
	}
	growing, shrinking := small.stageDifference(large.exportShard(testShard)), large.stageDifference(small.exportShard(testShard))
	defer growing.Abort()
	defer shrinking.Abort()
	for percent, expected := range map[uint64][2]bool{80: {true, true}, 70: {false, true}, 45: {false, true}, 9: {false, true}, 8: {false, false}} {
		availableBytes.Store(reserveBytes * percent / 100)
		require.Equal(t, expected, [2]bool{growing.FitsInReserve(), shrinking.FitsInReserve()}, "%d%% of the reserve is free", percent)
	}
	shrinking.Abort()
	nonDifferential := large.stageShard(small.exportShard(testShard))
	defer nonDifferential.Abort()
	require.False(t, nonDifferential.IsDifferential())
	for staged, floorBytes := range map[*Import]uint64{growing: reserveBytes * 3 / 4, nonDifferential: reserveBytes / 2} {
		availableBytes.Store(floorBytes)
		require.True(t, staged.FitsInReserve(), "at the floor of %d bytes", floorBytes)
		availableBytes.Store(floorBytes - 1)
		require.False(t, staged.FitsInReserve(), "below the floor of %d bytes", floorBytes)
	}
}

func TestImportOfFewerCompressibleValuesCountsAsShrinking(t *testing.T) {
	const reserveBytes = 100 << 20
	for _, valueBytes := range []int{500, 20_000} {
		source, target := newFixture(t, eagerOptions), newFixture(t, eagerOptions)
		source.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
		for index := range 1000 {
			target.put(formatTestKey(index), 1, make([]byte, valueBytes))
			if index%5 > 0 {
				source.put(formatTestKey(index), 1, make([]byte, valueBytes))
			}
		}
		for _, f := range []*fixture{source, target} {
			f.sweepAll(testShard, keyspace.FullSpan(), 1)
			require.NoError(t, f.Flush())
		}
		var availableBytes atomic.Uint64
		availableBytes.Store(reserveBytes * 70 / 100)
		target.options.FS, target.options.GetReserveBytes = limitedFS{target.fs, &availableBytes}, func() uint64 { return reserveBytes }
		staged := target.stageDifference(source.exportShard(testShard))
		require.True(t, staged.FitsInReserve(), "%d bytes replace %d", staged.receivedBytes, staged.storedBytes)
		staged.Abort()
	}
}

func TestShrinkingImportLeavesMostOfTheRemainingReserve(t *testing.T) {
	t.Parallel()
	source, target := newFixture(t, eagerOptions), newFixture(t, eagerOptions)
	source.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
	source.putLogged(formatTestKey(0), 1)
	target.writeSparseFiles()
	require.NoError(t, target.Flush())
	staged := target.stageDifference(source.exportShard(testShard))
	defer staged.Abort()
	stagedBytes := staged.GetStagedBytes()
	var availableBytes atomic.Uint64
	target.options.FS, target.options.GetReserveBytes = limitedFS{target.fs, &availableBytes}, func() uint64 { return 32 * stagedBytes }
	availableBytes.Store(4 * stagedBytes)
	require.True(t, staged.FitsInReserve())
	availableBytes.Store(4*stagedBytes - 1)
	require.False(t, staged.FitsInReserve())
}

func TestCompactionFreesSpaceAtTheFloorOfImports(t *testing.T) {
	t.Parallel()
	const reserveBytes = 96 << 20
	var availableBytes atomic.Uint64
	availableBytes.Store(reserveBytes / 12)
	load := newLimitedLoad(t, &availableBytes, true)
	load.options.GetReserveBytes = func() uint64 { return reserveBytes }
	require.NoError(t, load.ReclaimSpace(t.Context()))
	initialBytes := load.Metrics().Table.Local.LiveSize
	load.deleteShare(20)
	require.NoError(t, load.ReclaimSpace(t.Context()))
	require.Less(t, load.Metrics().Table.Local.LiveSize, initialBytes*97/100)
}

func TestCompactionInputIncludesTablesBelowAWideTable(t *testing.T) {
	t.Parallel()
	makeRange := func(start, end string) keyRange { return keyRange{[]byte(start), []byte(end)} }
	tables := []tableExtent{{makeRange("a", "b"), 6, 10}, {makeRange("b", "c"), 5, 1}, {makeRange("c", "d"), 6, 100}, {makeRange("e", "f"), 6, 1000}}
	require.EqualValues(t, 111, sumExpandedInputBytes(tables, makeRange("a", "b")))
	require.EqualValues(t, 1000, sumExpandedInputBytes(tables, makeRange("e", "f")))
}

func TestCleanerStartsNoCopyThatExceedsTheFreeSpace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, eagerOptions)
	// The first file has no live value, and the second has lost one.
	f.writeSegments(2, func(index int) bool { return index <= valuesPerSegment })
	var availableBytes atomic.Uint64
	f.options.FS, f.options.GetReserveBytes = limitedFS{f.fs, &availableBytes}, func() uint64 { return 1 << 30 }
	availableBytes.Store(testValueBytes)
	require.Equal(t, 1, f.cleanWithHost(makeCleanerHost(0)))
	availableBytes.Store(2 * valuesPerSegment * testValueBytes)
	require.Equal(t, 1, f.cleanWithHost(makeCleanerHost(0)))
}

// The backlog overwrites half of the keys and deletes 15%, between two calls of ReclaimSpace. Its flushed tables fit into the free space.
func TestCompactionsOfABacklogOfSmallValuesStayWithinTheFreeSpace(t *testing.T) {
	t.Parallel()
	const batchKeyCount = 8000
	f := newFixture(t, Options{MemoryBytes: 16 << 20})
	load := newOverwriteLoad(f, limitedKeyCount, 240)
	f.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(t, f.compactRanges(t.Context(), keyRange{[]byte{0}, []byte{0xff, 0}}))
	require.NoError(t, f.Close())

	capacityBytes := f.measureFileBytes() * 165 / 100
	var availableBytes atomic.Uint64
	var isExhausted atomic.Bool
	updateAvailableBytes := func() {
		byteCount := max(capacityBytes-f.measureFileBytes(), 0)
		if availableBytes.Store(uint64(byteCount)); byteCount == 0 {
			isExhausted.Store(true)
		}
	}
	updateAvailableBytes()
	options := f.config
	options.FS = limitedFS{errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			updateAvailableBytes()
		}
		return nil
	})), &availableBytes}
	var err error
	f.Engine, err = Open(testDirectory, options)
	require.NoError(t, err)

	for first := 1; first <= limitedKeyCount; first += batchKeyCount {
		f.write(func(batch *Batch) {
			for number := first; number < first+batchKeyCount; number++ {
				if percentile := load.random.IntN(100); percentile < 65 {
					load.putVersion(batch, number, percentile >= 50)
				}
			}
		})
		require.NoError(t, f.Flush())
		f.waitForCompactions()
	}
	require.Less(t, f.Metrics().Table.Local.LiveSize, uint64(capacityBytes))
	require.False(knownissue.ExpectFailure(t), isExhausted.Load(), "the files exceeded the capacity of %d bytes", capacityBytes)
}
