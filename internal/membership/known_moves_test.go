package membership_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOriginalOfAMovedNodeDoesNotServeAlone(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		disk := network.startCluster("a")[0].crash()
		moved := network.start(disk.CrashClone(noUnsyncedData), "moved", "b", "c")
		network.startEmpty("b", "moved")
		network.startEmpty("c", "moved")
		waitUntilIdle()
		require.True(t, moved.IsReplicated())

		original := network.start(disk, "a")
		waitUntilIdle()
		require.False(knownissue.ExpectFailure(t), original.IsUnreplicated(), "the original's sole voters may serve")
	})
}

func TestMovedNodeSurvivesAPeerThatWitnessedItsOriginal(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		var hasExitedAsCopy atomic.Bool
		network.onExit = func(err error) { hasExitedAsCopy.Store(strings.Contains(err.Error(), "which the cluster knows at c")) }
		nodes := network.startCluster("a", "b", "c")
		id, absentDisk := nodes[2].getIdentity().NodeId, nodes[1].crash()
		moved := network.start(nodes[2].crash(), "moved", "a", "b")
		waitUntilIdle()
		nodes[0].requireAddress(t, id, "moved")

		// Boot ID 2 is the run of the original directory.
		record := &wire.PeerRecord{Runs: []*wire.Run{{BootId: 1}}, Witnesses: []*wire.Witness{{NodeId: id, BootId: 2, Sequence: 1}}}
		network.start(absentDisk, "b", "a").peerRecord.Store(record)
		moved.RequestRefresh()
		waitUntilIdle()
		require.False(knownissue.ExpectFailure(t), hasExitedAsCopy.Load())
	})
}
