package membership

// The nodes of a cluster of two share no shard, so they exchange no frames and have no witnesses (S4). Each therefore stores
// the first sync of a run whose move it accepts. That witness counts only against a run at another address than the accepted
// one, so an operator can still restore an older directory there.

import (
	"context"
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
			record = &wire.PeerRecord{Runs: record.GetRuns(), Witnesses: append(others, accepted.Witness)}
		}
	}
	return record
}

// CheckOwnHistory asks the known nodes once, and returns an error if one has accepted a move of this node that runs lacks.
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
