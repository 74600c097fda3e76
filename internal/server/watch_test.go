package server

import (
	"bufio"
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/base/keyspace"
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

// outageCaller is backlogCaller, except that a shard's requests get the code that getCode returns.
type outageCaller struct {
	getCode func(shardID uint64) wire.Code
}

func (c outageCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if code := c.getCode(request.ShardId); code != wire.Code_CODE_OK {
		return &wire.Response{Code: code}, nil
	}
	return backlogCaller{}.Call(ctx, address, request)
}

// watchDuringOutage watches two shards, of which the second is unavailable after a second. The stream must last for a minute, and then end.
// The other shard and the node get the states of getState, whose argument is set after that minute. It returns the response's body.
func watchDuringOutage(t *testing.T, getState func(isLate bool) (shardCode wire.Code, nodeErr error)) (body string) {
	synctest.Test(t, func(t *testing.T) {
		const outageDuration = time.Minute
		startedAt := time.Now()
		config := newCallerConfig(outageCaller{func(shardID uint64) wire.Code {
			switch {
			case time.Since(startedAt) < time.Second:
				return wire.Code_CODE_OK
			case shardID == 2:
				return wire.Code_CODE_UNAVAILABLE
			}
			code, _ := getState(time.Since(startedAt) >= outageDuration)
			return code
		}}, keyspace.UserSpan(1, []byte("middle"), nil).Start)
		config.Watches, config.CheckUsable = &diagnosis.WatchMetrics{}, func() error {
			_, err := getState(time.Since(startedAt) >= outageDuration)
			return err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*outageDuration)
		defer cancel()
		recorder := httptest.NewRecorder()
		NewHTTPHandler(config).ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, "POST", "/v1/tenants/t/watch", strings.NewReader(`{"since": "1"}`)))
		require.WithinRange(t, time.Now(), startedAt.Add(outageDuration), startedAt.Add(outageDuration+10*time.Second))
		body = recorder.Body.String()
		time.Sleep(time.Minute) // A directory refresh must end before virtual time stops.
	})
	return body
}

func TestWatchEndsOnANodeThatIsCutOff(t *testing.T) {
	body := watchDuringOutage(t, func(isLate bool) (wire.Code, error) {
		if isLate {
			return wire.Code_CODE_OK, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node is cut off")
		}
		return wire.Code_CODE_OK, nil
	})
	require.Contains(t, body, `{"type":"error","code":"unavailable","message":"the node is cut off"}`)
}

// A node in a minority partition stays usable while it reaches the controller, or a majority of an unrelated shard.
func TestWatchEndsOnAUsableNodeThatReachesNoneOfItsShards(t *testing.T) {
	for _, earlyCode := range []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_OVERLOADED} {
		body := watchDuringOutage(t, func(isLate bool) (wire.Code, error) {
			if isLate {
				return wire.Code_CODE_UNAVAILABLE, nil
			}
			return earlyCode, nil
		})
		require.Contains(t, body, `{"type":"error","code":"unavailable","message":"no shard of the watch serves this node`)
	}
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
