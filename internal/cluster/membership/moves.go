package membership

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A copy of a data directory has the ID, the disk token and a higher start count than its original, so a record cannot show
// whether a node has moved or has been copied (S10). A node therefore takes no other address for a known ID from any record.
// It asks both addresses itself, and changes its address book only if the process at the new one has the ID, with a history
// that includes this node's observed sync, and no such process remains at the old one. A node without an observed sync needs that of one
// of the ID's peers, at an address that it knows already, because the nodes of a clone would vouch for each other.
// Until then it refuses the new address's frames, reports and lost IDs, so a copy never becomes an observed run beside its original.

const (
	// storePollInterval separates the checks whether the store is open, while a move waits for its observed syncs.
	storePollInterval = 20 * time.Millisecond
	// moveRetryInterval separates two verifications of a move that has failed one.
	moveRetryInterval = time.Second
	// maxObserverCount bounds the nodes whose observed syncs one verification asks for.
	maxObserverCount = 8
)

// move is a claim that the node with id is at address.
type move struct {
	id      keyspace.NodeID
	address string
}

// CheckAddress returns a *wire.Error, and starts a verification, if the address book has another address for id. It does not block.
func (m *Manager) CheckAddress(id keyspace.NodeID, address string) error {
	known, isKnown := m.config.Router.FindAddress(id)
	if !isKnown || known == address {
		return nil
	}
	m.queueMove(move{id, address})
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d is at %s, and its move to %.256s is not verified", id, known, address)
}

func (m *Manager) queueMove(claimed move) {
	if uint64(claimed.id) == m.config.Storage.Identity().NodeId || len(claimed.address) > maxFieldBytes {
		return
	}
	m.mutex.Lock()
	isNew := len(m.pendingMoves) < MaxNodeCount && !slices.Contains(m.pendingMoves, claimed)
	if isNew {
		m.pendingMoves = append(m.pendingMoves, claimed)
	}
	m.mutex.Unlock()
	if isNew {
		m.moveQueued.notify()
	}
}

// verifyMoves runs until ctx is done or a peer has refused this run as a copy.
func (m *Manager) verifyMoves(ctx context.Context) error {
	runtime, failedAt := m.config.Runtime, map[move]time.Time{}
	for timeout := time.Hour; ; {
		if err := m.moveQueued.wait(ctx, timeout); err != nil {
			return err
		}
		if refusal := m.pendingRefusal.Swap(nil); refusal != nil {
			if err := m.checkRefusal(ctx, refusal); err != nil {
				return err
			}
		}
		hasObservedSyncs := m.config.Storage.Identity().NodeId == 0 || m.config.MakePeerRecord() != nil
		maps.DeleteFunc(failedAt, func(_ move, at time.Time) bool { return runtime.Now().Sub(at) >= moveRetryInterval })
		var moves []move
		m.mutex.Lock()
		if timeout = time.Hour; hasObservedSyncs {
			// A move that has just failed stays pending, because its node may not announce itself again.
			isDue := func(claimed move) bool { return failedAt[claimed].IsZero() }
			moves = slices.DeleteFunc(slices.Clone(m.pendingMoves), func(claimed move) bool { return !isDue(claimed) })
			if m.pendingMoves = slices.DeleteFunc(m.pendingMoves, isDue); len(m.pendingMoves) > 0 {
				timeout = moveRetryInterval
			}
		} else if len(m.pendingMoves) > 0 {
			timeout = storePollInterval
		}
		m.mutex.Unlock()
		errs := make([]error, len(moves))
		task.RunParallel(runtime, len(moves), maxConcurrentExchanges, func(index int) { errs[index] = m.verifyMove(ctx, moves[index]) })
		for index, err := range errs {
			if err != nil {
				failedAt[moves[index]] = runtime.Now()
				m.config.Logger.Debug("keeping a node's address", "peer", moves[index].id, "claimed_address", moves[index].address, "error", err)
			}
		}
	}
}

// verifyMove puts claimed into the address book if it is genuine. It returns nil also if it cannot judge yet.
func (m *Manager) verifyMove(ctx context.Context, claimed move) error {
	oldAddress, isKnown := m.config.Router.FindAddress(claimed.id)
	if !isKnown || oldAddress == claimed.address {
		return nil
	}
	moved := m.findRun(ctx, claimed)
	if moved == nil {
		return fmt.Errorf("no admissible run of node %d answers at %s", claimed.id, claimed.address)
	}
	if len(moved.PeerRecord.GetRuns()) == 0 {
		return nil // It announces itself again once its store is open.
	}
	asked := append([]move{{claimed.id, oldAddress}}, m.listObservers(moved)...)
	answers := make([]*wire.Announcement, len(asked))
	task.RunParallel(m.config.Runtime, len(asked), len(asked), func(index int) { answers[index] = m.findRun(ctx, asked[index]) })
	if answers[0] != nil {
		m.warn("two processes have one node ID: stop the one that runs on a copy of the data directory",
			"peer", claimed.id, "address", oldAddress, "ignored_address", claimed.address)
		return fmt.Errorf("node %d still answers at %s", claimed.id, oldAddress)
	}
	for _, peer := range answers[1:] {
		if isOutdated(moved.Sender.Id, moved.PeerRecord, peer.GetPeerRecord()) {
			return fmt.Errorf("node %d has witnessed a sync of node %d that the run at %s lacks", peer.Sender.Id, claimed.id, claimed.address)
		}
	}
	hasObservedSync := func(peer *wire.Announcement) bool {
		return peer.GetPeerRecord().FindObservedSync(moved.Sender.Id) != nil
	}
	if len(asked) > 1 && !slices.ContainsFunc(answers, hasObservedSync) && !m.isNamedBySeed(ctx, claimed) {
		m.warn("keeping a node's address until one of its peers answers: if all of them have moved, name a new address in --join",
			"peer", claimed.id, "address", oldAddress, "claimed_address", claimed.address)
		m.queueMove(claimed)
		return fmt.Errorf("no node with a witness of node %d answers", claimed.id)
	}
	m.config.Router.PutNode(moved.Sender)
	m.config.Logger.Info("a node has moved", "peer", claimed.id, "address", claimed.address, "old_address", oldAddress)
	m.RequestRefresh()
	return nil
}

// isNamedBySeed reports whether the operator vouches for claimed: a --join address, in any spelling, reaches that process.
func (m *Manager) isNamedBySeed(ctx context.Context, claimed move) bool {
	return slices.ContainsFunc(m.exchangeWith(ctx, m.config.Seeds), func(seed answer) bool {
		return seed.announcement.GetSender().GetAddress() == claimed.address
	})
}

// listObservers returns other nodes that have exchanged frames with the sender of moved, or nothing if this node has an observed sync of it.
func (m *Manager) listObservers(moved *wire.Announcement) (peers []move) {
	if m.config.MakePeerRecord().FindObservedSync(moved.Sender.Id) != nil {
		return nil
	}
	for _, node := range m.listActivePeers() {
		if len(peers) < maxObserverCount && node.Id != moved.Sender.Id && moved.PeerRecord.FindObservedSync(node.Id) != nil {
			peers = append(peers, move{keyspace.NodeID(node.Id), node.Address})
		}
	}
	return peers
}

// findRun returns the announcement of the process that advertises expected's ID and address, unless it is silent or outdated.
func (m *Manager) findRun(ctx context.Context, expected move) *wire.Announcement {
	request := m.makeAnnouncement()
	response := m.exchangeOnce(ctx, expected.address, request).announcement
	if response.GetClusterId() != request.ClusterId || (move{keyspace.NodeID(response.Sender.Id), response.Sender.Address}) != expected ||
		isOutdated(response.Sender.Id, response.PeerRecord, request.PeerRecord) {
		return nil
	}
	return response
}

// isOutdated reports whether the history in record, which is of the node with nodeID, lacks the sync that observerRecord has seen (S4).
func isOutdated(nodeID uint64, record, observerRecord *wire.PeerRecord) bool {
	return !lease.RunHistory(record.GetRuns()).Includes(observerRecord.FindObservedSync(nodeID))
}

// admitAnnouncement reports whether the sender is the run that this node knows under its ID, and knows this one likewise.
func (m *Manager) admitAnnouncement(announcement *wire.Announcement) bool {
	sender, self, ownRecord := announcement.Sender, m.config.Storage.Identity().NodeId, m.config.MakePeerRecord()
	if isOutdated(sender.Id, announcement.PeerRecord, ownRecord) {
		// Its observed syncs may be of other copies, so they are no evidence against this run.
		m.warn("refusing a node whose data directory is an outdated copy", "peer", sender.Id, "address", sender.Address)
		return false
	}
	if m.CheckAddress(keyspace.NodeID(sender.Id), sender.Address) != nil {
		return false
	}
	listed := m.findOtherAddress(announcement, self)
	// A node that has joined a clone has an unknown ID here, and has observed the clone's runs.
	if _, isKnown := m.config.Router.FindAddress(keyspace.NodeID(sender.Id)); isKnown && listed != "" && isOutdated(self, ownRecord, announcement.PeerRecord) {
		m.pendingRefusal.CompareAndSwap(nil, announcement)
		m.moveQueued.notify()
	}
	return listed == ""
}

// findOtherAddress returns the address that announcement lists for nodeID, or "" if that is this process's or there is none.
func (m *Manager) findOtherAddress(announcement *wire.Announcement, nodeID uint64) string {
	for _, node := range announcement.GetNodes() {
		if node.Id == nodeID && node.Address != m.config.Address {
			return node.Address
		}
	}
	return ""
}

// CheckOwnAddress asks the known nodes, and returns an error if one lists nodeID at another address than this process's, or another
// process answers under nodeID. The node may be running, so this process must neither replace it nor declare it lost.
func (m *Manager) CheckOwnAddress(ctx context.Context, nodeID uint64) error {
	identity, addresses := m.config.Storage.Identity(), collectAddresses(m.ListActiveNodes())
	addresses.add(append(slices.Clip(m.config.Seeds), m.config.Address)...)
	for _, answer := range m.exchangeWith(ctx, addresses) {
		peer := answer.announcement
		if peer.GetClusterId() != identity.ClusterId {
			continue
		}
		if listed := m.findOtherAddress(peer, nodeID); listed != "" {
			return describeCopy(nodeID, listed)
		}
		if peer.Sender.Id == nodeID && peer.Sender.StartCount != identity.StartCount {
			return describeCopy(nodeID, peer.Sender.Address)
		}
	}
	return ctx.Err()
}

func describeCopy(nodeID uint64, address string) error {
	return fmt.Errorf("the data directory is an outdated copy of node %d, which the cluster knows at %s: "+
		"to join as a new node, empty the directory; to run a clone, block its traffic to the original cluster", nodeID, address)
}
