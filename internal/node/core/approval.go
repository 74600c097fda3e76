package core

// A recorded loss is permanent, and spreads whenever its holder returns. If only nodes that then fail had it, the others would
// let their reservations expire and rely on the named node again, and lose it at some later moment. So no node records a loss
// until most of the nodes that reserved it have stored its approval. An approval does not expire. Its holder completes the
// declaration in place of a failed coordinator, or releases it once so many reservations have expired that no node can have recorded it.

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
	for _, report := range d.reports {
		if report != nil && report.Node.Id != d.node.directory.Identity().NodeId {
			approved.ApproverIds = append(approved.ApproverIds, report.Node.Id)
		}
	}
	return d.node.collectApprovals(ctx, approved)
}

// collectApprovals returns nil if the loss may be recorded. After CODE_UNAVAILABLE it never will be.
func (n *Node) collectApprovals(ctx context.Context, approved *wire.Declaration) error {
	approverIDs := n.excludeLostIDs(approved.ApproverIds)
	nodes := slices.DeleteFunc(n.router.ListNodes(), func(node *wire.Node) bool { return !slices.Contains(approverIDs, node.Id) })
	// The coordinator has approved, and a node that is lost or has left the cluster never will.
	majority, approvalCount, possibleCount := (len(approved.ApproverIds)+1)/2+1, 1, len(nodes)+1
	for _, report := range n.inspectNodes(ctx, nodes, &wire.InspectionRequest{Reservation: approved}, storageRetryPeriod) {
		switch {
		case report == nil:
		case containsAll(report.LostNodeIds, approved.LostNodeIds):
			return nil
		case slices.ContainsFunc(report.Declarations, func(held *wire.Declaration) bool { return isSameDeclaration(held, approved) }):
			approvalCount++
		default:
			possibleCount--
		}
	}
	switch {
	case approvalCount >= majority:
		return nil
	case possibleCount < majority:
		n.inspectNodes(ctx, nodes, &wire.InspectionRequest{ReleasedId: approved.Id}, 0)
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the declaration's reservations have expired on the other nodes")
	}
	return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN,
		"only %d of the %d nodes that are needed have approved the declaration, which may take effect once more of them answer", approvalCount, majority)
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
			case !isApproved(held):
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
