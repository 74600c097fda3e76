package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/storage/bootmemory"
	"github.com/driftproof/driftproof/internal/storage/datadir"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func (f *fixture) getBootMemory(node *localcluster.Node) *bootmemory.File {
	identity, err := datadir.ReadIdentity(vfs.Default, node.DataDirectory)
	require.NoError(f.t, err)
	bootDirectory, err := bootmemory.CreateDirectory()
	require.NoError(f.t, err)
	return bootmemory.NewFile(vfs.Default, bootDirectory, identity.DiskToken)
}

// The two nodes share no shard, so they exchange no frames.
func TestOriginalOfAMovedNodeIsRefusedInAClusterOfTwo(t *testing.T) {
	f := startConfiguredFixture(t, localcluster.Config{NodeCount: 2})
	peer, moved, originalDirectory := f.Nodes[0], f.Nodes[1], filepath.Join(t.TempDir(), "original")
	moved.Kill()
	require.NoError(t, moved.CopyData(originalDirectory))
	original := slices.Clone(moved.Command[1:])
	original[slices.Index(original, moved.DataDirectory)] = originalDirectory
	bootPath := f.getBootMemory(moved).GetPath()
	originalBootMemory, err := os.ReadFile(bootPath)
	require.NoError(t, err)

	require.NoError(t, moved.PowerOff())
	changePorts(moved, clustertest.ReservePorts(t))
	f.restartWithSeeds(moved, peer.Address)
	f.waitForLog(peer, "a node has moved")
	f.waitForStatus("0 unavailable")
	f.checkAndWrite(moved)
	require.NoError(t, moved.PowerOff())
	require.NoError(t, peer.Restart())
	require.Eventually(t, func() bool {
		_, err := peer.GetStatus(f.ctx)
		return err == nil
	}, testTimeout, pollInterval, "the peer serves")

	// The original's machine has not rebooted, so its sole voters would serve at once.
	require.NoError(t, os.WriteFile(bootPath, originalBootMemory, 0o600))
	output, err := f.runCommand(original...)
	require.Error(t, err)
	require.Contains(t, output, "which the cluster knows at "+moved.Address)
	require.NotContains(t, output, "msg=serving")

	require.NoError(t, moved.PowerOff())
	require.NoError(t, moved.Restart())
	f.checkAndWrite(moved)
}
