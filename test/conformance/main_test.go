// Package conformance checks the HTTP API, the gRPC API and the CLI against real node processes.
package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

const (
	maxKeyBytes   = 4 << 10
	maxValueBytes = 4 << 20
)

func TestMain(m *testing.M) { clustertest.MainIncludingShort(m) }

// httpClient sends each request to the next node, so every test also checks that any node answers any request.
type httpClient struct {
	cluster      *localcluster.Cluster
	requestCount atomic.Int64
}

type httpResponse struct {
	status int
	header http.Header
	body   []byte
}

// object is a decoded JSON object. The tests use no type of the server, so a renamed field fails them.
type object map[string]any

func (c *httpClient) selectAddress() string {
	return c.cluster.Nodes[int(c.requestCount.Add(1))%len(c.cluster.Nodes)].HTTPAddress
}

// send sends path exactly as given and follows no redirect. headers alternates names and values.
func (c *httpClient) send(t testing.TB, method, path, body string, headers ...string) httpResponse {
	t.Helper()
	return c.sendStream(t, method, path, strings.NewReader(body), headers...)
}

func (c *httpClient) sendStream(t testing.TB, method, path string, body io.Reader, headers ...string) httpResponse {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+c.selectAddress(), body)
	require.NoError(t, err)
	request.URL.Opaque = path
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // As curl -d does.
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var data bytes.Buffer
	data.Grow(int(max(response.ContentLength, 0)) + bytes.MinRead)
	_, err = data.ReadFrom(response.Body)
	require.NoError(t, err)
	return httpResponse{status: response.StatusCode, header: response.Header, body: data.Bytes()}
}

func (r httpResponse) requireJSON(t testing.TB, status int) object {
	t.Helper()
	require.Equal(t, status, r.status, "%.500s", r.body)
	require.Equal(t, "application/json", r.header.Get("Content-Type"))
	return decodeObject(t, r.body)
}

func (r httpResponse) requireError(t testing.TB, status int, code, messagePart string) {
	t.Helper()
	document := r.requireJSON(t, status)
	require.Len(t, document, 2)
	require.Equal(t, code, document["code"], document["message"])
	require.NotEmpty(t, document["message"])
	require.Contains(t, document["message"], messagePart)
}

func (r httpResponse) requireValue(t testing.TB, expected string) {
	t.Helper()
	require.Equal(t, http.StatusOK, r.status, "%.500s", r.body)
	require.True(t, expected == string(r.body), "expected %.64q, got %.64q", expected, r.body)
}

func (r httpResponse) getTimestamp(t testing.TB) uint64 {
	t.Helper()
	return parseDecimal(t, r.header.Get("Driftproof-Timestamp"))
}

// requireWrite returns the timestamp of a successful put or delete.
func (r httpResponse) requireWrite(t testing.TB) uint64 {
	t.Helper()
	timestamp := parseDecimal(t, r.requireJSON(t, http.StatusOK)["timestamp"])
	require.Equal(t, timestamp, r.getTimestamp(t))
	return timestamp
}

// createTenant returns the tenant's path and ID.
func (c *httpClient) createTenant(t testing.TB, name string) (path, id string) {
	t.Helper()
	document := c.send(t, "POST", "/v1/tenants", fmt.Sprintf(`{"name":%q}`, name)).requireJSON(t, http.StatusCreated)
	return "/v1/tenants/" + name, formatDecimal(parseDecimal(t, document["id"]))
}

// readPages follows next_page_token from path, which has a query, and checks that all pages have one timestamp.
func (c *httpClient) readPages(t testing.TB, path string) (items []object) {
	t.Helper()
	var timestamp any
	for token := ""; ; {
		response := c.send(t, "GET", path+"&page_token="+token, "")
		page := response.requireJSON(t, http.StatusOK)
		require.Equal(t, parseDecimal(t, page["timestamp"]), response.getTimestamp(t))
		if timestamp != nil {
			require.Equal(t, timestamp, page["timestamp"])
		}
		timestamp, items = page["timestamp"], append(items, page.getList(t, "items")...)
		if token = page["next_page_token"].(string); token == "" {
			return items
		}
	}
}

func decodeObject(t testing.TB, data []byte) (document object) {
	t.Helper()
	require.NoError(t, json.Unmarshal(data, &document), "%.500s", data)
	return document
}

// getList fails on null.
func (o object) getList(t testing.TB, name string) []object {
	t.Helper()
	require.IsType(t, []any{}, o[name])
	list := []object{}
	for _, element := range o[name].([]any) {
		list = append(list, element.(map[string]any))
	}
	return list
}

// parseDecimal fails on a JSON number.
func parseDecimal(t testing.TB, text any) uint64 {
	t.Helper()
	require.IsType(t, "", text)
	value, err := strconv.ParseUint(text.(string), 10, 64)
	require.NoError(t, err)
	return value
}

func formatDecimal(value uint64) string { return strconv.FormatUint(value, 10) }

// escapeAll percent-encodes every byte.
func escapeAll(text string) string {
	var escaped strings.Builder
	for _, character := range []byte(text) {
		fmt.Fprintf(&escaped, "%%%02X", character)
	}
	return escaped.String()
}
