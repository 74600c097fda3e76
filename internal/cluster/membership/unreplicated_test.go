package membership_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// confirmSize runs ConfirmUnreplicated for a disk that holds the first 10 syncs of its first run.
func (n *testNode) confirmSize() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	return n.ConfirmUnreplicated(ctx, makeRunRecord(3).Runs)
}

func TestInitRefusesTwoNodes(t *testing.T) {
	for nodeCount := range uint32(3) {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			first := network.startEmpty("a:1", "b:1")
			network.startEmpty("b:1")
			_, err := first.runInit(nodeCount)
			require.ErrorContains(t, err, "found 2 nodes, at [a:1 b:1]")
			require.Empty(t, first.getIdentity().ClusterId)

			network.startEmpty("c:1", "a:1")
			plan, err := first.runInit(3)
			require.NoError(t, err)
			require.Len(t, plan.Nodes, 3)
		})
	}
}

func TestRebootedNodeOfTwoServesWithAFormerAddressAmongItsSeeds(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		network.start(nodes[1].crash(), "moved", "a", "b")
		waitUntilIdle()
		rebooted := network.start(nodes[0].crash(), "a", "a", "b")
		require.NoError(t, rebooted.confirmSize())
		require.True(t, rebooted.IsUnreplicated())
	})
}

func TestRebootedNodeWaitsForTheOtherNodeOrEverySeed(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		nodes[1].stop()
		network.startEmpty("c", "elsewhere")
		rebooted := network.start(nodes[0].crash(), "a", "c")
		require.ErrorIs(t, rebooted.confirmSize(), context.DeadlineExceeded)
		require.False(t, rebooted.IsUnreplicated())
		require.Contains(t, network.getLog(), "silent_addresses=[b]")

		network.startEmpty("b", "elsewhere")
		require.NoError(t, rebooted.confirmSize())
		require.True(t, rebooted.IsUnreplicated())
	})
}

func TestDirectoryFromBeforeTheThirdNodeIsNotUnreplicated(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		olderDisk, third := nodes[0].disk.CrashClone(noUnsyncedData), network.startEmpty("c", "a")
		waitUntilIdle()
		nodes[1].peerRecord.Store(makeObserverRecord(1, 2))
		third.stop()
		nodes[0].stop()

		older := network.start(olderDisk, "a", "b", "c")
		require.NoError(t, older.confirmSize(), "the node must rejoin, and not exit")
		require.False(t, older.IsUnreplicated())
	})
}

func TestDirectoryFromBeforeAMoveOfReplicasIsRefused(t *testing.T) {
	for index := range 2 {
		runWithNetwork(t, func(t *testing.T, network *testNetwork) {
			nodes := network.startCluster("a", "b")
			node, peer := nodes[index], nodes[1-index]
			older := network.start(node.crash(), node.address, peer.address)
			peer.peerRecord.Store(&wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, ObservedSyncs: []*wire.ObservedSync{{NodeId: node.getIdentity().NodeId, BootId: 1, Sequence: 11}}})
			require.ErrorContains(t, older.confirmSize(), "lacks log sequence number 11")
			require.False(t, older.IsUnreplicated())
		})
	}
}

func TestCopyThatItsPeerDoesNotAdmitConfirmsNoSmallCluster(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		copied := network.start(nodes[0].disk.CrashClone(noUnsyncedData), "copy", "b")
		require.ErrorIs(t, copied.confirmSize(), context.DeadlineExceeded)
		require.False(t, copied.IsUnreplicated())

		nodes[0].stop()
		require.NoError(t, copied.confirmSize())
		require.True(t, copied.IsUnreplicated(), "a moved node serves")
	})
}
