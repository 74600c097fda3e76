package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestShortScanIsPacedOnlyAfterManyVersions(t *testing.T) {
	q := newQueueFixture(t)
	q.config.pacesShortScans, q.config.ManualFlush = false, true
	q.restart()
	q.writeRange(0, 4*maxUnpacedSteps, []byte("value"))
	countPaceCalls := func(limit int) int64 {
		require.NoError(t, q.Flush())
		q.visitCount.Store(0)
		q.read(func(reader *Reader) {
			_, _, err := reader.Scan(makeQueueSpan(0), q.now, limit)
			require.NoError(t, err)
		})
		return q.visitCount.Load()
	}
	require.Zero(t, countPaceCalls(maxShortScanItems))
	require.Positive(t, countPaceCalls(maxShortScanItems+1))
	q.writeRange(0, 2*maxUnpacedSteps, nil)
	require.Positive(t, countPaceCalls(1))
}

func TestInstallOfAnotherShardKeepsTheMemtableAndTheDeletedRuns(t *testing.T) {
	const otherShard = testShard + 1
	source, q, otherSpan := newFixture(t, Options{}), newQueueFixture(t), keyspace.TenantSpan(testTenant+1)
	q.config.ManualFlush = true // A compaction would call Pace too.
	q.restart()
	source.write(func(batch *Batch) { batch.PutState(makeState(otherShard, otherSpan, 9)) })
	install := func() map[keyspace.ShardID]uint64 {
		require.NoError(t, q.stageShard(source.exportShard(otherShard)).Install(otherSpan))
		indexes, err := q.ReadDurableIndexes()
		require.NoError(t, err)
		return indexes
	}
	require.NoError(t, q.Flush())
	q.write(func(batch *Batch) { batch.PutState(makeState(testShard, testSpan, 2)) })
	require.EqualValues(t, 2, install()[testShard], "the split that released otherSpan must be durable first")
	require.NoError(t, q.DestroyShard(otherShard, otherSpan, 1))

	q.writeRange(0, 201, []byte("value"))
	q.writeRange(0, 200, nil)
	q.write(func(batch *Batch) { batch.PutState(makeState(testShard, testSpan, 3)) })
	expectedCount := q.requireHead(0, formatQueueKey(200))
	require.Equal(t, map[keyspace.ShardID]uint64{testShard: 2, otherShard: 9}, install())
	q.visitCount.Store(0)
	q.read(func(reader *Reader) { readHead(t, reader, 0, q.now) })
	require.Equal(t, expectedCount, q.visitCount.Load())
}
