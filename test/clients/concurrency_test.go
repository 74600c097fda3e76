package clients

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/test/harness"
)

// maxCallsPerTenant is how many calls of one tenant the Node.js client runs at once.
const maxCallsPerTenant = 64

// checkDelayedRangeDeletion delivers an attempt of delete_range after its repeat has returned, as a slow network can.
func (f *fixture) checkDelayedRangeDeletion(t *testing.T) {
	p, _, tenant := f.startProxiedTenant(t)
	tenant.requireWrite("put", "a/old", []byte("1"))
	delayedRequests := make(chan *http.Request, 1)
	delayDeletion := func(e *exchange) {
		if e.request.Method != http.MethodPost || len(delayedRequests) > 0 {
			relayResponse(e)
			return
		}
		body, _ := io.ReadAll(e.request.Body)
		delayed := e.request.Clone(t.Context())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		delayedRequests <- delayed
		panic(http.ErrAbortHandler)
	}
	p.setFaults(delayDeletion, delayDeletion)
	tenant.requireCall("delete_range", fields{"prefix": "a/"})
	tenant.requireWrite("put", "a/new", []byte("2"))

	require.Len(t, delayedRequests, 1)
	(&exchange{request: <-delayedRequests, proxy: p}).forwardRequest(func(response *http.Response) {
		require.Equal(t, http.StatusOK, response.StatusCode)
	})
	require.Equal(t, []string{"a/new=2"}, tenant.scanItems(nil))
}

func TestPythonClientDoesNotDeadlockAfterAFork(t *testing.T) {
	t.Parallel()
	output, err := runPythonWithoutCluster(t, "fork.py")
	require.NoError(t, err, output)
}

func TestPythonChildOfAnInterruptedForkCanStartThreads(t *testing.T) {
	t.Parallel()
	output, err := runPythonWithoutCluster(t, "interrupted_fork.py")
	require.NoError(t, err, output)
}

func TestPythonForkDoesNotHangInASignalHandlerOrDuringAThreadExit(t *testing.T) {
	t.Parallel()
	var failures []string
	for _, script := range []string{"fork_in_handler.py", "fork_during_thread_exit.py"} {
		output, err := runPythonWithoutCluster(t, script)
		require.Contains(t, output, "forking\n")
		if err != nil {
			failures = append(failures, script+": "+output)
		}
	}
	require.Empty(knownissue.ExpectFailure(t), failures)
}

func TestPythonClientClosesWithASocketWrapper(t *testing.T) {
	t.Parallel()
	output, err := startFixture(t, python).makePythonCommand(t, "close_with_socket_wrapper.py").CombinedOutput()
	require.Contains(t, string(output), "closing\n")
	require.NoError(knownissue.ExpectFailure(t), err, "%s", output)
}

func runPythonWithoutCluster(t *testing.T, script string) (string, error) {
	harness.FindProgram(t, python.program)
	directory := t.TempDir()
	python.installPackage(t, directory)
	output, err := python.makeCommand(newContext(t), directory, script).CombinedOutput()
	return string(output), err
}

// connectToHandler returns a client of a server that is no node.
func (f *fixture) connectToHandler(t *testing.T, timeout time.Duration, handler http.HandlerFunc) remote {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return f.startDriver(t).openObject("Client", []string{server.URL}, fields{"timeout": timeout})
}

func confirmWrite(writer http.ResponseWriter) { _, _ = io.WriteString(writer, `{"timestamp": "1"}`) }

func refuseRequest(writer http.ResponseWriter) {
	writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(writer, `{"code": "unavailable", "message": "injected"}`)
}

func makeDeletions(store remote, name string, tenantID uint64, count int) []call {
	tenant := store.openObject("open_tenant", name, fields{"tenant_id": tenantID})
	return slices.Repeat([]call{tenant.makeCall("delete", "a")}, count)
}

func TestNodeJSCallQueue(t *testing.T) {
	t.Parallel()
	harness.FindProgram(t, nodeJS.program)
	f := &fixture{language: nodeJS, directory: t.TempDir()}
	nodeJS.installPackage(t, f.directory)

	t.Run("BurstOutlastsTheTimeout", func(t *testing.T) {
		t.Parallel()
		// An attempt fails only after 11 s of silence, and the last calls wait for at least 32 s.
		const timeout, latency, roundCount = 30 * time.Second, time.Second, 33
		store := f.connectToHandler(t, timeout, func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(latency)
			confirmWrite(writer)
		})
		for _, result := range store.driver.runCalls(makeDeletions(store, "acme", 1, roundCount*maxCallsPerTenant)...) {
			require.Nil(t, result.Error)
		}
	})

	t.Run("WaitingCallsFailInAnOutage", func(t *testing.T) {
		const timeout = 100 * time.Millisecond
		store := f.connectToHandler(t, timeout, func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(timeout)
			refuseRequest(writer)
		})
		results := store.driver.runCalls(makeDeletions(store, "acme", 1, 4*maxCallsPerTenant)...)
		require.True(t, slices.ContainsFunc(results, func(result reply) bool { return result.Error.Code == "overloaded" }), "no call was refused unsent")
	})

	for name, refusedTenantCount := range map[string]uint64{"RefusedTenantBlocksNoOther": 1, "SixRefusedTenantsBlockNoOther": 6} {
		t.Run(name, func(t *testing.T) {
			var hasServedOther atomic.Bool
			store := f.connectToHandler(t, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.URL.Path, "/other/") {
					hasServedOther.Store(true)
				}
				if hasServedOther.Load() {
					confirmWrite(writer)
				} else {
					refuseRequest(writer)
				}
			})
			var calls []call
			for index := range refusedTenantCount {
				calls = append(calls, makeDeletions(store, "refused", 2+index, 8*maxCallsPerTenant)...)
			}
			for _, result := range store.driver.runCalls(append(calls, makeDeletions(store, "other", 1, 1)...)...) {
				require.Nil(t, result.Error)
			}
		})
	}
}
