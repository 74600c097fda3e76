package server

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/testing/faults"
)

func TestOnlyProbesArePublic(t *testing.T) {
	config := newUninitializedConfig()
	config.Authenticator = auth.NewAuthenticator(auth.Config{Logger: slog.Default()})
	config.SetFaults = func(faults.Settings) error { return nil }
	handler := NewHTTPHandler(config).(*httpHandler)
	var public []string
	for _, route := range handler.routes {
		if serveRequest(handler, route.method, route.pattern, "").Code != 401 {
			public = append(public, route.pattern)
		}
		if route.access == auth.AccessRead || route.access == auth.AccessWrite {
			require.True(t, strings.HasPrefix(route.pattern, "/v1/tenants/"+tenantVariable), route.pattern)
		}
	}
	require.Equal(t, []string{"/healthz", "/readyz"}, public)
}
