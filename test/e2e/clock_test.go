package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// The leader's clock is 300 ms fast and its successor's is 300 ms slow. Before each failure the
// leader also serves a read 700 ms ahead of its own clock, which leaves no trace in the log. The
// successor's clock is then 1.3 s below that read, so only the floor of T4 keeps its writes above it.
func TestNewLeaderWithSlowClockNeverUndercutsTimestamps(t *testing.T) {
	const drift, readAhead = 300 * time.Millisecond, 700 * time.Millisecond
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
	owner, probe := harness.CreateTenant(t, cluster.Nodes[0], "load"), harness.CreateTenant(t, cluster.Nodes[0], "probe")
	load := harness.StartLoad(t, owner, cluster.Nodes, time.Second)

	for round, failure := range []string{"kill", "pause", "partition", "kill"} {
		key := fmt.Sprint("key-", round)
		var leader *localcluster.Node
		var followers []*localcluster.Node
		var read harness.Request
		var readTimestamp hlc.Timestamp
		harness.WaitUntil(t, "the node with the fast clock has served the read", func() bool {
			leader = harness.WaitForLeader(t, cluster, owner)
			followers = harness.ListOtherNodes(cluster, leader)
			harness.SetClockOffset(t, leader, drift)
			for _, follower := range followers {
				harness.SetClockOffset(t, follower, -drift)
			}
			load.WaitForPuts(t, 20)

			before := probe.MakePut(key, "before").RequireSuccess(t, leader)
			readTimestamp = max(before.Timestamp, hlc.FromTime(time.Now().Add(drift+readAhead)))
			read = probe.MakeGet(key).AddParameter("at", readTimestamp)
			require.Equal(t, "before", read.RequireSuccess(t, leader).Body)
			return owner.FindLeader(t, cluster, leader) == leader
		})

		switch failure {
		case "kill":
			leader.Kill()
		case "pause":
			require.NoError(t, leader.Pause())
		case "partition":
			harness.SetBlockedPeers(t, leader, followers...)
		}
		after := probe.MakePut(key, "after").RequireSuccess(t, followers[0])
		require.Greater(t, after.Timestamp, readTimestamp, "first write after the %s", failure)
		require.Equal(t, "before", read.RequireSuccess(t, followers[1]).Body, "repeated read after the %s", failure)
		load.WaitForPuts(t, 20)

		switch failure {
		case "kill":
			harness.RestartNodes(t, cluster, leader)
		case "pause":
			require.NoError(t, leader.Resume())
		case "partition":
			stale := probe.MakeGet(key).AddParameter("timeout", "300ms").Send(t.Context(), leader)
			require.True(t, stale.IsRetryable(), "the isolated leader answered a current read: %s", stale)
			harness.SetBlockedPeers(t, leader)
		}
		require.Equal(t, "after", probe.MakeGet(key).RequireSuccess(t, leader).Body, "former leader after the %s", failure)
	}
	load.Check(t, cluster.Nodes[0])
}
