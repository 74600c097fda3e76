package compatibility

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

var predecessorBinary = flag.String("predecessor", "", "also test a rolling upgrade from the binary at this absolute path")

func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	current, supported := clustertest.BuildBinary(t), clusterversion.GetSupported()
	t.Run("to the next version", func(t *testing.T) {
		checkRollingUpgrade(t, current, buildBinary(t, repositoryRoot,
			"-X main.releaseVersion=next -X github.com/driftproof/driftproof/internal/base/clusterversion.supportsNextVersion=true"))
	})
	for version := clusterversion.Extended; version < supported.Maximum; version++ {
		t.Run(fmt.Sprint("from version ", version), func(t *testing.T) { checkRollingUpgrade(t, buildRelease(t, version), current) })
	}
	if *predecessorBinary != "" {
		t.Run("from the predecessor", func(t *testing.T) { checkRollingUpgrade(t, *predecessorBinary, current) })
	}
}

// rollingUpgrade is a cluster under load between two builds.
type rollingUpgrade struct {
	t                      *testing.T
	cluster                *localcluster.Cluster
	load                   *harness.History
	predecessor, successor string
}

// checkRollingUpgrade replaces every binary, rolls all back, replaces them again and activates the successor's version.
func checkRollingUpgrade(t *testing.T, predecessor, successor string) {
	cluster := clustertest.Start(t, localcluster.Config{Binary: predecessor, Retention: workloadRetention, GCInterval: harness.ShortGCInterval})
	stopAndVerify := startWorkload(t, predecessor, cluster)
	load := harness.StartLoad(t, harness.CreateTenant(t, cluster.Nodes[0], "load"), cluster.Nodes, requestTimeout)
	u := &rollingUpgrade{t: t, cluster: cluster, load: load, predecessor: predecessor, successor: successor}
	oldVersion, newVersion := describeBuild(t, predecessor).MaximumVersion, describeBuild(t, successor).MaximumVersion
	first, second, last := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]

	u.restartInTurn(successor, first, second, last)
	u.restartInTurn(predecessor, last, second, first)
	u.restartInTurn(successor, first, second)
	oldDisk := filepath.Join(t.TempDir(), "disk")
	if newVersion > oldVersion {
		require.ErrorContains(t, u.runUpgradeCommand(), last.Address+" runs a build that supports versions")
		require.NoError(t, last.CopyData(oldDisk))
		waitUntilDown(t, first, last)
		require.ErrorContains(t, u.runUpgradeCommand(), last.Address+" is down")
	}
	u.restartInTurn(successor, last)
	u.requireVersion(oldVersion)

	require.NoError(t, watchPut(t, cluster, func() {}))
	require.NoError(t, u.runUpgradeCommand())
	u.requireVersion(newVersion)
	require.NoError(t, watchPut(t, cluster, func() {}))
	load.WaitForPuts(t, putsPerStep)
	added, err := cluster.AddNodeWithBinary(t.Context(), successor)
	require.NoError(t, err)
	if newVersion > oldVersion {
		u.requirePredecessorRefused(newVersion, first, added)
		// A disk from before the upgrade opens, so the other nodes must refuse it.
		require.NoError(t, last.RestoreData(oldDisk))
		replaceBinaries(t, predecessor, last)
		waitForLogLine(t, last, "cannot send to peer", fmt.Sprint("replace the older build by one that supports version ", newVersion))
		waitUntilDown(t, first, last)
		load.WaitForPuts(t, putsPerStep)
		// After 2 s the node can learn from the catalog that its disk is old. It then fails to rejoin, and exits by itself.
		if err := last.Stop(); err != nil {
			require.ErrorContains(t, err, fmt.Sprint("driftproof: the controller refused this node: invalid_argument: the cluster has been upgraded to version ", newVersion))
		}
		u.restartInTurn(successor, last)
	}
	u.requireVersion(newVersion)
	stopAndVerify()
	load.CheckKeys(t, first)
}

func describeBuild(t *testing.T, binary string) apijson.Build {
	document := readJSON[struct {
		apijson.Build
		Version string
	}](t, binary, "version")
	document.Name = document.Version
	return document.Build
}

// restartInTurn gives each node binary, and waits until it serves and the status shows its build.
func (u *rollingUpgrade) restartInTurn(binary string, nodes ...*localcluster.Node) {
	expected := describeBuild(u.t, binary)
	for _, node := range nodes {
		replaceBinaries(u.t, binary, node)
		harness.WaitUntil(u.t, fmt.Sprintf("the status shows build %+v on %s", expected, node.Name), func() bool {
			return slices.ContainsFunc(readStatus(u.t, u.cluster).Nodes, func(listed apijson.Node) bool {
				return listed.Address == node.Address && listed.IsLive && listed.Build == expected
			})
		})
		harness.WaitUntilServing(u.t, u.cluster)
		u.load.WaitForPuts(u.t, putsPerStep)
	}
}

func (u *rollingUpgrade) runUpgradeCommand() error {
	_, err := runCommand(u.t, u.successor, addConnectionFlags(u.cluster, "cluster", "upgrade")...)
	return err
}

func (u *rollingUpgrade) requireVersion(expected uint32) {
	status := readStatus(u.t, u.cluster)
	require.Equal(u.t, expected, status.ClusterVersion)
	require.Equal(u.t, expected, status.RequiredClusterVersion)
}

func (u *rollingUpgrade) requirePredecessorRefused(version uint32, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		requireDirectoryRefused(u.t, node, u.predecessor, fmt.Sprint("the cluster has been upgraded to version ", version))
		u.restartInTurn(u.successor, node)
	}
}

// watchPut returns nil once a watch has delivered a put. It calls put after each other event.
func watchPut(t *testing.T, cluster *localcluster.Cluster, put func()) error {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	store, err := client.Connect(ctx, cluster.Endpoints())
	require.NoError(t, err)
	defer store.Close()
	for event, err := range store.Watch(ctx, client.WatchQuery{StartTimeout: harness.WaitTimeout}) {
		if err != nil || event.Type == client.EventPut {
			return err
		}
		put()
	}
	return errors.New("the watch has ended")
}
