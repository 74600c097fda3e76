package limits_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const descriptorLimit, idleConnectionCount = 512, 768

func createTenantCredentials(t *testing.T, admin *client.Client, anonymous clientauth.Credentials, name string) clientauth.Credentials {
	_, err := admin.CreateTenant(makeContext(t), name)
	require.NoError(t, err)
	if anonymous.IsSecure() {
		anonymous.Token, _, err = admin.CreateToken(makeContext(t), client.TokenSpec{Role: client.RoleReadWrite, Tenant: name})
		require.NoError(t, err)
	}
	return anonymous
}

// idleOptions are all unset, except under the race detector.
type idleOptions struct {
	// hasTimeoutPerRequest gives harness.WaitTimeout to each request, instead of to all of requireService.
	hasTimeoutPerRequest bool
	// readQuery is the query string of the reads, and floodCurves the key exchanges of the idle connections.
	readQuery   string
	floodCurves []tls.CurveID
}

// requireService writes enough for new log segments and tables, and reads from every running node, all on new connections.
func (o idleOptions) requireService(t *testing.T, cluster *localcluster.Cluster, credentials clientauth.Credentials, nodes []*localcluster.Node) {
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

func waitForEvictions(t *testing.T, node *localcluster.Node, class string, minCount float64) {
	harness.WaitUntil(t, "the metrics show the evictions", func() bool {
		evictedCount, err := node.ReadMetric(t.Context(), fmt.Sprintf("driftproof_connections_evicted_total{class=%q}", class))
		return err == nil && evictedCount >= minCount
	})
}

func TestIdleConnectionsBeyondTheDescriptorLimitStopNoService(t *testing.T) {
	testIdleConnections(t, idleOptions{})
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
			anonymous, err := clientauth.CredentialSource{CAFile: cluster.Security.CAFile}.Load()
			require.NoError(t, err)
			admin := connectClient(t, cluster, cluster.GetNodeCredentials())
			healthy, leaking := createTenantCredentials(t, admin, anonymous, "healthy"), anonymous
			if scenario.hasToken {
				leaking = createTenantCredentials(t, admin, anonymous, "leaking")
			}
			startFlood(t, cluster, leaking.Token, options.floodCurves)
			options.requireService(t, cluster, healthy, cluster.Nodes)

			// The only majority now needs new connections between two nodes that are at their limits.
			harness.RestartNodes(t, cluster, cluster.Nodes[1])
			require.NoError(t, cluster.Nodes[2].Stop())
			options.requireService(t, cluster, healthy, cluster.Nodes[:2])

			waitForEvictions(t, cluster.Nodes[0], scenario.evictedClass, 1)
			for _, node := range cluster.Nodes {
				log, err := os.ReadFile(node.LogPath)
				require.NoError(t, err)
				require.NotContains(t, string(log), "too many open files")
			}
		})
	}
}
