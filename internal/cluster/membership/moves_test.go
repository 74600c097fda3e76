package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func (n *testNode) requireAddress(t *testing.T, id uint64, expected string) {
	t.Helper()
	for _, node := range n.ListNodes() {
		if node.Id == id {
			require.Equal(t, expected, node.Address, "the address of node %d at %s", id, n.address)
			return
		}
	}
	t.Fatalf("the node at %s does not know node %d", n.address, id)
}

// The test's nodes have no witnesses, like nodes that share no shard.
func TestCopyGetsTheAddressOnlyOnceItsOriginalIsSilent(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b", "c")
		id := nodes[2].getIdentity().NodeId
		copied := network.start(nodes[2].disk.CrashClone(noUnsyncedData), "copy", "a", "b", "c")
		copied.AddLostNodes([]uint64{nodes[1].getIdentity().NodeId})
		waitUntilIdle()
		for _, node := range nodes {
			node.Learn(&wire.Directory{Nodes: []*wire.Node{copied.DescribeSelf()}})
		}
		waitUntilIdle()
		for _, node := range nodes {
			node.requireAddress(t, id, "c")
			require.Empty(t, node.directory.GetAbsentNodes().GetLostNodeIds())
		}
		require.Error(t, nodes[0].CheckAddress(3, "copy"))
		require.Contains(t, network.getLog(), "two processes have one node ID")
		require.ErrorContains(t, copied.CheckOwnAddress(t.Context(), id), "which the cluster knows at c")
		require.NoError(t, nodes[2].CheckOwnAddress(t.Context(), id))

		waitUntilIdle()
		nodes[2].stop()
		copied.RequestRefresh()
		waitUntilIdle()
		nodes[0].requireAddress(t, id, "copy")
		require.NoError(t, nodes[0].CheckAddress(3, "copy"))
	})
}

func TestCopyThatItsPeerDoesNotAdmitConfirmsNoSmallCluster(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		copied := network.start(nodes[0].disk.CrashClone(noUnsyncedData), "copy", "b")
		waitUntilIdle()
		require.False(t, copied.IsUnreplicated())

		nodes[0].stop()
		waitUntilIdle()
		require.True(t, copied.IsUnreplicated(), "a moved node serves")
	})
}
