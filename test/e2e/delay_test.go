package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/faults"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

// A commit takes longer than a ceiling leads the clock, so each renewal has expired when it applies.
// Writes may be slow, but they must succeed, and slow round trips must not count as clock skew (T6).
func TestSlowRoundTripsDelayWritesWithoutStoppingThem(t *testing.T) {
	// Each end delays both directions, so a round trip takes 4 * peerDelay.
	const peerDelay = 200 * time.Millisecond
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
	owner := createTenant(t, cluster.Nodes[0], "acme")
	leader := waitForLeader(t, cluster, owner)
	previous := owner.makePut("key", "value").requireSuccess(t, leader)
	// Raising the delay at once would leave a gap between heartbeats that looks like a failure.
	for delay := peerDelay / 4; delay <= peerDelay; delay += peerDelay / 4 {
		for _, node := range cluster.Nodes {
			require.NoError(t, node.SetFaults(t.Context(), faults.Settings{PeerDelayMS: new(delay.Milliseconds())}))
		}
		time.Sleep(2 * delay)
	}
	time.Sleep(maxCeilingLead)
	for range 3 {
		next := owner.makePut("key", "value").addParameter("timeout", "10s").requireSuccess(t, leader)
		require.Greater(t, next.timestamp, previous.timestamp)
		require.Equal(t, next.timestamp, owner.makeGet("key").addParameter("timeout", "10s").requireSuccess(t, leader).version)
		previous = next
	}
}
