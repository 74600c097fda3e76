package store

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSharedLoadFollowsTheRequestsOfEachPeersShards(t *testing.T) {
	makeDescriptor := func(id, voter, learner uint64) *wire.Descriptor {
		return &wire.Descriptor{ShardId: id, Replicas: []*wire.Replica{
			{NodeId: 1, Role: wire.Role_ROLE_VOTER}, {NodeId: voter, Role: wire.Role_ROLE_VOTER}, {NodeId: learner, Role: wire.Role_ROLE_LEARNER},
		}}
	}
	var meter sharedLoadMeter
	first, second := makeDescriptor(2, 2, 4), makeDescriptor(3, 3, 4)
	meter.measureLoads(maps.All(map[*wire.Descriptor]uint64{first: 100, second: 0}), 100, time.Second)
	meter.measureLoads(maps.All(map[*wire.Descriptor]uint64{first: 100, second: 400}), 500, 2*time.Second)
	peers := []health.PeerSample{{Node: 2}, {Node: 3}, {Node: 4}}
	meter.setSharedLoads(peers)
	require.Equal(t, []health.PeerSample{{Node: 2, SharedLoad: 100 * sharedLoadMemory}, {Node: 3, SharedLoad: 400}, {Node: 4}}, peers)
}
