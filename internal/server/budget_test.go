package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/kv"
	"github.com/driftproof/driftproof/internal/router"
	"github.com/driftproof/driftproof/internal/task"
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

func TestMemoryBudgetCoversBothProtocols(t *testing.T) {
	shardRouter := router.New(router.Config{Caller: largeValueCaller{}, Runtime: task.System{}})
	shardRouter.Learn(&wire.Directory{
		Nodes: []*wire.Node{{Id: 1, Address: "node"}},
		Routes: []*wire.Route{{LeaderNodeId: 1, Shard: &wire.Descriptor{
			ShardId: 1, StartKey: keyspace.FullSpan().Start, Replicas: []*wire.Replica{{NodeId: 1}},
		}}},
	})
	db, config := kv.New(shardRouter, task.System{}), newUninitializedConfig()
	config.GetDB = func() (*kv.DB, error) { return db, nil }
	handler := NewHTTPHandler(config)
	connection := serveGRPC(t, config)
	api := pb.NewDriftproofClient(connection)
	getCode := func(_ any, err error) codes.Code { return status.Code(err) }
	const multiGetTarget, threeLargeKeys = "/v1/tenants/t/multi-get?at=2", `{"keys":["bGFyZ2U=","bGFyZ2U=","bGFyZ2U="]}`
	getLarge, putLarge := &pb.GetRequest{Tenant: "t", Key: []byte("large")}, &pb.PutRequest{Tenant: "t", Key: []byte("k"), Value: make([]byte, 1<<20)}
	getSmall := &pb.GetRequest{Tenant: "t", Key: []byte("small")}

	require.Equal(t, 200, serveRequest(handler, "POST", multiGetTarget, threeLargeKeys).Code)
	require.Equal(t, codes.OK, getCode(api.Put(t.Context(), putLarge)))
	others := &reservation{budget: config.Budget}
	require.NoError(t, others.Reserve(memoryBudgetBytes-2<<20))
	requireError(t, serveRequest(handler, "POST", multiGetTarget, threeLargeKeys), 429, "overloaded")
	require.Equal(t, codes.OK, getCode(api.Get(t.Context(), getLarge)))

	require.NoError(t, others.Reserve(2<<20), "a finished call holds no memory")
	require.Equal(t, codes.ResourceExhausted, getCode(api.Get(t.Context(), getLarge)))
	require.Equal(t, codes.ResourceExhausted, getCode(api.Put(t.Context(), putLarge)))
	require.Equal(t, codes.OK, getCode(api.Get(t.Context(), getSmall)))

	config.Budget.usedBytes.Add(smallCallMarginBytes)
	require.Equal(t, codes.ResourceExhausted, getCode(api.Get(t.Context(), getSmall)))
	requireError(t, serveRequest(handler, "GET", "/v1/tenants/t/keys/small", ""), 429, "overloaded")
	require.Equal(t, 200, serveRequest(handler, "GET", "/healthz", "").Code)
}
