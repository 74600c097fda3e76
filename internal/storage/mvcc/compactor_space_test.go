package mvcc

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
)

func TestBlobFileRewritesWaitForFreeSpace(t *testing.T) {
	t.Parallel()
	const keyCount = 6400
	space := newLimitedSpace(1<<30, false)
	f := newFixture(t, Options{MemoryBytes: 8 << 20, Space: space})

	// A tenth of each blob file becomes garbage, which is below busyGarbageRatio.
	load := newOverwriteLoad(f, keyCount, 900)
	require.NoError(t, f.Flush())
	f.write(func(batch *Batch) {
		for number := 1; number <= keyCount; number++ {
			if number/64%10 == 0 {
				load.putVersion(batch, number, true)
			}
		}
	})
	f.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(t, f.compactor.compactRanges(t.Context(), keyRange{[]byte{0}, []byte{0xff, 0}}))
	f.waitForCompactions()
	// Otherwise a compaction of these spans would resume the rewrites.
	for _, garbage := range f.reclaimer.listSpans() {
		f.reclaimer.removeSpan(garbage.span)
	}

	initialBlobFiles := f.Metrics().BlobFiles
	garbageBytes := initialBlobFiles.ValueSize - initialBlobFiles.ReferencedValueSize
	getRemovedBytes := func() uint64 { return initialBlobFiles.ValueSize - f.Metrics().BlobFiles.ValueSize }
	space.availableBytes.Store(initialBlobFiles.LiveSize / initialBlobFiles.LiveCount / 100)
	space.isFull.Store(true)
	cancelledCount := f.Metrics().Compact.CancelledCount
	require.NoError(t, f.Flush())
	require.Eventually(t, func() bool { return f.Metrics().Compact.CancelledCount > cancelledCount }, time.Minute, time.Millisecond)
	require.Zero(t, getRemovedBytes())

	space.availableBytes.Store(initialBlobFiles.LiveSize)
	require.Eventually(t, func() bool {
		return f.ReclaimSpace(t.Context()) == nil && getRemovedBytes() >= garbageBytes*9/10
	}, time.Minute, time.Millisecond, "the rewrites must resume without writes")
}

func TestCompactionWithoutSpaceFailsAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	for _, valueBytes := range []int{200, 900} { // The larger values move from the staged tables to blob files.
		source, space := newFixture(t, Options{ManualFlush: true}), newLimitedSpace(0, true)
		source.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
		newOverwriteLoad(source, 6400, valueBytes)
		// An automatic compaction could drop the first copy and move the second without a write.
		f := newFixture(t, Options{MemoryBytes: 8 << 20, Space: space, ManualFlush: true})
		for range 2 {
			require.NoError(t, f.stageShard(source.exportShard(testShard)).Install(keyspace.FullSpan()))
		}
		require.ErrorIs(t, f.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0}, false), diskspace.ErrNoSpace)
		space.availableBytes.Store(1 << 30)
		require.NoError(t, f.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0}, false))
		require.NoError(t, f.Flush())
		require.Equal(t, source.computeChecksum(hlc.Max), f.computeChecksum(hlc.Max))
	}
}

// The table of these values fits, so only its blob file can fail the compaction.
func TestCompactionFailsIfItsBlobFileDoesNotFit(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	source, space := newFixture(t, Options{ManualFlush: true}), newLimitedSpace(valueBytes/2, true)
	source.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 1)) })
	source.put("key", 1, makeNoise(1, valueBytes))
	f := newFixture(t, Options{Space: space, ManualFlush: true})
	for range 2 {
		require.NoError(t, f.stageShard(source.exportShard(testShard)).Install(keyspace.FullSpan()))
	}
	require.ErrorIs(t, f.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0}, false), diskspace.ErrNoSpace)
	require.Equal(t, source.get("key", 1), f.get("key", 1))

	space.availableBytes.Store(1 << 30)
	require.NoError(t, f.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0}, false))
	require.Positive(t, f.Metrics().BlobFiles.LiveCount)
	f.restart()
	require.Equal(t, source.get("key", 1), f.get("key", 1))
}

func TestFlushWaitsForTheSpaceOfACompactionsOutput(t *testing.T) {
	t.Parallel()
	space := newLimitedSpace(1<<30, false)
	load := newLimitedLoad(t, space)
	load.deleteShare(500)
	load.db.TestOnlyWaitForCleaning()
	capacityBytes := load.measureFileBytes() + 1<<20
	var isExhausted atomic.Bool
	space.update = func() { space.availableBytes.Store(uint64(max(capacityBytes-load.measureFileBytes(), 0))) }
	load.interceptFiles(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove {
			time.Sleep(flushSpaceTimeout / 6)
		}
		isExhausted.CompareAndSwap(false, operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && load.measureFileBytes() > capacityBytes)
		return nil
	})
	space.reserveBytes.Store(2 << 20)
	require.ErrorIs(t, load.db.Compact(t.Context(), []byte{0}, []byte{0xff, 0}, false), diskspace.ErrNoSpace)
	load.write(func(batch *Batch) {
		for number := 1; number <= 1600; number++ {
			load.putVersion(batch, number, false)
		}
	})
	require.NoError(t, load.Flush())
	require.False(t, isExhausted.Load(), "the files exceeded the capacity of %d bytes", capacityBytes)
}

func TestFlushWritesNoMoreThanTheDeferredBytes(t *testing.T) {
	// Escaping can make a stored key longer than a block, which then ends between two of its versions.
	for _, keyBytes := range []int{100, 1000, 2000, 4000, 4500} {
		f := newFixture(t, Options{ManualFlush: true})
		f.write(func(batch *Batch) {
			for index := range 2 << 20 / keyBytes {
				putVersion(batch, string(makeNoise(hlc.Timestamp(index), keyBytes)), 1, []byte{})
			}
		})
		require.NoError(t, f.Flush())
		f.write(func(batch *Batch) {
			for index := range 2 << 20 / keyBytes {
				putVersion(batch, string(makeNoise(hlc.Timestamp(index), keyBytes)), 2, nil)
			}
		})
		require.NoError(t, f.Flush())
		f.sweepAll(testShard, keyspace.FullSpan(), 2)
		deferredBytes, initialBytes := f.compactor.countDeferredBytes(), f.measureFileBytes()
		require.NoError(t, f.Flush())
		require.LessOrEqual(t, f.measureFileBytes()-initialBytes, int64(deferredBytes), "keys of %d bytes", keyBytes)
		require.Less(t, f.compactor.countDeferredBytes(), uint64(1<<10))
	}
}

func TestManifestStaysWithinTheSpaceForCleanup(t *testing.T) {
	space := newLimitedSpace(1<<30, false)
	space.reserveBytes.Store(8 << 20)
	f := newFixture(t, Options{ManualFlush: true, Space: space})
	for range 100 {
		f.put(string(makeNoise(1, 4000)), 1, []byte{})
		require.NoError(t, f.compactor.compactRanges(t.Context(), makeTagRange(tagVersion)))
	}
	require.Less(t, f.manifests.newest.writtenBytes, space.ReadCleanupBytes()/2)
}

func TestCompactionOfLongKeysWithTheirTombstonesTakesNoFurtherSpace(t *testing.T) {
	for _, keyBytes := range []int{1400, 2000, 2048, 2120, 3000, 4000, keyspace.MaxKeyBytes} {
		f := newFixture(t, Options{ManualFlush: true})
		for index, value := range [][]byte{{}, nil} {
			f.write(func(batch *Batch) {
				for seed := range hlc.Timestamp(200) {
					putVersion(batch, string(makeNoise(seed, keyBytes)), hlc.Timestamp(index+1), value)
				}
			})
			require.NoError(t, f.Flush())
		}
		initialBytes := f.Metrics().Table.Local.LiveSize
		require.NoError(t, f.compactor.compactRanges(t.Context(), makeTagRange(tagVersion)))
		require.Less(t, f.Metrics().Table.Local.LiveSize, initialBytes, "keys of %d bytes", keyBytes)
	}
}
