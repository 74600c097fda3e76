package security_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func (f *fixture) connectWithFiles(caFile, tokenFile string) *client.Client {
	connection, err := client.Connect(f.ctx, f.Endpoints(), client.WithCAFile(caFile), client.WithTokenFile(tokenFile))
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return connection
}

// writeTokenFile stores a new token at path, and returns its ID.
func (f *fixture) writeTokenFile(path string, role client.Role, tenant string) uint64 {
	credentials, id := f.createToken(role, tenant)
	require.NoError(f.t, os.WriteFile(path, []byte(credentials.Token+"\n"), 0o600))
	return id
}

func TestRunningClientFollowsCAReplacement(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	clientCAFile, oldCA := filepath.Join(t.TempDir(), certs.CAFile), readFile(t, f.Security.CAFile)
	require.NoError(t, os.WriteFile(clientCAFile, oldCA, 0o644))
	tenant := f.connectWithFiles(clientCAFile, f.Security.AdminTokenFile).OpenTenant(f.createTenant("own"))

	caDirectory := t.TempDir()
	caFile := filepath.Join(caDirectory, certs.CAFile)
	runCertCommand(t, "create-ca", "--ca-dir", caDirectory)
	bothCAs := slices.Concat(readFile(t, caFile), oldCA)
	require.NoError(t, os.WriteFile(caFile, bothCAs, 0o644))
	runCertCommand(t, "create-node", "--ca-dir", caDirectory, "--cert-dir", f.Security.CertDirectory, "127.0.0.1")
	for _, content := range [][]byte{bothCAs, []byte("damaged")} {
		require.NoError(t, os.WriteFile(clientCAFile, content, 0o644))
		require.NoError(t, f.Nodes[0].Restart())
		ctx, cancel := context.WithTimeout(f.ctx, testTimeout/3)
		_, err := tenant.Put(ctx, []byte("k"), nil)
		cancel()
		require.NoError(t, err)
	}
}

func TestTokenRotationFailsNoRequestOfRunningClient(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	info, tokenFile := f.createTenant("own"), filepath.Join(t.TempDir(), "token")
	tokenID := f.writeTokenFile(tokenFile, client.RoleReadWrite, "own")
	tenant := f.connectWithFiles(f.Security.CAFile, tokenFile).OpenTenant(info)

	rotation, finishRotation := context.WithCancel(f.ctx)
	defer finishRotation()
	var writers errgroup.Group
	for index := range 8 {
		writers.Go(func() error {
			key := fmt.Append(nil, index)
			version, err := tenant.Put(f.ctx, key, nil, client.IfAbsent())
			for isLast := false; err == nil && !isLast; {
				isLast = rotation.Err() != nil
				version, err = tenant.Put(f.ctx, key, nil, client.IfMatch(version)) // A lost or repeated write fails the condition.
			}
			return err
		})
	}
	for range 10 {
		previousID := tokenID
		tokenID = f.writeTokenFile(tokenFile, client.RoleReadWrite, "own")
		f.revokeUntilConfirmed(previousID)
	}
	finishRotation()
	require.NoError(t, writers.Wait())

	require.NoError(t, os.WriteFile(tokenFile, []byte("damaged"), 0o600))
	f.revokeUntilConfirmed(tokenID)
	_, err := tenant.Get(f.ctx, []byte("k"))
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	require.ErrorContains(t, err, fmt.Sprintf("token %d has been revoked, and the token file cannot replace it", tokenID))
}

func TestRunningClientAdoptsTokenOfWiderScope(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	f.createTenant("own")
	other, tokenFile := f.createTenant("other"), filepath.Join(t.TempDir(), "token")
	f.writeTokenFile(tokenFile, client.RoleReadOnly, "own")
	connection := f.connectWithFiles(f.Security.CAFile, tokenFile)
	readOtherTenant := func() error {
		_, err := connection.OpenTenant(other).Get(t.Context(), []byte("k"))
		return err
	}
	require.ErrorIs(t, readOtherTenant(), client.ErrPermissionDenied)
	f.writeTokenFile(tokenFile, client.RoleReadAll, "")
	require.Eventually(t, func() bool { return readOtherTenant() == nil }, testTimeout/3, pollInterval)
	_, err := connection.CreateSnapshot(f.ctx, testTimeout)
	require.NoError(t, err, "every key has a route")
	connection.Close()
	require.ErrorContains(t, readOtherTenant(), "the client is closed")
}
