//go:build !race

package security_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/knownissue"
	"github.com/driftproof/driftproof/internal/localcluster"
)

// probeDuration is how long a node has to change its answer to a token.
const probeDuration = 10 * time.Second

func TestIsolatedNodeStopsAcceptingARevokedToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4})
	_, otherNodes := f.splitByCatalog()
	isolated := otherNodes[0]
	revoked, id := f.createToken(client.RoleMonitor, "")
	f.waitForCode(isolated, revoked, "ok")
	f.blockPeers(isolated, f.Nodes...)
	f.revokeUntilConfirmed(id, isolated)
	time.Sleep(probeDuration)
	require.NotEqual(knownissue.ExpectFailure(t), "ok", f.probeToken(isolated, revoked))
}

func TestNodeRestartedBesideAnOutdatedTokenLogAcceptsValidTokens(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4})
	catalogNodes, otherNodes := f.splitByCatalog()
	outdated, restarted := catalogNodes[0], otherNodes[0]
	valid, _ := f.createToken(client.RoleMonitor, "")
	revoked, id := f.createToken(client.RoleMonitor, "")
	f.waitForCode(outdated, revoked, "ok")
	f.createTenant("commit") // Its entries tell the follower that the tokens are committed.
	f.blockPeers(outdated, f.Nodes...)
	f.revokeUntilConfirmed(id, outdated)

	for _, node := range slices.Concat(catalogNodes[1:], otherNodes) {
		node.Kill()
	}
	f.blockPeers(outdated)
	require.NoError(t, restarted.Restart())
	require.Eventually(t, func() bool {
		_, err := restarted.ReadMetric(f.ctx, "driftproof_ready")
		return err == nil
	}, testTimeout, pollInterval)
	time.Sleep(probeDuration)
	require.Equal(knownissue.ExpectFailure(t), "ok", f.probeToken(restarted, valid))
}
