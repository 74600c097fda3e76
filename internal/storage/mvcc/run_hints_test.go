package mvcc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestFirstHeadScanSkipsConsumedItems(t *testing.T) {
	const consumedCount, liveIndex = 3 * maxScanSteps, 2*maxScanSteps + 500
	follower, receiver := newQueueFixture(t), newQueueFixture(t)
	follower.writeRange(0, consumedCount+1, []byte("item"))
	follower.writeRange(0, liveIndex, nil)
	follower.writeRange(liveIndex+1, consumedCount, nil)
	require.NoError(t, receiver.stageShard(follower.exportShard(testShard)).Install(keyspace.FullSpan()))
	for name, q := range map[string]*queueFixture{"follower": follower, "receiver of a snapshot": receiver} {
		require.NoError(t, q.RecordDeletedRuns())
		require.NoError(t, q.RecordDeletedRuns())
		for first, expected := range map[int]int{0: liveIndex, liveIndex + 1: consumedCount} {
			q.visitCount.Store(0)
			q.read(func(reader *Reader) {
				require.Equal(t, formatQueueKey(expected), readHead(t, reader, first, follower.now.Add(time.Second)), name)
			})
			require.Less(t, q.visitCount.Load(), int64(3*deletionsPerSample), name)
		}
	}
}
