package e2e

import (
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

func TestRestartOfAllNodesKeepsAllData(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 8})
	node := cluster.Nodes[0]
	contents := map[tenant]map[string]version{}
	for index := range 8 {
		contents[createTenant(t, node, fmt.Sprint("tenant-", index))] = map[string]version{}
	}
	owner, probe := createTenant(t, node, "load"), createTenant(t, node, "probe")
	load := startLoad(t, owner, cluster.Nodes, time.Second)

	for round, isGraceful := range []bool{false, true, false} {
		for next, expected := range contents {
			next.deleteKeys(t, node, next.putKeys(t, node, "deleted-", 10, 64))
			maps.Copy(expected, next.putKeys(t, node, fmt.Sprint("round-", round, "-"), 50, 1024))
		}
		put := probe.makePut("key", fmt.Sprint("before-", round))
		before := put.requireSuccess(t, node)
		load.waitForPuts(t, 20)
		for _, stopped := range cluster.Nodes {
			if isGraceful {
				require.NoError(t, stopped.Stop())
			}
			stopped.Kill()
		}
		restartNodes(t, cluster, cluster.Nodes...)

		for next, expected := range contents {
			next.requireContents(t, cluster.Nodes[round], 0, expected)
		}
		require.Greater(t, probe.makePut("key", "after").requireSuccess(t, node).timestamp, before.timestamp)
		require.Equal(t, before.timestamp, put.requireSuccess(t, node).timestamp, "a repeated idempotency key")
		require.Equal(t, "after", probe.makeGet("key").requireSuccess(t, node).body)
		require.Equal(t, put.body, probe.makeGet("key").addParameter("at", before.timestamp).requireSuccess(t, node).body)
	}
	load.check(t, node)
}

func TestReplicaBehindTruncatedLogCatchesUpBySnapshotAndLeads(t *testing.T) {
	const keyCount, valueBytes = 256, 256 << 10
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
	healthy, lagging := cluster.Nodes[:2], cluster.Nodes[2]
	owner := createTenant(t, healthy[0], "acme")
	expected, deleted := owner.putKeys(t, lagging, "kept-", 50, 64), owner.putKeys(t, lagging, "deleted-", 50, 64)
	beforeDeletes, past := owner.createSnapshot(t, lagging), maps.Clone(expected)
	maps.Copy(past, deleted)
	require.NoError(t, lagging.Stop())

	// Write until each healthy node's log is smaller than what the lagging node has missed.
	owner.deleteKeys(t, healthy[0], deleted)
	var missedBytes int64
	waitUntil(t, "the logs are truncated", func() bool {
		maps.Copy(expected, owner.putKeys(t, healthy[0], "large-", keyCount, valueBytes))
		missedBytes += keyCount * valueBytes
		time.Sleep(2 * time.Second)
		measureLog := func(node *localcluster.Node) int64 { return measureDirectory(filepath.Join(node.DataDirectory, "log")) }
		return max(measureLog(healthy[0]), measureLog(healthy[1])) < missedBytes
	})

	restartNodes(t, cluster, lagging)
	waitUntil(t, "a snapshot is installed", func() bool { return sumMetric(t, snapshotsInstalledMetric, lagging) > 0 })
	moveLeader(t, cluster, owner, lagging)
	healthy[0].Kill()
	owner.requireContents(t, lagging, 0, expected)
	owner.requireContents(t, lagging, beforeDeletes, past)
	maps.Copy(expected, owner.putKeys(t, lagging, "later-", 50, 64))
	require.Equal(t, lagging, owner.findLeader(t, cluster, lagging))

	// The snapshot and the entries after it survive a crash.
	restartNodes(t, cluster, healthy[0], lagging)
	moveLeader(t, cluster, owner, lagging)
	owner.requireContents(t, lagging, 0, expected)
}
