package core

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/membership"
	"github.com/driftproof/driftproof/internal/rebuild"
	"github.com/driftproof/driftproof/internal/wire"
)

// rebuildTimeout is below the longest time for which a client waits for one attempt.
const rebuildTimeout = 50 * time.Second

// handleRebuild executes OPERATION_REBUILD.
func (c *incarnation) handleRebuild(encoded *wire.Request) (*wire.RebuildResult, error) {
	n, request := c.node, &wire.RebuildRequest{}
	if request.UnmarshalVT(encoded.Value) != nil || len(request.LostNodeIds) == 0 || len(request.LostNodeIds) > membership.MaxNodeCount {
		return nil, wire.InvalidArgumentf("a rebuild needs 1 to %d node IDs", membership.MaxNodeCount)
	}
	ctx, cancel := n.config.Runtime.WithTimeout(c.tasks.ctx, rebuildTimeout)
	defer cancel()
	attempt, err := n.newRebuild(ctx, request.LostNodeIds)
	if err != nil {
		return nil, err
	}
	plan, err := attempt.Plan(ctx)
	if err != nil {
		return nil, err
	}
	if !request.AcceptDataLoss {
		// The catalog may be waiting for the lost nodes. The plan then lacks only the names of the tenants.
		if err := attempt.Prepare(ctx, plan, false); wire.CodeOf(err) == wire.Code_CODE_CONDITION_FAILED {
			return nil, err
		}
		return &wire.RebuildResult{Shards: plan.Shards}, nil
	}
	if unconfirmed := n.announceLost(ctx, attempt.LostIDs, "an operator's rebuild"); len(unconfirmed) > 0 {
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d has not confirmed that it refuses the lost nodes", unconfirmed[0].Id)
	}
	if err := n.config.Runtime.Sleep(ctx, lease.ComputeMaxCeilingLead(n.config.MaxClockSkew)); err != nil {
		return nil, n.describeUnavailable()
	}
	return attempt.Execute(ctx)
}

// newRebuild requires that exactly the lost nodes are silent. Any other one could hold a newer replica, or complete a majority.
func (n *Node) newRebuild(ctx context.Context, lostIDs []uint64) (*rebuild.Rebuild, error) {
	attempt := &rebuild.Rebuild{Router: n.router, Caller: n.config.Caller, Runtime: n.config.Runtime, Logger: n.config.Logger}
	attempt.LostIDs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(lostIDs, n.describeProcess().LostNodeIds))))
	nodes, active := n.router.ListNodes(), n.member.ListActiveNodes()
	hasNode := func(nodes []*wire.Node, id uint64) bool {
		return slices.ContainsFunc(nodes, func(node *wire.Node) bool { return node.Id == id })
	}
	for _, id := range n.excludeLostIDs(lostIDs) {
		if !hasNode(nodes, id) {
			return nil, wire.InvalidArgumentf("no node has ID %d", id)
		}
	}
	for index, report := range n.inspectNodes(ctx, nodes, nil) {
		switch node, isLost := nodes[index], slices.Contains(attempt.LostIDs, nodes[index].Id); {
		case report != nil && isLost:
			return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "node %d is not lost: it answers at %s", node.Id, node.Address)
		case report != nil:
			attempt.Nodes = append(attempt.Nodes, node)
		case !isLost && hasNode(active, node.Id):
			return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
				"node %d at %s does not answer: start it, or name it too if its disk is gone", node.Id, node.Address)
		}
	}
	if len(attempt.Nodes) == 0 {
		return nil, n.describeUnavailable()
	}
	return attempt, nil
}

// handleRebuildStep executes OPERATION_REBUILD_STEP.
func (c *incarnation) handleRebuildStep(request *wire.Request) (*wire.ReplicaInventory, error) {
	step := &wire.RebuildStep{}
	switch err := step.UnmarshalVT(request.Value); {
	case err != nil:
		return nil, wire.InvalidArgumentf("decoding the step: %v", err)
	case step.CommitLog && step.Survivor != nil:
		return &wire.ReplicaInventory{}, c.store.CommitLog(step.Survivor)
	case len(step.Replacement.GetShards()) > 0:
		return &wire.ReplicaInventory{}, c.store.ReplaceSurvivor(step.Survivor, step.Replacement)
	}
	return c.store.ListProgress()
}
