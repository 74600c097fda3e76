// Package rebuild replaces the shards that have permanently lost a majority by new ones, with their survivors' data (S8).
//
// A survivor may have missed writes, ceilings, fences, splits and merges. So a new shard takes nothing from it but
// the data: its ID and fences are from the catalog, and its span and floor from the replicas and clocks of all nodes.
package rebuild

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// retryInterval separates two requests to a node whose replicas are changing.
	retryInterval = 50 * time.Millisecond
	// stepTimeout covers the flush of an engine, and a page on a slow link.
	stepTimeout = 30 * time.Second
	// maxPreparedShardCount bounds the shards of one request to the controller, whose bounds then take at most 25 MiB.
	maxPreparedShardCount = 1024
)

// Rebuild is one attempt. After any failure a new one completes the work.
type Rebuild struct {
	// Nodes are all that may hold a replica, apart from LostIDs, which is in ascending order.
	Nodes   []*wire.Node
	LostIDs []uint64
	// NamedIDs are those of LostIDs that the command has named.
	NamedIDs []uint64
	// CommandID is wire.RebuildRequest.CommandId.
	CommandID uint64
	// InactiveIDs are the other silent nodes, which are displaced, or dead and replaced.
	InactiveIDs []uint64
	Router      *router.Router
	Caller      router.Caller
	Runtime     task.Runtime
	Logger      *slog.Logger
	// RetiredIDs include the nodes that have left the address book. An outdated descriptor may still list them.
	RetiredIDs []uint64
	// ListActiveNodes, if not nil, also returns the nodes that have joined since Nodes was set, and omits those that have left.
	ListActiveNodes func() []*wire.Node

	// poll and lagging are from the last Plan.
	poll    *inventoryPoll
	lagging *wire.ReplicaProgress
}

// Plan returns the shards that Execute would create. It changes nothing, and needs no catalog.
// It reports a span without a majority, as a shard or as an error, only once two consecutive polls agree on its replicas.
func (r *Rebuild) Plan(ctx context.Context) (*wire.RebuildResult, error) {
	for {
		current, err := r.pollInventories(ctx)
		if err != nil {
			return nil, err
		}
		shards, lagging, err := current.planShards(r.Nodes[0].Id)
		if len(current.spansWithoutMajority) > 0 {
			if err := r.checkJoinedNodes(current); err != nil {
				return nil, err
			}
		}
		isConfirmed := current.isConfirmedBy(r.poll)
		r.poll = current
		// safeguard: S8-declaration-first
		r.lagging = lagging
		if isConfirmed {
			return &wire.RebuildResult{Shards: shards, Floor: current.floor}, err
		}
		if r.Runtime.Sleep(ctx, retryInterval) != nil {
			return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the replicas of a shard that may lack a majority are still changing")
		}
	}
}

func (r *Rebuild) pollInventories(ctx context.Context) (*inventoryPoll, error) {
	inventories, errs := make([]*wire.ReplicaInventory, len(r.Nodes)), make([]error, len(r.Nodes))
	task.RunParallel(r.Runtime, len(r.Nodes), len(r.Nodes), func(index int) {
		inventories[index], errs[index] = r.fetchInventory(ctx, r.Nodes[index].Id)
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	answers := newInventoryPoll(r.InactiveIDs)
	for index, inventory := range inventories {
		answers.addInventory(r.Nodes[index].Id, inventory)
	}
	return answers, nil
}

// checkDirectory refuses a span that has a majority by a newer descriptor than any node has answered with, unless a log may hold that.
func (r *Rebuild) checkDirectory(ctx context.Context, plan *wire.RebuildResult) error {
	response, err := r.Router.ListShards(ctx)
	for _, route := range response.GetDirectory().GetRoutes() {
		if err := r.checkJoinedMembers(route.Shard); err != nil && len(plan.Shards) > 0 {
			return err
		}
		if r.poll.hasMajority(route.Shard, route.Shard.Span(), nil) && slices.ContainsFunc(plan.Shards, func(shard *wire.RebuiltShard) bool {
			isNewer := route.Shard.Generation > shard.Survivor.GetShard().GetGeneration()
			return isNewer && !shard.Survivor.GetHasLogTail() && shard.Shard.Span().Overlaps(route.Shard.Span())
		}) {
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "shard %d has a majority without the lost nodes", route.Shard.ShardId)
		}
	}
	return err
}

// Prepare has the controller check and complete the shards of the last plan.
func (r *Rebuild) Prepare(ctx context.Context, plan *wire.RebuildResult, shouldAllocateIDs bool) error {
	if err := r.checkDirectory(ctx, plan); err != nil {
		return err
	}
	return r.prepareShards(ctx, plan, shouldAllocateIDs, r.Router.Control)
}

func (r *Rebuild) prepareShards(ctx context.Context, plan *wire.RebuildResult, shouldAllocateIDs bool,
	callController func(context.Context, *wire.ControlRequest) (*wire.ControlResponse, error),
) error {
	var prepared []*wire.RebuiltShard
	// The controller checks an empty plan too.
	for start := 0; start == 0 || start < len(plan.Shards); start += maxPreparedShardCount {
		shards := plan.Shards[start:min(start+maxPreparedShardCount, len(plan.Shards))]
		request := &wire.PrepareRebuildRequest{Shards: shards, LostNodeIds: r.LostIDs, AllocateIds: shouldAllocateIDs}
		response, err := callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_PrepareRebuild{PrepareRebuild: request}})
		if err != nil {
			return err
		}
		prepared = append(prepared, response.RebuiltShards...)
	}
	plan.Shards = prepared
	return nil
}

// Execute requires that all Nodes refuse the lost ones, and that their clocks have passed every ceiling and lease of those.
func (r *Rebuild) Execute(ctx context.Context) (*wire.RebuildResult, error) {
	plan, err := r.commitLogs(ctx)
	if err != nil {
		return nil, err
	}
	if len(plan.Shards) == 0 {
		result := r.addEarlierShards(&wire.RebuildResult{})
		// Other shards do not wait for that snapshot, because one of their replicas may be what blocks it.
		if (len(result.Shards) == 0 || !r.isCommandRecorded()) && r.poll.awaitingSnapshot != nil {
			return nil, newCatchUpError(r.poll.awaitingSnapshot)
		}
		return result, nil
	}
	if err := r.CheckShownPlan(plan); err != nil {
		return nil, err
	}
	if err := r.Prepare(ctx, plan, true); err != nil {
		return nil, err
	}
	for _, shard := range plan.Shards {
		// Clients may know generations that only the lost nodes had. No generation reaches the Unix time in milliseconds.
		shard.Shard.Generation = uint64(hlc.Timestamp(plan.Floor).UnixMilli())
	}
	if err := r.recordAttemptedPlan(ctx, plan); err != nil {
		return nil, err
	}
	for _, step := range planReplacements(plan) {
		for _, shard := range step.Replacement.Shards {
			r.Logger.Warn("rebuilding a shard that has lost its majority", "shard", shard.Shard.ShardId, "former_shard", shard.Survivor.GetShard().GetShardId(),
				"complete_until", shard.Survivor.GetCompleteUntil(), "readable_from", plan.Floor, "tenants", shard.TenantNames)
		}
		if _, err := r.sendStep(ctx, step.Replacement.Shards[0].Shard.Replicas[0].NodeId, step); err != nil {
			return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "some shards may have been replaced: %v", err)
		}
	}
	return r.addEarlierShards(plan), nil
}

// commitLogs makes the survivors apply the writes that they have only logged, which may have been acknowledged.
// It returns a plan once it has got the same one twice, with no log tail left.
func (r *Rebuild) commitLogs(ctx context.Context) (*wire.RebuildResult, error) {
	for previous := (&wire.RebuildResult{}); ; {
		plan, err := r.Plan(ctx)
		if err != nil {
			return nil, err
		}
		if r.lagging != nil {
			return nil, newCatchUpError(r.lagging)
		}
		isFinal := slices.EqualFunc(plan.Shards, previous.Shards, func(a, b *wire.RebuiltShard) bool { return proto.Equal(a, b) })
		for _, shard := range plan.Shards {
			if survivor := shard.Survivor; survivor.GetHasLogTail() {
				isFinal = false
				if _, err := r.sendStep(ctx, survivor.NodeId, &wire.RebuildStep{Survivor: survivor.Shard, CommitLog: true}); err != nil {
					return nil, err
				}
			}
		}
		previous = plan
		if isFinal {
			return plan, nil
		}
		if err := r.Runtime.Sleep(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

func newCatchUpError(member *wire.ReplicaProgress) error {
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d is catching up with shard %d", member.NodeId, member.Shard.ShardId)
}

// fetchInventory starts again from the first page after each failure, unless the node may have stopped permanently, as after its decommission.
// The next attempt then decides whether it needs that node.
func (r *Rebuild) fetchInventory(ctx context.Context, nodeID uint64) (*wire.ReplicaInventory, error) {
	inventory, cursor := &wire.ReplicaInventory{}, &wire.ReplicaCursor{}
	for cursor != nil {
		page, err := r.sendStep(ctx, nodeID, &wire.RebuildStep{Cursor: cursor})
		switch {
		case err == nil:
			inventory.Replicas, inventory.Excluded = append(inventory.Replicas, page.Replicas...), append(inventory.Excluded, page.Excluded...)
			inventory.Floor, inventory.ShownPlan, cursor = max(inventory.Floor, page.Floor), page.ShownPlan, page.NextCursor
			inventory.AttemptedPlan = page.AttemptedPlan
		case r.isNodeActive(nodeID) && r.Runtime.Sleep(ctx, retryInterval) == nil:
			inventory, cursor = &wire.ReplicaInventory{}, &wire.ReplicaCursor{}
		default:
			return nil, err
		}
	}
	return inventory, nil
}

func (r *Rebuild) isNodeActive(nodeID uint64) bool {
	return r.ListActiveNodes == nil || slices.ContainsFunc(r.ListActiveNodes(), func(node *wire.Node) bool { return node.Id == nodeID })
}

// sendStep makes one attempt, because a step may be outdated once it is refused.
func (r *Rebuild) sendStep(ctx context.Context, nodeID uint64, step *wire.RebuildStep) (*wire.ReplicaInventory, error) {
	node := r.Nodes[slices.IndexFunc(r.Nodes, func(node *wire.Node) bool { return node.Id == nodeID })]
	response, err := r.Caller.Call(ctx, node.Address, &wire.Request{
		Operation: wire.Operation_OPERATION_REBUILD_STEP, Value: wire.Marshal(step), TimeoutMs: uint32(stepTimeout.Milliseconds()),
	})
	if err == nil {
		err = response.Err()
	}
	if err != nil {
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d at %s: %v", nodeID, node.Address, err)
	}
	inventory := &wire.ReplicaInventory{}
	return inventory, inventory.UnmarshalVT(response.Value)
}
