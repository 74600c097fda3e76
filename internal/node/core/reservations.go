package core

// While a node holds a declaration, the outcome is open, so the node refuses the named nodes without retiring them. It also tells
// each one that sends it a frame, which then refuses all nodes: those that a rebuild names can be a majority by themselves.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// reservationLifetime is how long a declaration whose coordinator has failed restricts others. It exceeds rebuildTimeout.
	reservationLifetime = time.Minute
	// A named node keeps a declaration for noticeLifetime after the last notice. That spans several of its clock checks, each of which causes one.
	noticeLifetime, noticeInterval = 15 * time.Second, time.Second
)

// reservationTable holds the declarations that are reserved on this node. A reservation is durable before its answer.
type reservationTable struct {
	mutex   sync.Mutex
	entries []reservation
	// published holds the declarations of entries, which are immutable, or nil if there are none.
	published atomic.Pointer[[]*wire.Declaration]
}

type reservation struct {
	declaration *wire.Declaration
	reservedAt  time.Time
}

// updateReservations applies the reservation, the withdrawal and the release of request, and returns the reserved declarations.
func (n *Node) updateReservations(request *wire.InspectionRequest) (declarations []*wire.Declaration) {
	t, self, now := &n.reservations, n.directory.Identity().NodeId, n.config.Runtime.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry reservation) bool {
		held, lifetime := entry.declaration, reservationLifetime
		if slices.Contains(held.LostNodeIds, self) {
			lifetime = noticeLifetime
		}
		// A rebuild on this node needs its reservation until it ends.
		isComplete := (held.RebuildingNodeId == 0 || held.RebuildingNodeId != self) && includesDeclaration(n.directory.GetAbsentNodes(), held)
		return isComplete || held.Id == request.ReleasedId || (!held.IsApproved() && (held.Id == request.WithdrawnId || now.Sub(entry.reservedAt) > lifetime))
	})
	if requested := request.Reservation; requested != nil {
		switch index := t.findEntry(requested.Id); {
		case index < 0 && !requested.IsApproved():
			t.entries = append(t.entries, reservation{requested, now})
		case index >= 0 && !t.entries[index].declaration.IsApproved():
			t.entries[index] = reservation{requested, now}
		}
	}
	for _, entry := range t.entries {
		declarations = append(declarations, entry.declaration)
	}
	if len(declarations) == 0 {
		t.published.Store(nil)
	} else {
		t.published.Store(new(slices.Clone(declarations)))
	}
	return declarations
}

func (t *reservationTable) findEntry(id uint64) int {
	return slices.IndexFunc(t.entries, func(entry reservation) bool { return entry.declaration.Id == id })
}

// includesDeclaration reports whether record has the result of declaration, or has superseded it.
func includesDeclaration(record wire.LossRecord, declaration *wire.Declaration) bool {
	return wire.RankLosses(record).Includes(wire.RankLosses(declaration))
}

// restoreReservations reserves the declarations that an earlier process has stored, for a whole lifetime.
func (n *Node) restoreReservations() {
	for _, declaration := range n.directory.GetReservations() {
		if declaration = declaration.CloneVT(); declaration.RebuildingNodeId == n.directory.Identity().NodeId {
			declaration.RebuildingNodeId = 0 // The rebuild has ended with that process.
		}
		n.reservations.entries = append(n.reservations.entries, reservation{declaration, n.config.Runtime.Now()})
	}
	n.listReservations() // This publishes them before the first frame.
}

func (n *Node) listReservations() []*wire.Declaration {
	return n.updateReservations(&wire.InspectionRequest{})
}

// endOwnReservation releases a coordinator's reservation, which excludes other rebuilds. An approval remains for completeDeclarations.
func (t *reservationTable) endOwnReservation(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch index := t.findEntry(id); {
	case index < 0:
	case t.entries[index].declaration.IsApproved():
		approved := t.entries[index].declaration.CloneVT()
		approved.RebuildingNodeId = 0
		t.entries[index].declaration = approved
	default:
		t.entries = slices.Delete(t.entries, index, index+1)
	}
}

// describePendingDeclarations returns a warning for each approval that its coordinator has not ended in time.
func (n *Node) describePendingDeclarations() (warnings []string) {
	n.reservations.mutex.Lock()
	defer n.reservations.mutex.Unlock()
	for _, entry := range n.reservations.entries {
		if entry.declaration.IsApproved() && n.config.Runtime.Now().Sub(entry.reservedAt) > takeoverDelay {
			warnings = append(warnings, entry.declaration.DescribePending())
		}
	}
	return warnings
}

func isSameDeclaration(first, second *wire.Declaration) bool {
	return first.Id == second.Id && first.IsApproved() == second.IsApproved()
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

// isInspectionDurable reports whether a restart would keep the changes of request.
// The answer to a reservation must also list each loss that the node has accepted before it.
func (n *Node) isInspectionDurable(request *wire.InspectionRequest) bool {
	selectRequested := func(declarations []*wire.Declaration) []*wire.Declaration {
		return slices.DeleteFunc(slices.Clone(declarations), func(other *wire.Declaration) bool {
			return other.Id != request.Reservation.GetId() && other.Id != request.ReleasedId && other.Id != request.WithdrawnId
		})
	}
	return ((len(request.LostNodeIds) == 0 && request.Reservation == nil) || n.membership.AreLossesSaved()) &&
		slices.EqualFunc(selectRequested(n.listReservations()), selectRequested(n.directory.GetReservations()), isSameDeclaration)
}

// admitPeer reports whether no reserved declaration names peer or this node. It does not block.
func (c *incarnation) admitPeer(peer keyspace.NodeID) bool {
	declarations := c.node.reservations.published.Load()
	if declarations == nil {
		return true
	}
	for _, held := range *declarations {
		if slices.Contains(held.LostNodeIds, uint64(c.id)) {
			return false
		}
	}
	for _, held := range *declarations {
		if slices.Contains(held.LostNodeIds, uint64(peer)) {
			c.notifyNamedNode(peer, held)
			return false
		}
	}
	return true
}

// notifyNamedNode reserves held on named, at most once per noticeInterval. It does not block.
func (c *incarnation) notifyNamedNode(named keyspace.NodeID, held *wire.Declaration) {
	address, isKnown := c.node.router.FindAddress(named)
	if !isKnown {
		return
	}
	if _, isRunning := c.notifiedNodes.LoadOrStore(named, nil); isRunning {
		return
	}
	c.tasks.start(func(ctx context.Context) error {
		defer c.notifiedNodes.Delete(named)
		notice := &wire.Declaration{Id: held.Id, LostNodeIds: held.LostNodeIds, ReinstatedNodeIds: held.ReinstatedNodeIds}
		c.node.inspectNode(ctx, &wire.Node{Id: uint64(named), Address: address}, &wire.InspectionRequest{Reservation: notice}, 0)
		return c.node.config.Runtime.Sleep(ctx, noticeInterval)
	})
}
