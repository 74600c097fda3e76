package membership

// In a cluster of two, no replica can restore what a rolled-back directory lacks, and the peer keeps state that depends on it:
// moved replicas, descriptors, tenant IDs and tokens. A node therefore exits if its peer has witnessed a sync that it lacks (S10).

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// witnessInterval separates the exchanges that keep the witnesses in a cluster of two current.
const witnessInterval = time.Second

// SoleVoterRollbackHint ends the error of a node whose rolled-back directory has no other replica.
const SoleVoterRollbackHint = "a node that holds the only voter of a shard cannot be repaired from its peers: " +
	"restore the newest directory, or restore a backup into a new cluster"

// CheckOwnHistory asks the seeds and known nodes of a cluster of one or two once, and returns an error if one has a witness that
// runs lacks. The last of runs must be the run that is about to start.
func (m *Member) CheckOwnHistory(ctx context.Context, runs []*wire.Run) error {
	if m.IsReplicated() {
		return nil
	}
	identity, ownRecord, known := m.config.Storage.Identity(), &wire.PeerRecord{Runs: runs}, m.listPeerAddresses()
	addresses := slices.Clone(known)
	addresses.add(m.config.Seeds...)
	for _, answer := range m.exchangeWith(ctx, slices.DeleteFunc(addresses, m.isAdvertisedAddress)) {
		peer := answer.announcement
		if peer.GetClusterId() != identity.ClusterId || !isOutdated(identity.NodeId, ownRecord, peer.PeerRecord) {
			continue
		}
		if listed := m.findOtherAddress(peer, identity.NodeId); listed != "" && known.contains(answer.address) {
			return describeCopy(identity.NodeId, listed)
		}
		// The cluster may have grown. The peer need not be admitted: of two diverged directories, the one that starts later exits.
		m.mergeAnnouncement(identity.ClusterId, peer)
		if err := m.checkPeerWitness(peer, ownRecord); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ProbeReplicated is IsReplicated after a round of exchanges, because the address book may be from before the cluster grew.
func (m *Member) ProbeReplicated(ctx context.Context) bool {
	if !m.IsReplicated() {
		m.refreshAddresses(ctx, false)
	}
	return m.IsReplicated()
}

func (m *Member) isAdvertisedAddress(address string) bool { return address == m.config.Address }

func (m *Member) listPeerAddresses() addressSet {
	return slices.DeleteFunc(collectAddresses(m.ListActiveNodes()), m.isAdvertisedAddress)
}

// hasPeerWitness reports whether the sender of peer is the other node of a cluster of two, and has a witness of this node at its address.
func (m *Member) hasPeerWitness(peer *wire.Announcement) bool {
	self := m.config.Storage.Identity().NodeId
	return peer.PeerRecord.FindWitness(self) != nil && m.findOtherAddress(peer, self) == "" &&
		!m.IsLost(keyspace.NodeID(peer.Sender.Id)) && !m.IsReplicated()
}

// checkPeerWitness returns an error if ownRecord lacks a sync that the other node of a cluster of two has witnessed.
func (m *Member) checkPeerWitness(peer *wire.Announcement, ownRecord *wire.PeerRecord) error {
	self := m.config.Storage.Identity().NodeId
	if !isOutdated(self, ownRecord, peer.PeerRecord) || !m.hasPeerWitness(peer) {
		return nil
	}
	return fmt.Errorf("the data directory is an older copy: it lacks log sequence number %d, which node %d at %s has witnessed; %s",
		peer.PeerRecord.FindWitness(self).Sequence, peer.Sender.Id, peer.Sender.Address, SoleVoterRollbackHint)
}

// verifyOwnDirectory reports whether an admitted response lets this node's sole voters serve. It ends Run if checkPeerWitness fails.
func (m *Member) verifyOwnDirectory(response *wire.Announcement) bool {
	ownRecord := m.config.MakePeerRecord()
	if err := m.checkPeerWitness(response, ownRecord); err != nil {
		m.pendingExit.Store(&err)
		m.moveQueued.notify()
		return false
	}
	return ownRecord != nil || !m.hasPeerWitness(response)
}
