package core

// A recorded loss is permanent, and spreads whenever its holder returns. If only nodes that then fail had it, the others would
// let their reservations expire and rely on the named node again, and lose it at some later moment. So no node records a loss
// until all nodes that reserved it have stored its approval, the coordinator first. An approval does not expire. Its holder completes
// the declaration in place of a failed coordinator, or releases it once a reservation has expired, since no node can then record the loss.

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// An approver leaves a declaration to its coordinator for takeoverDelay, and to each earlier approver for takeoverSpacing.
const takeoverDelay, takeoverSpacing = 5 * time.Second, time.Second

func isApproved(declaration *wire.Declaration) bool { return len(declaration.GetApproverIds()) > 0 }

// approve runs the third round.
func (d *declaration) approve(ctx context.Context) error {
	if !d.node.GetVersionGate().IsActive(clusterversion.Guarded) {
		return nil
	}
	approved := d.CloneVT()
	approved.CoordinatorId = d.node.directory.Identity().NodeId
	for _, report := range d.reports {
		if findDeclaration(report.GetDeclarations(), d.Id) != nil {
			approved.ApproverIds = append(approved.ApproverIds, report.Node.Id)
		}
	}
	return d.node.collectApprovals(ctx, approved)
}

func findDeclaration(declarations []*wire.Declaration, id uint64) *wire.Declaration {
	if index := slices.IndexFunc(declarations, func(other *wire.Declaration) bool { return other.Id == id }); index >= 0 {
		return declarations[index]
	}
	return nil
}

// requestApprovals returns the answers by node ID. This node stores its own approval before it asks the others,
// unless it is no approver, as while it joins. It then holds no replica that a check has counted.
func (n *Node) requestApprovals(ctx context.Context, others []*wire.Node, approved *wire.Declaration) map[uint64]*wire.NodeReport {
	request, reports := &wire.InspectionRequest{Reservation: approved}, map[uint64]*wire.NodeReport{}
	if self := n.directory.Identity().NodeId; slices.Contains(approved.ApproverIds, self) {
		storageCtx, cancel := n.config.Runtime.WithTimeout(ctx, storageRetryPeriod)
		defer cancel()
		own, err := n.applyInspection(storageCtx, request)
		if reports[self] = own; err != nil || findDeclaration(own.Declarations, approved.Id) == nil {
			return reports
		}
	}
	for index, report := range n.inspectNodes(ctx, others, request, storageRetryPeriod) {
		reports[others[index].Id] = report
	}
	return reports
}

// collectApprovals returns nil if the loss may be recorded. After CODE_UNAVAILABLE it never will be.
func (n *Node) collectApprovals(ctx context.Context, approved *wire.Declaration) error {
	self, approverIDs := n.directory.Identity().NodeId, n.excludeLostIDs(approved.ApproverIds)
	nodes := slices.DeleteFunc(n.router.ListNodes(), func(node *wire.Node) bool { return node.Id == self || !slices.Contains(approverIDs, node.Id) })
	reports := n.requestApprovals(ctx, nodes, approved)
	var missingIDs []uint64
	hasExpired := false
	for _, id := range approved.ApproverIds {
		if containsAll(reports[id].GetLostNodeIds(), approved.LostNodeIds) {
			return nil
		}
		if held := findDeclaration(reports[id].GetDeclarations(), approved.Id); !isApproved(held) {
			missingIDs, hasExpired = append(missingIDs, id), hasExpired || (reports[id] != nil && held == nil)
		}
	}
	if hasExpired {
		release := &wire.InspectionRequest{ReleasedId: approved.Id}
		n.declarations.update(release, n.config.Runtime.Now())
		n.inspectNodes(ctx, nodes, release, 0)
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "a reservation of the declaration has expired")
	}
	// The coordinator has approved first, and releases its approval only after another node's refusal.
	if self != approved.CoordinatorId && slices.Equal(missingIDs, []uint64{approved.CoordinatorId}) {
		return nil
	}
	// A node that is lost or inactive counts for no other declaration.
	inactiveIDs := n.directory.GetAbsentNodes().GetInactiveNodeIds()
	for _, id := range missingIDs {
		if id == self || (slices.Contains(approverIDs, id) && !slices.Contains(inactiveIDs, id)) {
			return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "node %d has not approved the declaration, which may take effect once it does", id)
		}
	}
	return nil
}

func containsAll(ids, required []uint64) bool {
	return !slices.ContainsFunc(required, func(id uint64) bool { return !slices.Contains(ids, id) })
}

// completeDeclarations ends each declaration that this node has approved, until ctx is done.
func (n *Node) completeDeclarations(ctx context.Context) error {
	runtime, takeoverTimes := n.config.Runtime, map[uint64]time.Time{}
	for runtime.WaitForTick(ctx, takeoverSpacing) == nil {
		for _, held := range n.listReservations() {
			delay := takeoverDelay + time.Duration(slices.Index(held.ApproverIds, n.directory.Identity().NodeId))*takeoverSpacing
			switch takeoverAt, isScheduled := takeoverTimes[held.Id]; {
			// A rebuild on this node needs its reservation until it ends.
			case !isApproved(held) || held.RebuildingNodeId == n.directory.Identity().NodeId:
			case len(n.excludeLostIDs(held.LostNodeIds)) == 0:
				n.declarations.update(&wire.InspectionRequest{ReleasedId: held.Id}, runtime.Now())
			case !isScheduled:
				takeoverTimes[held.Id] = runtime.Now().Add(delay)
			case runtime.Now().After(takeoverAt):
				delete(takeoverTimes, held.Id)
				if n.collectApprovals(ctx, held) == nil {
					(&declaration{node: n}).announceLost(ctx, held.LostNodeIds, "the declaration's coordinator has not completed it")
				}
			}
		}
	}
	return nil
}
