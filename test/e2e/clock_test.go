package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

// The leader's clock is 300 ms fast and its successor's is 300 ms slow. Before each failure the
// leader also serves a read 700 ms ahead of its own clock, which leaves no trace in the log. The
// successor's clock is then 1.3 s below that read, so only the floor of T4 keeps its writes above it.
func TestNewLeaderWithSlowClockNeverUndercutsTimestamps(t *testing.T) {
	const drift, readAhead = 300 * time.Millisecond, 700 * time.Millisecond
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
	owner, probe := createTenant(t, cluster.Nodes[0], "load"), createTenant(t, cluster.Nodes[0], "probe")
	load := startLoad(t, owner, cluster.Nodes, time.Second)

	for round, failure := range []string{"kill", "pause", "partition", "kill"} {
		leader := waitForLeader(t, cluster, owner)
		followers := listOtherNodes(cluster, leader)
		setClockOffset(t, leader, drift)
		for _, follower := range followers {
			setClockOffset(t, follower, -drift)
		}
		load.waitForPuts(t, 20)

		key := fmt.Sprint("key-", round)
		before := probe.makePut(key, "before").requireSuccess(t, leader)
		readTimestamp := max(before.timestamp, hlc.FromTime(time.Now().Add(drift+readAhead)))
		read := probe.makeGet(key).addParameter("at", readTimestamp)
		require.Equal(t, "before", read.requireSuccess(t, leader).body)

		switch failure {
		case "kill":
			leader.Kill()
		case "pause":
			require.NoError(t, leader.Pause())
		case "partition":
			setBlockedPeers(t, leader, followers...)
		}
		after := probe.makePut(key, "after").requireSuccess(t, followers[0])
		require.Greater(t, after.timestamp, readTimestamp, "first write after the %s", failure)
		require.Equal(t, "before", read.requireSuccess(t, followers[1]).body, "repeated read after the %s", failure)
		load.waitForPuts(t, 20)

		switch failure {
		case "kill":
			restartNodes(t, cluster, leader)
		case "pause":
			require.NoError(t, leader.Resume())
		case "partition":
			stale := probe.makeGet(key).addParameter("timeout", "300ms").send(t.Context(), leader)
			require.True(t, stale.isRetryable(), "the isolated leader answered a current read: %s", stale)
			setBlockedPeers(t, leader)
		}
		require.Equal(t, "after", probe.makeGet(key).requireSuccess(t, leader).body, "former leader after the %s", failure)
	}
	load.check(t, cluster.Nodes[0])
}
