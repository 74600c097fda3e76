package mvcc

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestBlobFileRewritesWaitWhileAReaderPinsTheirInputs(t *testing.T) {
	t.Parallel()
	const keyCount = 6400
	var isFull atomic.Bool
	var availableBytes atomic.Uint64
	availableBytes.Store(1 << 30)
	f := newFixture(t, Options{MemoryBytes: 8 << 20, IsDiskFull: isFull.Load})
	require.NoError(t, f.Close())
	options := f.config
	options.FS = limitedFS{f.fs, &availableBytes}
	var err error
	f.Engine, err = Open(testDirectory, options)
	require.NoError(t, err)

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
	require.NoError(t, f.compactRanges(t.Context(), keyRange{[]byte{0}, []byte{0xff, 0}}))
	f.waitForCompactions()
	// Otherwise a compaction of these spans would resume the rewrites.
	for _, garbage := range f.space.listSpans() {
		f.space.removeSpan(garbage.span)
	}

	initialBlobFiles := f.Metrics().BlobFiles
	garbageBytes := initialBlobFiles.ValueSize - initialBlobFiles.ReferencedValueSize
	getRemovedBytes := func() uint64 { return initialBlobFiles.ValueSize - f.Metrics().BlobFiles.ValueSize }
	f.read(func(*Reader) {
		availableBytes.Store(1)
		isFull.Store(true)
		require.NoError(t, f.Flush())
		require.Eventually(t, func() bool { return getRemovedBytes() > 0 }, time.Minute, time.Millisecond)
		f.waitForCompactions()
		require.Less(t, getRemovedBytes(), garbageBytes/2, "expected a rewrite of one of %d files", initialBlobFiles.LiveCount)
	})

	availableBytes.Store(1 << 20)
	require.Eventually(t, func() bool {
		return f.ReclaimSpace(t.Context()) == nil && getRemovedBytes() >= garbageBytes*9/10
	}, time.Minute, time.Millisecond, "the rewrites must resume without writes")
}
