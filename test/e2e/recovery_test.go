package e2e

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestRestartOfAllNodesKeepsAllData(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 8})
	node := cluster.Nodes[0]
	contents := map[harness.Tenant]map[string]harness.Version{}
	for index := range 8 {
		contents[harness.CreateTenant(t, node, fmt.Sprint("tenant-", index))] = map[string]harness.Version{}
	}
	owner, probe := harness.CreateTenant(t, node, "load"), harness.CreateTenant(t, node, "probe")
	load := harness.StartLoad(t, owner, cluster.Nodes, time.Second)

	for round, isGraceful := range []bool{false, true, false} {
		for next, expected := range contents {
			next.DeleteKeys(t, node, next.PutKeys(t, node, "deleted-", 10, 64))
			maps.Copy(expected, next.PutKeys(t, node, fmt.Sprint("round-", round, "-"), 50, 1024))
		}
		put := probe.MakePut("key", fmt.Sprint("before-", round))
		before := put.RequireSuccess(t, node)
		load.WaitForPuts(t, 20)
		for _, stopped := range cluster.Nodes {
			if isGraceful {
				require.NoError(t, stopped.Stop())
			}
			stopped.Kill()
		}
		harness.RestartNodes(t, cluster, cluster.Nodes...)

		for next, expected := range contents {
			next.RequireContents(t, cluster.Nodes[round], 0, expected)
		}
		require.Greater(t, probe.MakePut("key", "after").RequireSuccess(t, node).Timestamp, before.Timestamp)
		require.Equal(t, before.Timestamp, put.RequireSuccess(t, node).Timestamp, "a repeated idempotency key")
		require.Equal(t, "after", probe.MakeGet("key").RequireSuccess(t, node).Body)
		require.Equal(t, put.Body, probe.MakeGet("key").AddParameter("at", before.Timestamp).RequireSuccess(t, node).Body)
	}
	load.Check(t, node)
}
