package wire

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// IsCurrent reports whether the shard has a current voter on node. r may be nil.
func (r *ShardReplication) IsCurrent(node keyspace.NodeID) bool {
	return slices.Contains(r.GetCurrentNodeIds(), uint64(node))
}

// FindFollowedLeader returns the live leader that the node's replica of shard follows, or 0.
func (n *NodeReplication) FindFollowedLeader(shard keyspace.ShardID) keyspace.NodeID {
	for _, leader := range n.FollowedLeaders {
		if _, isFound := slices.BinarySearch(leader.ShardIds, uint64(shard)); isFound {
			return keyspace.NodeID(leader.NodeId)
		}
	}
	return 0
}

// GetLowestHeadroom returns the lowest ceiling headroom of the shards that the node leads, or fallback if there is none. n may be nil.
func (n *NodeReplication) GetLowestHeadroom(fallback time.Duration) time.Duration {
	lowest := fallback
	for index, led := range n.GetLedShards() {
		if headroom := time.Duration(led.CeilingHeadroomMs) * time.Millisecond; index == 0 || headroom < lowest {
			lowest = headroom
		}
	}
	return lowest
}

// maxReplicationBoundBytes bounds the total size of the start and end keys in an encoded NodeReplication.
const maxReplicationBoundBytes = 1 << 20

// OmitExcessBounds removes the bounds that exceed maxReplicationBoundBytes, and modifies no route in place.
// The controller learns those descriptors from the node's reports instead.
func (n *NodeReplication) OmitExcessBounds() {
	byteCount := 0
	for _, led := range n.LedShards {
		if byteCount += len(led.Route.Shard.StartKey) + len(led.Route.Shard.EndKey); byteCount > maxReplicationBoundBytes {
			led.Route = led.Route.CloneVT()
			led.Route.Shard.StartKey, led.Route.Shard.EndKey = nil, nil
		}
	}
}

// LedShards holds, for each shard, the view of the leader with the highest term.
type LedShards map[keyspace.ShardID]*ShardReplication

// Add merges the shards that one node leads. node may be nil.
func (l LedShards) Add(node *NodeReplication) {
	for _, led := range node.GetLedShards() {
		if descriptor := led.GetRoute().GetShard(); descriptor != nil && led.Route.Term >= l[descriptor.ID()].GetRoute().GetTerm() {
			l[descriptor.ID()] = led
		}
	}
}
