package membership

// A peer that has missed a node's move admits the original directory at the former address, and from then on refuses
// the moved one. The two directories have diverged, and each has observed a sync that the other lacks. The one that has not
// been at the other's address exits (S10). The moved one continues with the peers that have accepted its move.

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxOriginalProbes is how often, moveRetryInterval apart, a moved node may find its original running. That is the time for it to exit.
const maxOriginalProbes = 5

// recordOwnMove must precede the first save of the address book, which has this node's address in its last run.
func (m *Manager) recordOwnMove() error {
	saved := findByToken(m.savedNodes, m.config.Storage.Identity().DiskToken)
	if saved == nil || saved.Address == m.config.Address {
		return nil
	}
	return m.config.Storage.SaveFormerAddress(saved.Address)
}

// checkRefusal returns the error that ends this run as a copy, unless the sender of refusal has only missed its move.
func (m *Manager) checkRefusal(ctx context.Context, refusal *wire.Announcement) error {
	identity := m.config.Storage.Identity()
	listed := m.findOtherAddress(refusal, identity.NodeId)
	if listed == "" {
		return nil
	}
	if slices.Contains(identity.FormerAddresses, listed) && m.isMoveAccepted(ctx, refusal) && m.awaitOriginalExit(ctx, listed) {
		m.warn("a peer has missed this node's move and has run beside its original data directory, so it refuses this node permanently: "+
			"delete the original directory, and empty this one once all other nodes are up", "peer", refusal.Sender.Id, "former_address", listed)
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return describeCopy(identity.NodeId, listed)
}

// isMoveAccepted reports whether a node admits this run at its address, and is itself admitted by the sender of refusal.
// The nodes of a clone may admit each other, but the original cluster admits none of them.
func (m *Manager) isMoveAccepted(ctx context.Context, refusal *wire.Announcement) bool {
	self, ownRecord := m.DescribeSelf(), m.config.MakePeerRecord()
	isListedIn := func(announcement *wire.Announcement, node *wire.Node) bool {
		return slices.ContainsFunc(announcement.GetNodes(), func(listed *wire.Node) bool { return listed.Id == node.Id && listed.Address == node.Address })
	}
	peers := slices.DeleteFunc(m.listActivePeers(), func(node *wire.Node) bool {
		return node.Id == refusal.Sender.Id || !isListedIn(refusal, node)
	})
	for batch := range slices.Chunk(peers, maxObserverCount) {
		answers := make([]*wire.Announcement, len(batch))
		task.RunParallel(m.config.Runtime, len(batch), len(batch), func(index int) {
			answers[index] = m.findRun(ctx, move{keyspace.NodeID(batch[index].Id), batch[index].Address})
		})
		if slices.ContainsFunc(answers, func(peer *wire.Announcement) bool {
			return isListedIn(peer, self) && !isOutdated(self.Id, ownRecord, peer.PeerRecord) && !isOutdated(peer.Sender.Id, peer.PeerRecord, refusal.PeerRecord)
		}) {
			return true
		}
	}
	return false
}

// awaitOriginalExit reports whether no process answers under this node's ID at address, within maxOriginalProbes attempts.
func (m *Manager) awaitOriginalExit(ctx context.Context, address string) bool {
	for range maxOriginalProbes {
		request := m.makeAnnouncement()
		response := m.exchangeOnce(ctx, address, request).announcement
		if response.GetClusterId() != request.ClusterId || response.Sender.Id != request.Sender.Id || response.Sender.Address != address {
			return true
		}
		if m.config.Runtime.Sleep(ctx, moveRetryInterval) != nil {
			break
		}
	}
	return false
}
