package server

import (
	"bufio"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/wire"
)

// backlogCaller is a cluster in which the key "busy" always has another version of 1 MiB, and no other key changes.
type backlogCaller struct{}

func (backlogCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation != wire.Operation_OPERATION_POLL {
		return largeValueCaller{}.Call(ctx, address, request)
	}
	timestamp := request.At
	response := &wire.Response{}
	if timestamp == 0 {
		if timestamp = request.Since + 1; string(request.Key) == "busy" {
			response.Items = []*wire.Item{{TenantId: 1, Key: []byte("busy"), Value: make([]byte, 1<<20), Timestamp: timestamp}}
		} else if err := (task.System{}).Sleep(ctx, 100*time.Millisecond); err != nil {
			return nil, err
		}
	}
	response.Timestamp, response.Evidence = timestamp, &wire.Evidence{LineageId: 1, AppliedTimestamp: timestamp, Timestamp: timestamp}
	return response, nil
}

func newBacklogConfig() Config {
	config := newCallerConfig(backlogCaller{})
	config.Account, config.Watches = admission.NewAccount(64<<20), &diagnosis.WatchMetrics{}
	return config
}

// awaitStalledPage returns once a request has got the memory that a stalled watch held.
func awaitStalledPage(t *testing.T, account *admission.Account) {
	require.Eventually(t, func() bool { return account.GetHeldBytes() > 1<<20 }, 10*time.Second, time.Millisecond)
	defer admissiontest.FillShare(t, account.Calls, admission.Owner{TenantID: 2})()
	for range 10 { // A page that is delivered, because buffers take it, leaves the memory too.
		memory := account.Calls.NewReservation(admission.Owner{TenantID: 3}, nil)
		startedAt := time.Now()
		require.NoError(t, memory.Acquire(t.Context(), nil, math.MaxInt64, 30*time.Second))
		if memory.Release(); time.Since(startedAt) > time.Second {
			return
		}
		time.Sleep(time.Second)
	}
	require.Fail(t, "the watch has not stalled")
}

func TestStalledGRPCWatchEndsNoOtherCallOfItsConnection(t *testing.T) {
	t.Parallel()
	config := newBacklogConfig()
	api := pb.NewDriftproofClient(dialSlowConnection(t, serveGRPC(t, config).Target()))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	idle, err := api.Watch(ctx, &pb.WatchRequest{Tenant: "t", Key: []byte("idle"), Since: new(uint64(1))})
	require.NoError(t, err)
	stalled, err := api.Watch(ctx, &pb.WatchRequest{Tenant: "t", Key: []byte("busy"), Since: new(uint64(1))})
	require.NoError(t, err)
	awaitStalledPage(t, config.Account)
	for err == nil {
		_, err = stalled.Recv()
	}
	require.ErrorContains(t, err, "the consumer has stopped reading")
	for endAt := time.Now().Add(time.Second); time.Now().Before(endAt); {
		_, err = idle.Recv()
		require.NoError(t, err)
	}
	cancel()
	admissiontest.RequireReleased(t, config.Account)
}

func TestStalledHTTP2WatchEndsNoOtherCallOfItsConnection(t *testing.T) {
	t.Parallel()
	config := newBacklogConfig()
	server := httptest.NewUnstartedServer(NewHTTPHandler(config))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	openWatch := func(key string) *http.Response {
		response, err := server.Client().Post(server.URL+"/v1/tenants/t/watch", "", strings.NewReader(`{"since": "1", "key": "`+key+`"}`))
		require.NoError(t, err)
		require.Equal(t, []int{http.StatusOK, 2}, []int{response.StatusCode, response.ProtoMajor})
		return response
	}
	idle, stalled := openWatch("aWRsZQ=="), openWatch("YnVzeQ==")
	defer idle.Body.Close()
	defer stalled.Body.Close()
	awaitStalledPage(t, config.Account)
	lines := bufio.NewScanner(idle.Body)
	for endAt := time.Now().Add(time.Second); time.Now().Before(endAt); {
		require.True(t, lines.Scan())
	}
}

// isolatedCaller is backlogCaller until isIsolated is set, and then reaches no node.
type isolatedCaller struct{ isIsolated atomic.Bool }

func (c *isolatedCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if c.isIsolated.Load() {
		return &wire.Response{Code: wire.Code_CODE_UNAVAILABLE}, nil
	}
	return backlogCaller{}.Call(ctx, address, request)
}

func TestWatchEndsOnANodeThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = time.Minute
		caller, startedAt := &isolatedCaller{}, time.Now()
		config := newCallerConfig(caller)
		config.Watches, config.CheckUsable = &diagnosis.WatchMetrics{}, func() error {
			if time.Since(startedAt) < outageDuration { // Until then only the shard is unavailable.
				return nil
			}
			return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node is cut off")
		}
		time.AfterFunc(time.Second, func() { caller.isIsolated.Store(true) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		recorder := httptest.NewRecorder()
		NewHTTPHandler(config).ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, "POST", "/v1/tenants/t/watch", strings.NewReader(`{"since": "1"}`)))
		require.WithinRange(t, time.Now(), startedAt.Add(outageDuration), startedAt.Add(outageDuration+10*time.Second))
		require.Contains(t, recorder.Body.String(), `{"type":"error","code":"unavailable","message":"the node is cut off"}`)
		time.Sleep(time.Minute) // A directory refresh must end before virtual time stops.
	})
}

func TestBacklogOfAStreamHasACursorAfterEachPage(t *testing.T) {
	server := httptest.NewServer(NewHTTPHandler(newBacklogConfig()))
	defer server.Close()
	response, err := http.Post(server.URL+"/v1/tenants/t/watch", "", strings.NewReader(`{"since": "1", "key": "YnVzeQ==", "progress_interval": "10s"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	decoder, previousType := json.NewDecoder(response.Body), ""
	for range 10 {
		var event struct{ Type string }
		require.NoError(t, decoder.Decode(&event))
		require.Contains(t, []string{previousType, event.Type}, "resolved")
		previousType = event.Type
	}
}
