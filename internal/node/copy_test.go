package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// runCopy runs a node, and returns an error unless it exits as a copy of the node at originalAddress.
func (f *fixture) runCopy(arguments []string, originalAddress string) error {
	if output, err := f.runCommand(arguments...); err == nil || !strings.Contains(output, "which the cluster knows at "+originalAddress) {
		return fmt.Errorf("the copy of the node at %s ended with %v: %s", originalAddress, err, output) //nolint:errorlint // err may be nil.
	}
	return nil
}

func (f *fixture) requireNoQuarantine(directories ...string) {
	for _, directory := range directories {
		quarantined, err := filepath.Glob(filepath.Join(directory, "*.quarantine-*"))
		require.NoError(f.t, err)
		require.Empty(f.t, quarantined)
	}
}

func TestCloneOfAllNodesLeavesTheClusterUnchanged(t *testing.T) {
	testCloneOfAllNodes(t, localcluster.Config{})
}

// With two shards beside the catalog, many pairs of nodes share none, and have no observed sync of each other.
func TestCloneOfSevenSecuredNodesLeavesTheClusterUnchanged(t *testing.T) {
	testCloneOfAllNodes(t, localcluster.Config{NodeCount: 7, ShardCount: 2, IsSecure: true})
}

func testCloneOfAllNodes(t *testing.T, config localcluster.Config) {
	f := startConfiguredFixture(t, config)
	var replacements, directories, nodeIDs []string
	basePort := clustertest.ReservePorts(t)
	f.Kill()
	for index, node := range f.Nodes {
		port, directory := basePort+index*localcluster.PortsPerNode, filepath.Join(t.TempDir(), "copy")
		require.NoError(t, node.CopyData(directory))
		directories, nodeIDs = append(directories, node.DataDirectory, directory), append(nodeIDs, fmt.Sprint(index+1))
		replacements = append(replacements,
			node.Address, fmt.Sprint("127.0.0.1:", port), node.HTTPAddress, fmt.Sprint("127.0.0.1:", port+1), node.DataDirectory, directory)
	}
	for _, node := range f.Nodes {
		require.NoError(t, node.Restart())
	}
	f.checkAndWrite(f.Nodes[0])
	f.waitForNodeIDs(nodeIDs...)

	var copies errgroup.Group
	for _, node := range f.Nodes {
		clone := &localcluster.Node{Command: slices.Clone(node.Command)}
		replaceAddresses(clone, strings.NewReplacer(replacements...))
		copies.Go(func() error { return f.runCopy(clone.Command[1:], node.Address) })
	}
	require.NoError(t, copies.Wait())
	for _, node := range f.Nodes {
		f.checkAndWrite(node)
		f.waitForLiveID(node, "")
	}
	f.waitForNodeIDs(nodeIDs...)
	f.requireNoQuarantine(directories...)
}

func TestOriginalOfAMovedNodeIsRefused(t *testing.T) {
	f := startFixture(t)
	moved, originalDirectory := f.Nodes[0], filepath.Join(t.TempDir(), "original")
	require.NoError(t, moved.CopyData(originalDirectory))
	original := slices.Clone(moved.Command[1:])
	original[slices.Index(original, moved.DataDirectory)] = originalDirectory
	require.NoError(t, moved.PowerOff())
	changePorts(moved, clustertest.ReservePorts(t))
	require.NoError(t, moved.Restart())
	id := f.waitForLiveID(moved, "")
	f.waitForNodeIDs("1", "2", "3")
	f.Nodes[2].Kill()
	f.checkAndWrite(moved)

	require.NoError(t, f.runCopy(original, moved.Address))
	f.checkAndWrite(moved)
	f.checkAndWrite(f.Nodes[1])
	require.Equal(t, id, f.waitForLiveID(moved, ""))

	// Only the observed syncs can refuse it while the moved node is down.
	moved.Kill()
	require.NoError(t, f.runCopy(original, moved.Address))
	require.NoError(t, moved.PowerOff())
	require.NoError(t, moved.Restart())
	require.NoError(t, f.Nodes[2].Restart())
	f.waitForNodeIDs("1", "2", "3")
	f.checkAndWrite(moved)
	f.requireNoQuarantine(moved.DataDirectory, originalDirectory)
	log, err := os.ReadFile(moved.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "recorded nodes as lost")
}
