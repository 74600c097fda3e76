package compatibility

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// Cluster version 3 divided the shards of two nodes between them.
func TestShardsOfAnExistingPairMoveToOneNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Fenced), NodeCount: 2})
	expected := map[harness.Tenant]map[string]harness.Version{}
	for _, name := range []string{"a", "b", "c", "d"} { // Each is in another shard.
		tenant := harness.CreateTenant(t, cluster.Nodes[0], name)
		expected[tenant] = tenant.PutKeys(t, cluster.Nodes[0], "key", 10, 16)
	}
	requireContents := func(node *localcluster.Node) {
		for tenant, versions := range expected {
			tenant.RequireContents(t, node, 0, versions)
		}
	}
	isEmpty := func(node apijson.Node) bool { return node.ReplicaCount == 0 }
	require.False(t, slices.ContainsFunc(readStatus(t, cluster).Nodes, isEmpty))
	home, drained, olderDisk := cluster.Nodes[0], cluster.Nodes[1], filepath.Join(t.TempDir(), "older")
	require.NoError(t, drained.CopyData(olderDisk))

	replaceBinaries(t, clustertest.BuildBinary(t), home, drained)
	harness.WaitUntil(t, "the node without the catalog has no replica", func() bool { return isEmpty(readStatus(t, cluster).Nodes[1]) })
	require.NoError(t, drained.PowerOff())
	requireContents(home)

	require.NoError(t, drained.RestoreData(olderDisk))
	_, err := runCommand(t, drained.Command[0], drained.Command[1:]...)
	require.ErrorContains(t, err, "which node 1 at "+home.Address+" has witnessed")

	require.NoError(t, drained.Wipe())
	harness.RestartNodes(t, cluster, drained)
	third, err := cluster.AddNodeWithBinary(t.Context(), clustertest.BuildBinary(t))
	require.NoError(t, err)
	harness.WaitUntil(t, "every shard has three voters", func() bool { return readStatus(t, cluster).UnderReplicatedShardCount == 0 })
	requireContents(third)
}

func TestReleasedBuildRefusesTheOriginalOfAMovedNode(t *testing.T) {
	t.Parallel()
	released, current := buildRelease(t, clusterversion.Fenced), clustertest.BuildBinary(t)
	cluster := clustertest.Start(t, localcluster.Config{Binary: released, NodeCount: 1})
	node := cluster.Nodes[0]
	tenant := harness.CreateTenant(t, node, "acme")
	expected := tenant.PutKeys(t, node, "key", 10, 16)
	moveTo := func(address string) {
		_, err := runCommand(t, current, "node", "move", "--data-dir", node.DataDirectory, "--to", address)
		require.NoError(t, err)
	}
	node.Kill()
	moveTo("127.0.0.1:1")
	requireDirectoryRefused(t, node, released, "has format version 3")

	// Once this build has completed a move, a downgrade is possible again.
	moveTo(node.Address)
	for _, binary := range []string{current, released} {
		replaceBinaries(t, binary, node)
		tenant.RequireContents(t, node, 0, expected)
	}
}
