package knownfailures

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// A write is on two nodes only. One of them loses it to an empty (S3) or old (S4) disk, and then
// forms a majority with the node that never had it. That majority must not answer without the write.
func TestRow15NodeWithLostDiskNeverHidesAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
			intact, damaged, behind := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			owner := harness.CreateTenant(t, behind, "acme")
			expected := owner.PutKeys(t, behind, "early-", 20, 64)
			oldCopy := filepath.Join(t.TempDir(), "copy")
			require.NoError(t, damaged.CopyData(oldCopy))
			harness.RestartNodes(t, cluster, damaged)

			// The node that falls behind still observes the damaged node's progress.
			maps.Copy(expected, owner.PutKeys(t, damaged, "witnessed-", 20, 64))
			harness.MoveLeader(t, cluster, owner, damaged)
			harness.MoveLeader(t, cluster, owner, behind)
			harness.SetBlockedPeers(t, behind, intact, damaged)
			maps.Copy(expected, owner.PutKeys(t, intact, "late-", 20, 64))

			require.NoError(t, intact.Pause())
			if disk == "empty" {
				require.NoError(t, damaged.Wipe())
			} else {
				require.NoError(t, damaged.RestoreData(oldCopy))
			}
			require.NoError(t, damaged.Restart())
			harness.SetBlockedPeers(t, behind)
			for _, node := range []*localcluster.Node{behind, damaged} {
				result := owner.MakeGet("late-000000").AddParameter("timeout", "3s").Send(t.Context(), node)
				require.True(t, result.IsRetryable(), "%s answered without a valid majority: %s", node.Name, result)
			}

			require.NoError(t, intact.Resume())
			harness.WaitUntilServing(t, cluster)
			harness.WaitUntil(t, "the damaged node's replicas are replaced", func() bool {
				status, err := intact.GetStatus(t.Context())
				return err == nil && status.UnderReplicatedShardCount == 0 && harness.SumMetric(t, harness.SnapshotsInstalledMetric, damaged) >= 2
			})
			intact.Kill()
			owner.RequireContents(t, damaged, 0, expected)
		})
	}
}

func TestReplicaBehindTruncatedLogCatchesUpBySnapshotAndLeads(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{ExtraFlags: harness.NoLogRetentionFlags})
	healthy, lagging := f.Nodes[:2], f.Nodes[2]
	expected, deleted := f.owner.PutKeys(t, lagging, "kept-", 50, 64), f.owner.PutKeys(t, lagging, "deleted-", 50, 64)
	beforeDeletes, past := f.owner.CreateSnapshot(t, lagging), maps.Clone(expected)
	maps.Copy(past, deleted)
	require.NoError(t, lagging.Stop())

	f.owner.DeleteKeys(t, healthy[0], deleted)
	maps.Copy(expected, f.owner.WriteUntilLogsAreTruncated(t, healthy))

	harness.RestartNodes(t, f.Cluster, lagging)
	harness.WaitUntil(t, "a snapshot is installed", func() bool { return harness.SumMetric(t, harness.SnapshotsInstalledMetric, lagging) > 0 })
	harness.MoveLeader(t, f.Cluster, f.owner, lagging)
	healthy[0].Kill()
	f.requireContentsOn(lagging, expected)
	f.requirePastContentsOn(lagging, beforeDeletes, past)
	maps.Copy(expected, f.owner.PutKeys(t, lagging, "later-", 50, 64))
	written := f.callAsLeader(lagging, f.makeRequest(wire.Operation_OPERATION_PUT, "last"))
	expected["last"] = harness.Version{Timestamp: hlc.Timestamp(written.Timestamp)}

	// The snapshot and the entries after it survive a crash.
	harness.RestartNodes(t, f.Cluster, healthy[0], lagging)
	harness.MoveLeader(t, f.Cluster, f.owner, lagging)
	f.requireContentsOn(lagging, expected)
}
