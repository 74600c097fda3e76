// Package harness drives real node processes through the documented HTTP API, for test/e2e and test/knownfailures.
package harness

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// Limits, settings and metric names that the tests share.
const (
	// WaitTimeout only ends a test that would hang. No test asserts how long an operation takes.
	WaitTimeout  = 90 * time.Second
	PollInterval = 25 * time.Millisecond

	// ShortRetention and ShortGCInterval make cleanup run within a test.
	ShortRetention  = 2 * time.Second
	ShortGCInterval = 200 * time.Millisecond

	// MaxCeilingLead bounds how far a ceiling is ahead of the clock that requested it: 1 s, plus a margin.
	MaxCeilingLead = 1500 * time.Millisecond

	EntriesProposedMetric    = "driftproof_raft_entries_proposed_total"
	ElectionsMetric          = "driftproof_raft_elections_total"
	VersionsRemovedMetric    = "driftproof_gc_versions_removed_total"
	SnapshotsInstalledMetric = "driftproof_raft_snapshots_installed_total"
)

// WaitUntil polls condition, and fails the test after WaitTimeout.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(PollInterval) {
		require.True(t, time.Now().Before(deadline), "timed out after %s waiting until %s", WaitTimeout, description)
	}
}

// WaitUntilServing waits until every running node is live and every shard serves.
func WaitUntilServing(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), WaitTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilServing(ctx))
}

// RestartNodes kills and starts nodes, and waits until the cluster serves.
func RestartNodes(t *testing.T, cluster *localcluster.Cluster, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.Restart())
	}
	WaitUntilServing(t, cluster)
}

// ListOtherNodes returns the cluster's nodes without excluded.
func ListOtherNodes(cluster *localcluster.Cluster, excluded *localcluster.Node) []*localcluster.Node {
	return slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *localcluster.Node) bool { return node == excluded })
}

// SetClockOffset steps node's wall clock to real time plus offset.
func SetClockOffset(t *testing.T, node *localcluster.Node, offset time.Duration) {
	t.Helper()
	require.NoError(t, node.SetFaults(t.Context(), faults.Settings{ClockOffsetMS: new(offset.Milliseconds())}))
}

// SetDiskStall starts a stall on each node. A duration of 0 ends it.
func SetDiskStall(t *testing.T, duration time.Duration, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		require.NoError(t, node.SetFaults(t.Context(), faults.Settings{DiskStallMS: new(duration.Milliseconds())}))
	}
}

// SetBlockedPeers cuts node off from peers, and from no other node.
func SetBlockedPeers(t *testing.T, node *localcluster.Node, peers ...*localcluster.Node) {
	t.Helper()
	addresses := []string{}
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	require.NoError(t, node.SetFaults(t.Context(), faults.Settings{BlockedPeers: &addresses}))
}

// SumMetric adds a metric's values on nodes.
func SumMetric(t *testing.T, name string, nodes ...*localcluster.Node) (sum float64) {
	t.Helper()
	for _, node := range nodes {
		value, err := node.ReadMetric(t.Context(), name)
		require.NoError(t, err)
		sum += value
	}
	return sum
}

// WaitForLeader returns the node that leads owner's shard, once that node confirms it.
func WaitForLeader(t *testing.T, cluster *localcluster.Cluster, owner Tenant) (leader *localcluster.Node) {
	t.Helper()
	WaitUntil(t, "the shard has a leader", func() bool {
		leader = owner.FindLeader(t, cluster, cluster.Nodes[0])
		return leader != nil && owner.FindLeader(t, cluster, leader) == leader
	})
	return leader
}

// MoveLeader makes target lead owner's shard in a cluster of three running nodes, with faults alone.
// While another node leads, it leaves the third node's log behind by one write and cuts the leader off.
func MoveLeader(t *testing.T, cluster *localcluster.Cluster, owner Tenant, target *localcluster.Node) {
	t.Helper()
	WaitUntil(t, target.Name+" leads the shard", func() bool {
		leader := WaitForLeader(t, cluster, owner)
		if leader == target {
			return true
		}
		others := ListOtherNodes(cluster, target)
		third := others[1-slices.Index(others, leader)]
		SetBlockedPeers(t, third, leader, target)
		owner.MakeDelete("absent").RequireSuccess(t, target)
		SetBlockedPeers(t, leader, third, target)
		SetBlockedPeers(t, third)
		owner.MakeDelete("absent").RequireSuccess(t, target)
		SetBlockedPeers(t, leader)
		return false
	})
}

// MeasureDirectory returns the total size of the files under directory, which a node may be changing.
// A file with two links is both a segment of the Raft log and a value file, and counts only for the log.
func MeasureDirectory(directory string) (totalBytes int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil && (info.Sys().(*syscall.Stat_t).Nlink == 1 || filepath.Base(directory) == "log") {
				totalBytes += info.Size()
			}
		}
		return nil
	})
	return totalBytes
}
