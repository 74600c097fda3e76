//go:build linux && !race

package knownissues_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

func TestHandshakesCompleteBesideAFloodFromTheirAddress(t *testing.T) {
	skipUnlessHeavy(t)
	const requestCount = 30
	t.Setenv("GOMAXPROCS", "1")
	f := startFixture(t, localcluster.Config{NodeCount: 1, IsSecure: true, DescriptorLimit: 512})
	countFailures := func() (failureCount int) {
		for range requestCount {
			response, err := f.GetNodeCredentials().SendHTTP(makeContext(t, harness.WaitTimeout), http.MethodGet, f.Nodes[0].HTTPAddress, "/v1/tenants", nil)
			if err != nil {
				failureCount++
				continue
			}
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
		}
		return failureCount
	}
	require.Zero(t, countFailures(), "failed connections without the flood")
	t.Cleanup(f.Nodes[0].HoldIdleConnections(t.Context(), f.loadAnonymousCredentials(), 768))
	require.Zero(knownissue.ExpectFailure(t), countFailures(), "failed connections, of %d", requestCount)
}
