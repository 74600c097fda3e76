package store

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestPacedFetchesStartOnceANeededBacklogWaitsForTheirGrants(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		const laggingNode, deadNode = 2, 9
		fetches, backlogs := f.store.fetches, &f.store.backlogs
		requestGrant := func(id keyspace.ShardID, voter uint64) (shard *wire.Descriptor) {
			shard = &wire.Descriptor{ShardId: uint64(id), Replicas: []*wire.Replica{{NodeId: voter, Role: wire.Role_ROLE_VOTER}}}
			backlogs.requestGrant(backlog{response: envelope{node: laggingNode, shard: id}, shard: shard, byteCount: backlogs.capacityBytes}, f.Read().Monotonic)
			return shard
		}
		paced := requestGrant(10, laggingNode)
		var runCount atomic.Int64
		fetches.isBusy, fetches.creditBytes, fetches.waiting = true, -1<<40, []queuedFetch{{shard: paced, run: func() { runCount.Add(1) }}}
		requestGrant(11, laggingNode)
		require.Equal(f, 1, fetches.startDueFetches())
		requestGrant(12, deadNode)
		require.Zero(f, fetches.startDueFetches())
		f.advanceTime()
		require.EqualValues(f, 1, runCount.Load())
	})
}

func TestPacedFetchesStartOnceAShardWithSlowCommitsWaitsForTheirGrants(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		fetches, backlogs, shard := f.store.fetches, &f.store.backlogs, &wire.Descriptor{}
		requestGrant := func(id keyspace.ShardID, isAwaited bool) {
			backlogs.requestGrant(backlog{response: envelope{node: 2, shard: id}, shard: shard, byteCount: backlogs.capacityBytes, isAwaited: isAwaited}, f.Read().Monotonic)
		}
		requestGrant(10, false)
		fetches.isBusy, fetches.creditBytes, fetches.waiting = true, -1<<40, []queuedFetch{{shard: shard, run: func() {}}}
		requestGrant(11, false)
		require.Equal(f, 1, fetches.startDueFetches())
		requestGrant(11, true)
		require.Zero(f, fetches.startDueFetches())
	})
}
