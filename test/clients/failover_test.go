package clients

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

// checkRotationDuringABatch replaces the token file and answers as a node does if the token is revoked after the batch's first write.
func (f *fixture) checkRotationDuringABatch(t *testing.T) {
	p, _, owned := f.startProxiedTenant(t)
	tokenFile := filepath.Join(t.TempDir(), "token")
	createSecret := func() []byte {
		secret, _, err := f.admin.CreateToken(newContext(t), client.TokenSpec{Role: client.RoleReadWrite, Tenant: owned.Name})
		require.NoError(t, err)
		return []byte(secret)
	}
	require.NoError(t, os.WriteFile(tokenFile, createSecret(), 0o600))
	tenant := f.connect(t, p.urls, fields{"token_file": tokenFile}).openObject("open_tenant", owned.Name)
	const revoked = `{"code": "unauthenticated", "message": "injected"}`
	refuseWrites := makeResponse(http.StatusOK, `{"results": [{"timestamp": "7"}, `+revoked+`, `+revoked+`]}`)
	writes := []fields{{"key": "a", "value": []byte("1")}, {"key": "b", "value": []byte("2")}, {"key": "b", "value": []byte("3")}}

	p.setFaults(refuseWrites)
	require.Equal(t, []writeResult{{Timestamp: 7}, {Code: "unauthenticated"}, {Code: "unauthenticated"}},
		decodeValue[[]writeResult](tenant.tryCall("write_batch", writes)))
	require.Len(t, p.listExchanges(), 1, "the file has the refused token")

	secret := createSecret()
	require.NoError(t, os.WriteFile(tokenFile, secret, 0o600))
	p.setFaults(refuseWrites)
	results := decodeValue[[]writeResult](tenant.tryCall("write_batch", writes))
	require.Equal(t, []string{"b=3"}, tenant.scanItems(nil))
	require.Equal(t, []writeResult{{Timestamp: 7}, {Timestamp: results[1].Timestamp}, {Timestamp: tenant.getItem("b").Version}}, results)
	require.Equal(t, "Bearer "+string(secret), p.listExchanges()[1].request.Header.Get("Authorization"))
}

// checkSilentWatchStart has a timeout below the wait for an idle stream, which must apply only after the response's header.
func (f *fixture) checkSilentWatchStart(t *testing.T) {
	p, _, opened := f.startProxiedTenant(t)
	tenant := f.connect(t, p.urls, fields{"timeout": 9 * time.Second}).openObject("open_tenant", opened.Name, fields{"tenant_id": opened.ID})
	const resolved = `{"type": "resolved", "timestamp": "7", "cursor": "injected"}` + "\n"
	withholdHeader := func(e *exchange) {
		_, _ = io.Copy(io.Discard, e.request.Body) // The server notices a closed connection only after the body.
		withholdResponse(e)
	}
	p.setFaults(withholdHeader, func(e *exchange) {
		makeResponse(http.StatusOK, resolved)(e)
		time.Sleep(5 * time.Second) // The wait for a header is 4 s.
		_, _ = io.WriteString(e, resolved)
	})
	changes := tenant.openObject("watch")
	changes.readEvent()
	changes.readEvent()
	changes.requireCall("close")
	exchanges := p.listExchanges()
	require.Len(t, exchanges, 2)
	require.NotEqual(t, exchanges[0].serverIndex, exchanges[1].serverIndex)
}

// scriptedServers are three URLs that are no nodes.
type scriptedServers struct {
	mutex    sync.Mutex
	handlers []http.HandlerFunc
	// indexes has the server of each request.
	indexes []int
}

// runCall answers each attempt of a call by the next of handlers, and returns the server of each.
func (s *scriptedServers) runCall(call func(), handlers ...http.HandlerFunc) []int {
	s.mutex.Lock()
	s.handlers, s.indexes = handlers, nil
	s.mutex.Unlock()
	call()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.indexes)
}

func (f *fixture) connectToScriptedServers(t *testing.T, timeout time.Duration) (*scriptedServers, remote) {
	s := &scriptedServers{}
	var urls []string
	for index := range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			s.mutex.Lock()
			handler := s.handlers[min(len(s.indexes), len(s.handlers)-1)]
			s.indexes = append(s.indexes, index)
			s.mutex.Unlock()
			_, _ = io.Copy(io.Discard, request.Body)
			handler(writer, request)
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return s, f.startDriver(t).openObject("Client", urls, fields{"timeout": timeout}).openObject("open_tenant", "acme", fields{"tenant_id": uint64(1)})
}

// checkFailoverOfOneCall requires that a refusal, which may concern only one tenant, leads no other call to a node that has not answered.
func (f *fixture) checkFailoverOfOneCall(t *testing.T) {
	respond := func(status int, body string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Driftproof-Timestamp", "1")
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		}
	}
	refuse := func(status int, code string) http.HandlerFunc {
		return respond(status, `{"code": "`+code+`", "message": "injected"}`)
	}
	confirm, overloaded := respond(http.StatusOK, `{"timestamp": "1", "results": [{"timestamp": "1"}]}`), refuse(http.StatusTooManyRequests, "overloaded")
	unavailable, diskFull := refuse(http.StatusServiceUnavailable, "unavailable"), refuse(http.StatusInsufficientStorage, "disk_full")
	// After an unknown outcome, staleAttempt ends a write without a result.
	unknown, staleAttempt := refuse(http.StatusGatewayTimeout, "outcome_unknown"), refuse(http.StatusConflict, "stale_attempt")
	disconnect := func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
	servers, tenant := f.connectToScriptedServers(t, callTimeout)
	put := func() { tenant.tryCall("put", "a", []byte("1")) }
	putBatch := func() { tenant.tryCall("write_batch", []fields{{"key": "a", "value": []byte("1")}}) }
	first := servers.runCall(put, confirm)[0]
	second, third := (first+1)%3, (first+2)%3

	require.Equal(t, []int{first, second, third}, servers.runCall(put, overloaded, unknown, staleAttempt))
	require.Equal(t, []int{first}, servers.runCall(put, confirm), "no other node has served the client")

	require.Equal(t, []int{first, second}, servers.runCall(put, disconnect, staleAttempt))
	require.Equal(t, []int{second, third, second}, servers.runCall(put, overloaded, overloaded, confirm), "the first node has just failed")
	overloadedWrite := respond(http.StatusOK, `{"results": [{"code": "overloaded", "message": "injected"}]}`)
	require.Equal(t, []int{second, third, second}, servers.runCall(putBatch, overloadedWrite, overloadedWrite, confirm))
	require.Equal(t, []int{second, third, first}, servers.runCall(put, unavailable, unavailable, confirm), "the first node may be the only one that serves")

	createSnapshot := func() { tenant.tryCall("create_snapshot", time.Hour).requireError("outcome_unknown") }
	require.Equal(t, []int{first}, servers.runCall(createSnapshot, unknown))
	require.Equal(t, []int{second}, servers.runCall(put, confirm), "a call with one attempt cannot find a better node")

	require.Equal(t, []int{second, third}, servers.runCall(put, unavailable, diskFull))
	require.Equal(t, []int{third, first}, servers.runCall(putBatch, overloadedWrite, confirm), "a final error is an answer too")
	require.Equal(t, []int{first}, servers.runCall(put, confirm))
}

// checkFailoverAfterTimeout gives each call one attempt, and requires that the next call does not repeat it, except after an overload.
func (f *fixture) checkFailoverAfterTimeout(t *testing.T) {
	const timeout = 100 * time.Millisecond
	respondLate := func(status int, body string) http.HandlerFunc {
		return func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(timeout)
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, body)
		}
	}
	const unavailable, overloaded = `{"code": "unavailable", "message": "injected"}`, `{"code": "overloaded", "message": "injected"}`
	servers, tenant := f.connectToScriptedServers(t, timeout)
	put := func() { tenant.tryCall("put", "a", []byte("1")) }
	putBatch := func() { tenant.tryCall("write_batch", []fields{{"key": "a", "value": []byte("1")}}) }
	first := servers.runCall(put, respondLate(http.StatusServiceUnavailable, unavailable))[0]
	second, third := (first+1)%3, (first+2)%3

	require.Equal(t, []int{second}, servers.runCall(putBatch, respondLate(http.StatusOK, `{"results": [`+unavailable+`]}`)))
	require.Equal(t, []int{third}, servers.runCall(putBatch, respondLate(http.StatusOK, `{"results": [`+overloaded+`]}`)))
	for range 2 {
		require.Equal(t, []int{third}, servers.runCall(put, respondLate(http.StatusTooManyRequests, overloaded)))
	}
}

func (f *fixture) checkForkDuringTLSCalls(t *testing.T) { f.runPythonScript(t, "fork_tls.py") }

func (f *fixture) checkSignalHandlers(t *testing.T) { f.runPythonScript(t, "signal_handlers.py") }

func (f *fixture) checkPatchedSocketClass(t *testing.T) { f.runPythonScript(t, "patched_socket.py") }

func (f *fixture) runPythonScript(t *testing.T, name string) {
	output, err := f.makePythonCommand(t, name).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// makePythonCommand passes the CA file, the token file and the URLs as arguments.
func (f *fixture) makePythonCommand(t *testing.T, name string) *exec.Cmd {
	command := python.makeCommand(newContext(t), f.directory, name)
	command.Args = append(command.Args, f.Security.CAFile, f.Security.AdminTokenFile)
	command.Args = append(command.Args, f.listURLs()...)
	return command
}
