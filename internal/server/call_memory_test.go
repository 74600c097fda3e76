package server

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// largeValueCaller is a cluster of one shard in which the key "large" has 1 MiB, and every other key 1 byte.
type largeValueCaller struct{}

func (largeValueCaller) Call(_ context.Context, _ string, request *wire.Request) (response *wire.Response, err error) {
	response = &wire.Response{Timestamp: 2}
	switch {
	case request.Operation == wire.Operation_OPERATION_CONTROL:
		response.Value, err = (&wire.ControlResponse{Tenant: &wire.Tenant{Id: 1, Name: "t", CreatedAt: 1}}).MarshalVT()
	case request.Operation == wire.Operation_OPERATION_GET && string(request.Key) == "large":
		response.Value = make([]byte, 1<<20)
	case request.Operation == wire.Operation_OPERATION_GET:
		response.Value = []byte{1}
	}
	return response, err
}

func newLargeValueConfig() Config { return newCallerConfig(largeValueCaller{}) }

func newCallerConfig(caller router.Caller, splitKeys ...keyspace.Key) Config {
	directory, startKey := &wire.Directory{Nodes: []*wire.Node{{Id: 1, Address: "node"}}}, keyspace.FullSpan().Start
	for index, endKey := range append(splitKeys, nil) {
		directory.Routes = append(directory.Routes, &wire.Route{LeaderNodeId: 1, Shard: &wire.Descriptor{
			ShardId: uint64(index + 1), StartKey: startKey, EndKey: endKey, Replicas: []*wire.Replica{{NodeId: 1}},
		}})
		startKey = endKey
	}
	shardRouter := router.New(router.Config{Caller: caller, Runtime: task.System{}})
	shardRouter.Learn(directory)
	db, config := kvclient.New(shardRouter, task.System{}), newUninitializedConfig()
	config.GetDB = func() (*kvclient.DB, error) { return db, nil }
	return config
}

const multiGetTarget, threeLargeKeys = "/v1/tenants/t/multi-get?at=2", `{"keys":["bGFyZ2U=","bGFyZ2U=","bGFyZ2U="]}`

func TestLargeReadWaitsForMemoryAndIsStreamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newLargeValueConfig()
		time.AfterFunc(time.Second, admissiontest.FillQueue(t, config.Account.Calls))
		recorder := serveRequest(NewHTTPHandler(config), "POST", multiGetTarget, threeLargeKeys)
		expected, err := json.Marshal(apijson.NewMultiGet(slices.Repeat([][]byte{[]byte("large")}, 3),
			slices.Repeat([]kvclient.Result{{Value: make([]byte, 1<<20), Found: true, Timestamp: 2}}, 3)))
		require.NoError(t, err)
		require.True(t, recorder.Body.String() == string(expected)+"\n", "the body starts with %.200s", recorder.Body)
		require.EqualValues(t, 1, config.Account.GetWaitCount())
		require.Zero(t, config.Account.GetHeldBytes(), "a finished call holds no memory")
	})
}

func TestCallAboveTheCapacityIsServedUpToALimit(t *testing.T) {
	config := newLargeValueConfig()
	config.Account = admission.NewAccount(3 << 20)
	api := pb.NewDriftproofClient(serveGRPC(t, config))
	_, err := api.Get(t.Context(), &pb.GetRequest{Tenant: "t", Key: []byte("large")})
	require.NoError(t, err)
	_, err = api.Put(t.Context(), &pb.PutRequest{Tenant: "t", Key: []byte("k"), Value: make([]byte, 1<<20)})
	require.NoError(t, err)
	require.Equal(t, 200, serveRequest(NewHTTPHandler(config), "POST", multiGetTarget, threeLargeKeys).Code)
	_, err = api.Put(t.Context(), &pb.PutRequest{Tenant: "t", Key: []byte("k"), Value: make([]byte, 2<<20)})
	require.ErrorContains(t, err, "too_large: the request has 2097163 bytes; this node's --memory limits one to 1572864")
	requireError(t, serveRequest(NewHTTPHandler(config), "PUT", "/v1/tenants/t/keys/k", strings.Repeat("v", 2<<20)), 413, "too_large")
}

func TestAccountCoversBothProtocols(t *testing.T) {
	t.Parallel() // Each refusal of a large call follows a wait.
	config := newLargeValueConfig()
	handler := NewHTTPHandler(config)
	connection := serveGRPC(t, config)
	api := pb.NewDriftproofClient(connection)
	getCode := func(_ any, err error) codes.Code { return status.Code(err) }
	getLarge, putLarge := &pb.GetRequest{Tenant: "t", Key: []byte("large")}, &pb.PutRequest{Tenant: "t", Key: []byte("k"), Value: make([]byte, 1<<20)}
	getSmall := &pb.GetRequest{Tenant: "t", Key: []byte("small")}

	require.Equal(t, 200, serveRequest(handler, "POST", multiGetTarget, threeLargeKeys).Code)
	require.Equal(t, codes.OK, getCode(api.Put(t.Context(), putLarge)))
	admissiontest.RequireReleased(t, config.Account)
	admissiontest.FillShare(t, config.Account.Calls, admission.Owner{TenantID: 1})
	others := config.Account.Calls.NewReservation(admission.Owner{TenantID: 2}, nil)
	require.True(t, others.TryResize(128<<20))
	admissiontest.FillQueue(t, config.Account.Calls)
	require.True(t, others.TryResize(126<<20))
	heldBytes := config.Account.GetHeldBytes()
	requireError(t, serveRequest(handler, "POST", multiGetTarget, threeLargeKeys), 429, "overloaded")
	require.Equal(t, codes.OK, getCode(api.Get(t.Context(), getLarge)))

	require.Eventually(t, func() bool { return config.Account.GetHeldBytes() == heldBytes }, time.Minute, time.Millisecond)
	admissiontest.FillQueue(t, config.Account.Calls)
	require.Equal(t, codes.ResourceExhausted, getCode(api.Get(t.Context(), getLarge)))
	require.Equal(t, codes.ResourceExhausted, getCode(api.Put(t.Context(), putLarge)))
	require.Equal(t, codes.OK, getCode(api.Get(t.Context(), getSmall)))

	admissiontest.FillQueue(t, config.Account.Small)
	require.Equal(t, codes.ResourceExhausted, getCode(api.Get(t.Context(), getSmall)))
	requireError(t, serveRequest(handler, "GET", "/v1/tenants/t/keys/small", ""), 429, "overloaded")
	require.Equal(t, 200, serveRequest(handler, "GET", "/healthz", "").Code)
}

// blockedCaller counts gets, and answers none before its deadline.
type blockedCaller struct{ getCount atomic.Int64 }

func (c *blockedCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation == wire.Operation_OPERATION_GET {
		c.getCount.Add(1)
		<-ctx.Done()
	}
	return largeValueCaller{}.Call(ctx, address, request)
}

func TestBatchesShareALimitOfGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := &blockedCaller{}
		config := newCallerConfig(caller)
		config.Account = admission.NewAccount(admission.MinCapacity)
		handler, body := NewHTTPHandler(config), `{"keys":[`+strings.Repeat(`"aw==",`, 255)+`"aw=="]}`
		var calls sync.WaitGroup
		for range 50 {
			calls.Go(func() { serveRequest(handler, "POST", multiGetTarget, body) })
		}
		synctest.Wait()
		getCount := caller.getCount.Load()
		calls.Wait()
		time.Sleep(time.Minute) // The background tasks of the router must end inside the bubble.
		require.InDelta(t, 1024, getCount, 256)
		require.Zero(t, config.Account.GetHeldBytes(), "finished calls hold no goroutine")
	})
}

// stalledTenantCaller answers no put of the key "stalled" before its deadline.
type stalledTenantCaller struct{ putCount atomic.Int64 }

func (c *stalledTenantCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if string(request.Key) == "stalled" {
		c.putCount.Add(1)
		<-ctx.Done()
	}
	return largeValueCaller{}.Call(ctx, address, request)
}

func TestLargeRequestsOfOneTenantLeaveMemoryToOthers(t *testing.T) {
	caller := &stalledTenantCaller{}
	config := newCallerConfig(caller)
	config.Account = admission.NewAccount(admission.MinCapacity)
	api, value := pb.NewDriftproofClient(serveGRPC(t, config)), make([]byte, 1<<20)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for range 4 {
		calls.Go(func() { _, _ = api.Put(ctx, &pb.PutRequest{Tenant: "t", Key: []byte("stalled"), Value: value}) })
	}
	require.Eventually(t, func() bool { return caller.putCount.Load() > 0 }, time.Minute, time.Millisecond)

	handler := NewHTTPHandler(config)
	requireError(t, serveRequest(handler, "PUT", "/v1/tenants/t/keys/k?timeout=300ms", string(value)), 429, "overloaded")
	recorder := serveRequest(handler, "PUT", "/v1/tenants/other/keys/k?timeout=1m", string(value))
	require.Equal(t, 200, recorder.Code, "%s", recorder.Body)
}

// slowCaller answers each get after 100 ms.
type slowCaller struct{}

func (slowCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation == wire.Operation_OPERATION_GET {
		if err := (task.System{}).Sleep(ctx, 100*time.Millisecond); err != nil {
			return nil, err
		}
	}
	return largeValueCaller{}.Call(ctx, address, request)
}

func TestBatchTakesGoroutinesThatAreReleasedAfterItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newCallerConfig(slowCaller{})
		time.AfterFunc(time.Second, admissiontest.FillShare(t, config.Account.Small, admission.Owner{TenantName: "t", Class: admission.Overhead}))
		recorder := serveRequest(NewHTTPHandler(config), "POST", multiGetTarget, `{"keys":[`+strings.Repeat(`"aw==",`, 999)+`"aw=="]}`)
		time.Sleep(time.Minute) // As above.
		require.Equal(t, 200, recorder.Code, "%.200s", recorder.Body)
	})
}

// boundedValueCaller applies max_value_bytes, and counts the large values that it returns.
type boundedValueCaller struct{ fetchCount atomic.Int64 }

func (c *boundedValueCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	response, err := largeValueCaller{}.Call(ctx, address, request)
	if length := uint32(len(response.Value)); length > request.MaxValueBytes && request.MaxValueBytes > 0 {
		response.Value, response.OmittedValueBytes = nil, length
	} else if length > admission.SmallBytes {
		c.fetchCount.Add(1)
	}
	return response, err
}

func TestQueuedReadsFetchEachLargeValueOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := &boundedValueCaller{}
		config := newCallerConfig(caller)
		handler, release := NewHTTPHandler(config), admissiontest.FillQueue(t, config.Account.Calls)
		var calls sync.WaitGroup
		calls.Go(func() {
			assert.Greater(t, serveRequest(handler, "POST", multiGetTarget, threeLargeKeys).Body.Len(), 3<<20)
		})
		synctest.Wait()
		calls.Go(func() {
			assert.Equal(t, 1<<20, serveRequest(handler, "GET", "/v1/tenants/t/keys/large", "").Body.Len())
		})
		require.Equal(t, 200, serveRequest(handler, "GET", "/v1/tenants/t/keys/small", "").Code)
		synctest.Wait()
		release()
		calls.Wait()
		time.Sleep(time.Minute) // As above.
		require.EqualValues(t, 4, caller.fetchCount.Load())
	})
}

// Each call waits in the cluster with all of its decoded items, so the tenant's share must refuse some.
func TestSmallCallsAreChargedForTheirElements(t *testing.T) {
	const callCount = 60
	request, items := &pb.TransactRequest{Tenant: "t"}, []map[string]any{}
	for index := range kvclient.MaxBatchLength {
		key := []byte("stalled" + strings.TrimPrefix(strconv.Itoa(index), "0"))
		request.Items, items = append(request.Items, &pb.AtomicItem{Key: key, Delete: true}), append(items, map[string]any{"key": key, "delete": true})
	}
	body, err := json.Marshal(map[string]any{"items": items})
	require.NoError(t, err)
	require.Less(t, len(body), admission.SmallBytes)
	for _, protocol := range []string{"HTTP", "gRPC"} {
		caller := &stalledTenantCaller{}
		config := newCallerConfig(caller)
		config.Account = admission.NewAccount(admission.MinCapacity)
		handler, client := NewHTTPHandler(config), pb.NewDriftproofClient(serveGRPC(t, config))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var calls sync.WaitGroup
		var refusedCount atomic.Int64
		for range callCount {
			calls.Go(func() {
				if protocol == "gRPC" {
					if _, err := client.Transact(ctx, request); status.Code(err) == codes.ResourceExhausted {
						refusedCount.Add(1)
					}
					return
				}
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, "POST", "/v1/tenants/t/transactions?timeout=30s", bytes.NewReader(body)))
				if recorder.Code == http.StatusTooManyRequests {
					refusedCount.Add(1)
				}
			})
		}
		require.Eventually(t, func() bool { return caller.putCount.Load()+refusedCount.Load() >= callCount }, time.Minute, 10*time.Millisecond, protocol)
		waitingCount := caller.putCount.Load()
		if protocol == "gRPC" { // Only its request names the tenant.
			other := &pb.TransactRequest{Tenant: "other", Items: request.Items[1:]}
			_, err := client.Transact(ctx, other)
			require.NotEqual(t, codes.ResourceExhausted, status.Code(err), "another tenant's call was refused")
		}
		cancel()
		calls.Wait()
		require.Positive(t, waitingCount, protocol)
		require.Less(t, waitingCount, int64(callCount/2), protocol)
	}
}
