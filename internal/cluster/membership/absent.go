package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A node ID is lost once an operator, or the node that has quarantined its data, has declared it so. Records of
// losses merge in any order (wire.LossRanks). They spread by every announcement, which needs no
// catalog, and by the reports to the controller. A node that waits for a peer keeps exchanging, and so learns it.

// IsLost reports whether this node has durably recorded that node is permanently lost. It takes no lock, and does not allocate.
func (m *Manager) IsLost(node keyspace.NodeID) bool {
	return containsID(m.config.Storage.GetAbsentNodes().GetLostNodeIds(), uint64(node))
}

// ListActiveNodes returns the address book in ID order, without the nodes that are lost, displaced at their address,
// or dead and without replicas. It includes this node once it has an ID. The caller must not modify the elements.
func (m *Manager) ListActiveNodes() []*wire.Node {
	self, absent := m.config.Storage.Identity().NodeId, m.config.Storage.GetAbsentNodes()
	return slices.DeleteFunc(m.config.Router.ListNodes(), func(node *wire.Node) bool {
		return node.Id != self &&
			(node.Address == m.config.Address || containsID(absent.GetLostNodeIds(), node.Id) || containsID(absent.GetInactiveNodeIds(), node.Id))
	})
}

// ListClockNodes is ListActiveNodes without the nodes that are being decommissioned and are not among livePeerIDs, which is sorted.
// A dead node and its successor would otherwise both count, and the two nodes that still hold a majority of the shards would be no majority of the nodes.
func (m *Manager) ListClockNodes(livePeerIDs []uint64) []*wire.Node {
	self, leavingIDs := m.config.Storage.Identity().NodeId, m.config.Storage.GetAbsentNodes().GetLeavingNodeIds()
	return slices.DeleteFunc(m.ListActiveNodes(), func(node *wire.Node) bool {
		return node.Id != self && containsID(leavingIDs, node.Id) && !containsID(livePeerIDs, node.Id)
	})
}

func (m *Manager) listActivePeers() []*wire.Node {
	self := m.config.Storage.Identity().NodeId
	return slices.DeleteFunc(m.ListActiveNodes(), func(node *wire.Node) bool { return node.Id == self })
}

// AddLostNodes makes Run store ids as lost and pass them on, whatever their reinstatements. It does not block.
func (m *Manager) AddLostNodes(ids []uint64) {
	m.MergeLosses(&wire.AbsentNodes{LostNodeIds: ids, ReinstatedNodeIds: m.config.Storage.GetAbsentNodes().GetReinstatedNodeIds()})
}

// MergeLosses makes Run store record and pass it on, and returns the lost IDs of record that it has accepted. It does not block.
// It ignores a loss that a reserved declaration would supersede, since that one's coordinator relies on this node not having it.
func (m *Manager) MergeLosses(record wire.LossRecord) (acceptedIDs []uint64) {
	received, reserved := wire.RankLosses(record), wire.LossRanks{}
	if len(received) == 0 {
		return nil
	}
	m.mutex.Lock()
	if m.config.ListReservations != nil {
		reserved = wire.RankLosses(m.config.ListReservations()...)
	}
	for _, id := range record.GetLostNodeIds() {
		if received[id] >= max(reserved[id], m.losses[id]) {
			acceptedIDs = append(acceptedIDs, id)
		} else {
			delete(received, id)
		}
	}
	hasChanged := m.losses.Merge(received)
	m.mutex.Unlock()
	if hasChanged {
		m.absenceChanged.notify()
	}
	return acceptedIDs
}

// AreLossesSaved reports whether all that MergeLosses has accepted is durable.
func (m *Manager) AreLossesSaved() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return wire.RankLosses(m.config.Storage.GetAbsentNodes()).Includes(m.losses)
}

// LearnAbsentNodes takes the controller's record, and keeps references into it. It does not block.
func (m *Manager) LearnAbsentNodes(absent *wire.AbsentNodes) {
	m.AddLostNodes(absent.LostNodeIds)
	m.mutex.Lock()
	// The controller's list holds even if its epoch is lower, as after a rollback of all disks.
	newest := slices.MaxFunc([]*wire.AbsentNodes{absent, m.inactive}, compareAbsenceVersions)
	m.inactive = &wire.AbsentNodes{InactiveNodeIds: absent.InactiveNodeIds, LeavingNodeIds: absent.LeavingNodeIds, Epoch: newest.Epoch, NodeSequence: newest.NodeSequence}
	m.mutex.Unlock()
	m.absenceChanged.notify()
}

// mergeInactiveNodes takes the inactive IDs of a peer's record if that is newer. A node that still counts them
// may be unable to verify its clock, and the catalog may need that node before a controller can tell it.
func (m *Manager) mergeInactiveNodes(absent *wire.AbsentNodes) {
	m.mutex.Lock()
	isNewer := compareAbsenceVersions(absent, m.inactive) > 0
	if isNewer {
		m.inactive = absent
	}
	m.mutex.Unlock()
	if isNewer {
		m.absenceChanged.notify()
	}
}

func (m *Manager) getInactiveNodes() *wire.AbsentNodes {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.inactive
}

// AnnounceAbsentNodes runs one round of exchanges. A decommissioned node calls it before it exits, because the controller may fail before it tells the others.
func (m *Manager) AnnounceAbsentNodes(ctx context.Context) { m.refreshAddresses(ctx, false) }

func compareAbsenceVersions(a, b *wire.AbsentNodes) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetNodeSequence(), b.GetNodeSequence()))
}

// saveAbsentNodes stores each change of the sets, until ctx is done or the disk fails.
func (m *Manager) saveAbsentNodes(ctx context.Context) error {
	for storage := m.config.Storage; ; {
		m.mutex.Lock()
		current := &wire.AbsentNodes{
			ClusterId: storage.Identity().ClusterId, LeavingNodeIds: m.inactive.GetLeavingNodeIds(),
			InactiveNodeIds: m.inactive.GetInactiveNodeIds(), Epoch: m.inactive.GetEpoch(), NodeSequence: m.inactive.GetNodeSequence(),
		}
		current.LostNodeIds, current.ReinstatedNodeIds = m.losses.Encode()
		m.mutex.Unlock()
		addedIDs := slices.DeleteFunc(slices.Clone(current.LostNodeIds), func(id uint64) bool { return m.IsLost(keyspace.NodeID(id)) })
		saved := storage.GetAbsentNodes()
		hasReinstated := len(current.ReinstatedNodeIds) > len(saved.GetReinstatedNodeIds())
		if len(addedIDs) > 0 || hasReinstated || !slices.Equal(current.InactiveNodeIds, saved.GetInactiveNodeIds()) ||
			!slices.Equal(current.LeavingNodeIds, saved.GetLeavingNodeIds()) || compareAbsenceVersions(current, saved) != 0 {
			if err := storage.SaveAbsentNodes(current); err != nil {
				return fmt.Errorf("save the IDs of the absent nodes: %w", err)
			}
		}
		if len(addedIDs) > 0 {
			m.config.Logger.Info("recorded nodes as lost", "lost_node_ids", addedIDs)
			m.RequestRefresh()
		}
		if hasReinstated {
			m.config.Logger.Info("canceled the pending declaration of nodes", "reinstated_node_ids", current.ReinstatedNodeIds)
			m.RequestRefresh()
		}
		if err := m.absenceChanged.wait(ctx, time.Hour); err != nil {
			return err
		}
	}
}

func containsID(sorted []uint64, id uint64) bool {
	_, isFound := slices.BinarySearch(sorted, id)
	return isFound
}
