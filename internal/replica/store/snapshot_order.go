package store

import (
	"bytes"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// Until the right half of a split has committed an entry, only one node may know that the split has committed (S1).
// If that node gave the right half to a member without the left one, and then lost its disk, the third member's
// unsplit replica would overlap it. Each would refuse the other's snapshot, and neither half could elect a leader.
// A member therefore gets the left half first.

// findRequiredNeighbour returns the shard that receiver must hold before it installs state, or 0.
func (d *snapshotSender) findRequiredNeighbour(state *wire.ShardState, receiver keyspace.NodeID) uint64 {
	if consensus.HasAppliedEntry(state) {
		return 0
	}
	if left := d.store.claims.findLeftNeighbour(state.Shard.Span()); left.FindByNode(receiver) != nil {
		return left.ShardId
	}
	return 0
}

// checkRequiredNeighbour accepts a neighbour that was destroyed, because a left half changes only after its right half has committed.
func (r *snapshotReceiver) checkRequiredNeighbour(header *wire.SnapshotHeader) error {
	s, id := r.store, keyspace.ShardID(header.RequiredShardId)
	// safeguard: S1-left-half-first
	if held := s.claims.get(id); id == 0 || (held != nil && !held.isReserved) || s.registry.wasDestroyed(id) {
		return nil
	}
	return fmt.Errorf("shard %d has committed no entry, and this node lacks its left neighbour, shard %d", header.State.Shard.ShardId, id)
}

// findLeftNeighbour returns the descriptor that ends where span starts, or nil.
func (c *claims) findLeftNeighbour(span keyspace.Span) *wire.Descriptor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if start, _ := c.findOverlapping(span); start > 0 && bytes.Equal(c.ordered[start-1].descriptor.EndKey, span.Start) {
		return c.ordered[start-1].descriptor
	}
	return nil
}
