package membership

// Until a cluster has three nodes, one of them is the only voter of every shard. After a reboot its disk may be a copy from
// before the cluster grew, and no other voter is there to say so (R2). The evidence must thus come from outside the disk:
// from a --join that names no other node, or from the nodes that it names.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// minReplicatedNodeCount is the size from which a cluster gives its shards more than one voter.
const minReplicatedNodeCount = 3

// IsStandalone reports whether the seeds name no node but this one. It takes no lock.
//
// A seed that spells this node's address differently counts as another node until an exchange with it has
// succeeded, which Run tries at once. The result may thus change from false to true, but never back.
func (m *Manager) IsStandalone() bool { return m.isStandalone.Load() }

// ProbeStandalone is IsStandalone after an exchange with every seed.
func (m *Manager) ProbeStandalone(ctx context.Context) bool {
	if !m.IsStandalone() {
		m.exchangeWith(ctx, m.config.Seeds)
	}
	return m.IsStandalone()
}

func (m *Manager) addOwnAddress(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.ownAddresses.add(address)
	m.isStandalone.Store(!slices.ContainsFunc(m.config.Seeds, func(seed string) bool { return !m.ownAddresses.contains(seed) }))
}

// IsUnreplicated reports whether the node's sole voters had no second voter when this process started, because the cluster
// was too small or by ConfirmByAllNodes. Only then may they trust the disk. It takes no lock.
func (m *Manager) IsUnreplicated() bool { return m.IsStandalone() || m.isConfirmedUnreplicated.Load() }

// ProbeReplicated reports whether the cluster has enough nodes for a second voter. It may run a round of exchanges,
// because the address book may be from before the cluster grew.
func (m *Manager) ProbeReplicated(ctx context.Context) bool {
	if !m.isReplicated() {
		m.refreshAddresses(ctx, false)
	}
	return m.isReplicated()
}

// LacksThirdNode returns wire.NodeReport.LacksThirdNode. It takes no lock.
func (m *Manager) LacksThirdNode() bool { return !m.hasSavedThirdNode.Load() }

func (m *Manager) isReplicated() bool { return len(m.listCountedNodes()) >= minReplicatedNodeCount }

// listCountedNodes omits the inactive nodes, which an outdated address book can still list. A lost node may have voted, and counts.
func (m *Manager) listCountedNodes() []*wire.Node {
	self, inactiveIDs := m.config.Storage.Identity().NodeId, m.getInactiveNodes().GetInactiveNodeIds()
	return slices.DeleteFunc(m.config.Router.ListNodes(), func(node *wire.Node) bool { return node.Id != self && containsID(inactiveIDs, node.Id) })
}

// ConfirmUnreplicated returns once IsUnreplicated is true or a third node is known. runs is the history of this node's disk.
// It returns an error if the other node has observed a sync that runs lacks, as from a move of replicas between the two.
func (m *Manager) ConfirmUnreplicated(ctx context.Context, runs []*wire.Run) error {
	for backoff := task.NewBackoff(minPollInterval, maxPollInterval); !m.IsUnreplicated() && !m.isReplicated(); backoff.Double() {
		addresses := collectAddresses(m.listCountedNodes())
		addresses.add(m.config.Seeds...)
		answers := m.exchangeWith(ctx, slices.DeleteFunc(addresses, func(address string) bool { return address == m.config.Address }))
		awaited, err := m.evaluateSizeAnswers(answers, &wire.PeerRecord{Runs: runs})
		switch {
		case m.isReplicated():
			return nil
		case err != nil:
			return err
		case len(awaited) == 0:
			m.isConfirmedUnreplicated.Store(true)
			return nil
		case backoff.Get() == maxPollInterval:
			m.warn("after a reboot, a shard's only replica waits until the cluster's other node answers, or every --join address: "+
				"start that node, or restart this one without --join if this is its newest disk", "silent_addresses", awaited)
		}
		if err := m.config.Runtime.Sleep(ctx, backoff.Get()); err != nil {
			return err
		}
	}
	return nil
}

// ConfirmByAllNodes is for the sole voters of a cluster that is large enough for more, as during its growth or after a rebuild. It makes
// IsUnreplicated true if all other nodes answer, none has observed a sync that runs lacks, and check accepts them.
func (m *Manager) ConfirmByAllNodes(ctx context.Context, runs []*wire.Run, check func([]*wire.Node) error) error {
	identity, nodes := m.config.Storage.Identity(), m.listActivePeers()
	if len(nodes) == 0 {
		m.RequestRefresh()
		return errors.New("no other node is known to be a member")
	}
	var failures []error
	for _, answer := range m.exchangeWith(ctx, collectAddresses(nodes)) {
		switch peer := answer.announcement; {
		case answer.err != nil || peer.ClusterId != identity.ClusterId || !m.mergeAnnouncement(identity.ClusterId, peer) || peer.PeerRecord == nil:
			failures = append(failures, fmt.Errorf("no member answers at %s", answer.address))
		case isOutdated(identity.NodeId, &wire.PeerRecord{Runs: runs}, peer.PeerRecord):
			failures = append(failures, fmt.Errorf("node %d has observed a sync that this disk lacks", peer.Sender.Id))
		}
	}
	if !slices.EqualFunc(nodes, m.listActivePeers(), func(asked, known *wire.Node) bool { return asked.Id == known.Id }) {
		failures = append(failures, errors.New("the answers name further nodes"))
	}
	err := errors.Join(failures...)
	if err == nil {
		err = check(nodes)
	}
	if err == nil {
		m.isConfirmedUnreplicated.Store(true)
	}
	return err
}

// evaluateSizeAnswers learns the nodes in answers, and returns the addresses that may know of further ones. The answer of the
// other member stands for all, because no shard gains a voter until that member has saved a third node.
func (m *Manager) evaluateSizeAnswers(answers []answer, ownRecord *wire.PeerRecord) (awaited []string, err error) {
	identity, hasMemberAnswer := m.config.Storage.Identity(), false
	for _, answer := range answers {
		peer := answer.announcement
		if answer.err == nil && (peer.ClusterId != identity.ClusterId || peer.Sender.Address == m.config.Address) {
			continue
		}
		// The nodes of an answer that is not admitted are not learned, and a member has no observed syncs until its store is open.
		if answer.err != nil || !m.mergeAnnouncement(identity.ClusterId, peer) || (peer.Sender.Id != 0 && peer.PeerRecord == nil) {
			awaited = append(awaited, answer.address)
			continue
		}
		if !slices.ContainsFunc(m.listActivePeers(), func(node *wire.Node) bool { return node.Id == peer.Sender.Id }) {
			continue
		}
		hasMemberAnswer = true
		if isOutdated(identity.NodeId, ownRecord, peer.PeerRecord) {
			err = fmt.Errorf("the data directory is an older copy: it lacks log sequence number %d, which node %d at %s has witnessed; "+
				"restore the newest directory, or empty this one if the other node holds all shards",
				peer.PeerRecord.FindObservedSync(identity.NodeId).Sequence, peer.Sender.Id, peer.Sender.Address)
		}
	}
	if hasMemberAnswer {
		return nil, err
	}
	for _, node := range m.listActivePeers() {
		if !slices.ContainsFunc(answers, func(asked answer) bool { return asked.address == node.Address }) {
			awaited = append(awaited, node.Address)
		}
	}
	return awaited, nil
}
