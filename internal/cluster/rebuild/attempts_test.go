package rebuild

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestResultNamesEachRebuiltShardThatTheRecordDoesNotDescribe(t *testing.T) {
	const rebuiltGeneration = 1_700_000_000_000
	makeKey := func(suffix string) keyspace.Key {
		return keyspace.MakeKey(1, []byte(strings.Repeat("k", maxVerbatimKeyBytes)+suffix))
	}
	makeReplica := func(shardID, generation uint64, start, end string) *wire.ReplicaProgress {
		return &wire.ReplicaProgress{Shard: &wire.Descriptor{ShardId: shardID, Generation: generation, StartKey: makeKey(start), EndKey: makeKey(end)}}
	}
	left, right := makeReplica(10, rebuiltGeneration, "a", "b"), makeReplica(11, rebuiltGeneration, "b", "c")
	for name, test := range map[string]struct {
		replicas           []*wire.ReplicaProgress
		survivorGeneration uint64
		expectedShardCount int
		expectedEarlierIDs []uint64
	}{
		"not created":   {[]*wire.ReplicaProgress{makeReplica(2, 5, "a", "c")}, 5, 0, nil},
		"unchanged":     {[]*wire.ReplicaProgress{left, right}, 5, 2, nil},
		"unrecorded":    {[]*wire.ReplicaProgress{left, right, makeReplica(9, rebuiltGeneration, "c", "d")}, 5, 2, []uint64{9}},
		"merged":        {[]*wire.ReplicaProgress{makeReplica(10, rebuiltGeneration+1, "a", "c")}, 5, 1, []uint64{10}},
		"rebuilt twice": {[]*wire.ReplicaProgress{left, right}, rebuiltGeneration - 1, 2, []uint64{10, 11}},
	} {
		t.Run(name, func(t *testing.T) {
			attempt, survivor := &Rebuild{NamedIDs: []uint64{2, 3}, poll: newInventoryPoll(nil)}, makeReplica(2, test.survivorGeneration, "a", "c")
			recorded := &wire.RebuildResult{Shards: []*wire.RebuiltShard{{Shard: left.Shard, Survivor: survivor}, {Shard: right.Shard, Survivor: survivor}}}
			attempt.poll.addInventory(1, &wire.ReplicaInventory{
				Replicas: test.replicas, AttemptedPlan: &wire.AttemptedPlan{NamedNodeIds: attempt.NamedIDs, Summary: SummarizePlan(recorded)},
			})
			result := attempt.addEarlierShards(&wire.RebuildResult{})
			require.Len(t, result.Shards, test.expectedShardCount)
			require.Equal(t, test.expectedEarlierIDs, result.EarlierShardIds)
		})
	}
}
