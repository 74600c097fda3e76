package core

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/cluster/membership"
	"github.com/driftproof/driftproof/internal/cluster/rebuild"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// rebuildTimeout is below the longest time for which a client waits for one attempt.
	rebuildTimeout = 50 * time.Second
	// planCheckTimeout bounds the controller's check of a plan. The catalog may be waiting for the lost nodes.
	planCheckTimeout = 5 * time.Second
)

// handleRebuild executes OPERATION_REBUILD.
func (c *incarnation) handleRebuild(encoded *wire.Request) (*wire.RebuildResult, error) {
	n, request := c.node, &wire.RebuildRequest{}
	if request.UnmarshalVT(encoded.Value) != nil || len(request.LostNodeIds) == 0 || len(request.LostNodeIds) > membership.MaxNodeCount {
		return nil, wire.InvalidArgumentf("a rebuild needs 1 to %d node IDs", membership.MaxNodeCount)
	}
	ctx, cancel := n.config.Runtime.WithTimeout(c.tasks.ctx, rebuildTimeout)
	defer cancel()
	d := n.beginDeclaration(ctx, slices.Compact(slices.Sorted(slices.Values(slices.Concat(request.LostNodeIds, n.describeProcess().LostNodeIds)))))
	defer d.end()
	attempt, err := n.newRebuild(d)
	if err != nil {
		return nil, err
	}
	attempt.NamedIDs, attempt.CommandID = slices.Compact(slices.Sorted(slices.Values(request.LostNodeIds))), request.CommandId
	attempt.RetiredIDs, attempt.ListActiveNodes = n.directory.GetAbsentNodes().GetInactiveNodeIds(), n.membership.ListActiveNodes
	plan, err := attempt.Plan(ctx)
	if err != nil {
		return nil, err
	}
	// Without the catalog the plan lacks only the names of the tenants, and Execute repeats the check.
	checkCtx, cancelCheck := n.config.Runtime.WithTimeout(ctx, planCheckTimeout)
	defer cancelCheck()
	if err := attempt.Prepare(checkCtx, plan, false); wire.CodeOf(err) == wire.Code_CODE_CONDITION_FAILED {
		return nil, err
	}
	if !request.AcceptDataLoss {
		d.repeatRound(ctx, &wire.InspectionRequest{})
		if _, err := n.newRebuild(d); err != nil {
			return nil, err
		}
		if err := d.checkHeartbeats(d.reports); err != nil {
			return nil, err
		}
		return rebuild.SummarizePlan(&wire.RebuildResult{Shards: plan.Shards}), attempt.RecordShownPlan(ctx, plan)
	}
	if err := attempt.CheckShownPlan(plan); err != nil {
		return nil, err
	}
	d.RebuildingNodeId = uint64(c.id)
	if err := d.reserve(ctx, func() error {
		latest, err := n.newRebuild(d)
		if err != nil {
			return err
		}
		attempt.Nodes, attempt.InactiveIDs = latest.Nodes, latest.InactiveIDs
		return d.checkRebuildIsAlone()
	}); err != nil {
		return nil, err
	}
	result, err := n.declareAndRebuild(ctx, d, attempt)
	if err == nil {
		return rebuild.SummarizePlan(result), nil
	}
	// The declaration stands, so the refusal of a repeat must not pass for the outcome of the command.
	failure := wire.ErrorResponse(err)
	if failure.Code != wire.Code_CODE_CONDITION_FAILED {
		failure.Code = wire.Code_CODE_OUTCOME_UNKNOWN
	}
	return nil, wire.Errorf(failure.Code, "the named nodes are now declared lost, but the rebuild has not completed: %s", failure.Message)
}

func (n *Node) declareAndRebuild(ctx context.Context, d *declaration, attempt *rebuild.Rebuild) (*wire.RebuildResult, error) {
	if unconfirmed := d.announceLost(ctx, "an operator's rebuild"); len(unconfirmed) > 0 {
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d has not confirmed that it refuses the lost nodes", unconfirmed[0].Id)
	}
	if err := n.config.Runtime.Sleep(ctx, lease.ComputeMaxCeilingLead(n.config.MaxClockSkew)); err != nil {
		return nil, n.describeUnavailable()
	}
	return attempt.Execute(ctx)
}

// newRebuild requires that exactly the lost nodes are silent. Any other one could hold a newer replica, or complete a majority.
func (n *Node) newRebuild(d *declaration) (*rebuild.Rebuild, error) {
	attempt := &rebuild.Rebuild{LostIDs: d.LostNodeIds, Router: n.router, Caller: n.config.Caller, Runtime: n.config.Runtime, Logger: n.config.Logger}
	nodes, active := d.nodes, n.membership.ListActiveNodes()
	hasNode := func(nodes []*wire.Node, id uint64) bool {
		return slices.ContainsFunc(nodes, func(node *wire.Node) bool { return node.Id == id })
	}
	for _, id := range n.excludeLostIDs(d.LostNodeIds) {
		if !hasNode(nodes, id) {
			return nil, wire.InvalidArgumentf("no node has ID %d", id)
		}
	}
	for index, report := range d.reports {
		switch node, isLost := nodes[index], slices.Contains(attempt.LostIDs, nodes[index].Id); {
		case report != nil && isLost:
			return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "node %d is not lost: it answers at %s", node.Id, node.Address)
		case report != nil:
			attempt.Nodes = append(attempt.Nodes, node)
		case !isLost && hasNode(active, node.Id):
			return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
				"node %d at %s does not answer: start it, or name it too if its disk is gone", node.Id, node.Address)
		case !isLost:
			attempt.InactiveIDs = append(attempt.InactiveIDs, node.Id)
		}
	}
	if len(attempt.Nodes) == 0 {
		return nil, n.describeUnavailable()
	}
	return attempt, nil
}

// checkRebuildIsAlone refuses while another rebuild runs, or while a node that this one counts is being declared lost.
// Every coordinator answers, and reserves on itself first, so of two rebuilds at least one sees the other.
func (d *declaration) checkRebuildIsAlone() error {
	for _, report := range d.reports {
		for _, other := range report.GetDeclarations() {
			if other.Id != d.Id && other.RebuildingNodeId == report.Node.Id {
				return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "another rebuild is in progress on node %d", report.Node.Id)
			}
		}
		for _, id := range report.ListDeclaredIDs() {
			if !slices.Contains(d.LostNodeIds, id) && d.hasAnswered(id) {
				return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d is being declared lost by another command", id)
			}
		}
	}
	return nil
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
	case step.AttemptedPlan != nil:
		c.node.attemptedPlan.Store(step.AttemptedPlan)
		return &wire.ReplicaInventory{}, nil
	case step.ShownPlan != nil:
		return &wire.ReplicaInventory{}, c.recordShownPlan(request, step.ShownPlan)
	}
	return c.getInventoryPage(step.Cursor)
}

// recordShownPlan returns once maintainDirectory has saved plan or a later one.
func (c *incarnation) recordShownPlan(request *wire.Request, plan *wire.ShownPlan) error {
	ctx, cancel := c.withRequestTimeout(request)
	defer cancel()
	c.node.shownPlan.Store(plan)
	for c.node.findUnsavedPlan() != nil {
		if c.node.config.Runtime.WaitForTick(ctx, maintenanceInterval) != nil {
			return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d has not saved the plan of the rebuild; check its disk", c.id)
		}
	}
	return nil
}

// findUnsavedPlan returns nil before clusterversion.Guarded, whose data directory has no such record.
func (n *Node) findUnsavedPlan() *wire.ShownPlan {
	if plan := n.shownPlan.Load(); plan != n.directory.GetShownPlan() && clusterversion.Gate(n.directory.GetClusterVersion).IsActive(clusterversion.Guarded) {
		return plan
	}
	return nil
}

func (c *incarnation) getInventoryPage(cursor *wire.ReplicaCursor) (inventory *wire.ReplicaInventory, err error) {
	inventory = &wire.ReplicaInventory{}
	if cursor.IsFirst() {
		if inventory, err = c.store.ListProgress(); err != nil {
			return nil, err
		}
	}
	inventory.Replicas, inventory.NextCursor, err = c.statusPollCache.inventoryPager.SelectPage(cursor, inventory.Replicas, c.node.config.Runtime.Uint64)
	if inventory.NextCursor == nil {
		inventory.ShownPlan, inventory.AttemptedPlan = cmp.Or(c.node.shownPlan.Load(), c.node.directory.GetShownPlan()), c.node.attemptedPlan.Load()
	}
	return inventory, err
}
