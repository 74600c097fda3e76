package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestHungReadRefusesOnlyFollowerReadsUntilItReturns(t *testing.T) {
	const hangDuration = 5 * readHangTimeout
	var hangCount atomic.Int64
	delayFirstRead := func() {
		if hangCount.Add(1) == 1 {
			time.Sleep(hangDuration)
		}
	}
	runWithDelayedGets(t, 1, delayFirstRead, func(f *storeFixture, isFinished *atomic.Bool) {
		isAdmitted := func(allowsFollower bool) bool {
			request := &wire.Request{Operation: wire.Operation_OPERATION_GET, ShardId: testShard, TenantId: 1, Key: []byte("key"), At: 1, AllowFollower: allowsFollower}
			_, refusal := f.store.admitCall(&shard.Call{Request: request, Deadline: f.Read().Monotonic + time.Minute}, f.Read(), func(*wire.Response) {})
			return refusal == nil
		}
		f.runUnlocked(func() { time.Sleep(hangDuration / 2) })
		require.False(f, isAdmitted(true))
		require.True(f, isAdmitted(false), "a read for the leader gets no redirect")
		require.False(f, f.store.readConditions().IsDiskStalled, "the node reports that it cannot grant")

		f.runUnlocked(func() { time.Sleep(hangDuration) })
		require.True(f, isFinished.Load())
		require.True(f, isAdmitted(true), "follower reads stay refused")
	})
}
