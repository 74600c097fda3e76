package rebuild

// A node that joins during an attempt is not polled, so the replicas that move to it appear lost.
// The attempt then fails with CODE_UNAVAILABLE, and the next one includes the node.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// checkJoinedNodes looks for such a node in the address book, and in the descriptors of answers.
func (r *Rebuild) checkJoinedNodes(answers *inventoryPoll) error {
	if r.ListActiveNodes != nil {
		knownIDs := r.listKnownIDs()
		for _, node := range r.ListActiveNodes() {
			if !slices.Contains(knownIDs, node.Id) {
				return newJoinedNodeError(node.Id)
			}
		}
	}
	for _, replica := range answers.replicas {
		if err := r.checkJoinedMembers(replica.Shard); err != nil {
			return err
		}
	}
	return nil
}

// checkJoinedMembers refuses a node ID above all known ones. The catalog assigns IDs in ascending order.
func (r *Rebuild) checkJoinedMembers(shard *wire.Descriptor) error {
	maxKnownID := slices.Max(append(r.listKnownIDs(), r.RetiredIDs...))
	for _, member := range shard.Replicas {
		if member.NodeId > maxKnownID {
			return newJoinedNodeError(member.NodeId)
		}
	}
	return nil
}

func (r *Rebuild) listKnownIDs() []uint64 {
	ids := slices.Concat(r.LostIDs, r.InactiveIDs)
	for _, node := range r.Nodes {
		ids = append(ids, node.Id)
	}
	return ids
}

func newJoinedNodeError(nodeID uint64) error {
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d has joined during the rebuild", nodeID)
}
