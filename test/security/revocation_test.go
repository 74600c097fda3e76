package security_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// splitByCatalog returns the nodes with a replica of the catalog, the leader last, and the other nodes.
func (f *fixture) splitByCatalog() (catalogNodes, otherNodes []*localcluster.Node) {
	shards, err := f.admin.ListShards(f.ctx)
	require.NoError(f.t, err)
	status, err := f.admin.Status(f.ctx)
	require.NoError(f.t, err)
	var leader *localcluster.Node
	for _, node := range status.Nodes {
		switch {
		case node.ID == shards[0].LeaderNodeID:
			leader = f.FindNode(node.Address)
		case slices.Contains(shards[0].ReplicaNodeIDs, node.ID):
			catalogNodes = append(catalogNodes, f.FindNode(node.Address))
		default:
			otherNodes = append(otherNodes, f.FindNode(node.Address))
		}
	}
	return append(catalogNodes, leader), otherNodes
}

// blockPeers cuts the links between node and peers, and restores its other links.
func (f *fixture) blockPeers(node *localcluster.Node, peers ...*localcluster.Node) {
	addresses := []string{}
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	require.NoError(f.t, node.SetFaults(f.ctx, faults.Settings{BlockedPeers: &addresses}))
}

// probeToken returns the code of a request that needs no shard.
func (f *fixture) probeToken(node *localcluster.Node, credentials clientauth.Credentials) string {
	code, _ := f.sendHTTP(node, credentials, "GET /metrics")
	return code
}

func (f *fixture) waitForCode(node *localcluster.Node, credentials clientauth.Credentials, expected string) {
	require.Eventually(f.t, func() bool { return f.probeToken(node, credentials) == expected }, testTimeout/2, pollInterval, "expected %s", expected)
}

// revokeUntilConfirmed repeats the revocation until exactly the expected nodes have not confirmed it.
func (f *fixture) revokeUntilConfirmed(id uint64, expected ...*localcluster.Node) (revocation client.Revocation) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var err error
		revocation, err = f.admin.RevokeTokenAndConfirm(f.ctx, id)
		require.NoError(t, err)
		require.Len(t, revocation.UnconfirmedNodes, len(expected))
		for index, node := range expected {
			require.Equal(t, node.Address, revocation.UnconfirmedNodes[index].Address)
		}
	}, testTimeout, pollInterval)
	return revocation
}

// runCommand returns the standard output and error of a command that succeeds.
func (f *fixture) runCommand(token string, arguments ...string) string {
	return f.requireExitStatus(0, token, arguments...)
}

// requireExitStatus returns the standard output and error of a command.
func (f *fixture) requireExitStatus(expected int, token string, arguments ...string) string {
	command := exec.CommandContext(f.ctx, clustertest.BuildBinary(f.t), arguments...)
	command.Env = []string{
		"DRIFTPROOF_ENDPOINTS=" + strings.Join(f.Endpoints(), ","), "DRIFTPROOF_CA_FILE=" + f.Security.CAFile, "DRIFTPROOF_TOKEN=" + token,
	}
	output, err := command.CombinedOutput()
	require.Equal(f.t, expected, command.ProcessState.ExitCode(), "%v: %v: %s", arguments, err, output)
	return string(output)
}

func TestEveryInterfaceNamesTheUnconfirmedNodes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4})
	catalogNodes, otherNodes := f.splitByCatalog()
	stopped, running := otherNodes[0], catalogNodes[0]
	administrator, _ := f.createToken(client.RoleAdmin, "")
	revoked, id := f.createToken(client.RoleMonitor, "")
	stopped.Kill()

	stoppedID := f.revokeUntilConfirmed(id, stopped).UnconfirmedNodes[0].ID
	for _, node := range catalogNodes {
		require.Equal(t, unauthenticated, f.probeToken(node, revoked), "a confirmed node refuses the token at once")
	}
	expected := fmt.Sprintf(`{"id":"%d","address":%q}`, stoppedID, stopped.Address)
	_, body := f.sendHTTP(running, administrator, fmt.Sprint("DELETE /v1/tokens/", id))
	require.Contains(t, body, expected)
	code, body := f.sendHTTP(running, administrator, "DELETE /v1/tokens/"+revoked.Token)
	require.Equal(t, "invalid_argument", code)
	require.NotContains(t, body, revoked.Token)
	require.Contains(t, f.requireExitStatus(1, administrator.Token, "token", "revoke", fmt.Sprint(id), "-o", "json"), expected)
	require.Contains(t, f.requireExitStatus(1, administrator.Token, "token", "revoke", fmt.Sprint(id)),
		fmt.Sprintf("node %d at %s\n", stoppedID, stopped.Address))
	connection, err := grpc.NewClient(running.Address, administrator.DialOptions()...)
	require.NoError(t, err)
	defer connection.Close()
	response, err := pb.NewDriftproofClient(connection).RevokeToken(f.ctx, &pb.RevokeTokenRequest{Id: id})
	require.NoError(t, err)
	require.Contains(t, response.String(), stopped.Address)

	require.NoError(t, stopped.Restart())
	f.revokeUntilConfirmed(id)
}

func TestRevocationReachesNodeThatIsCutOffFromTheCatalog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 7, FaultInjection: true})
	catalogNodes, otherNodes := f.splitByCatalog()
	isolated := otherNodes[0]
	credentials, id := f.createToken(client.RoleMonitor, "")
	f.waitForCode(isolated, credentials, "ok")

	f.blockPeers(isolated, f.Nodes...)
	_, err := f.admin.RevokeToken(f.ctx, id)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, isolated.Address)
	replacement, _ := f.createToken(client.RoleMonitor, "")
	require.Contains(t, []string{"ok", "unavailable"}, f.probeToken(isolated, credentials), "no message can reach the node")

	f.blockPeers(isolated, catalogNodes...)
	f.waitForCode(isolated, credentials, unauthenticated)
	f.waitForCode(isolated, replacement, "ok")
}

func TestRevocationSurvivesRestartBesideOutdatedCatalogReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4, FaultInjection: true})
	catalogNodes, otherNodes := f.splitByCatalog()
	outdated, majority, restarted := catalogNodes[0], catalogNodes[1:], otherNodes[0]
	valid, _ := f.createToken(client.RoleMonitor, "")
	revoked, id := f.createToken(client.RoleMonitor, "")
	f.waitForCode(outdated, revoked, "ok")
	f.createTenant("commit") // Its entries tell the follower that the tokens are committed.
	f.blockPeers(outdated, f.Nodes...)
	f.revokeUntilConfirmed(id, outdated)
	require.Equal(t, unauthenticated, f.probeToken(restarted, revoked))

	for _, node := range slices.Concat(majority, otherNodes) {
		node.Kill()
	}
	f.blockPeers(outdated)
	require.NoError(t, restarted.Restart())
	require.Eventually(t, func() bool {
		_, err := restarted.ReadMetric(f.ctx, "driftproof_ready")
		return err == nil
	}, testTimeout, pollInterval)
	for range 4 { // Each request waits for an attempt to read the tokens.
		require.Equal(t, "unavailable", f.probeToken(restarted, revoked))
	}

	require.NoError(t, majority[0].Restart())
	require.NoError(t, majority[1].Restart())
	f.waitForCode(restarted, valid, "ok")
	// The outdated copy suffices for the valid token, so the catalog may still lack a leader.
	code := f.probeToken(restarted, revoked)
	for deadline := time.Now().Add(testTimeout / 2); code == "unavailable" && time.Now().Before(deadline); code = f.probeToken(restarted, revoked) {
		time.Sleep(pollInterval)
	}
	require.Equal(t, unauthenticated, code)
}

func TestIsolatedNodeStopsAcceptingARevokedToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4})
	_, otherNodes := f.splitByCatalog()
	isolated := otherNodes[0]
	revoked, id := f.createToken(client.RoleMonitor, "")
	f.waitForCode(isolated, revoked, "ok")
	f.blockPeers(isolated, f.Nodes...)
	f.revokeUntilConfirmed(id, isolated)
	f.waitForCode(isolated, revoked, "unavailable")
	require.Equal(t, "ok", f.probeToken(isolated, f.GetNodeCredentials()))
	_, readiness := f.sendHTTP(isolated, f.GetNodeCredentials(), "GET /readyz")
	require.Contains(t, readiness, "refuses all tokens")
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
	f.waitForCode(restarted, valid, "ok")
	require.NotEqual(t, "ok", f.probeToken(restarted, revoked))
}

func TestRevokeTokenReturnsTheRevokedToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	credentials, id := f.createToken(client.RoleMonitor, "")
	require.Equal(t, "ok", f.probeToken(f.Nodes[0], credentials))
	token, err := f.admin.RevokeToken(f.ctx, id)
	require.NoError(t, err)
	require.Equal(t, id, token.ID)
	require.Equal(t, unauthenticated, f.probeToken(f.Nodes[0], credentials))
}
