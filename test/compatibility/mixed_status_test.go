package compatibility

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestStatusOfAnEarlierBuildCountsAStoppedNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Fenced-1)})
	isReplicated := func() bool { return readStatus(t, cluster).UnderReplicatedShardCount == 0 }
	// Stopping the catalog's leader does not show the bug, so each node is tried.
	isAnyStopMissed := slices.ContainsFunc(slices.Repeat(cluster.Nodes, 3), func(node *localcluster.Node) bool {
		harness.WaitUntil(t, "no shard is under-replicated", isReplicated)
		node.Kill()
		defer harness.RestartNodes(t, cluster, node)
		return isReplicated()
	})
	require.False(t, isAnyStopMissed)
}
