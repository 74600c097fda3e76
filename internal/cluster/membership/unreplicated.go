package membership

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// minReplicatedNodeCount is the size from which a cluster gives its shards more than one voter.
const minReplicatedNodeCount = 3

// IsUnreplicated reports whether the cluster was too small for a second voter when this process started. Only then may
// a sole voter trust its disk: that could otherwise be from before the cluster grew. It takes no lock.
func (m *Member) IsUnreplicated() bool { return m.IsStandalone() || m.isConfirmedSmall.Load() }

// IsFoundSmall is IsUnreplicated without the comparison of this node's history with its peer's witness, which needs an open store.
func (m *Member) IsFoundSmall() bool { return m.IsStandalone() || m.isFoundSmall.Load() }

// IsReplicated reports whether the address book has enough nodes for a second voter.
func (m *Member) IsReplicated() bool {
	return len(m.listCountedNodes()) >= minReplicatedNodeCount
}

// listCountedNodes omits the inactive nodes, which an outdated address book can still list. A lost node may have voted, and counts.
func (m *Member) listCountedNodes() []*wire.Node {
	self, inactiveIDs := m.config.Storage.Identity().NodeId, m.getInactiveNodes().GetInactiveNodeIds()
	return slices.DeleteFunc(m.config.Router.ListNodes(), func(node *wire.Node) bool { return node.Id != self && containsID(inactiveIDs, node.Id) })
}

// confirmClusterSize asks every seed and every known node, until they have all answered or one knows a third node.
func (m *Member) confirmClusterSize(ctx context.Context) error {
	isUndecided := func() bool { return !m.IsUnreplicated() && !m.IsReplicated() }
	for interval := minPollInterval; isUndecided(); interval = min(2*interval, maxPollInterval) {
		nodes, isComplete, isVerified := m.listCountedNodes(), true, true
		addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.config.Seeds, collectAddresses(nodes)))))
		for _, answer := range m.exchangeWith(ctx, addresses) {
			isComplete = isComplete && answer.err == nil
			if answer.err != nil && interval == maxPollInterval {
				m.warn("after a reboot, a shard's only replica waits for every known node and --join address: "+
					"start the node at this address, or remove the address from --join if it is out of use", "address", answer.address)
			}
			if peer := answer.announcement; peer.GetClusterId() != "" {
				// The nodes of an answer that is not admitted are not learned, so it says nothing of the cluster's size.
				isSameCluster, isAdmitted := m.mergeAnnouncement(m.config.Storage.Identity().ClusterId, peer)
				isComplete = isComplete && (isAdmitted || !isSameCluster)
				if isAdmitted && !m.verifyOwnDirectory(peer) {
					isVerified = false
				}
			}
		}
		isSmall := isComplete && slices.EqualFunc(m.listCountedNodes(), nodes, func(a, b *wire.Node) bool { return a.Id == b.Id })
		m.isFoundSmall.Store(isSmall)
		m.isConfirmedSmall.Store(isSmall && isVerified)
		if err := m.config.Runtime.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return m.config.Runtime.NewSignal().Wait(ctx) // Run ends with the first of its loops.
}
