package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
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
