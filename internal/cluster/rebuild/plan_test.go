package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The learner has its own addition from a snapshot. The voter has only logged that, followed by an acknowledged write.
func TestLongerLogPrecedesANewerDescriptor(t *testing.T) {
	boundary := keyspace.MakeKey(1, nil)
	catalog := &wire.Descriptor{ShardId: 1, Generation: 1, StartKey: keyspace.FullSpan().Start, EndKey: boundary, Replicas: []*wire.Replica{{NodeId: 5}}}
	older := &wire.Descriptor{ShardId: 2, Generation: 1, StartKey: boundary, Replicas: []*wire.Replica{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}}
	newer := older.CloneVT()
	newer.Generation, newer.Replicas = 2, append(newer.Replicas, &wire.Replica{NodeId: 4, Role: wire.Role_ROLE_LEARNER})
	answers := newInventoryPoll(nil)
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
	require.EqualValues(t, 3, shards[0].Survivor.NodeId, "the survivor does not have the longest log")
}

// Node 1 holds all shards, and node 2 is lost. Shard 3 was merged into shard 2, from which shard 4 has split.
func TestPlanCountsOnlyAMemberThatCanReceiveASnapshot(t *testing.T) {
	makeReplica := func(shardID, generation uint64, start, end string) *wire.ReplicaProgress {
		shard := &wire.Descriptor{ShardId: shardID, Generation: generation, StartKey: keyspace.MakeKey(1, []byte(start))}
		if end != "" {
			shard.EndKey = keyspace.MakeKey(1, []byte(end))
		}
		for id := uint64(1); id <= 3; id++ {
			shard.Replicas = append(shard.Replicas, &wire.Replica{NodeId: id, ReplicaId: id})
		}
		return &wire.ReplicaProgress{Shard: shard}
	}
	type replicas = []*wire.ReplicaProgress
	for _, test := range []struct {
		name string
		// held and tombstoneShardID are on node 3. lastIndex is that of shard 4.
		held                        replicas
		tombstoneShardID, lastIndex uint64
		expectedShardIDs            []uint64
	}{
		{name: "skipped split", held: replicas{makeReplica(2, 5, "", "g")}, lastIndex: 100},
		{name: "skipped split without an entry", held: replicas{makeReplica(2, 5, "", "g")}},
		{name: "missed merge", held: replicas{makeReplica(2, 2, "", "c"), makeReplica(3, 2, "c", "")}, lastIndex: 100},
		{name: "removed member", held: replicas{makeReplica(2, 5, "", "g")}, tombstoneShardID: 4, lastIndex: 100, expectedShardIDs: []uint64{4}},
		{name: "lost left half", tombstoneShardID: 2, lastIndex: 100, expectedShardIDs: []uint64{2}},
		{name: "split that may not have committed", tombstoneShardID: 2, expectedShardIDs: []uint64{2, 4}},
	} {
		t.Run(test.name, func(t *testing.T) {
			catalog := &wire.Descriptor{ShardId: 1, Generation: 1, StartKey: keyspace.FullSpan().Start, EndKey: keyspace.MakeKey(1, nil), Replicas: []*wire.Replica{{NodeId: 1}}}
			right := makeReplica(4, 5, "g", "")
			right.LastEntry = &wire.EntryID{Index: test.lastIndex}
			answers := newInventoryPoll(nil)
			answers.addInventory(1, &wire.ReplicaInventory{Replicas: replicas{{Shard: catalog}, makeReplica(2, 5, "", "g"), right}})
			answers.addInventory(3, &wire.ReplicaInventory{Replicas: test.held, Excluded: []*wire.ExcludedReplicas{{ShardId: test.tombstoneShardID, EndReplicaId: 4}}})
			shards, _, err := answers.planShards(1)
			require.NoError(t, err)
			var shardIDs []uint64
			for _, shard := range shards {
				shardIDs = append(shardIDs, shard.Survivor.Shard.ShardId)
			}
			require.Equal(t, test.expectedShardIDs, shardIDs)
		})
	}
}
