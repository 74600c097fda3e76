package proxies

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/test/harness"
)

// dialNode returns a function that sends raw text on one connection to a node, and reads one response.
func (f *fixture) dialNode(t *testing.T) (exchange func(request string) (*http.Response, error)) {
	connection, err := tls.Dial("tcp", f.Nodes[0].HTTPAddress, f.credentials.TLS)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(harness.WaitTimeout)))
	reader := bufio.NewReader(connection)
	return func(request string) (*http.Response, error) {
		if _, err := io.WriteString(connection, request); err != nil {
			return nil, err
		}
		received, err := http.ReadResponse(reader, nil)
		if err == nil {
			_, err = io.Copy(io.Discard, received.Body)
			_ = received.Body.Close()
		}
		return received, err
	}
}

//nolint:bodyclose // dialNode closes each body.
func TestRefusedRequestKeepsItsConnection(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	const start, largeBytes = "PUT " + keysPath + "key HTTP/1.1\r\nHost: localhost\r\n", 1 << 20
	token, smallBody := "Authorization: Bearer "+f.credentials.Token+"\r\n", "Content-Length: 1\r\n\r\nv"
	largeBody := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", largeBytes, strings.Repeat("v", largeBytes))
	for name, test := range map[string]struct {
		request string
		status  int
	}{
		"no token":          {start + smallBody, http.StatusUnauthorized},
		"large body":        {start + largeBody, http.StatusUnauthorized},
		"sign-in page":      {"GET / HTTP/1.1\r\nHost: localhost\r\nSec-Fetch-Dest: document\r\n\r\n", http.StatusUnauthorized},
		"failed condition":  {start + token + "If-Match: \"1\"\r\n" + largeBody, http.StatusPreconditionFailed},
		"chunked small put": {start + token + "If-Match: \"1\"\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nv\r\n0\r\n\r\n", http.StatusPreconditionFailed},
	} {
		t.Run(name, func(t *testing.T) {
			exchange := f.dialNode(t)
			refusal, err := exchange(test.request)
			require.NoError(t, err)
			require.Equal(t, test.status, refusal.StatusCode)
			require.False(t, refusal.Close)
			next, err := exchange(start + token + smallBody)
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, next.StatusCode)
		})
	}
	t.Run("incomplete body", func(t *testing.T) {
		exchange := f.dialNode(t)
		refusal, err := exchange(start + largeBody[:largeBytes/2])
		require.NoError(t, err)
		require.Equal(t, http.StatusUnauthorized, refusal.StatusCode)
		_, err = exchange("")
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "the node closes the connection")
	})
}

func TestHeadersAndPathsWorkThroughProxies(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	httpClient := f.newHTTPClient(false)
	for name, through := range map[string]proxy{"haproxy": f.startHAProxy(), "nginx": f.startNginx()} {
		t.Run(name, func(t *testing.T) {
			requireStatus := func(status int, method, url, body string, headers ...string) response {
				t.Helper()
				result, err := f.sendRequest(t.Context(), httpClient, method, url, body, headers...)
				require.NoError(t, err)
				require.Equal(t, status, result.status, result.body)
				return result
			}
			path := keysPath + url.PathEscape(name+"//../%2F ?\xff")
			keyURL, value := through.httpURL+path, strings.Repeat("v", 2<<20)
			requireStatus(http.StatusOK, http.MethodPut, keyURL, value, "If-None-Match", "*", "Origin", through.httpURL)
			require.True(t, value == requireStatus(http.StatusOK, http.MethodGet, "https://"+f.Nodes[0].HTTPAddress+path, "").body)

			tag := requireStatus(http.StatusOK, http.MethodGet, keyURL, "").header.Get("ETag")
			require.Equal(t, name == "nginx", strings.HasPrefix(tag, "W/"), tag)
			for range 2 {
				requireStatus(http.StatusOK, http.MethodPut, keyURL, "second", "If-Match", tag, "Idempotency-Key", "once")
			}
			requireStatus(http.StatusPreconditionFailed, http.MethodPut, keyURL, "third", "If-Match", tag)

			tag = requireStatus(http.StatusOK, http.MethodGet, keyURL, "").header.Get("ETag")
			requireStatus(http.StatusOK, http.MethodDelete, keyURL, "", "If-Match", `"`+strings.Trim(tag, `W/"`)+`-gzip"`)

			requireStatus(http.StatusBadRequest, http.MethodPut, keyURL, "fourth", "If_Match", tag)
			bound := url.QueryEscape(strings.Repeat("\xff", 4000))
			requireStatus(http.StatusOK, http.MethodGet, through.httpURL+strings.TrimSuffix(keysPath, "/")+"?start="+bound+"&end="+bound+"a", "")
			rawKeyURL := through.httpURL + keysPath + "?raw_key=" + url.QueryEscape("../../../../../\x00")
			requireStatus(http.StatusOK, http.MethodPut, rawKeyURL, name)
			require.Equal(t, name, requireStatus(http.StatusOK, http.MethodGet, "https://"+f.Nodes[0].HTTPAddress+keysPath+"../../../../../%00", "").body)

			refusal := requireStatus(http.StatusForbidden, http.MethodGet, keyURL, "", "Origin", "http://localhost:1")
			require.Contains(t, refusal.body, "a proxy has replaced Host")
		})
	}
}
