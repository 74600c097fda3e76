package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A removed learner has left an orphaned span with a newer descriptor than the two surviving voters have applied.
func TestOrphanedSpanDoesNotReplaceAShardWithAMajority(t *testing.T) {
	older := &wire.Descriptor{ShardId: 1, Generation: 1, StartKey: keyspace.FullSpan().Start, Replicas: []*wire.Replica{
		{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2}, {NodeId: 3, ReplicaId: 3},
	}}
	newer := older.CloneVT()
	newer.Generation = 2
	answers := newInventoryPoll(nil)
	for _, replica := range []*wire.ReplicaProgress{
		{NodeId: 2, Shard: older, LastEntry: &wire.EntryID{Term: 6, Index: 19}},
		{NodeId: 3, Shard: older, LastEntry: &wire.EntryID{Term: 6, Index: 21}, HasLogTail: true},
		{NodeId: 4, Shard: newer, LastEntry: &wire.EntryID{Term: 6, Index: 20}, IsOrphaned: true},
	} {
		answers.addInventory(replica.NodeId, &wire.ReplicaInventory{Replicas: []*wire.ReplicaProgress{replica}})
	}
	shards, _, err := answers.planShards(2)
	require.NoError(t, err)
	require.Empty(t, shards)
}
