package compatibility

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// The builds below cluster version 3 do not run beside this one, but their data opens.
func TestUpgradeWithAFullStop(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.Legacy, clusterversion.Initial} {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) {
			t.Parallel()
			predecessor := buildRelease(t, version)
			for nodeCount := 1; nodeCount <= 3; nodeCount++ {
				t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) { checkFullStop(t, predecessor, nodeCount) })
			}
		})
	}
}

func checkFullStop(t *testing.T, predecessor string, nodeCount int) {
	current, cluster := clustertest.BuildBinary(t), clustertest.Start(t, localcluster.Config{Binary: predecessor, NodeCount: nodeCount})
	first := cluster.Nodes[0]
	owner := harness.CreateTenant(t, first, "acme")
	expected := owner.PutKeys(t, first, "key-", 50, 1024)
	if nodeCount == 3 {
		replaceBinaries(t, current, first)
		waitForLogLine(t, first, "refusing a node with an incompatible build", "stop all nodes, then start all with the later build")
		expected = owner.PutKeys(t, cluster.Nodes[1], "key-", 50, 1024)
	}
	replaceBinaries(t, current, cluster.Nodes...)
	harness.WaitUntilServing(t, cluster)
	owner.RequireContents(t, first, 0, expected)
	require.EqualValues(t, clusterversion.Initial, readStatus(t, cluster).ClusterVersion)

	_, err := runCommand(t, current, addConnectionFlags(cluster, "cluster", "upgrade")...)
	require.NoError(t, err)
	require.EqualValues(t, clusterversion.GetSupported().Maximum, readStatus(t, cluster).ClusterVersion)
	owner.RequireContents(t, first, 0, expected)
}
