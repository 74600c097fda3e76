package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The learner has its own addition from a snapshot. The voter has only logged that, followed by an acknowledged write.
func TestLongerLogPrecedesANewerDescriptor(t *testing.T) {
	boundary := keyspace.MakeKey(1, nil)
	catalog := &wire.Descriptor{ShardId: 1, Generation: 1, StartKey: keyspace.FullSpan().Start, EndKey: boundary, Replicas: []*wire.Replica{{NodeId: 5}}}
	older := &wire.Descriptor{ShardId: 2, Generation: 1, StartKey: boundary, Replicas: []*wire.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}}
	newer := older.CloneVT()
	newer.Generation, newer.Replicas = 2, append(newer.Replicas, &wire.Replica{NodeId: 4, Role: wire.Role_ROLE_LEARNER})
	answers := newSurvey(nil)
	for _, replica := range []*wire.ReplicaProgress{
		{NodeId: 3, Shard: older, LastEntry: &wire.EntryID{Term: 6, Index: 21}, HasLogTail: true},
		{NodeId: 4, Shard: newer, LastEntry: &wire.EntryID{Term: 6, Index: 20}},
		{NodeId: 5, Shard: catalog},
	} {
		answers.addInventory(replica.NodeId, &wire.ReplicaInventory{Replicas: []*wire.ReplicaProgress{replica}})
	}
	shards, _, err := answers.planShards(5)
	require.NoError(t, err)
	require.Len(t, shards, 1)
	require.EqualValues(t, 3, shards[0].Survivor.NodeId)
}
