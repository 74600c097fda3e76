package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// makeCatalogReplica returns node 1's replica of a shard that covers all keys, and whose only voter is on voterID.
func makeCatalogReplica(generation, voterID uint64) []*wire.ReplicaProgress {
	return []*wire.ReplicaProgress{{NodeId: 1, Shard: &wire.Descriptor{
		ShardId: 1, Generation: generation, StartKey: keyspace.FullSpan().Start, Replicas: []*wire.Replica{{NodeId: voterID, ReplicaId: 1}},
	}}}
}

func TestPlanReportsALostCatalogOnlyAfterTwoCompletePolls(t *testing.T) {
	for name, testCase := range map[string]struct {
		inventories   [][]*wire.ReplicaProgress
		activeNodes   []*wire.Node
		retiredIDs    []uint64
		expectedError string
	}{
		"replica absent once": {inventories: [][]*wire.ReplicaProgress{nil, makeCatalogReplica(1, 1)}},
		"generation changes":  {inventories: [][]*wire.ReplicaProgress{makeCatalogReplica(1, 2), makeCatalogReplica(2, 2), makeCatalogReplica(3, 1)}},
		"replica disappears":  {inventories: [][]*wire.ReplicaProgress{makeCatalogReplica(1, 2), nil, makeCatalogReplica(3, 1)}},
		"voter is lost":       {inventories: [][]*wire.ReplicaProgress{makeCatalogReplica(1, 2), makeCatalogReplica(1, 2)}, expectedError: "catalog has lost"},
		"voter is retired": {
			inventories: [][]*wire.ReplicaProgress{makeCatalogReplica(1, 3), makeCatalogReplica(1, 3)}, retiredIDs: []uint64{3}, expectedError: "catalog has lost",
		},
		"new node in descriptor":   {inventories: [][]*wire.ReplicaProgress{makeCatalogReplica(1, 3)}, expectedError: "node 3 has joined"},
		"new node in address book": {inventories: [][]*wire.ReplicaProgress{nil}, activeNodes: []*wire.Node{{Id: 3}}, expectedError: "node 3 has joined"},
	} {
		t.Run(name, func(t *testing.T) {
			callCount := 0
			caller := &inventoryCaller{listReplicas: func() []*wire.ReplicaProgress {
				callCount++
				return testCase.inventories[min(callCount, len(testCase.inventories))-1]
			}}
			attempt := &Rebuild{Nodes: []*wire.Node{{Id: 1}}, LostIDs: []uint64{2}, RetiredIDs: testCase.retiredIDs, Caller: caller, Runtime: task.System{}}
			attempt.ListActiveNodes = func() []*wire.Node { return testCase.activeNodes }
			if _, err := attempt.Plan(t.Context()); testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
			require.Equal(t, len(testCase.inventories), callCount)
		})
	}
}

func TestNewTombstoneDoesNotConfirmASpanWithoutReplicas(t *testing.T) {
	previous, current := newInventoryPoll(nil), newInventoryPoll(nil)
	inventory := &wire.ReplicaInventory{Excluded: []*wire.ExcludedReplicas{{ShardId: 1, EndReplicaId: 3}}}
	current.addInventory(1, inventory)
	_, _, err := current.planShards(1)
	require.ErrorContains(t, err, "catalog has lost")
	require.False(t, current.isConfirmedBy(previous))
	previous.addInventory(1, inventory)
	require.True(t, current.isConfirmedBy(previous))
}
