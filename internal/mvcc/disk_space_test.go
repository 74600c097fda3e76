package mvcc

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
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
