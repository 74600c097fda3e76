package e2e

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/faults"
	"github.com/driftproof/driftproof/internal/localcluster"
)

const (
	// waitTimeout only ends a test that would hang. No test asserts how long an operation takes.
	waitTimeout  = 90 * time.Second
	pollInterval = 25 * time.Millisecond

	// shortRetention and shortGCInterval make cleanup run within a test.
	shortRetention  = 2 * time.Second
	shortGCInterval = 200 * time.Millisecond

	entriesProposedMetric    = "driftproof_raft_entries_proposed_total"
	electionsMetric          = "driftproof_raft_elections_total"
	versionsRemovedMetric    = "driftproof_gc_versions_removed_total"
	snapshotsInstalledMetric = "driftproof_raft_snapshots_installed_total"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out after %s waiting until %s", waitTimeout, description)
	}
}

func waitUntilServing(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilServing(ctx))
}

func restartNodes(t *testing.T, cluster *localcluster.Cluster, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.Restart())
	}
	waitUntilServing(t, cluster)
}

func listOtherNodes(cluster *localcluster.Cluster, excluded *localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *localcluster.Node) bool { return node == excluded })
}

func setClockOffset(t *testing.T, node *localcluster.Node, offset time.Duration) {
	t.Helper()
	require.NoError(t, node.SetFaults(t.Context(), faults.Settings{ClockOffsetMS: new(offset.Milliseconds())}))
}

// setDiskStall starts a stall on each node. A duration of 0 ends it.
func setDiskStall(t *testing.T, duration time.Duration, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.SetFaults(t.Context(), faults.Settings{DiskStallMS: new(duration.Milliseconds())}))
	}
}

// setBlockedPeers cuts node off from peers, and from no other node.
func setBlockedPeers(t *testing.T, node *localcluster.Node, peers ...*localcluster.Node) {
	t.Helper()
	addresses := []string{}
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	require.NoError(t, node.SetFaults(t.Context(), faults.Settings{BlockedPeers: &addresses}))
}

func sumMetric(t *testing.T, name string, nodes ...*localcluster.Node) (sum float64) {
	t.Helper()
	for _, node := range nodes {
		value, err := node.ReadMetric(t.Context(), name)
		require.NoError(t, err)
		sum += value
	}
	return sum
}

// waitForLeader returns the node that leads owner's shard, once that node confirms it.
func waitForLeader(t *testing.T, cluster *localcluster.Cluster, owner tenant) (leader *localcluster.Node) {
	t.Helper()
	waitUntil(t, "the shard has a leader", func() bool {
		leader = owner.findLeader(t, cluster, cluster.Nodes[0])
		return leader != nil && owner.findLeader(t, cluster, leader) == leader
	})
	return leader
}

// moveLeader makes target lead owner's shard in a cluster of three running nodes, with faults alone.
// While another node leads, it leaves the third node's log behind by one write and cuts the leader off.
func moveLeader(t *testing.T, cluster *localcluster.Cluster, owner tenant, target *localcluster.Node) {
	t.Helper()
	waitUntil(t, target.Name+" leads the shard", func() bool {
		leader := waitForLeader(t, cluster, owner)
		if leader == target {
			return true
		}
		others := listOtherNodes(cluster, target)
		third := others[1-slices.Index(others, leader)]
		setBlockedPeers(t, third, leader, target)
		owner.makeDelete("absent").requireSuccess(t, target)
		setBlockedPeers(t, leader, third, target)
		setBlockedPeers(t, third)
		owner.makeDelete("absent").requireSuccess(t, target)
		setBlockedPeers(t, leader)
		return false
	})
}

// measureDirectory returns the total size of the files under directory, which a node may be changing.
func measureDirectory(directory string) (totalBytes int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				totalBytes += info.Size()
			}
		}
		return nil
	})
	return totalBytes
}
