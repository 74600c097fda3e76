package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOriginalIsRefusedAfterTheMovedNodeKeptItsAddress(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		exitErrors := make(chan error, 1)
		network.onExit = func(err error) { exitErrors <- err }
		nodes := network.startCluster("a", "b")
		id, originalDisk := nodes[1].getIdentity().NodeId, nodes[1].crash()
		moved := network.start(originalDisk.CrashClone(noUnsyncedData), "b", "a")
		moved.peerRecord.Store(makeRunRecord(3))
		waitUntilIdle()
		moved.stop()

		peer := network.start(nodes[0].crash(), "a")
		original := network.start(originalDisk, "original", "a")
		waitUntilIdle()
		peer.requireAddress(t, id, "b")
		require.False(t, original.IsUnreplicated(), "the original's sole voters may serve")
		require.Len(t, exitErrors, 1)
		require.ErrorContains(t, <-exitErrors, "which the cluster knows at b")
	})
}

func TestDirectoryFromBeforeTheSecondNodeExitsUntilThatIsEmptied(t *testing.T) {
	for name, seeds := range map[string][]string{"with seeds": {"b"}, "without seeds": nil} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				exitErrors := make(chan error, 1)
				network.onExit = func(err error) { exitErrors <- err }
				first := network.startCluster("a")[0]
				olderDisk, second := first.disk.CrashClone(noUnsyncedData), network.startEmpty("b", "a")
				waitUntilIdle()
				first.stop()
				second.peerRecord.Store(makeWitnessRecord(first.getIdentity().NodeId, 2))

				restored := network.start(olderDisk, "a", seeds...)
				waitUntilIdle()
				require.Len(t, exitErrors, 1)
				require.ErrorContains(t, <-exitErrors, "which node 100 at b has witnessed")
				require.Equal(t, seeds == nil, restored.IsUnreplicated())

				second.stop()
				restored = network.start(restored.crash(), "a")
				network.startEmpty("b", "a")
				waitUntilIdle()
				require.Empty(t, exitErrors)
				require.True(t, restored.IsUnreplicated())
			})
		})
	}
}

func TestMoveIsVerifiedAgainIfItWasClaimedRightAfterAFailure(t *testing.T) {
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

// moveFailureDelay exceeds a failed exchange, and is below the interval between two verifications of a move.
const moveFailureDelay = 50 * time.Millisecond

func TestRebootedNodeOfTwoServesWithAFormerAddressAmongItsSeeds(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		nodes := network.startCluster("a", "b")
		network.start(nodes[1].crash(), "moved", "a", "b")
		waitUntilIdle()
		rebooted := network.start(nodes[0].crash(), "a", "a", "b")
		waitUntilIdle()
		require.True(knownissue.ExpectFailure(t), rebooted.IsUnreplicated())
	})
}
