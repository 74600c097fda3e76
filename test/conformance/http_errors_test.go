package conformance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dumpState returns everything that a request to the tenant at path could have changed.
func dumpState(t *testing.T, api *httpClient, path string) []any {
	return []any{
		api.send(t, "GET", "/v1/tenants", "").requireJSON(t, 200), api.send(t, "GET", "/v1/snapshots", "").requireJSON(t, 200),
		api.readPages(t, path+"/keys?limit=100"), api.readPages(t, path+"/history/k?limit=100"),
	}
}

func testHTTPBadInput(t *testing.T, api *httpClient) {
	path, id := api.createTenant(t, "bad-input")
	key := path + "/keys/k"
	api.send(t, "PUT", key, "original").requireWrite(t)
	before := dumpState(t, api, path)

	statuses := map[string]int{
		"invalid_argument": 400, "future_timestamp": 400, "permission_denied": 403, "not_found": 404,
		"tenant_not_found": 404, "snapshot_not_found": 404, "method_not_allowed": 405, "too_large": 413,
	}
	const invalid, maxUint64 = "invalid_argument", "18446744073709551615"
	for _, test := range []struct {
		method, path, body string
		headers            []string
		code, messagePart  string
	}{
		{"GET", "/v2/status", "", nil, "not_found", "/v2/status"},
		{"GET", "/v1/status/", "", nil, "not_found", ""},
		{"PUT", "/v1/tenants/x/../bad-input/keys/k", "x", nil, "not_found", ""},
		{"PUT", path + "%2Fkeys%2Fk", "x", nil, "method_not_allowed", "PUT"},
		{"POST", key, "x", nil, "method_not_allowed", "GET, PUT, DELETE"},
		{"DELETE", path + "/keys", "", nil, "method_not_allowed", "DELETE"},

		{"POST", "/v1/tenants", "", nil, invalid, "JSON object"},
		{"POST", "/v1/tenants", "name=x", nil, invalid, "JSON object"},
		{"POST", "/v1/tenants", "null", nil, invalid, "JSON object"},
		{"POST", "/v1/tenants", `{"name":"x"`, nil, invalid, "JSON"},
		{"POST", "/v1/tenants", `{"name":"x",}`, nil, invalid, "JSON"},
		{"POST", "/v1/tenants", `{"name":"x"]`, nil, invalid, "JSON"},
		{"POST", "/v1/tenants", `{"name":"x"}{}`, nil, invalid, "after"},
		{"POST", "/v1/tenants", `{"name":"x","name":"y"}`, nil, invalid, "name is repeated"},
		{"POST", "/v1/tenants", `{"Name":"x"}`, nil, invalid, `"Name"`},
		{"POST", "/v1/tenants", `{"name":7}`, nil, invalid, "expected a string"},
		{"POST", "/v1/tenants", `{}`, nil, invalid, "name"},
		{"POST", "/v1/tenants", `{"name":"a/b"}`, nil, invalid, "name"},
		{"POST", "/v1/tenants", `{"name":"` + strings.Repeat("n", 129) + `"}`, nil, invalid, "128"},
		{"POST", "/v1/tenants", `{"name":` + strings.Repeat("[", 60000), nil, invalid, "name"},
		{"POST", "/v1/tenants", strings.Repeat(" ", 1<<20), nil, "too_large", "65536"},
		{"GET", "/v1/tenants/%00%FF", "", nil, invalid, "name"},
		{"DELETE", path, "", nil, invalid, "id is required"},
		{"DELETE", path + "?id=", "", nil, invalid, "id"},
		{"DELETE", path + "?id=-1", "", nil, invalid, "-1"},
		{"DELETE", path + "?id=0", "", nil, "tenant_not_found", "0"},
		{"DELETE", path + "?id=" + maxUint64, "", nil, "tenant_not_found", maxUint64},
		{"DELETE", path + "?id=" + id + "&tenant_id=999", "", nil, invalid, "contradict"},
		{"DELETE", path + "?id=" + id, "", []string{"If-Match", `"1"`}, invalid, "If-Match"},
		{"DELETE", "/v1/tenants/other?id=" + id, "", nil, "tenant_not_found", ""},

		{"PUT", "/v1/tenants/absent/keys/k", "x", nil, "tenant_not_found", "absent"},
		{"PUT", "/v1/tenants//keys/k", "x", nil, invalid, "name"},
		{"PUT", path + "/keys/", "x", nil, invalid, "key is empty"},
		{"GET", path + "/keys/", "", nil, invalid, "key is empty"},
		{"PUT", path + "/keys/" + strings.Repeat("k", maxKeyBytes+1), "x", nil, "too_large", "4096"},
		{"PUT", key, strings.Repeat("v", maxValueBytes+1), nil, "too_large", "4194304"},
		{"PUT", key + "?at=5", "x", nil, invalid, `"at"`},
		{"PUT", key + "?lifetime=1h", strings.Repeat("v", maxValueBytes), nil, invalid, `"lifetime"`},
		{"PUT", key + "?%zz", "x", nil, invalid, "query"},
		{"PUT", key + "?tenant_id=", "x", nil, invalid, "tenant_id"},
		{"PUT", key + "?tenant_id=0", "x", nil, "tenant_not_found", "tenant_id"},
		{"PUT", key + "?tenant_id=999999", "x", nil, "tenant_not_found", "999999"},
		{"PUT", key + "?tenant_id=" + id + "&tenant_id=" + id, "x", nil, invalid, "tenant_id is given 2 times"},
		{"PUT", key + "?timeout=5", "x", nil, invalid, "timeout"},
		{"PUT", key + "?timeout=0s", "x", nil, invalid, "timeout"},
		{"PUT", key + "?timeout=-1s", "x", nil, invalid, "timeout"},
		{"PUT", key + "?timeout=2h", "x", nil, invalid, "1h"},
		{"PUT", key, "x", []string{"If-Match", "*"}, invalid, "If-Match"},
		{"PUT", key, "x", []string{"If-Match", ""}, invalid, "If-Match"},
		{"PUT", key, "x", []string{"If-Match", `W/1`}, invalid, "If-Match"},
		{"PUT", key, "x", []string{"If-Match", `"1", "2"`}, invalid, "If-Match"},
		{"PUT", key, "x", []string{"If-Match", `"1"`, "If-Match", `"2"`}, invalid, "2 times"},
		{"PUT", key, "x", []string{"If-None-Match", `"1"`}, invalid, "If-None-Match"},
		{"PUT", key, "x", []string{"If-Match", `"1"`, "If-None-Match", "*"}, invalid, "contradict"},
		{"PUT", key, "x", []string{"If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT"}, invalid, "If-Unmodified-Since"},
		{"PUT", key, "x", []string{"Content-Range", "bytes 0-0/8"}, invalid, "Content-Range"},
		{"PUT", key, "x", []string{"Idempotency-Key", ""}, invalid, "Idempotency-Key"},
		{"PUT", key, "x", []string{"Driftproof-After", "soon"}, invalid, "Driftproof-After"},
		{"PUT", key, "x", []string{"Driftproof-After", "2200-01-01T00:00:00Z"}, "future_timestamp", ""},
		{"PUT", key, "x", []string{"Driftproof-After", maxUint64}, "future_timestamp", ""},
		{"PUT", key, "x", []string{"Origin", "http://other.example"}, "permission_denied", "origin"},
		{"PUT", key, "x", []string{"Content-Encoding", "gzip"}, invalid, "Content-Encoding"},
		{"PUT", key, "x", []string{"X-Idempotency-Key", "a"}, invalid, "expected Idempotency-Key"},
		{"PUT", key, "x", []string{"if_match", `"1"`}, invalid, "expected If-Match"},
		{"PUT", key, "x", []string{"IfNoneMatch", "*"}, invalid, "expected If-None-Match"},
		{"PUT", key, "x", []string{"If-Absent", "true"}, invalid, "expected If-None-Match"},
		{"PUT", key, "x", []string{"Driftproof-Timestamp", "5"}, invalid, "expected Driftproof-After"},
		{"DELETE", key, "x", nil, invalid, "no body"},

		{"GET", key + "?at=", "", nil, invalid, "at is empty"},
		{"GET", key + "?at", "", nil, invalid, "at is empty"},
		{"GET", key + "?consistency=", "", nil, invalid, "consistency is empty"},
		{"GET", path + "/keys?at=", "", nil, invalid, "at is empty"},
		{"GET", path + "/keys?since=", "", nil, invalid, "since is empty"},
		{"GET", path + "/keys?since=1", "", nil, invalid, "unchecked_since"},
		{"GET", path + "/keys?cursor=", "", nil, invalid, "cursor is empty"},
		{"GET", path + "/keys?cursor=AAAA", "", nil, invalid, "cursor is damaged"},
		{"GET", path + "/keys?with_cursor=true&reverse=true", "", nil, invalid, "exclude reverse"},
		{"GET", path + "/history/k?at=", "", nil, invalid, "at is empty"},
		{"POST", path + "/multi-get?at=", `{"keys":["aw=="]}`, nil, invalid, "at is empty"},
		{"GET", key + "?at=-5m", "", nil, invalid, "at"},
		{"GET", key + "?at=18446744073709551616", "", nil, invalid, "at"},
		{"GET", key + "?at=1&at=2", "", nil, invalid, "at is given 2 times"},
		{"GET", key + "?at=" + maxUint64, "", nil, "future_timestamp", ""},
		{"GET", key + "?consistency=eventual", "", nil, invalid, "eventual"},
		{"GET", key, "", []string{"Driftproof-After", maxUint64}, "future_timestamp", ""},
		{"GET", key, "", []string{"If-None-Match", "*"}, invalid, "If-None-Match"},
		{"GET", path + "/keys?at=" + maxUint64, "", nil, "future_timestamp", ""},
		{"GET", path + "/keys?limit=0", "", nil, invalid, "limit"},
		{"GET", path + "/keys?limit=-1", "", nil, invalid, "limit"},
		{"GET", path + "/keys?prefx=a", "", nil, invalid, "prefx"},
		{"GET", path + "/keys?page_token=AAAA", "", nil, invalid, "page_token"},
		{"GET", path + "/keys?start=" + strings.Repeat("k", 2*maxKeyBytes), "", nil, "too_large", "start"},
		{"GET", path + "/history/k?page_token=%FF", "", nil, invalid, "page_token"},
		{"GET", path + "/locate/", "", nil, invalid, "key is empty"},

		{"POST", path + "/multi-get", `{}`, nil, invalid, "keys"},
		{"POST", path + "/multi-get", `{"keys":[]}`, nil, invalid, "empty"},
		{"POST", path + "/multi-get", `{"keys":["aw==","!"]}`, nil, invalid, "keys[1]"},
		{"POST", path + "/multi-get", `{"keys":[` + strings.Repeat(`"aw==",`, 1000) + `"aw=="]}`, nil, "too_large", "1000"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw=="},{"key":"aw==","ifmatch":"1"}]}`, nil, invalid, "writes[1]"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","if_match":1}]}`, nil, invalid, "expected a string"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","if_match":""}]}`, nil, invalid, "if_match"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw=="}]}`, []string{"Idempotency-Key", "a"}, invalid, "idempotency_key"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","value":"MQ=="},{"key":"aw=="}]}`, nil, invalid, "writes[1] has no value"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","delete":false}]}`, nil, invalid, "writes[0] has no value"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","value":null,"delete":false}]}`, nil, invalid, "writes[0].value is null"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","value":"","if_match":null}]}`, nil, invalid, "writes[0].if_match is null"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","value":"","if_absent":null}]}`, nil, invalid, "writes[0].if_absent is null"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","value":"","idempotency_key":null}]}`, nil, invalid, "writes[0].idempotency_key is null"},
		{"POST", path + "/write-batch", `{"writes":[{"key":"aw==","value":"","idempotency_key":""}]}`, nil, invalid, "writes[0].idempotency_key is empty"},

		{"POST", path + "/snapshots", `{"ttl":"1m","at":""}`, nil, invalid, "field at"},
		{"POST", "/v1/snapshots", `{"ttl":"1m","at":null}`, nil, invalid, "at is null"},
		{"POST", "/v1/snapshots", `{"ttl":"1m","exact":null}`, nil, invalid, "exact is null"},
		{"POST", path + "/snapshots", `{}`, nil, invalid, "ttl"},
		{"POST", path + "/snapshots", `{"ttl":60}`, nil, invalid, "ttl"},
		{"POST", path + "/snapshots", `{"ttl":"-1s"}`, nil, invalid, "ttl"},
		{"POST", path + "/snapshots", `{"ttl":"1m","at":"now"}`, nil, invalid, "now"},
		{"POST", path + "/snapshots", `{"ttl":"1m","at":"` + maxUint64 + `"}`, nil, "future_timestamp", ""},
		{"POST", "/v1/tenants//snapshots", `{"ttl":"1m"}`, nil, invalid, "name"},
		{"POST", "/v1/snapshots?tenant_id=" + id, `{"ttl":"1m"}`, nil, invalid, "tenant_id"},
		{"DELETE", "/v1/snapshots/x", "", nil, invalid, "snapshot ID"},
		{"DELETE", "/v1/snapshots/999999", "", nil, "snapshot_not_found", "999999"},

		{"PUT", "/debug/faults", `{"clock_offset":5}`, nil, invalid, "clock_offset"},
		{"PUT", "/debug/faults", `{"clock_offset_ms":"5"}`, nil, invalid, "integer"},
		{"PUT", "/debug/faults", `{"disk_stall_ms":-1}`, nil, invalid, "disk_stall_ms"},
	} {
		t.Run(fmt.Sprintf("%s %.60s %.30s %s", test.method, test.path, test.body, test.headers), func(t *testing.T) {
			api.send(t, test.method, test.path, test.body, test.headers...).requireError(t, statuses[test.code], test.code, test.messagePart)
		})
	}

	require.Equal(t, before, dumpState(t, api, path))
	for _, node := range api.cluster.Nodes {
		require.True(t, node.IsRunning())
		api.send(t, "PUT", key, "still writable").requireWrite(t)
	}
}

// sendRaw writes all of request, and ends its side of the connection if closeWrite is set, before it reads.
func sendRaw(t *testing.T, api *httpClient, request string, closeWrite bool) httpResponse {
	connection, err := net.Dial("tcp", api.selectAddress())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(connection, request)
	require.NoError(t, err)
	if closeWrite {
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return httpResponse{status: response.StatusCode, header: response.Header, body: body}
}

func testHTTPOversizedBody(t *testing.T, api *httpClient) {
	path, _ := api.createTenant(t, "oversized")
	head := "PUT " + path + "/keys/k HTTP/1.1\r\nHost: localhost\r\n"
	large := strings.Repeat("v", 16<<20)
	for name, request := range map[string]string{
		"before the body is sent":  head + "Content-Length: 1000000000000\r\n\r\n",
		"in place of 100 Continue": head + "Expect: 100-continue\r\nContent-Length: 4194305\r\n\r\n",
		"after the body is sent":   head + fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(large), large),
		"chunked":                  head + fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(large), large),
	} {
		t.Run(name, func(t *testing.T) { sendRaw(t, api, request, false).requireError(t, 413, "too_large", "4194304") })
	}
	sendRaw(t, api, head+"Content-Length: 10\r\n\r\nshort", true).requireError(t, 400, "invalid_argument", "incomplete")
	sendRaw(t, api, head+"Transfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n", true).requireError(t, 400, "invalid_argument", "incomplete")
	require.Empty(t, api.readPages(t, path+"/history/k?limit=1"))
}
