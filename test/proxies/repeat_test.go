package proxies

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/driftproof/driftproof/internal/security/certs"
)

// The first node of the configuration is down. The others are one mock, which breaks the connection once and then refuses.
func TestNginxRepeatsNoWriteThatANodeHasReceived(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	path := keysPath + url.PathEscape("a//b")
	var receivedCount atomic.Int64
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		assert.Equal(t, path, request.RequestURI)
		assert.EqualValues(t, request.ContentLength, len(body))
		assert.Empty(t, request.Header.Get("Idempotency-Key"), "a write by name to a re-created tenant would be refused")
		if receivedCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	f.startMock(mock)
	f.replacedAddresses = []string{f.Nodes[1].HTTPAddress, mock.Listener.Addr().String(), f.Nodes[2].HTTPAddress, mock.Listener.Addr().String()}
	nginx := f.startProxy("nginx", "nginx.conf", func(path, content string) (string, []string) {
		return fmt.Sprintf(nginxMainFile, content), listNginxArguments(path)
	})
	require.NoError(t, f.Nodes[0].Stop())
	for range 3 {
		for _, test := range []struct {
			method, body string
			status       int
		}{
			{http.MethodPut, strings.Repeat("v", 1<<20), http.StatusGatewayTimeout}, {http.MethodPut, "v", http.StatusGatewayTimeout},
			{http.MethodDelete, "", http.StatusGatewayTimeout}, {http.MethodGet, "", http.StatusServiceUnavailable},
		} {
			receivedCount.Store(0)
			result, err := f.sendRequest(t.Context(), f.newHTTPClient(false), test.method, nginx.httpURL+path, test.body)
			require.NoError(t, err)
			require.Equal(t, test.status, result.status, "%s: %s", test.method, result.body)
			require.Equal(t, test.method == http.MethodGet, receivedCount.Load() > 1, test.method)
		}
	}
}

// startMock serves with the nodes' certificate.
func (f *fixture) startMock(mock *httptest.Server) {
	nodeConfig, err := certs.LoadNodeConfig(f.Security.CertDirectory)
	require.NoError(f.t, err)
	mock.TLS = &tls.Config{Certificates: nodeConfig.Certificates}
	mock.StartTLS()
	f.t.Cleanup(mock.Close)
}

// All nodes of the configuration are one mock, which closes its connections as a killed process does, once it has a request.
func TestGRPCWriteIsNotRepeatedAfterItsNodeFails(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var receivedCount atomic.Int64
	mock := httptest.NewUnstartedServer(nil)
	mock.EnableHTTP2, mock.Config.Handler = true, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.ReadAll(request.Body)
		receivedCount.Add(1)
		mock.CloseClientConnections()
	})
	f.startMock(mock)
	for _, node := range f.Nodes {
		f.replacedAddresses = append(f.replacedAddresses, node.Address, mock.Listener.Addr().String())
	}
	for name, through := range map[string]proxy{"haproxy": f.startHAProxy(), "nginx": f.startNginx()} {
		receivedCount.Store(0)
		require.Error(t, f.newGRPCPut(insecure.NewCredentials(), through.grpcAddress)(t.Context(), "key"), name)
		require.EqualValues(t, 1, receivedCount.Load(), name)
	}
}

func listNginxArguments(path string) []string {
	return []string{"-e", "stderr", "-p", filepath.Dir(path), "-c", path}
}
