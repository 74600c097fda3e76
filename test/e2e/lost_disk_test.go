package e2e

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

// A write is on two nodes only. One of them loses it to an empty (S3) or old (S4) disk, and then
// forms a majority with the node that never had it. That majority must not answer without the write.
func TestNodeWithLostDiskNeverHidesAcknowledgedWrite(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
			intact, damaged, behind := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			owner := createTenant(t, behind, "acme")
			expected := owner.putKeys(t, behind, "early-", 20, 64)
			oldCopy := filepath.Join(t.TempDir(), "copy")
			require.NoError(t, damaged.CopyData(oldCopy))
			restartNodes(t, cluster, damaged)

			// The node that falls behind still witnesses the damaged node's progress.
			maps.Copy(expected, owner.putKeys(t, damaged, "witnessed-", 20, 64))
			moveLeader(t, cluster, owner, damaged)
			moveLeader(t, cluster, owner, behind)
			setBlockedPeers(t, behind, intact, damaged)
			maps.Copy(expected, owner.putKeys(t, intact, "late-", 20, 64))

			require.NoError(t, intact.Pause())
			if disk == "empty" {
				require.NoError(t, damaged.Wipe())
			} else {
				require.NoError(t, damaged.RestoreData(oldCopy))
			}
			require.NoError(t, damaged.Restart())
			setBlockedPeers(t, behind)
			for _, node := range []*localcluster.Node{behind, damaged} {
				result := owner.makeGet("late-000000").addParameter("timeout", "3s").send(t.Context(), node)
				require.True(t, result.isRetryable(), "%s answered without a valid majority: %s", node.Name, result)
			}

			require.NoError(t, intact.Resume())
			waitUntilServing(t, cluster)
			waitUntil(t, "the damaged node's replicas are replaced", func() bool {
				status, err := intact.GetStatus(t.Context())
				return err == nil && status.UnderReplicatedShardCount == 0 && sumMetric(t, snapshotsInstalledMetric, damaged) >= 2
			})
			intact.Kill()
			owner.requireContents(t, damaged, 0, expected)
		})
	}
}
