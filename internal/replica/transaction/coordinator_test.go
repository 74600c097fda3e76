package transaction

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const testTenant, firstShardID = 1, 2

// fakeCluster has one shard for each key of its transaction, and accepts every request.
type fakeCluster struct {
	routes []*wire.Route

	mutex sync.Mutex
	// resolutions has the commit timestamp of each OPERATION_RESOLVE.
	resolutions []uint64
}

func (f *fakeCluster) Call(_ context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if request.Operation == wire.Operation_OPERATION_RESOLVE {
		f.resolutions = append(f.resolutions, request.Attempt.CommitTimestamp)
	}
	response := &wire.Response{Route: f.routes[request.ShardId-firstShardID]}
	if request.Operation == wire.Operation_OPERATION_PREPARE {
		response.Timestamp = 10 * request.ShardId
	}
	return response, nil
}

// execute returns after all resolutions. The primary key's shard answers the decision with decisionCode.
func (f *fakeCluster) execute(shardCount int, decisionCode wire.Code) *wire.Response {
	request := &wire.Request{Operation: wire.Operation_OPERATION_TRANSACT, ShardId: firstShardID, TenantId: testTenant, Key: []byte("000"), IsFirstAttempt: true}
	for index := range shardCount {
		key := fmt.Appendf(nil, "%03d", index)
		request.Steps = append(request.Steps, &wire.TransactionStep{Operation: wire.Operation_OPERATION_PUT, Key: key})
		f.routes = append(f.routes, &wire.Route{LeaderNodeId: 1, Shard: &wire.Descriptor{
			ShardId: uint64(firstShardID + index), Generation: 1, Replicas: []*wire.Replica{{NodeId: 1, ReplicaId: 1}},
			StartKey: keyspace.MakeKey(testTenant, key), EndKey: keyspace.MakeKey(testTenant, fmt.Appendf(nil, "%03d", index+1)),
		}})
	}
	coordinator := &Coordinator{
		Router: router.New(router.Config{Caller: f, Runtime: task.System{}}), Runtime: task.System{}, Tasks: task.NewGroup(task.System{}),
		Submit: func(requests []*wire.Request, respond func(*wire.Response)) {
			if requests[0].Operation == wire.Operation_OPERATION_TRANSACT {
				respond(&wire.Response{Code: wire.Code_CODE_SPANS_SHARDS, Timestamp: 1})
			} else {
				respond(&wire.Response{Code: decisionCode})
			}
		},
	}
	coordinator.Router.Learn(&wire.Directory{Routes: f.routes, Nodes: []*wire.Node{{Id: 1, Address: "node"}}})
	defer coordinator.Tasks.Wait()
	return coordinator.Execute(context.Background(), request)
}

func TestLocksAreResolvedOnlyAfterAKnownDecision(t *testing.T) {
	for code, expected := range map[wire.Code][]uint64{wire.Code_CODE_OK: {30}, wire.Code_CODE_UNAVAILABLE: {0}, wire.Code_CODE_OUTCOME_UNKNOWN: nil} {
		cluster := &fakeCluster{}
		require.Equal(t, code, cluster.execute(2, code).Code)
		require.Equal(t, expected, cluster.resolutions, "the resolutions after a decision with %s", code)
	}
}

func TestShardCountIsLimited(t *testing.T) {
	require.NoError(t, new(fakeCluster).execute(wire.MaxTransactionShards, wire.Code_CODE_OK).Err())
	require.Equal(t, wire.Code_CODE_TOO_LARGE, new(fakeCluster).execute(wire.MaxTransactionShards+1, wire.Code_CODE_OK).Code)
}
