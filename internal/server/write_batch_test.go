package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const earlierResultTimestamp, fenceTimestamp, catalogReadTimestamp = 100, 200, 300

// deletedTenantCaller is a cluster whose tenant is deleted. It sheds the requests for key "shed", and has an earlier result for each other put.
type deletedTenantCaller struct{}

func (deletedTenantCaller) Call(_ context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	switch {
	case request.Operation == wire.Operation_OPERATION_CONTROL:
		payload, err := (&wire.ControlResponse{Timestamp: catalogReadTimestamp}).MarshalVT()
		return &wire.Response{Value: payload}, err
	case string(request.Key) == "shed":
		return wire.Refusef(wire.Code_CODE_OVERLOADED, "the node is overloaded"), nil
	case request.Operation == wire.Operation_OPERATION_PUT:
		return &wire.Response{Timestamp: earlierResultTimestamp}, nil
	default:
		return &wire.Response{Code: wire.Code_CODE_TENANT_NOT_FOUND, Timestamp: fenceTimestamp}, nil
	}
}

func TestBatchTimestampIsOneThatAResultReveals(t *testing.T) {
	const tenantID = 2
	shed, repeated := kvclient.Write{Key: []byte("shed"), IdempotencyKey: "1"}, kvclient.Write{Key: []byte("repeated"), IdempotencyKey: "2"}
	for name, test := range map[string]struct {
		writes   []kvclient.Write
		expected hlc.Timestamp
	}{
		"overloaded":       {[]kvclient.Write{shed}, 0},
		"malformed":        {[]kvclient.Write{shed, {}}, 0},
		"earlier result":   {[]kvclient.Write{shed, repeated}, earlierResultTimestamp},
		"tenant_not_found": {[]kvclient.Write{shed, repeated, {Key: []byte("new")}}, catalogReadTimestamp},
	} {
		t.Run(name, func(t *testing.T) {
			shardRouter, span := router.New(router.Config{Caller: deletedTenantCaller{}, Runtime: task.System{}}), keyspace.FullSpan()
			// Key "shed" has its own shard, because the router repeats CODE_OVERLOADED for the later requests to a shard.
			splitKey, replicas := keyspace.MakeKey(tenantID, shed.Key), []*wire.Replica{{NodeId: 1}}
			shardRouter.Learn(&wire.Directory{
				Nodes: []*wire.Node{{Id: 1, Address: "node:1"}},
				Routes: []*wire.Route{
					{LeaderNodeId: 1, Term: 1, Shard: &wire.Descriptor{ShardId: 1, Generation: 1, StartKey: span.Start, EndKey: splitKey, Replicas: replicas}},
					{LeaderNodeId: 1, Term: 1, Shard: &wire.Descriptor{ShardId: 2, Generation: 1, StartKey: splitKey, EndKey: span.End, Replicas: replicas}},
				},
			})
			batch, err := writeBatch(t.Context(), kvclient.New(shardRouter, task.System{}).NewSession(0).Tenant("acme", tenantID), test.writes)
			require.NoError(t, err)
			require.Equal(t, "overloaded", batch.Results[0].Code)
			require.Equal(t, test.expected, batch.Timestamp)
		})
	}
}
