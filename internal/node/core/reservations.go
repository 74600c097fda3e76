package core

// While a node holds a declaration, the outcome is open, so the node refuses the named nodes without retiring them. It also tells
// each one that sends it a frame, which then refuses all nodes: those that a rebuild names can be a majority by themselves.
// A copy can outlive its declaration, so its holder keeps asking whether that has ended (completeDeclarations).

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
	// reservationLifetime limits an unapproved declaration about which the node can ask no other. It exceeds rebuildTimeout.
	reservationLifetime = time.Minute
	// Any other unapproved one is checked confirmationInterval after its sender has last confirmed it, and expires after confirmedLifetime.
	confirmationInterval, confirmedLifetime = 2 * time.Second, 15 * time.Second
	noticeInterval                          = time.Second
)

// reservationTable holds the declarations that are reserved on this node. A reservation is durable before its answer.
type reservationTable struct {
	mutex   sync.Mutex
	entries []reservation
	// published holds the declarations of entries that refuse their nodes, which are immutable, or nil if there are none.
	published atomic.Pointer[[]*wire.Declaration]
}

type reservation struct {
	declaration *wire.Declaration
	reservedAt  time.Time
}

// needsConfirmation reports whether held lasts on node self only while its sender has it.
func needsConfirmation(held *wire.Declaration, self uint64) bool {
	return !held.IsApproved() && held.CoordinatorId != 0 && held.CoordinatorId != self
}

// updateReservations applies the reservation, the withdrawal and the release of request, and returns the reserved declarations.
func (n *Node) updateReservations(request *wire.InspectionRequest) (declarations []*wire.Declaration) {
	t, self, now := &n.reservations, n.directory.Identity().NodeId, n.config.Runtime.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(entry reservation) bool {
		held, lifetime := entry.declaration, reservationLifetime
		if needsConfirmation(held, self) {
			lifetime = confirmedLifetime
		}
		// An approval belongs to the ID that has stored it, like the replicas.
		if held.IsApproved() && !slices.Contains(held.ApproverIds, self) {
			return true
		}
		// A rebuild on this node needs its reservation until it ends.
		isComplete := (held.RebuildingNodeId == 0 || held.RebuildingNodeId != self) && includesDeclaration(n.directory.GetAbsentNodes(), held)
		return isComplete || held.Id == request.ReleasedId || (!held.IsApproved() && (held.Id == request.WithdrawnId || now.Sub(entry.reservedAt) > lifetime))
	})
	// A lost node can start with an old approval, and send a notice before it learns of its own loss.
	if requested := request.Reservation; requested != nil && !slices.Contains(n.directory.GetAbsentNodes().GetLostNodeIds(), requested.CoordinatorId) {
		switch index := t.findEntry(requested.Id); {
		case index < 0 && !requested.IsApproved():
			t.entries = append(t.entries, reservation{requested, now})
		case index >= 0 && !t.entries[index].declaration.IsApproved():
			t.entries[index] = reservation{requested, now}
		}
	}
	var refusing []*wire.Declaration
	for _, entry := range t.entries {
		if declarations = append(declarations, entry.declaration); entry.declaration.NeedsApproval {
			refusing = append(refusing, entry.declaration)
		}
	}
	if len(refusing) == 0 {
		t.published.Store(nil)
	} else {
		t.published.Store(new(refusing))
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
// It drops those that still need this node's approval: they may have ended long ago, and would stop the named nodes.
func (n *Node) restoreReservations() {
	self := n.directory.Identity().NodeId
	for _, declaration := range n.directory.GetReservations() {
		if declaration.NeedsApproval && !declaration.IsApproved() && !slices.Contains(declaration.LostNodeIds, self) {
			continue
		}
		if declaration = declaration.CloneVT(); declaration.RebuildingNodeId == self {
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

// listOlderReservations returns the declarations that were last reserved, confirmed or approved more than age ago.
func (n *Node) listOlderReservations(age time.Duration) (declarations []*wire.Declaration) {
	n.reservations.mutex.Lock()
	defer n.reservations.mutex.Unlock()
	for _, entry := range n.reservations.entries {
		if n.config.Runtime.Now().Sub(entry.reservedAt) > age {
			declarations = append(declarations, entry.declaration)
		}
	}
	return declarations
}

// listPendingDeclarations returns the approvals that their coordinators have not ended in time.
func (n *Node) listPendingDeclarations() []*wire.Declaration {
	return slices.DeleteFunc(n.listOlderReservations(takeoverDelay), func(held *wire.Declaration) bool { return !held.IsApproved() })
}

// renewReservation restarts the lifetime of a declaration. It does not bring back one that was withdrawn meanwhile.
func (t *reservationTable) renewReservation(held *wire.Declaration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(t.entries, func(entry reservation) bool { return entry.declaration == held }); index >= 0 {
		t.entries[index].reservedAt = now
	}
}

// confirmReservations keeps each unapproved declaration only while its sender has it.
func (n *Node) confirmReservations(ctx context.Context) {
	for _, held := range n.listOlderReservations(confirmationInterval) {
		if !needsConfirmation(held, n.directory.Identity().NodeId) {
			continue
		}
		switch report := n.inspectNodeByID(ctx, held.CoordinatorId, &wire.InspectionRequest{}); {
		case report == nil:
		case includesDeclaration(report, held):
			n.membership.MergeLosses(report)
		case findDeclaration(report.Declarations, held.Id) != nil:
			n.reservations.renewReservation(held, n.config.Runtime.Now())
		default:
			n.updateReservations(&wire.InspectionRequest{WithdrawnId: held.Id})
		}
	}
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
	if _, isRunning := c.notifiedNodes.LoadOrStore(named, nil); isRunning {
		return
	}
	c.tasks.start(func(ctx context.Context) error {
		defer c.notifiedNodes.Delete(named)
		notice := &wire.Declaration{
			Id: held.Id, LostNodeIds: held.LostNodeIds, ReinstatedNodeIds: held.ReinstatedNodeIds, CoordinatorId: uint64(c.id), NeedsApproval: true,
		}
		c.node.inspectNodeByID(ctx, uint64(named), &wire.InspectionRequest{Reservation: notice})
		return c.node.config.Runtime.Sleep(ctx, noticeInterval)
	})
}
