package security_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestNodeRestartedWithoutTheCatalogKnowsTheTokens(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4})
	revoked, revokedID := f.createToken(client.RoleMonitor, "")
	_, err := f.admin.RevokeTokenAndConfirm(f.ctx, revokedID)
	require.NoError(t, err)
	valid, _ := f.createToken(client.RoleMonitor, "")
	_, err = f.admin.CheckReplicas(f.ctx, testTimeout) // It waits until every replica, and so any later leader, has applied the tokens.
	require.NoError(t, err)
	catalogNodes, otherNodes := f.splitByCatalog()
	// The peer has no replica of the catalog, and its restart empties its copy. It only keeps the survivor from being isolated.
	survivor, peer := catalogNodes[len(catalogNodes)-1], otherNodes[0]
	for _, node := range f.Nodes {
		if node != survivor {
			node.Kill()
		}
	}
	require.NoError(t, survivor.Stop())
	require.NoError(t, survivor.Restart())

	require.Eventually(t, func() bool {
		response, err := f.anonymous.SendHTTP(f.ctx, "GET", survivor.HTTPAddress, "/healthz", nil)
		return err == nil && response.Body.Close() == nil && response.StatusCode == 200
	}, testTimeout, pollInterval)
	require.NotEqual(t, "ok", f.probeToken(survivor, revoked), "the only running node accepts the revoked token")
	require.NoError(t, peer.Restart())
	// A node without its peers is not ready, so the wait is for the valid token. The revoked one must fail throughout.
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		code, body := f.sendHTTP(survivor, revoked, "GET /metrics")
		require.NotEqual(t, "ok", code, body)
		if code, body = f.sendHTTP(survivor, valid, "GET /metrics"); code == "ok" {
			break
		}
		require.True(t, time.Now().Before(deadline), "the valid token is refused with %s: %s", code, body)
	}
	code, body := f.sendHTTP(survivor, revoked, "GET /metrics")
	require.Equal(t, "unauthenticated", code, body)
}
