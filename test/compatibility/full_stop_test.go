package compatibility

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// The builds below cluster version 4 do not run beside this one, but their data opens.
func TestUpgradeWithAFullStop(t *testing.T) {
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.Legacy, clusterversion.Initial, clusterversion.Fenced} {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) {
			t.Parallel()
			predecessor := buildRelease(t, version)
			for nodeCount := 1; nodeCount <= 3; nodeCount++ {
				t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) { checkFullStop(t, version, predecessor, nodeCount) })
			}
			if version == clusterversion.Legacy {
				t.Run("later backups", func(t *testing.T) { checkRestoreOfLaterBackups(t, predecessor) })
				t.Run("clients", func(t *testing.T) { checkEarlierClients(t, predecessor) })
			}
		})
	}
}

func checkFullStop(t *testing.T, version clusterversion.Version, predecessor string, nodeCount int) {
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
	require.EqualValues(t, max(version, clusterversion.Initial), readStatus(t, cluster).ClusterVersion)
	if version == clusterversion.Legacy {
		requireDirectoryRefused(t, first, predecessor, "identity has format version 2, but this binary supports only version 1")
		harness.RestartNodes(t, cluster, first)
	}

	require.ErrorContains(t, watchPut(t, cluster, func() {}), "need cluster version 4")
	_, err := runCommand(t, current, addConnectionFlags(cluster, "cluster", "upgrade")...)
	require.NoError(t, err)
	require.EqualValues(t, clusterversion.GetSupported().Maximum, readStatus(t, cluster).ClusterVersion)
	owner.RequireContents(t, first, 0, expected)
	require.NoError(t, watchPut(t, cluster, func() { owner.PutKeys(t, first, "watched-", 1, 16) }), "a leader from before the upgrade starts a lineage")
}

// checkRestoreOfLaterBackups requires that legacy refuses only a backup with key groups.
func checkRestoreOfLaterBackups(t *testing.T, legacy string) {
	current := clustertest.BuildBinary(t)
	cluster, store := startCluster(t, localcluster.Config{NodeCount: 1})
	target, directory := clustertest.Start(t, localcluster.Config{Binary: legacy, NodeCount: 1}), t.TempDir()
	restoreNewBackup := func(name string) error {
		runOnBackup(t, current, cluster, "backup", filepath.Join(directory, name))
		_, err := runCommand(t, legacy, "restore", filepath.Join(directory, name), "--number", "1", "--endpoints", target.Nodes[0].Address)
		return err
	}
	_, err := store.CreateTenant(t.Context(), "plain")
	require.NoError(t, err)
	grouped, err := store.CreateGroupedTenant(t.Context(), "grouped", "/", 1)
	require.NoError(t, err)
	require.ErrorContains(t, restoreNewBackup("first"), "has format version 2")
	_, err = store.DeleteTenant(t.Context(), "grouped", grouped.Info().ID)
	require.NoError(t, err)
	require.ErrorContains(t, restoreNewBackup("first"), "has format version 2")
	require.NoError(t, restoreNewBackup("second"))
}

// checkEarlierClients runs the workload and the other commands of legacy, which were compiled with that release's Go client.
func checkEarlierClients(t *testing.T, legacy string) {
	cluster, _ := startCluster(t, localcluster.Config{Retention: workloadRetention})
	startWorkload(t, legacy, cluster)()
	for _, arguments := range [][]string{
		{"tenant", "create", "acme"}, {"put", "-t", "acme", "key", "value"}, {"snapshot", "create"}, {"export", "-t", "acme"},
		{"backup", filepath.Join(t.TempDir(), backupName)}, {"token", "list"}, {"cluster", "status"}, {"cluster", "shards"}, {"cluster", "check"},
	} {
		_, err := runCommand(t, legacy, addConnectionFlags(cluster, append(arguments, "--timeout", harness.WaitTimeout.String())...)...)
		require.NoError(t, err)
	}
	require.Equal(t, "value", string(readJSON[struct{ Value []byte }](t, legacy, addConnectionFlags(cluster, "get", "-t", "acme", "key")...).Value))
}
