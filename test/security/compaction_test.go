package security_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestNodeLearnsARevocationThatItsPeerHasRemoved(t *testing.T) {
	t.Parallel()
	const laterTokenCount = 512 // Their revocations make a node remove an earlier token from its memory.
	f := startFixture(t, localcluster.Config{NodeCount: 7, FaultInjection: true})
	ctx, cancel := context.WithTimeout(t.Context(), 5*testTimeout) // The test makes over 1,000 consecutive writes to the catalog.
	t.Cleanup(cancel)
	f.ctx = ctx
	catalogNodes, otherNodes := f.splitByCatalog()
	lagging := otherNodes[0]
	revoked, id := f.createToken(client.RoleMonitor, "")
	f.waitForCode(lagging, revoked, "ok")

	f.blockPeers(lagging, f.Nodes...)
	f.revokeUntilConfirmed(id, lagging)
	var revocations sync.WaitGroup
	for range laterTokenCount {
		_, laterID := f.createToken(client.RoleMonitor, "")
		revocations.Go(func() { // Each call waits for the lagging node.
			assert.NoError(t, localcluster.PollUntilNil(f.ctx, func(context.Context) error {
				_, err := f.admin.RevokeTokenAndConfirm(f.ctx, laterID)
				return err
			}))
		})
	}
	revocations.Wait()
	replacement, _ := f.createToken(client.RoleMonitor, "")
	f.waitForCode(otherNodes[1], replacement, "ok")
	_, body := f.sendHTTP(otherNodes[1], revoked, "GET /metrics")
	require.Contains(t, body, "not one of this cluster's", "the peer has removed the token")

	f.blockPeers(lagging, catalogNodes...)
	f.waitForCode(lagging, replacement, "ok")
	require.Equal(t, unauthenticated, f.probeToken(lagging, revoked))

	lagging.Kill()
	require.NoError(t, lagging.Restart())
	require.Equal(t, id, f.revokeUntilConfirmed(id).Token.ID)
	f.waitForCode(lagging, replacement, "ok")
	f.waitForCode(lagging, revoked, unauthenticated)
}
