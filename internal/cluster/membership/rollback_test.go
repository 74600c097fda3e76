package membership_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

// syncFirstRun makes the node announce that its first run has synced sequence.
func (n *testNode) syncFirstRun(sequence uint64) {
	n.peerRecord.Store(&wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, SyncedSequence: sequence})
}

// makeRestartHistory returns the runs of a node that restarts on a disk with startSequence of its first run.
func makeRestartHistory(startSequence uint64) []*wire.Run {
	return []*wire.Run{{BootId: 1}, {BootId: 3, StartSequence: startSequence}}
}

func TestEitherNodeOfTwoRefusesADirectoryWithoutAWitnessedSync(t *testing.T) {
	for _, isGrown := range []bool{false, true} {
		for index := range 2 {
			t.Run(fmt.Sprintf("grown=%t/index=%d", isGrown, index), func(t *testing.T) {
				runWithNetwork(t, func(t *testing.T, network *testNetwork) {
					exitErrors := make(chan error, 1)
					network.onExit = func(err error) { exitErrors <- err }
					var nodes []*testNode
					if isGrown {
						nodes = append(network.startCluster("a"), network.startEmpty("b", "a"))
						waitUntilIdle()
					} else {
						nodes = network.startCluster("a", "b")
					}
					node, peer := nodes[index], nodes[1-index]
					node.syncFirstRun(20)
					waitUntilIdle()
					disk := node.crash()
					peer = network.start(peer.crash(), peer.address, "a", "b")

					// The older copy has synced past the witness, which must not be replaced.
					older := network.start(disk.CrashClone(noUnsyncedData), node.address, "a", "b")
					older.peerRecord.Store(&wire.PeerRecord{Runs: makeRestartHistory(19), SyncedSequence: 30})
					require.ErrorContains(t, older.CheckOwnHistory(t.Context(), makeRestartHistory(19)), "lacks log sequence number 20")
					waitUntilIdle()
					require.Len(t, exitErrors, 1)
					require.ErrorContains(t, <-exitErrors, "lacks log sequence number 20")
					older.stop()

					newest := network.start(disk, node.address, "a", "b")
					newest.peerRecord.Store(&wire.PeerRecord{Runs: makeRestartHistory(20), SyncedSequence: 21})
					require.NoError(t, newest.CheckOwnHistory(t.Context(), makeRestartHistory(20)))
					waitUntilIdle()
					require.Empty(t, exitErrors)
					require.True(t, newest.IsUnreplicated())

					moved := network.start(newest.crash(), "moved", peer.address)
					moved.peerRecord.Store(newest.peerRecord.Load())
					waitUntilIdle()
					peer.requireAddress(t, moved.getIdentity().NodeId, "moved")
				})
			})
		}
	}
}

func TestDirectoryFromBeforeTheThirdNodeDoesNotExit(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		first := network.startCluster("a", "b")[0]
		olderDisk := first.disk.CrashClone(noUnsyncedData)
		first.syncFirstRun(20)
		waitUntilIdle()
		network.startEmpty("c", "a", "b")
		waitUntilIdle()
		first.stop()

		older := network.start(olderDisk, "a", "b")
		require.NoError(t, older.CheckOwnHistory(t.Context(), makeRestartHistory(10)))
		require.True(t, older.IsReplicated())
	})
}

func TestNodeOfTwoRefusesADirectoryWithoutASyncAfterTheLastExchange(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		first := network.startCluster("a", "b")[0]
		first.syncFirstRun(10)
		waitUntilIdle()
		disk := first.crash()
		first.syncFirstRun(20) // No exchange announces it.

		err := network.start(disk, "a", "b").CheckOwnHistory(t.Context(), makeRestartHistory(10))
		require.Error(knownissue.ExpectFailure(t), err)
	})
}
