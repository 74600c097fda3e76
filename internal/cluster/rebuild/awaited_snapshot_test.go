package rebuild

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// fixedInventoryCaller maps each address to the inventory that answers its calls.
type fixedInventoryCaller map[string]*wire.ReplicaInventory

func (c fixedInventoryCaller) Call(_ context.Context, address string, _ *wire.Request) (*wire.Response, error) {
	return wire.EncodeResult(c[address], nil), nil
}

// An attempt of recordedCommandID has created shard 10. Shard 3 has no majority until node 2 receives its snapshot.
func TestOnlyTheRecordedCommandSucceedsWhileAShardAwaitsASnapshot(t *testing.T) {
	const recordedCommandID = 7
	lostIDs, voters := []uint64{3}, []*wire.Replica{{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2}, {NodeId: 3, ReplicaId: 3}}
	start, end := keyspace.MakeKey(1, []byte("a")), keyspace.MakeKey(1, []byte("b"))
	rebuilt := &wire.Descriptor{ShardId: 10, Generation: minRebuiltGeneration, StartKey: start, EndKey: end, Replicas: voters[:1]}
	summary := SummarizePlan(&wire.RebuildResult{Shards: []*wire.RebuiltShard{{Shard: rebuilt}}})
	caller := fixedInventoryCaller{"receiver": {}, "survivor": {
		Replicas: []*wire.ReplicaProgress{
			{NodeId: 1, Shard: &wire.Descriptor{ShardId: 1, Generation: 1, StartKey: keyspace.FullSpan().Start, EndKey: start, Replicas: voters[:1]}},
			{NodeId: 1, Shard: rebuilt},
			{NodeId: 1, Shard: &wire.Descriptor{ShardId: 3, Generation: 2, StartKey: end, Replicas: voters}},
		},
		AttemptedPlan: &wire.AttemptedPlan{CommandId: recordedCommandID, NamedNodeIds: lostIDs, Summary: summary},
	}}
	executeCommand := func(commandID uint64) (*wire.RebuildResult, error) {
		attempt := &Rebuild{
			Nodes:   []*wire.Node{{Id: 1, Address: "survivor"}, {Id: 2, Address: "receiver"}},
			LostIDs: lostIDs, NamedIDs: lostIDs, CommandID: commandID, Caller: caller, Runtime: task.System{},
		}
		return attempt.Execute(t.Context())
	}
	result, err := executeCommand(recordedCommandID)
	require.NoError(t, err)
	require.Len(t, result.Shards, 1)
	for _, commandID := range []uint64{0, recordedCommandID + 1} {
		_, err := executeCommand(commandID)
		require.ErrorContains(t, err, "node 2 is catching up with shard 3", "command ID %d", commandID)
	}
}
