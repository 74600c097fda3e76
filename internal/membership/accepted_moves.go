package membership

// The nodes of a cluster of two share no shard, so they exchange no frames and have no witnesses (S4). Each therefore stores
// the first sync of the other's latest run, also at an unchanged address, which another machine may have taken over. That witness
// counts only against a run at another address than the accepted one, so an operator can still restore an older directory there.

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// saveAcceptedMove must precede the change of the address book, after which the sole voters of moved may serve.
func (m *Member) saveAcceptedMove(moved *wire.Announcement) error {
	runs, node := lease.RunHistory(moved.PeerRecord.GetRuns()), moved.Sender
	if len(runs) == 0 {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(m.config.Storage.GetAcceptedMoves()), func(other *wire.AcceptedMove) bool { return other.Node.GetId() == node.Id })
	return m.config.Storage.SaveAcceptedMoves(append(others, &wire.AcceptedMove{Node: node, Witness: runs.MakeStartWitness(keyspace.NodeID(node.Id))}))
}

// queueRun makes verifyMoves store the run of an admitted sender, unless that is stored. It does not block.
func (m *Member) queueRun(admitted *wire.Announcement) {
	if m.isRunUnsaved(admitted) {
		m.pendingRun.Store(admitted)
		m.moveQueued.notify()
	}
}

func (m *Member) isRunUnsaved(admitted *wire.Announcement) bool {
	runs, sender := lease.RunHistory(admitted.PeerRecord.GetRuns()), admitted.Sender
	return len(runs) > 0 && sender.Id != 0 && sender.Id != m.config.Storage.Identity().NodeId && !m.IsReplicated() &&
		!slices.ContainsFunc(m.config.Storage.GetAcceptedMoves(), func(accepted *wire.AcceptedMove) bool {
			return accepted.Node.GetId() == sender.Id && accepted.Witness.GetBootId() == uint64(runs.GetBoot())
		})
}

// savePendingRun stores pendingRun, unless its node has moved since it was queued.
func (m *Member) savePendingRun() error {
	admitted := m.pendingRun.Swap(nil)
	if admitted == nil || !m.isRunUnsaved(admitted) {
		return nil
	}
	if address, _ := m.config.Router.FindAddress(keyspace.NodeID(admitted.Sender.Id)); address != admitted.Sender.Address {
		return nil
	}
	if err := m.saveAcceptedMove(admitted); err != nil {
		return fmt.Errorf("save the run of node %d: %w", admitted.Sender.Id, err)
	}
	return nil
}

// applyAcceptedMoves returns the saved address book with the moves that a crash has kept out of it.
func (m *Member) applyAcceptedMoves(saved []*wire.Node) []*wire.Node {
	nodes := slices.Clone(saved)
	for _, accepted := range m.config.Storage.GetAcceptedMoves() {
		for index, node := range nodes {
			if node.Id == accepted.Node.GetId() && node.StartCount < accepted.Node.StartCount {
				nodes[index] = accepted.Node
			}
		}
	}
	return nodes
}

// addMoveWitnesses returns record, which may be nil, with the witnesses of the accepted moves that are later than its own.
// It adds none for omittedID.
func (m *Member) addMoveWitnesses(record *wire.PeerRecord, omittedID uint64) *wire.PeerRecord {
	for _, accepted := range m.config.Storage.GetAcceptedMoves() {
		if accepted.Node.GetId() == omittedID {
			continue
		}
		if earlier := record.FindWitness(accepted.Node.GetId()); earlier.GetSequence() < accepted.Witness.GetSequence() {
			others := slices.DeleteFunc(slices.Clone(record.GetWitnesses()), func(witness *wire.Witness) bool { return witness == earlier })
			record = &wire.PeerRecord{Runs: record.GetRuns(), Witnesses: append(others, accepted.Witness)}
		}
	}
	return record
}

// CheckOwnHistory asks the known nodes once, and returns an error if one lists this node at another address, with a witness that runs lacks.
func (m *Member) CheckOwnHistory(ctx context.Context, runs []*wire.Run) error {
	identity := m.config.Storage.Identity()
	for _, answer := range m.exchangeWith(ctx, slices.DeleteFunc(collectAddresses(m.ListActiveNodes()), func(address string) bool { return address == m.config.Address })) {
		peer := answer.announcement
		listed := m.findOtherAddress(peer, identity.NodeId)
		if peer.GetClusterId() == identity.ClusterId && listed != "" && isOutdated(identity.NodeId, &wire.PeerRecord{Runs: runs}, peer.PeerRecord) {
			return describeCopy(identity.NodeId, listed)
		}
	}
	return ctx.Err()
}
