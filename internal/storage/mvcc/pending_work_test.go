package mvcc

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestWritesAreDelayedOnlyWhileFlushesAreBehind(t *testing.T) {
	t.Parallel()
	const memtableBytes, valueBytes = 1 << 20, 16 << 10
	resumeFlushes := make(chan struct{})
	var wasUrgent atomic.Bool
	engine, err := Open(testDirectory, Options{
		FS: vfs.NewMem(), MemoryBytes: 4 * memtableBytes, Logger: slog.New(slog.DiscardHandler),
		Pace: func(urgency float64) {
			<-resumeFlushes
			if urgency == 1 {
				wasUrgent.Store(true)
			}
		},
	})
	require.NoError(t, err)
	f, keyCount := &fixture{Engine: engine, t: t}, 0
	writeBytes := func(byteCount int) {
		for range byteCount / valueBytes {
			keyCount++
			f.write(func(batch *Batch) { putVersion(batch, fmt.Sprint(keyCount), 1, make([]byte, valueBytes)) })
		}
	}
	writeBytes(memtableBytes * 3 / 2)
	require.Zero(t, f.pendingWork.getWriteDelay(valueBytes))
	writeBytes(memtableBytes * 3 / 4)
	firstDelay := f.pendingWork.getWriteDelay(valueBytes)
	require.Positive(t, firstDelay)
	writeBytes(memtableBytes / 4)
	require.Greater(t, f.pendingWork.getWriteDelay(valueBytes), firstDelay)

	close(resumeFlushes)
	require.NoError(t, f.Flush())
	require.True(t, wasUrgent.Load(), "no flush was paced with urgency 1")
	require.Zero(t, f.pendingWork.getWriteDelay(valueBytes))
	require.NoError(t, f.Close())
}

func TestBulkWritesAreDelayedOnlyWhileCompactionsAreBehind(t *testing.T) {
	t.Parallel()
	const bulkWriteCount = 200
	resumeCompactions := make(chan struct{})
	engine, err := Open(testDirectory, Options{FS: stalledCompactionFS{vfs.NewMem(), resumeCompactions}, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	f, timestamp := &fixture{Engine: engine, t: t}, hlc.Timestamp(0)
	// addSublevel returns the delay of its batch.
	addSublevel := func(writeCount int) (delay time.Duration) {
		f.SamplePendingWork()
		timestamp++
		f.write(func(batch *Batch) {
			for index := range writeCount {
				putVersion(batch, fmt.Sprint(index), timestamp, []byte("value"))
			}
			delay = batch.GetWriteDelay()
		})
		require.NoError(t, f.Flush())
		return delay
	}
	for f.Metrics().Levels[0].Sublevels < delayedSublevelCount {
		require.Zero(t, addSublevel(bulkWriteCount))
	}
	firstDelay := addSublevel(bulkWriteCount)
	require.Positive(t, firstDelay)
	require.Greater(t, addSublevel(bulkWriteCount), firstDelay)
	for range 2 * delayedSublevelCount {
		require.LessOrEqual(t, addSublevel(bulkWriteCount), bulkWriteCount*maxDelayPerEntry)
	}
	require.Zero(t, addSublevel(1))

	close(resumeCompactions)
	require.NoError(t, f.db.Compact(t.Context(), makeMetadataKey(tagFormat), makeTagRange(tagVersion).end, false))
	require.Zero(t, addSublevel(bulkWriteCount))
	require.NoError(t, f.Close())
}

// stalledCompactionFS blocks the output of compactions until resume is closed.
type stalledCompactionFS struct {
	vfs.FS
	resume chan struct{}
}

func (fs stalledCompactionFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-fs.resume
	}
	return fs.FS.Create(name, category)
}

func TestConcurrentFlushesDoNotBlockCommits(t *testing.T) {
	t.Parallel()
	resumeFlushes := make(chan struct{})
	f := newFixture(t, Options{MemoryBytes: 1 << 20, Pace: func(float64) { <-resumeFlushes }})
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer close(resumeFlushes)
	var hasCommitted atomic.Bool
	tasks.Go(func() {
		for index := range 20 {
			f.write(func(batch *Batch) { putVersion(batch, fmt.Sprint(index), 1, nil) })
			tasks.Go(func() { assert.NoError(t, f.Flush()) })
			time.Sleep(time.Millisecond)
		}
		hasCommitted.Store(true)
	})
	require.Eventually(t, hasCommitted.Load, 30*time.Second, time.Millisecond, "a commit waits for the blocked flush")
}

func TestConcurrentFlushesShareTheirWorkAndCoverEachCommit(t *testing.T) {
	t.Parallel()
	const callerCount, callsPerCaller = 16, 20
	f := newFixture(t, Options{Pace: func(float64) { time.Sleep(time.Millisecond) }})
	var callers sync.WaitGroup
	for shard := range keyspace.ShardID(callerCount) {
		callers.Go(func() {
			for index := uint64(1); index <= callsPerCaller; index++ {
				f.write(func(batch *Batch) {
					batch.PutState(&wire.ShardState{Shard: &wire.Descriptor{ShardId: uint64(shard)}, AppliedIndex: index})
				})
				assert.NoError(t, f.Flush())
				durableIndexes, err := f.ReadDurableIndexes()
				assert.NoError(t, err)
				assert.Equal(t, index, durableIndexes[shard])
			}
		})
	}
	callers.Wait()
	require.Less(t, f.Metrics().Flush.Count, int64(callerCount*callsPerCaller/4))
}

func TestSweepBecomesUrgentSoonerOnASaturatedNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.write(func(batch *Batch) {
		for index := range maxUrgentWrites {
			putVersion(batch, fmt.Sprint(index), 1, nil)
		}
	})
	require.Zero(t, f.pendingWork.getSweepUrgency())
	f.SetSaturated(true)
	require.InDelta(t, 1, f.pendingWork.getSweepUrgency(), 0)
	f.sweepAll(testShard, keyspace.FullSpan(), 1)
	require.Less(t, f.pendingWork.getSweepUrgency(), 1.0)
	f.EndSweepPass()
	require.Zero(t, f.pendingWork.getSweepUrgency())
}

func TestExportIsDeferrableOnlyWhileAnOlderOneReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, eagerOptions)
	f.writeSparseFiles()
	f.write(func(batch *Batch) { batch.PutState(makeState(testShard, keyspace.FullSpan(), 2)) })
	var exports [6]*Export
	for index := range exports {
		var err error
		exports[index], err = f.NewExport(testShard)
		require.NoError(t, err)
		defer func() { require.NoError(t, exports[index].Close()) }()
	}
	// listUrgencies reads one chunk, and calls interrupt in the middle of that.
	listUrgencies := func(export *Export, interrupt func()) (urgencies []float64) {
		previous := f.options.Pace
		defer func() { f.options.Pace = previous }()
		f.options.Pace = func(urgency float64) {
			if urgencies = append(urgencies, urgency); len(urgencies) == 1 {
				interrupt()
			}
		}
		_, err := export.Next()
		require.NoError(t, err)
		return slices.Compact(urgencies)
	}
	require.Equal(t, []float64{0}, listUrgencies(exports[1], func() {
		require.Equal(t, []float64{deferrableUrgency}, listUrgencies(exports[2], func() {}))
		require.Equal(t, []float64{0}, listUrgencies(exports[0], func() {}))
	}))
	require.Equal(t, []float64{0}, listUrgencies(exports[3], func() {}))

	var now time.Time
	f.options.Now = func() time.Time { return now }
	f.SetSaturated(true)
	require.Equal(t, []float64{saturatedExportUrgency}, listUrgencies(exports[4], func() {
		urgencies := listUrgencies(exports[5], func() { now = now.Add(maxChunkDeferral) })
		require.Equal(t, []float64{deferrableUrgency, saturatedExportUrgency}, urgencies)
	}))
}
