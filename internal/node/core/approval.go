package core

// A recorded loss spreads whenever its holder returns. If only nodes that then fail had it, the others would let their reservations
// expire and rely on the named node again, and lose it at some later moment. So no node records a loss until all nodes that reserved
// it have stored its approval, the coordinator first. An approval does not expire. If the coordinator fails, a holder withdraws the
// reservations that are not approved, and records the loss if there were none. model/declaration.pml checks this.

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// An approver leaves a declaration to its coordinator for takeoverDelay, and to each earlier approver for takeoverSpacing.
const takeoverDelay, takeoverSpacing = storageRetryPeriod, time.Second

// approve runs the third round.
func (d *declaration) approve(ctx context.Context) error {
	if !d.NeedsApproval {
		return nil
	}
	approved := d.CloneVT()
	approved.CoordinatorId = d.node.directory.Identity().NodeId
	for _, report := range d.reports {
		if findDeclaration(report.GetDeclarations(), d.Id) != nil {
			approved.ApproverIds = append(approved.ApproverIds, report.Node.Id)
		}
	}
	return d.node.collectApprovals(ctx, approved, &wire.InspectionRequest{Reservation: approved})
}

func findDeclaration(declarations []*wire.Declaration, id uint64) *wire.Declaration {
	if index := slices.IndexFunc(declarations, func(other *wire.Declaration) bool { return other.Id == id }); index >= 0 {
		return declarations[index]
	}
	return nil
}

// requestApprovals returns the answers by node ID. This node applies request before it asks the others,
// unless it is no approver, as while it joins. It then holds no replica that a check has counted.
func (n *Node) requestApprovals(ctx context.Context, others []*wire.Node, approved *wire.Declaration, request *wire.InspectionRequest) map[uint64]*wire.NodeReport {
	reports := map[uint64]*wire.NodeReport{}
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

// collectApprovals sends request to the approvers, and returns nil if the loss may be recorded. After CODE_UNAVAILABLE it never will be.
func (n *Node) collectApprovals(ctx context.Context, approved *wire.Declaration, request *wire.InspectionRequest) error {
	self := n.directory.Identity().NodeId
	listNodes := func(ids []uint64) []*wire.Node {
		return slices.DeleteFunc(n.router.ListNodes(), func(node *wire.Node) bool { return node.Id == self || !slices.Contains(ids, node.Id) })
	}
	reports := n.requestApprovals(ctx, listNodes(approved.ApproverIds), approved, request)
	var missingIDs []uint64
	hasExpired := false
	for _, id := range approved.ApproverIds {
		if includesDeclaration(reports[id], approved) {
			n.membership.MergeLosses(reports[id])
			return nil
		}
		if held := findDeclaration(reports[id].GetDeclarations(), approved.Id); !held.IsApproved() {
			// A node without any record of the declaration counts as silent, since a rolled-back disk may have lost its approval.
			// safeguard: S3-recorded-release
			missingIDs, hasExpired = append(missingIDs, id), hasExpired || (held == nil && reports[id].GetHasReleasedDeclaration())
		}
	}
	switch {
	case hasExpired:
		release := &wire.InspectionRequest{ReleasedId: approved.Id}
		n.updateReservations(release)
		n.inspectNodes(ctx, listNodes(slices.Concat(approved.ApproverIds, approved.LostNodeIds)), release, 0)
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "a reservation of the declaration has expired")
	// The coordinator has approved first, and releases its approval only after another node's refusal.
	case len(missingIDs) == 0 || (self != approved.CoordinatorId && slices.Equal(missingIDs, []uint64{approved.CoordinatorId})):
		return nil
	}
	return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN,
		"node %d has not confirmed its approval, so the declaration is pending, and nodes %v cannot serve until it ends", missingIDs[0], approved.LostNodeIds)
}

func containsAll(ids, required []uint64) bool {
	return !slices.ContainsFunc(required, func(id uint64) bool { return !slices.Contains(ids, id) })
}

// hasEndedElsewhere asks one random approver. A node that has missed the release would otherwise refuse the named nodes
// until its takeover, which takes minutes in a large cluster.
func (n *Node) hasEndedElsewhere(ctx context.Context, held *wire.Declaration) bool {
	report := n.inspectNodeByID(ctx, held.ApproverIds[n.config.Runtime.Uint64()%uint64(len(held.ApproverIds))], &wire.InspectionRequest{})
	return report != nil && findDeclaration(report.Declarations, held.Id) == nil
}

// completeDeclarations ends each declaration that this node holds, until ctx is done.
func (n *Node) completeDeclarations(ctx context.Context) error {
	runtime, takeoverTimes := n.config.Runtime, map[uint64]time.Time{}
	for runtime.WaitForTick(ctx, takeoverSpacing) == nil {
		n.confirmReservations(ctx)
		for _, held := range n.listReservations() {
			delay := takeoverDelay + time.Duration(slices.Index(held.ApproverIds, n.directory.Identity().NodeId))*takeoverSpacing
			switch takeoverAt, isScheduled := takeoverTimes[held.Id]; {
			case !held.IsApproved() || held.RebuildingNodeId == n.directory.Identity().NodeId:
			case !isScheduled:
				takeoverTimes[held.Id] = runtime.Now().Add(delay)
			case runtime.Now().After(takeoverAt) || n.hasEndedElsewhere(ctx, held):
				delete(takeoverTimes, held.Id)
				if err := n.collectApprovals(ctx, held, &wire.InspectionRequest{WithdrawnId: held.Id}); wire.CodeOf(err) == wire.Code_CODE_OUTCOME_UNKNOWN {
					n.cancelPendingDeclarations(ctx)
				} else if err == nil && len(n.membership.MergeLosses(held)) > 0 {
					(&declaration{Declaration: held, node: n}).announceLost(ctx, "the declaration's coordinator has not completed it")
				}
			}
		}
	}
	return nil
}
