package compatibility

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const fullStopHint = "stop all nodes, then start all with the later build"

func TestUpgradeFromVersion1(t *testing.T) {
	t.Parallel()
	legacy, current := buildRelease(t, clusterversion.Legacy), clustertest.BuildBinary(t)
	for _, nodeCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprintf("full stop of %d nodes", nodeCount), func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Config{Binary: legacy, NodeCount: nodeCount})
			node := cluster.Nodes[0]
			owner := harness.CreateTenant(t, node, "acme")
			expected := owner.PutKeys(t, node, "key-", 50, 1024)
			replaceBinaries(t, current, cluster.Nodes...)
			harness.WaitUntilServing(t, cluster)
			owner.RequireContents(t, node, 0, expected)
			require.EqualValues(t, clusterversion.Initial, readStatus(t, cluster).ClusterVersion)
			requireDirectoryRefused(t, node, legacy, "identity has format version 2, but this binary supports only version 1")
		})
	}

	t.Run("mixed builds", func(t *testing.T) {
		t.Parallel()
		cluster := clustertest.Start(t, localcluster.Config{Binary: legacy})
		first, second, third := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
		owner := harness.CreateTenant(t, first, "acme")
		load := harness.StartLoad(t, owner, cluster.Nodes, requestTimeout)
		replaceBinaries(t, current, first)
		waitForLogLine(t, first, "cannot send to peer", fullStopHint)
		waitForLogLine(t, third, "cannot send to peer", fullStopHint)
		waitForLogLine(t, first, "cannot report to the controller")
		waitUntilDown(t, second, first)
		load.WaitForPuts(t, putsPerStep)

		// The two new nodes are a majority, but only the third can prove that their disks are current.
		replaceBinaries(t, current, second)
		waitForLogLine(t, third, "cannot report to the controller")
		harness.WaitUntil(t, "the status names "+third.Name+" as missing", func() bool {
			output, err := runCommand(t, current, "cluster", "status", "--endpoints", first.Address)
			return err == nil && regexp.MustCompile(`Waiting: .* at `+regexp.QuoteMeta(third.Address)).Match(output)
		})
		replaceBinaries(t, current, third)
		harness.WaitUntilServing(t, cluster)
		load.WaitForPuts(t, putsPerStep)
		load.CheckKeys(t, third)
	})

	t.Run("empty node", func(t *testing.T) {
		t.Parallel()
		node := clustertest.Start(t, localcluster.Config{Binary: legacy}).Nodes[2]
		require.NoError(t, node.Wipe())
		replaceBinaries(t, current, node)
		waitForLogLine(t, node, "another node refused this node", fullStopHint)
	})

	t.Run("later clients", func(t *testing.T) {
		t.Parallel()
		node := clustertest.Start(t, localcluster.Config{Binary: legacy, NodeCount: 1}).Nodes[0]
		harness.CreateTenant(t, node, "acme").PutKeys(t, node, "key-", 3, 16)
		for command, expected := range map[string]string{
			"scan -t acme --reverse": "does not support reverse scans", "tenant usage acme": "invalid_argument",
			"tenant create grouped --group-delimiter / --group-depth 1": "does not support key groups",
		} {
			_, err := runCommand(t, current, append(strings.Fields(command), "--endpoints", node.Address)...)
			assert.ErrorContains(t, err, expected, command)
		}
	})

	t.Run("later backups", func(t *testing.T) {
		t.Parallel()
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
	})

	// The workload and the other commands are programs that were compiled with that version's Go client.
	t.Run("clients", func(t *testing.T) {
		t.Parallel()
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
	})
}
