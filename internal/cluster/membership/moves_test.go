package membership_test

import (
	"testing"
	"time"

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

// The test's nodes have no observed syncs, like nodes that share no shard.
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

func TestMoveIsVerifiedAgainIfItWasClaimedRightAfterAFailure(t *testing.T) {
	// moveFailureDelay exceeds a failed exchange, and is below the interval between two verifications of a move.
	const moveFailureDelay = 50 * time.Millisecond
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		claimed, disk := nodes[1].DescribeSelf(), nodes[1].crash()
		claimed.Address = "moved"
		nodes[0].Learn(&wire.Directory{Nodes: []*wire.Node{claimed}})
		time.Sleep(moveFailureDelay)
		network.start(disk, "moved") // Without seeds, it announces itself only until it has had an answer.
		waitUntilIdle()
		nodes[0].requireAddress(t, claimed.Id, "moved")
	})
}

// startObservedCopies starts a copy of each of two nodes that have observed each other, at its address with the prefix "new-".
func (n *testNetwork) startObservedCopies(first, second *testNode) {
	for _, pair := range [][2]*testNode{{first, second}, {second, first}} {
		record := &wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, ObservedSyncs: []*wire.ObservedSync{{NodeId: pair[1].getIdentity().NodeId, BootId: 1, Sequence: 1}}}
		pair[0].peerRecord.Store(record)
		n.start(pair[0].disk.CrashClone(noUnsyncedData), "new-"+pair[0].address, "a").peerRecord.Store(record)
	}
}

func TestNodeThatReachesNoObserverKeepsTheAddressOfACopy(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b", "c")
		network.cutLink("a", "b")
		network.cutLink("a", "c")
		network.startObservedCopies(nodes[1], nodes[2])
		waitUntilIdle()
		nodes[0].requireAddress(t, 2, "b")
		nodes[0].requireAddress(t, 3, "c")
		require.Contains(t, network.getLog(), "keeping a node's address until one of its peers answers")
	})
}

func TestOneSeedVouchesForMovedNodesThatObserveEachOther(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b", "c")
		for _, node := range nodes {
			node.stop()
		}
		network.startObservedCopies(nodes[1], nodes[2])
		observer := network.start(nodes[0].crash(), "a", "new-c")
		waitUntilIdle()
		observer.requireAddress(t, 2, "new-b")
		observer.requireAddress(t, 3, "new-c")
	})
}
