package security_test

import (
	"encoding/base64"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// sendAsBrowser takes "METHOD PATH" and pairs of a header's name and value.
func sendAsBrowser(t *testing.T, credentials clientauth.Credentials, node *localcluster.Node, line string, headers ...string) (int, http.Header) {
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, credentials.FormatURL(node.HTTPAddress, path), nil)
	require.NoError(t, err)
	for ; len(headers) > 0; headers = headers[2:] {
		if request.Header.Set(headers[0], headers[1]); headers[0] == "Host" {
			request.Host = headers[1]
		}
	}
	response, err := (&http.Transport{TLSClientConfig: credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, response.Header
}

func TestUnsecuredNodeRefusesOtherOrigins(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Config{NodeCount: 1}).Nodes[0]
	for _, line := range []string{"GET /", "GET /metrics", "GET /v1/tenants", "GET /debug/pprof/cmdline", "POST /v1/tenants", "PUT /debug/faults"} {
		for isRefused, variants := range map[bool][][]string{
			true: {
				{"Origin", "http://page.test"}, {"Origin", "null"}, {"Origin", "http://127.0.0.1:1"},
				{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"}, {"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "iframe"},
				{"Host", "page.test:7401", "Origin", "http://page.test:7401", "Sec-Fetch-Site", "same-origin"}, {"Host", "localhost.page.test"},
			},
			false: {
				{}, {"Origin", "http://" + node.HTTPAddress}, {"Sec-Fetch-Site", "same-origin"}, {"Sec-Fetch-Site", "none"},
				{"Host", "localhost:9000"}, {"Host", "[::1]:9000"},
			},
		} {
			for _, headers := range variants {
				status, _ := sendAsBrowser(t, clientauth.Credentials{}, node, line, headers...)
				require.Equal(t, isRefused, status == http.StatusForbidden, "%s with %v: %d", line, headers, status)
			}
		}
		status, _ := sendAsBrowser(t, clientauth.Credentials{}, node, line, "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
		require.Equal(t, line != "GET /", status == http.StatusForbidden, "a link to %s", line)
	}
}

func TestBrowserAuthenticatesWithBasic(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	status, header := sendAsBrowser(t, f.anonymous, f.Nodes[0], "GET /")
	require.Equal(t, http.StatusUnauthorized, status)
	require.Contains(t, header.Get("WWW-Authenticate"), "Basic")
	credentials, _ := f.createToken(client.RoleMonitor, "")
	password := "Basic " + base64.StdEncoding.EncodeToString([]byte("anybody:"+credentials.Token))
	status, _ = sendAsBrowser(t, f.anonymous, f.Nodes[0], "GET /", "Authorization", password)
	require.Equal(t, http.StatusOK, status)
	status, _ = sendAsBrowser(t, f.anonymous, f.Nodes[0], "GET /v1/status", "Authorization", password, "Sec-Fetch-Site", "cross-site")
	require.Equal(t, http.StatusForbidden, status, "another origin cannot use the saved password")
}
