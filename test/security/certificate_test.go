package security_test

import (
	"context"
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/internal/wire"
)

func runCertCommand(t *testing.T, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append([]string{"cert"}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

// isServing reports whether both ports of every node complete a handshake with config.
func (f *fixture) isServing(config *tls.Config) bool {
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	for _, node := range f.Nodes {
		for _, address := range []string{node.Address, node.HTTPAddress} {
			connection, err := (&tls.Dialer{Config: config}).DialContext(f.ctx, "tcp", address)
			if err != nil {
				return false
			}
			_ = connection.Close()
		}
	}
	return true
}

func TestCAIsReplacedWithoutRestart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	tenant := f.admin.OpenTenant(f.createTenant("own"))
	require.NoError(t, os.WriteFile(filepath.Join(f.Security.CertDirectory, certs.NodeFile), []byte("damaged"), 0o644))
	require.Eventually(t, func() bool {
		return strings.Contains(string(readFile(t, f.Nodes[0].LogPath)), "the earlier ones stay in use")
	}, testTimeout, pollInterval)
	require.True(t, f.isServing(f.anonymous.TLS))

	caDirectory := t.TempDir()
	caFile := filepath.Join(caDirectory, certs.CAFile)
	runCertCommand(t, "create-ca", "--ca-dir", caDirectory)
	replaced, err := certs.LoadClientConfig(caFile)
	require.NoError(t, err)
	require.False(t, f.isServing(replaced))
	require.NoError(t, os.WriteFile(caFile, slices.Concat(readFile(t, caFile), readFile(t, f.Security.CAFile)), 0o644))
	runCertCommand(t, "create-node", "--ca-dir", caDirectory, "--cert-dir", f.Security.CertDirectory, "127.0.0.1")
	require.Eventually(t, func() bool { return f.isServing(replaced) }, testTimeout, pollInterval)
	require.False(t, f.isServing(f.anonymous.TLS))
	_, err = tenant.Put(f.ctx, []byte("w"), nil)
	require.NoError(t, err, "established connections continue")

	// A write now needs connections between a restarted node and one that has reloaded.
	require.NoError(t, f.Nodes[1].Restart())
	f.Nodes[2].Kill()
	reconnected, err := client.Connect(f.ctx, f.Endpoints(), client.WithTLS(replaced), client.WithTokenFile(f.Security.AdminTokenFile))
	require.NoError(t, err)
	defer reconnected.Close()
	_, err = reconnected.OpenTenant(tenant.Info()).Put(f.ctx, []byte("w"), nil)
	require.NoError(t, err)
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	caDirectory, directory := t.TempDir(), t.TempDir()
	runCertCommand(t, "create-ca", "--ca-dir", caDirectory)
	runCertCommand(t, "create-node", "--ca-dir", caDirectory, "--cert-dir", directory, "127.0.0.1")
	foreign, err := certs.LoadNodeConfig(directory)
	require.NoError(t, err)
	credentials := f.withCertificate(foreign.Certificates[0])
	_, err = wire.NewMembershipClient(f.dial(credentials)).Exchange(f.ctx, &wire.Announcement{})
	require.Equal(t, codes.Unavailable, status.Code(err), "the handshake fails")
	for _, refused := range []clientauth.Credentials{credentials, {}} {
		if response, err := refused.SendHTTP(f.ctx, "GET", f.Nodes[0].HTTPAddress, "/healthz", nil); err == nil {
			require.Equal(t, 400, response.StatusCode, "plaintext")
			require.NoError(t, response.Body.Close())
		}
	}
	_, err = wire.NewPeerClient(f.dial(f.GetNodeCredentials())).Call(f.ctx, &wire.CallRequest{})
	require.Equal(t, codes.FailedPrecondition, status.Code(err), "a valid certificate does not replace the cluster ID")
}

func TestClientIsRefusedByAnotherClusterOnItsAddresses(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{NodeCount: 1, BasePort: clustertest.ReservePorts(t)}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var tenants []*client.Tenant
	for index := range 2 {
		cluster := clustertest.Start(t, config)
		connection, err := client.Connect(ctx, cluster.Endpoints())
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		tenant, err := connection.CreateTenant(ctx, "own")
		require.NoError(t, err)
		if tenants = append(tenants, tenant); index == 0 {
			cluster.Kill()
		}
	}
	require.Equal(t, tenants[0].Info().ID, tenants[1].Info().ID)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		_, err := tenants[0].Put(ctx, []byte("k"), nil)
		return client.ErrorCode(err) == "unavailable" && strings.Contains(err.Error(), "the sender expects cluster ID")
	}, testTimeout, pollInterval)
	_, err := tenants[1].Get(ctx, []byte("k"))
	require.ErrorIs(t, err, client.ErrKeyNotFound)
}
