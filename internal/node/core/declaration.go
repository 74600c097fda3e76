package core

// A declaration of lost nodes has four rounds (S3). The first finds the silent nodes. The second reserves the declaration on those that
// answer, and repeats the checks. The third approves it (approval.go), and the fourth announces it. Two declarations that both
// need a majority of one shard meet on some node in their second rounds, and the later one does not count the earlier one's nodes.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// reservationLifetime is how long a declaration whose coordinator has failed restricts others. It exceeds rebuildTimeout.
const reservationLifetime = time.Minute

// declarationTable holds the declarations that are reserved on this node. A reservation is durable before its answer.
type declarationTable struct {
	mutex        sync.Mutex
	reservations []reservation
}

type reservation struct {
	declaration *wire.Declaration
	expiresAt   time.Time
	// isRestored means that the checks predate this process by an unknown time, in which the named nodes may have returned.
	isRestored bool
}

// update applies the reservation and the release of request, and returns the reserved declarations.
func (t *declarationTable) update(request *wire.InspectionRequest, now time.Time) (declarations []*wire.Declaration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reservations = slices.DeleteFunc(t.reservations, func(other reservation) bool {
		return (now.After(other.expiresAt) && !isApproved(other.declaration)) || other.declaration.Id == request.ReleasedId
	})
	if requested := request.Reservation; requested != nil {
		switch index := slices.IndexFunc(t.reservations, func(other reservation) bool { return other.declaration.Id == requested.Id }); {
		case index < 0 && !isApproved(requested):
			t.reservations = append(t.reservations, reservation{declaration: requested, expiresAt: now.Add(reservationLifetime)})
		case index < 0 || !isApproved(requested) || isApproved(t.reservations[index].declaration):
		case t.reservations[index].isRestored: // As after an expiry, this ends the declaration.
			t.reservations = slices.Delete(t.reservations, index, index+1)
		default:
			t.reservations[index].declaration = requested
		}
	}
	for _, reserved := range t.reservations {
		declarations = append(declarations, reserved.declaration)
	}
	return declarations
}

// restore reserves the declarations that an earlier process has stored, for a whole lifetime.
func (t *declarationTable) restore(stored []*wire.Declaration, self uint64, now time.Time) {
	for _, declaration := range stored {
		if declaration = declaration.CloneVT(); declaration.RebuildingNodeId == self {
			declaration.RebuildingNodeId = 0 // The rebuild has ended with that process.
		}
		t.reservations = append(t.reservations, reservation{declaration: declaration, expiresAt: now.Add(reservationLifetime), isRestored: true})
	}
}

func (n *Node) listReservations() []*wire.Declaration {
	return n.declarations.update(&wire.InspectionRequest{}, n.config.Runtime.Now())
}

func isSameDeclaration(first, second *wire.Declaration) bool {
	return first.Id == second.Id && isApproved(first) == isApproved(second)
}

// saveReservations stores the reserved declarations if they have changed. One task at a time may call it.
func (n *Node) saveReservations() error {
	reserved := n.listReservations()
	if slices.EqualFunc(reserved, n.directory.GetReservations(), isSameDeclaration) {
		return nil
	}
	if err := n.directory.SaveReservations(reserved); err != nil {
		return fmt.Errorf("save the reserved declarations: %w", err)
	}
	return nil
}

// isInspectionDurable reports whether a restart would keep the lost IDs, the reservation and the release of request.
func (n *Node) isInspectionDurable(request *wire.InspectionRequest) bool {
	selectRequested := func(declarations []*wire.Declaration) []*wire.Declaration {
		return slices.DeleteFunc(slices.Clone(declarations), func(other *wire.Declaration) bool {
			return other.Id != request.Reservation.GetId() && other.Id != request.ReleasedId
		})
	}
	return len(n.excludeLostIDs(request.LostNodeIds)) == 0 &&
		slices.EqualFunc(selectRequested(n.listReservations()), selectRequested(n.directory.GetReservations()), isSameDeclaration)
}

// declaration is the coordinator's state of one attempt.
type declaration struct {
	*wire.Declaration
	node *Node
	// nodes is the address book. reports holds each node's answer in the last round, or nil.
	nodes   []*wire.Node
	reports []*wire.NodeReport
}

// beginDeclaration runs the first round, which changes nothing. The caller must call end.
func (n *Node) beginDeclaration(ctx context.Context, ids []uint64) *declaration {
	nodes := n.router.ListNodes()
	return &declaration{
		Declaration: &wire.Declaration{Id: n.config.Runtime.Uint64(), LostNodeIds: ids}, node: n,
		nodes: nodes, reports: n.inspectNodes(ctx, nodes, &wire.InspectionRequest{}, silenceRetryPeriod),
	}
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
}

// reserve runs the second round, then check, and then the third round. After an error other than CODE_OUTCOME_UNKNOWN nothing is reserved.
func (d *declaration) reserve(ctx context.Context, check func() error) error {
	n, runtime := d.node, d.node.config.Runtime
	request, startedAt := &wire.InspectionRequest{Reservation: d.Declaration}, runtime.Now()
	n.declarations.update(request, startedAt)
	d.repeatRound(ctx, request)
	err := check()
	if err == nil {
		err = d.checkHeartbeats()
	}
	// A canceled round reports live nodes as silent, and a pause of this process may outlast the reservations.
	if ctx.Err() != nil || runtime.Now().Sub(startedAt) > reservationLifetime/2 {
		err = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node at %s was interrupted while it asked the other nodes", n.config.Address)
	}
	if err != nil {
		d.repeatRound(ctx, &wire.InspectionRequest{ReleasedId: d.Id})
		return err
	}
	return d.approve(ctx)
}

// checkHeartbeats refuses a node that runs although the coordinator cannot reach it, or has its former address.
func (d *declaration) checkHeartbeats() error {
	ids := d.node.excludeLostIDs(d.LostNodeIds)
	for _, report := range d.reports {
		for _, id := range report.GetLivePeerIds() {
			if slices.Contains(ids, id) {
				return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "node %d is not lost: node %d receives its heartbeats", id, report.Node.Id)
			}
		}
	}
	return nil
}

// end releases the coordinator's own reservation, which excludes other rebuilds. An approval remains for completeDeclarations.
func (d *declaration) end() {
	table := &d.node.declarations
	table.mutex.Lock()
	defer table.mutex.Unlock()
	switch index := slices.IndexFunc(table.reservations, func(other reservation) bool { return other.declaration.Id == d.Id }); {
	case index < 0:
	case isApproved(table.reservations[index].declaration):
		approved := table.reservations[index].declaration.CloneVT()
		approved.RebuildingNodeId = 0
		table.reservations[index].declaration = approved
	default:
		table.reservations = slices.Delete(table.reservations, index, index+1)
	}
}
