package proxies

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// The cluster is unsecured, because a secured node also fails the probe when it suspends its tokens.
func TestNodeThatIsCutOffFailsItsProbe(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{})
	isolated, others := cluster.Nodes[0], cluster.Nodes[1:]
	probe := harness.Request{Method: http.MethodGet, Path: "/readyz"}
	harness.SetBlockedPeers(t, isolated, others...)
	harness.WaitUntil(t, "the probe fails", func() bool { return !probe.Send(t.Context(), isolated).IsSuccess() })
	require.Contains(t, probe.Send(t.Context(), isolated).Body, "cut off")
	read := harness.Tenant{Name: tenantName}.MakeGet("key").AddParameter("timeout", "200ms")
	require.Contains(t, read.Send(t.Context(), isolated).Body, "timed out after 200ms")
	for _, other := range others {
		probe.RequireSuccess(t, other)
	}
	harness.SetBlockedPeers(t, isolated)
	probe.RequireSuccess(t, isolated)
}

// A channel has one connection, and round robin gives each node one of three.
func TestGRPCChannelLeavesAPausedNodeThroughHAProxy(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	haproxy := f.startHAProxy()
	var puts []putFunction
	waitForPut := func(put putFunction) {
		harness.WaitUntil(t, "a put succeeds", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			return put(ctx, "key") == nil
		})
	}
	for index := range f.Nodes {
		puts = append(puts, f.newGRPCPut(insecure.NewCredentials(), haproxy.grpcAddress))
		waitForPut(puts[index])
	}
	require.NoError(t, f.Nodes[0].Pause())
	defer func() { require.NoError(t, f.Nodes[0].Resume()) }()
	for _, put := range puts {
		waitForPut(put)
	}
}
