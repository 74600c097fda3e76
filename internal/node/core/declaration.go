package core

// A declaration of lost nodes has four rounds (S3). The first finds the silent nodes. The second reserves the declaration on those that
// answer, and repeats the checks. The third approves it (approval.go), and the fourth announces it. Two declarations that both
// need a majority of one shard meet on some node in their second rounds, and the later one does not count the earlier one's nodes.

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// declaration is the coordinator's state of one attempt.
type declaration struct {
	*wire.Declaration
	node *Node
	// nodes is the address book. reports holds each node's answer in the last round, or nil.
	nodes   []*wire.Node
	reports []*wire.NodeReport
	// pendingIDs are named by declarations that other nodes have approved. If isReinstating, this one cancels those (reinstatement.go).
	pendingIDs    []uint64
	isReinstating bool
}

// beginDeclaration runs the first round, which changes nothing. The caller must call end.
func (n *Node) beginDeclaration(ctx context.Context, ids []uint64) *declaration {
	nodes := n.router.ListNodes()
	d := &declaration{
		Declaration: &wire.Declaration{Id: n.config.Runtime.Uint64(), LostNodeIds: ids}, node: n,
		nodes: nodes, reports: n.inspectNodes(ctx, nodes, &wire.InspectionRequest{}, silenceRetryPeriod),
	}
	d.NeedsApproval = n.GetVersionGate().IsActive(clusterversion.Guarded)
	if current := n.current.Load(); current != nil && d.NeedsApproval {
		d.CoordinatorId = uint64(current.id)
	}
	d.rankLosses()
	d.removeSupersededIDs()
	return d
}

// repeatRound sends request to all nodes. Those that were silent get one attempt.
func (d *declaration) repeatRound(ctx context.Context, request *wire.InspectionRequest) {
	task.RunParallel(d.node.config.Runtime, len(d.nodes), len(d.nodes), func(index int) {
		retryPeriod := inspectionRetryPeriod
		if d.reports[index] == nil {
			retryPeriod = 0
		} else if request.Reservation != nil {
			retryPeriod = storageRetryPeriod
		}
		d.reports[index] = d.node.inspectNode(ctx, d.nodes[index], request, retryPeriod)
	})
	d.removeSupersededIDs()
}

// reserve runs the second round, then check, and then the third round, and records the result on this node.
// After an error other than CODE_OUTCOME_UNKNOWN nothing is reserved.
func (d *declaration) reserve(ctx context.Context, check func() error) error {
	n, runtime := d.node, d.node.config.Runtime
	// A reservation would stop a live node, and hide its heartbeats. The first round's answers may precede the node's failure.
	answering := slices.DeleteFunc(slices.Clone(d.nodes), func(node *wire.Node) bool { return !d.hasAnswered(node.Id) })
	if err := d.checkHeartbeats(n.inspectNodes(ctx, answering, &wire.InspectionRequest{}, 0)); err != nil {
		return err
	}
	request, startedAt := &wire.InspectionRequest{Reservation: d.Declaration}, runtime.Now()
	n.updateReservations(request)
	d.repeatRound(ctx, request)
	err := cmp.Or(d.checkReinstatements(), check(), d.checkHeartbeats(d.reports))
	// A canceled round reports live nodes as silent, and a pause of this process may outlast the reservations.
	if ctx.Err() != nil || runtime.Now().Sub(startedAt) > reservationLifetime/2 {
		err = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node at %s was interrupted while it asked the other nodes", n.config.Address)
	}
	if err != nil {
		d.repeatRound(ctx, &wire.InspectionRequest{ReleasedId: d.Id})
		return err
	}
	if err := d.approve(ctx); err != nil {
		return err
	}
	if len(n.membership.MergeLosses(d)) < len(d.LostNodeIds) {
		return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "another command is canceling the declaration of nodes %v", d.LostNodeIds)
	}
	return nil
}

func (d *declaration) hasAnswered(id uint64) bool {
	return slices.ContainsFunc(d.reports, func(report *wire.NodeReport) bool { return report.GetNode().GetId() == id })
}

// checkHeartbeats refuses a node that runs although the coordinator cannot reach it, or has its former address.
func (d *declaration) checkHeartbeats(reports []*wire.NodeReport) error {
	ids := d.node.excludeLostIDs(d.LostNodeIds)
	for _, report := range reports {
		for _, id := range report.GetLivePeerIds() {
			if slices.Contains(ids, id) {
				return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "node %d is not lost: node %d receives its heartbeats", id, report.Node.Id)
			}
		}
	}
	return nil
}

func (d *declaration) end() { d.node.reservations.endOwnReservation(d.Id) }
