package membership

// The nodes of a cluster of two share no shard, so they exchange no frames and have no witnesses (S4). Each therefore stores
// the other's address, and the last sync that the other has announced from there.

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// saveAcceptedMove must precede the change of the address book, after which the sole voters of moved may serve.
func (m *Member) saveAcceptedMove(moved *wire.Announcement) error {
	witness, node := makeSenderWitness(moved), moved.Sender
	if witness == nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(m.config.Storage.GetAcceptedMoves()), func(other *wire.AcceptedMove) bool { return other.Node.GetId() == node.Id })
	return m.config.Storage.SaveAcceptedMoves(append(others, &wire.AcceptedMove{Node: node, Witness: witness}))
}

// makeSenderWitness returns the last sync of the sender of announcement, or nil if that has no history.
func makeSenderWitness(announcement *wire.Announcement) *wire.Witness {
	runs := lease.RunHistory(announcement.PeerRecord.GetRuns())
	if len(runs) == 0 {
		return nil
	}
	witness := runs.MakeStartWitness(keyspace.NodeID(announcement.Sender.Id))
	witness.Sequence = max(witness.Sequence, announcement.PeerRecord.SyncedSequence)
	return witness
}

// findSavedWitness returns the stored witness of the node with nodeID, or nil.
func (m *Member) findSavedWitness(nodeID uint64) *wire.Witness {
	return m.addMoveWitnesses(nil).FindWitness(nodeID)
}

// queueRun makes verifyMoves store the last sync of an admitted sender, unless that is stored. It does not block.
func (m *Member) queueRun(admitted *wire.Announcement) {
	if m.isRunUnsaved(admitted) {
		m.pendingRun.Store(admitted)
		m.moveQueued.notify()
	}
}

func (m *Member) isRunUnsaved(admitted *wire.Announcement) bool {
	id := admitted.Sender.Id
	saved := m.findSavedWitness(id)
	return id != 0 && id != m.config.Storage.Identity().NodeId && makeSenderWitness(admitted).GetSequence() > saved.GetSequence() &&
		lease.RunHistory(admitted.PeerRecord.GetRuns()).Includes(saved) && !m.IsReplicated()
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
	if err := m.saveAcceptedMove(admitted); errors.Is(err, syscall.ENOSPC) {
		m.warn("the disk has no space for the witness of the other node: retrying at the next exchange", "peer", admitted.Sender.Id)
	} else if err != nil {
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
func (m *Member) addMoveWitnesses(record *wire.PeerRecord) *wire.PeerRecord {
	for _, accepted := range m.config.Storage.GetAcceptedMoves() {
		if earlier := record.FindWitness(accepted.Node.GetId()); earlier.GetSequence() < accepted.Witness.GetSequence() {
			others := slices.DeleteFunc(slices.Clone(record.GetWitnesses()), func(witness *wire.Witness) bool { return witness == earlier })
			record = &wire.PeerRecord{Runs: record.GetRuns(), SyncedSequence: record.GetSyncedSequence(), Witnesses: append(others, accepted.Witness)}
		}
	}
	return record
}
