package conformance

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/security/certs"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// openAPIClient calls operations by their IDs, and validates each request and response against api/openapi.yaml.
type openAPIClient struct {
	t              *testing.T
	transport      *http.Transport
	address, token string
	routes         map[string]*routers.Route
	// pathParameters fills the variables of each path.
	pathParameters map[string]string
	// untestedIDs has the operations without a successful call.
	untestedIDs map[string]bool
	// firstAttempt is sent unless it is empty.
	firstAttempt string
}

func newOpenAPIClient(t *testing.T, cluster *localcluster.Cluster) *openAPIClient {
	document, err := openapi3.NewLoader().LoadFromFile("../../api/openapi.yaml")
	require.NoError(t, err)
	// The file permits the fields of later releases, but must name all of this one.
	for _, schema := range document.Components.Schemas {
		if len(schema.Value.Properties) > 0 {
			schema.Value.WithoutAdditionalProperties()
		}
	}
	tlsConfig, err := certs.LoadClientConfig(cluster.Security.CAFile)
	require.NoError(t, err)
	token, err := os.ReadFile(cluster.Security.AdminTokenFile)
	require.NoError(t, err)
	c := &openAPIClient{
		t: t, transport: &http.Transport{TLSClientConfig: tlsConfig}, address: cluster.Nodes[0].HTTPAddress, token: strings.TrimSpace(string(token)),
		routes: map[string]*routers.Route{}, pathParameters: map[string]string{}, untestedIDs: map[string]bool{},
	}
	t.Cleanup(c.transport.CloseIdleConnections)
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			c.routes[operation.OperationID] = &routers.Route{Spec: document, Path: path, PathItem: item, Method: method, Operation: operation}
			c.untestedIDs[operation.OperationID] = true
		}
	}
	return c
}

// sendRequest repeats the request while the node cannot serve it. The caller closes the response.
func (c *openAPIClient) sendRequest(operationID, query, body string) (input *openapi3filter.RequestValidationInput, response *http.Response) {
	c.t.Helper()
	route := c.routes[operationID]
	require.NotNil(c.t, route, "api/openapi.yaml has no operation %s", operationID)
	path := route.Path
	for name, value := range c.pathParameters {
		path = strings.ReplaceAll(path, "{"+name+"}", url.PathEscape(value))
	}
	harness.WaitUntil(c.t, "the node serves "+operationID, func() bool {
		request, err := http.NewRequestWithContext(c.t.Context(), route.Method, "https://"+c.address+path+"?timeout=1m&"+query, strings.NewReader(body))
		require.NoError(c.t, err)
		request.Header.Set("Authorization", "Bearer "+c.token)
		if c.firstAttempt != "" {
			request.Header.Set("Driftproof-First-Attempt", c.firstAttempt)
		}
		if route.Operation.RequestBody != nil {
			for contentType := range route.Operation.RequestBody.Value.Content {
				request.Header.Set("Content-Type", contentType)
			}
		}
		input = &openapi3filter.RequestValidationInput{
			Request: request, PathParams: c.pathParameters, Route: route,
			Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
		}
		require.NoError(c.t, openapi3filter.ValidateRequest(c.t.Context(), input), operationID)
		response, err = c.transport.RoundTrip(request) //nolint:bodyclose // The caller closes the last one.
		require.NoError(c.t, err)
		isRefused := response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
		if isRefused {
			response.Body.Close()
		}
		return !isRefused
	})
	return input, response
}

func (c *openAPIClient) validateCall(operationID, query, body string) httpResponse {
	c.t.Helper()
	input, response := c.sendRequest(operationID, query, body)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header}
	require.NoError(c.t, openapi3filter.ValidateResponse(c.t.Context(), output.SetBodyBytes(content)), "the response of %s differs from api/openapi.yaml", operationID)
	return httpResponse{status: response.StatusCode, header: response.Header, body: content}
}

// callOperation requires success, and returns nil for a body that is not JSON.
func (c *openAPIClient) callOperation(operationID, query, body string) object {
	c.t.Helper()
	response := c.validateCall(operationID, query, body)
	require.Less(c.t, response.status, http.StatusMultipleChoices, "%s: %s", operationID, response.body)
	delete(c.untestedIDs, operationID)
	if response.header.Get("Content-Type") != "application/json" {
		return nil
	}
	return decodeObject(c.t, response.body)
}

// callDestructiveOperation takes its first attempt from the refusal of a call without one.
func (c *openAPIClient) callDestructiveOperation(operationID, body string) {
	c.t.Helper()
	refusal := c.validateCall(operationID, "", body)
	require.Equal(c.t, http.StatusPreconditionFailed, refusal.status)
	c.firstAttempt = refusal.header.Get("Driftproof-Timestamp")
	c.callOperation(operationID, "", body)
	c.firstAttempt = ""
}

// readEvents validates the lines of a watch until each of types has arrived, and returns the last cursor.
func (c *openAPIClient) readEvents(operationID, body string, types ...string) (cursor string) {
	c.t.Helper()
	input, response := c.sendRequest(operationID, "", body)
	defer response.Body.Close()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	schema := input.Route.Operation.Responses.Status(http.StatusOK).Value.Content[response.Header.Get("Content-Type")].Schema.Value
	lines, seenTypes := bufio.NewScanner(response.Body), map[any]bool{}
	for _, expectedType := range types {
		for !seenTypes[expectedType] {
			require.True(c.t, lines.Scan(), "the watch ended before an event of type %s: %v", expectedType, lines.Err())
			event := decodeObject(c.t, lines.Bytes())
			require.NoError(c.t, schema.VisitJSON(map[string]any(event)))
			if seenTypes[event["type"]] = true; event["type"] == "resolved" {
				cursor = event["cursor"].(string)
			}
		}
	}
	delete(c.untestedIDs, operationID)
	return cursor
}

func TestResponsesMatchOpenAPI(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	storeFile := filepath.Join(directory, "object-store.json")
	require.NoError(t, os.WriteFile(storeFile, fmt.Appendf(nil, `{"directory": %q}`, directory), 0o600))
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, IsSecure: true, ExtraFlags: []string{"--object-store-file", storeFile}})
	c := newOpenAPIClient(t, cluster)
	c.pathParameters["name"], c.pathParameters["key"] = "acme", "a/1"

	tenant := c.callOperation("createTenant", "", `{"name": "acme", "group_delimiter": "/", "group_depth": 1}`)
	c.callDataOperations(tenant["created_at"])
	for _, scope := range []string{"Tenant", ""} {
		c.pathParameters["id"] = c.callOperation("create"+scope+"Snapshot", "", `{"ttl": "1h", "exact": true}`)["id"].(string)
		require.NotEmpty(t, c.callOperation("list"+scope+"Snapshots", "", "")["snapshots"])
		c.callOperation("delete"+scope+"Snapshot", "", "")
	}
	c.callBackupOperations("file://" + filepath.Join(directory, "backup"))
	for _, operationID := range []string{
		"getTenant", "listTenants", "countKeys", "getUsage", "listUsage", "getWatermark", "locateKey", "getStatus",
		"probeLiveness", "probeReadiness", "getMetrics", "getIndexPage", "getDashboard",
	} {
		c.callOperation(operationID, "", "")
	}
	c.callAccessOperations()
	c.callDiagnosisOperations()
	c.callOperation("deleteTenant", fmt.Sprint("id=", tenant["id"]), "")
	c.readEvents("watchAllTenants", fmt.Sprintf(`{"since": %q}`, tenant["created_at"]), "tenant_deleted")

	c.token = "unknown"
	require.Equal(t, http.StatusUnauthorized, c.validateCall("getStatus", "", "").status)
	require.Empty(t, c.untestedIDs, "this test must call each operation of api/openapi.yaml")
}

// callDataOperations uses the keys a/1, a/2 and a/3.
func (c *openAPIClient) callDataOperations(createdAt any) {
	require.Equal(c.t, http.StatusNotFound, c.validateCall("getKey", "", "").status)
	c.callOperation("deleteKey", "", "")
	writtenAt := c.callOperation("putKey", "ttl=1h", "value")["timestamp"]
	c.callOperation("getKey", "consistency=lease", "")
	c.callOperation("getHistory", "limit=5", "")
	c.callOperation("multiGet", "", `{"keys": ["YS8x", "YS8y"]}`)
	cursor := c.callOperation("scanKeys", "with_cursor=true&prefix=a", "")["cursor"]
	c.callOperation("scanKeys", "keys_only=true&reverse=true", "")
	c.callOperation("writeBatch", "", `{"writes": [{"key": "YS8x", "value": "", "if_absent": true}, {"key": "YS8y", "value": "", "ttl": "1h", "idempotency_key": "1"}]}`)
	c.callOperation("writeAtomic", "", fmt.Sprintf(`{"items": [{"key": "YS8x", "check": true, "if_match": %q}, {"key": "YS8y", "delete": true}]}`, writtenAt))
	require.Equal(c.t, http.StatusPreconditionFailed, c.validateCall("writeAtomic", "", `{"items": [{"key": "YS8x", "value": "", "if_absent": true}]}`).status)
	c.callOperation("transact", "", fmt.Sprintf(
		`{"read_timestamp": %q, "read_keys": ["YS8x"], "read_ranges": [{"start": "Yg=="}], "items": [{"key": "YS8z", "add": "-1", "floor": "-1"}]}`, writtenAt))
	c.callOperation("deleteRange", "", `{"start": "YS8x", "end": "YS8y"}`)
	c.callOperation("scanKeys", fmt.Sprint("prefix=a&cursor=", cursor), "")
	c.readEvents("watchTenant", fmt.Sprintf(`{"since": %q, "progress_interval": "50ms"}`, createdAt), "put", "delete")
	cursor = c.readEvents("watchAllTenants", `{"initial_scan": true}`, "tenant_created", "resolved")
	c.callOperation("partitionCursor", "", fmt.Sprintf(`{"cursor": %q, "count": 2}`, cursor))
}

func (c *openAPIClient) callBackupOperations(backupURL string) {
	c.callOperation("startBackup", "", fmt.Sprintf(`{"url": %q, "flush_interval": "200ms"}`, backupURL))
	harness.WaitUntil(c.t, "the backup is restorable", func() bool { return c.callOperation("getBackupStatus", "", "")["restorable_until"] != nil })
	c.pathParameters["id"] = c.callOperation("startRestore", "", fmt.Sprintf(`{"url": %q, "tenant": "acme", "new_name": "copy"}`, backupURL))["id"].(string)
	c.callOperation("getRestore", "", "")
	c.callOperation("cancelRestore", "", "")
	c.callOperation("listRestores", "", "")
	c.callDestructiveOperation("stopBackup", "")
}

func (c *openAPIClient) callDiagnosisOperations() {
	c.callOperation("setLogging", "", `{"level": "info", "slow_threshold": "1us"}`)
	c.callOperation("getLogging", "node_id=1", "")
	c.callOperation("getTop", "by=key&duration=100ms", "")
	c.callOperation("takeProfile", "kind=heap", "")
	require.NotEmpty(c.t, c.callOperation("listSlowRequests", "limit=5", "")["slow_requests"])
}

func (c *openAPIClient) callAccessOperations() {
	c.pathParameters["id"] = c.callOperation("createToken", "", `{"role": "read-only", "tenant": "acme", "ttl": "1h", "description": "test"}`)["id"].(string)
	c.callOperation("listTokens", "limit=5", "")
	c.callOperation("revokeToken", "", "")
	c.callOperation("setLimits", "", `{"operations_per_second": 100000}`)
	c.callOperation("getLimits", "", "")
	c.callDestructiveOperation("setRetention", `{"retention": "0s", "delete_old_versions": true}`)
	c.callOperation("getRetention", "", "")
	require.NotEmpty(c.t, c.callOperation("listLimits", "", "")["limits"])
}
