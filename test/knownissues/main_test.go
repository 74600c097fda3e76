//go:build linux && !race

// Package knownissues_test shows, on real processes, open bugs that README.md lists. See docs/testing.md#known-issues.
package knownissues_test

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// maxResidentMiB is a tenth above the --memory of clustertest.Start.
const maxResidentMiB = 256 * 11 / 10

var runsHeavyTests = flag.Bool("heavy", false, "also run the tests that take minutes, or that depend on the machine's speed")

func TestMain(m *testing.M) { clustertest.Main(m) }

func skipUnlessHeavy(t *testing.T) {
	if !*runsHeavyTests {
		t.Skip("needs -heavy")
	}
}

func makeContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// fixture is a cluster with one tenant.
type fixture struct {
	*localcluster.Cluster
	t      *testing.T
	admin  *client.Client
	tenant *client.Tenant
}

func startFixture(t *testing.T, config localcluster.Config) *fixture {
	f := &fixture{Cluster: clustertest.Start(t, config), t: t}
	f.admin = f.connectClient()
	var err error
	f.tenant, err = f.admin.CreateTenant(makeContext(t, harness.WaitTimeout), "acme")
	require.NoError(t, err)
	return f
}

func (f *fixture) connectClient() *client.Client {
	connection, err := client.Connect(makeContext(f.t, harness.WaitTimeout), f.Endpoints(), client.WithTLS(f.GetNodeCredentials().TLS))
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return connection
}

func (f *fixture) loadAnonymousCredentials() clientauth.Credentials {
	credentials, err := clientauth.CredentialSource{CAFile: f.Security.CAFile}.Load()
	require.NoError(f.t, err)
	return credentials
}

func (f *fixture) createReadOnlyCredentials() clientauth.Credentials {
	token, _, err := f.admin.CreateToken(makeContext(f.t, harness.WaitTimeout), client.TokenSpec{Role: client.RoleReadOnly, Tenant: "acme"})
	require.NoError(f.t, err)
	return clientauth.Credentials{TLS: f.loadAnonymousCredentials().TLS, Token: token}
}

// runCallers repeats call on callerCount goroutines until ctx is done or isDone, if it is not nil, returns true.
func runCallers(ctx context.Context, callerCount int, call func(ctx context.Context, callerIndex int), isDone func() bool) {
	ctx, cancel := context.WithCancel(ctx)
	var callers sync.WaitGroup
	defer callers.Wait()
	defer cancel()
	for index := range callerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				call(ctx, index)
			}
		})
	}
	for ctx.Err() == nil && (isDone == nil || !isDone()) {
		time.Sleep(harness.PollInterval)
	}
}

// measurePeakMiB runs callers until a running node exceeds maxResidentMiB, or for harness.WaitTimeout. It returns the highest peak.
func (f *fixture) measurePeakMiB(callerCount int, call func(ctx context.Context, callerIndex int)) int {
	require.LessOrEqual(f.t, f.readPeakMiB(), maxResidentMiB, "peak resident MiB before the load")
	runCallers(makeContext(f.t, harness.WaitTimeout), callerCount, call, func() bool { return f.readPeakMiB() > maxResidentMiB })
	return f.readPeakMiB()
}

func (f *fixture) readPeakMiB() (peakMiB int) {
	for _, node := range f.Nodes {
		if node.IsRunning() {
			process, err := procfs.NewProc(node.PID())
			require.NoError(f.t, err)
			status, err := process.NewStatus()
			require.NoError(f.t, err)
			peakMiB = max(peakMiB, int(status.VmHWM>>20))
		}
	}
	return peakMiB
}

func makeRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.Read(data) // It never fails.
	return data
}

// createTenants returns tenants that are spread evenly over the shards.
func (f *fixture) createTenants(tenantCount int) (tenants []*client.Tenant) {
	for index := range tenantCount {
		tenant, err := f.admin.CreateTenant(makeContext(f.t, harness.WaitTimeout), fmt.Sprint("tenant-", index))
		require.NoError(f.t, err)
		tenants = append(tenants, tenant)
	}
	return tenants
}
