package limits_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/auth"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const descriptorLimit, idleConnectionCount = 512, 768

func createTenantCredentials(t *testing.T, admin *client.Client, anonymous auth.Credentials, name string) auth.Credentials {
	_, err := admin.CreateTenant(makeContext(t), name)
	require.NoError(t, err)
	if anonymous.IsSecure() {
		anonymous.Token, _, err = admin.CreateToken(makeContext(t), client.TokenSpec{Role: client.RoleReadWrite, Tenant: name})
		require.NoError(t, err)
	}
	return anonymous
}

// With fewer cores than minFloodCoreCount, the flood's key exchanges starve the healthy client, which shares this process.
const minFloodCoreCount = 8

var starvedIdleOptions = idleOptions{hasTimeoutPerRequest: true, readQuery: "?timeout=1m", floodCurves: []tls.CurveID{tls.CurveP256}}

// idleOptions are all unset, except on few cores or under the race detector.
type idleOptions struct {
	// hasTimeoutPerRequest gives harness.WaitTimeout to each request, instead of to all of requireService.
	hasTimeoutPerRequest bool
	// readQuery is the query string of the reads, and floodCurves the key exchanges of the idle connections.
	readQuery   string
	floodCurves []tls.CurveID
}

// requireService writes enough for new log segments and tables, and reads from every running node, all on new connections.
func (o idleOptions) requireService(t *testing.T, cluster *localcluster.Cluster, credentials auth.Credentials, nodes []*localcluster.Node) {
	ctx, value := makeContext(t), make([]byte, 1<<20)
	getContext := func() context.Context {
		if o.hasTimeoutPerRequest {
			return makeContext(t)
		}
		return ctx
	}
	tenant, err := connectClient(t, cluster, credentials).Tenant(getContext(), "healthy")
	require.NoError(t, err)
	for index := range 40 {
		_, err := tenant.Put(getContext(), fmt.Append(nil, index), value)
		require.NoError(t, err, "a put failed beside the idle connections")
	}
	for _, node := range nodes {
		// On a starved machine, a handshake can be evicted with the idle ones from the same address.
		require.NoError(t, localcluster.PollUntilNil(getContext(), func(ctx context.Context) error {
			status, byteCount, err := sendHTTP(ctx, credentials, node, http.MethodGet, "/v1/tenants/healthy/keys/0"+o.readQuery, nil)
			if err == nil && (status != http.StatusOK || byteCount != int64(len(value))) {
				err = fmt.Errorf("%s answered with status %d and %d bytes", node.Name, status, byteCount)
			}
			return err
		}))
	}
}

func TestIdleConnectionsBeyondTheDescriptorLimitStopNoService(t *testing.T) {
	if runtime.NumCPU() < minFloodCoreCount {
		t.Skipf("the flood needs %d cores", minFloodCoreCount)
	}
	testIdleConnections(t, idleOptions{})
}

func TestIdleConnectionsBeyondTheDescriptorLimitOnFewCores(t *testing.T) {
	if runtime.NumCPU() >= minFloodCoreCount {
		t.Skip("the strict test runs instead")
	}
	testIdleConnections(t, starvedIdleOptions)
}

func testIdleConnections(t *testing.T, options idleOptions) {
	for _, scenario := range []struct {
		name, evictedClass string
		isSecure, hasToken bool
	}{
		{"unsecured", "client", false, false},
		{"without_token", "unauthenticated", true, false},
		{"with_token", "client", true, true},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Config{IsSecure: scenario.isSecure, DescriptorLimit: descriptorLimit})
			anonymous, err := auth.CredentialSource{CAFile: cluster.Security.CAFile}.Load()
			require.NoError(t, err)
			admin := connectClient(t, cluster, cluster.GetNodeCredentials())
			healthy, leaking := createTenantCredentials(t, admin, anonymous, "healthy"), anonymous
			if scenario.hasToken {
				leaking = createTenantCredentials(t, admin, anonymous, "leaking")
			}
			if scenario.isSecure {
				leaking.TLS = leaking.TLS.Clone()
				leaking.TLS.CurvePreferences = options.floodCurves
			}
			for _, node := range cluster.Nodes {
				t.Cleanup(node.HoldIdleConnections(t.Context(), leaking, idleConnectionCount))
			}
			options.requireService(t, cluster, healthy, cluster.Nodes)

			// The only majority now needs new connections between two nodes that are at their limits.
			harness.RestartNodes(t, cluster, cluster.Nodes[1])
			require.NoError(t, cluster.Nodes[2].Stop())
			options.requireService(t, cluster, healthy, cluster.Nodes[:2])

			harness.WaitUntil(t, "the metrics show the evictions", func() bool {
				evictedCount, err := cluster.Nodes[0].ReadMetric(t.Context(),
					fmt.Sprintf("driftproof_connections_evicted_total{class=%q}", scenario.evictedClass))
				return err == nil && evictedCount > 0
			})
			for _, node := range cluster.Nodes {
				log, err := os.ReadFile(node.LogPath)
				require.NoError(t, err)
				require.NotContains(t, string(log), "too many open files")
			}
		})
	}
}
