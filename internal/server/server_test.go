package server

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/rpc/transport"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// The requests that need a cluster are tested in test/conformance.

var errNotInitialized = errors.New("the node is not initialized")

func newUninitializedConfig() Config {
	return Config{
		GetDB:      func() (*kvclient.DB, error) { return nil, errNotInitialized },
		CheckReady: func() error { return errNotInitialized },
		Account:    admission.NewAccount(1 << 30),
		Metrics:    prometheus.NewRegistry(),
	}
}

func serveRequest(handler http.Handler, method, target, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, target, strings.NewReader(body)))
	return recorder
}

func requireError(t *testing.T, recorder *httptest.ResponseRecorder, status int, code string) {
	t.Helper()
	var document apijson.Error
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &document))
	require.Equal(t, code, document.Code, document.Message)
	require.Equal(t, status, recorder.Code)
}

func TestHTTPBeforeInitialization(t *testing.T) {
	handler := NewHTTPHandler(newUninitializedConfig())
	for _, target := range []string{"/readyz", "/v1/status", "/v1/tenants/t/keys/k"} {
		requireError(t, serveRequest(handler, "GET", target, ""), 503, "unavailable")
	}
	for _, target := range []string{"/healthz", "/metrics", "/"} {
		require.Equal(t, 200, serveRequest(handler, "GET", target, "").Code, target)
	}
}

func TestDebugEndpointsRequireFaultSetter(t *testing.T) {
	handler := NewHTTPHandler(newUninitializedConfig())
	requireError(t, serveRequest(handler, "PUT", "/debug/faults", "{}"), 404, "not_found")
	requireError(t, serveRequest(handler, "GET", "/debug/pprof/heap", ""), 404, "not_found")
}

func TestOnlyALargeBodyWaitsForMemory(t *testing.T) {
	handler := NewHTTPHandler(newUninitializedConfig()).(*httpHandler)
	const target = "/v1/tenants/t/keys/k?timeout=50ms"
	large := strings.Repeat("v", admission.SmallBytes+1)
	requireError(t, serveRequest(handler, "PUT", target, large), 503, "unavailable")
	require.Zero(t, handler.config.Account.GetHeldBytes(), "a finished request holds no memory")
	admissiontest.FillQueue(t, handler.config.Account.Calls)
	requireError(t, serveRequest(handler, "PUT", target, large), 429, "overloaded")
	requireError(t, serveRequest(handler, "PUT", target, "small"), 503, "unavailable")
}

func TestHTTPStatusOfEveryCode(t *testing.T) {
	expected := map[string]int{
		"invalid_argument": 400, "future_timestamp": 400, "too_large": 413, "unauthenticated": 401, "permission_denied": 403,
		"key_not_found": 404, "tenant_not_found": 404, "snapshot_not_found": 404, "tenant_exists": 409, "condition_failed": 412,
		"below_watermark": 410, "overloaded": 429, "disk_full": 507, "unavailable": 503, "ceiling_exhausted": 503, "clock_skew": 503,
		"outcome_unknown": 504, "limit_exceeded": 409, "history_changed": 410, "conflict": 409, "stale_attempt": 412,
	}
	actual := map[string]int{}
	for code := range wire.Code_name {
		result := convertToHTTPError(wire.Errorf(wire.Code(code), "cause"))
		actual[result.document.(apijson.Error).Code] = result.status
	}
	require.Equal(t, expected, actual)
	require.Equal(t, 504, convertToHTTPError(wire.Errorf(99, "cause")).status, "an unknown code must not claim that a write was not applied")
}

// serveGRPC serves config on loopback until the test ends, and returns a connection to it.
func serveGRPC(t testing.TB, config Config) *grpc.ClientConn {
	listener, err := connlimit.ListenTCP(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server := NewGRPCServer(config, transport.ServerOptions()...)
	go func() {
		_ = server.Serve(connlimit.New([connlimit.ClassCount]int{100, 100, 100}).WrapListener(listener))
	}() // Stop ends it.
	t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestGRPCFollowsReadiness(t *testing.T) {
	var isReady atomic.Bool
	config := newUninitializedConfig()
	config.CheckReady = func() error {
		if isReady.Load() {
			return nil
		}
		return errNotInitialized
	}
	connection := serveGRPC(t, config)

	_, err := pb.NewDriftproofClient(connection).GetStatus(t.Context(), &pb.GetStatusRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Equal(t, "unavailable: the node is not initialized", status.Convert(err).Message())

	health := healthpb.NewHealthClient(connection)
	_, err = health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: "other"})
	require.Equal(t, codes.NotFound, status.Code(err))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := health.Watch(ctx, &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	for _, expected := range []healthpb.HealthCheckResponse_ServingStatus{healthpb.HealthCheckResponse_NOT_SERVING, healthpb.HealthCheckResponse_SERVING} {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, expected, response.Status)
		isReady.Store(true)
	}
}

// FuzzHTTPInput checks that every request under /v1 gets a JSON error from a node without a cluster.
func FuzzHTTPInput(f *testing.F) {
	f.Add("PUT", "tenants/t/keys/a%2Fb", "tenant_id=1", `"1"`, "value")
	f.Add("POST", "tenants/t/write-batch", "", "", `{"writes":[{"key":"aw==","if_match":"1"}]}`)
	f.Add("POST", "tenants/t/multi-get", "at=1", "", `{"keys":["aw=="]}`)
	f.Add("POST", "tenants/t/transactions", "", "", `{"read_timestamp":"5","read_keys":["aw=="],"read_ranges":[{"end":"aw=="}],"items":[{"key":"aw==","add":1,"floor":"0"}]}`)
	f.Add("POST", "snapshots", "timeout=1s", "", `{"ttl":"1h","at":"1"}`)
	handler := NewHTTPHandler(newUninitializedConfig())
	f.Fuzz(func(t *testing.T, method, path, query, ifMatch, body string) {
		request := httptest.NewRequest("GET", "/", strings.NewReader(body))
		request.Method, request.URL = method, &url.URL{RawPath: "/v1/" + path, RawQuery: query}
		if ifMatch != "" {
			request.Header.Set(ifMatchHeader, ifMatch)
		}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		var document apijson.Error
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &document))
		require.Contains(t, []int{400, 404, 405, 413, 503}, recorder.Code)
		require.NotEmpty(t, document.Message)
	})
}
