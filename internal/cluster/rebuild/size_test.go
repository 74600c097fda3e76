package rebuild

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// inventoryCaller answers each request with a page of the result of listReplicas.
type inventoryCaller struct {
	listReplicas func() []*wire.ReplicaProgress
	pager        wire.ReplicaPager[*wire.ReplicaProgress]
	shownPlan    *wire.ShownPlan
}

func (c *inventoryCaller) Call(_ context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	step := &wire.RebuildStep{}
	if err := step.UnmarshalVT(request.Value); err != nil {
		return nil, err
	}
	if step.ShownPlan != nil {
		c.shownPlan = step.ShownPlan
		return &wire.Response{}, nil
	}
	replicas, next, err := c.pager.SelectPage(step.Cursor, c.listReplicas(), task.System{}.Uint64)
	return wire.EncodeResult(&wire.ReplicaInventory{Replicas: replicas, NextCursor: next, ShownPlan: c.shownPlan}, err), nil
}

// makeReplicasWithLongBounds returns the only voters of shards that cover all keys, on node 1.
func makeReplicasWithLongBounds(shardCount uint64) (replicas []*wire.ReplicaProgress) {
	start := keyspace.FullSpan().Start
	for index := range shardCount {
		shard := &wire.Descriptor{ShardId: index + 1, Generation: 1, StartKey: start, Replicas: []*wire.Replica{{NodeId: 1, ReplicaId: 1}}}
		if index+1 < shardCount {
			shard.EndKey = keyspace.MakeKey(1, fmt.Appendf(nil, "%0*d", keyspace.MaxKeyBytes, index))
		}
		replicas, start = append(replicas, &wire.ReplicaProgress{Shard: shard, NodeId: 1}), shard.EndKey
	}
	return replicas
}

func newAttempt(caller router.Caller) *Rebuild {
	return &Rebuild{Nodes: []*wire.Node{{Id: 1}}, LostIDs: []uint64{2}, Caller: caller, Runtime: task.System{}}
}

func requirePlan(t *testing.T, caller *inventoryCaller) *wire.RebuildResult {
	plan, err := newAttempt(caller).Plan(t.Context())
	require.NoError(t, err)
	return plan
}

func TestMergeBetweenPagesOfAnInventoryLosesNoSpan(t *testing.T) {
	for restartsNode, expectedCallCount := range map[bool]int{false: 2, true: 4} {
		replicas, callCount, caller := makeReplicasWithLongBounds(100), 0, &inventoryCaller{}
		caller.listReplicas = func() []*wire.ReplicaProgress {
			if callCount++; callCount == 2 {
				merged := replicas[0].CloneVT()
				merged.Shard.EndKey, merged.Shard.Generation = replicas[1].Shard.EndKey, 2
				replicas = append([]*wire.ReplicaProgress{merged}, replicas[2:]...)
				if restartsNode {
					caller.pager = wire.ReplicaPager[*wire.ReplicaProgress]{}
				}
			}
			return replicas
		}
		assert.Zero(t, requirePlan(t, caller).SizeVT(), "size of the plan, although every shard has its majority")
		assert.Equal(t, expectedCallCount, callCount)
	}
}

// makeSurvivorsWithLongBounds returns shards of which only the first has a majority without node 2.
func makeSurvivorsWithLongBounds(shardCount uint64) []*wire.ReplicaProgress {
	replicas := makeReplicasWithLongBounds(shardCount)
	for _, replica := range replicas[1:] {
		replica.Shard.Replicas = append(replica.Shard.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 2})
	}
	return replicas
}

func TestPlanOfShardsWithLongBoundsFitsAMessage(t *testing.T) {
	replicas := makeSurvivorsWithLongBounds(8400)
	caller := &inventoryCaller{listReplicas: func() []*wire.ReplicaProgress { return replicas }}
	attempt := newAttempt(caller)
	plan, err := attempt.Plan(t.Context())
	require.NoError(t, err)
	require.NoError(t, attempt.prepareShards(t.Context(), plan, false, func(_ context.Context, request *wire.ControlRequest) (*wire.ControlResponse, error) {
		assert.LessOrEqual(t, request.SizeVT(), wire.MaxMessageBytes, "size of a request to the controller")
		return &wire.ControlResponse{RebuiltShards: request.GetPrepareRebuild().Shards}, nil
	}))
	require.NoError(t, attempt.RecordShownPlan(t.Context(), plan))
	assert.LessOrEqual(t, caller.shownPlan.SizeVT(), wire.MaxMessageBytes, "size of the shown plan")
	summary := SummarizePlan(plan)
	assert.LessOrEqual(t, summary.SizeVT(), wire.MaxMessageBytes, "size of the response")
	for index, replica := range replicas[1:] {
		require.Equal(t, replica.Shard.ShardId, summary.Shards[index].Survivor.Shard.ShardId)
	}
}

func TestShownPlanWithLongBoundsPermitsOnlyItsOwnLoss(t *testing.T) {
	replicas := makeSurvivorsWithLongBounds(6)
	members := replicas[3].Shard.Replicas
	replicas[3].Shard.Replicas, replicas[4].AppliedTimestamp = members[:1], 2
	attempt := newAttempt(&inventoryCaller{listReplicas: func() []*wire.ReplicaProgress { return replicas }})
	getPlan := func() *wire.RebuildResult {
		plan, err := attempt.Plan(t.Context())
		require.NoError(t, err)
		return plan
	}
	require.NoError(t, attempt.RecordShownPlan(t.Context(), getPlan()))
	require.NoError(t, attempt.CheckShownPlan(getPlan()))
	replicas[4].AppliedTimestamp = 1
	require.ErrorContains(t, attempt.CheckShownPlan(getPlan()), "may now lose more")
	replicas[3].Shard.Replicas, replicas[4].AppliedTimestamp = members, 2
	require.ErrorContains(t, attempt.CheckShownPlan(getPlan()), "may now lose more")
}

// slowCaller answers after delay. Like a batchconn.Pool, it fails a call after its TimeoutMs, also if that is 0.
type slowCaller struct {
	router.Caller
	delay time.Duration
}

func (c slowCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if timeout := time.Duration(request.TimeoutMs) * time.Millisecond; timeout < c.delay {
		time.Sleep(timeout)
		return nil, router.ErrExpired
	}
	time.Sleep(c.delay)
	return c.Caller.Call(ctx, address, request)
}

func TestStepWaitsForASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		node := &inventoryCaller{listReplicas: func() []*wire.ReplicaProgress { return makeReplicasWithLongBounds(1) }}
		_, err := newAttempt(slowCaller{Caller: node, delay: 10 * time.Second}).Plan(ctx)
		require.NoError(t, err)
	})
}
