package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// NodeMode is an operator's instruction for one node.
type NodeMode int

const (
	// NodeActive is the default. Setting it ends a drain, or cancels a decommission that is not complete.
	NodeActive = NodeMode(wire.NodeMode_NODE_MODE_ACTIVE)
	// NodeDrained moves all leaderships off the node, until it restarts.
	NodeDrained = NodeMode(wire.NodeMode_NODE_MODE_DRAINED)
	// NodeDecommissioned moves all replicas off the node. Its ID is then retired, and its process exits.
	NodeDecommissioned = NodeMode(wire.NodeMode_NODE_MODE_DECOMMISSIONED)
)

// NodeProgress is how far a node is from its mode.
type NodeProgress struct {
	Mode                      NodeMode
	LeaderCount, ReplicaCount int
	IsComplete                bool
	// Blocker says why the mode cannot be completed at present, or is empty.
	Blocker string
	// WaitCause explains a wait that ends by itself, or is empty.
	WaitCause string
}

// SetNodeMode stores the mode and returns at once. The cluster then works toward it.
func (c *Client) SetNodeMode(ctx context.Context, nodeID uint64, mode NodeMode) (NodeProgress, error) {
	progress, err := c.session.SetNodeMode(ctx, keyspace.NodeID(nodeID), wire.NodeMode(mode).Enum())
	return convertProgress(progress), wrapError(ctx, err)
}

// GetNodeProgress returns the node's mode and its progress toward it.
func (c *Client) GetNodeProgress(ctx context.Context, nodeID uint64) (NodeProgress, error) {
	progress, err := c.session.SetNodeMode(ctx, keyspace.NodeID(nodeID), nil)
	return convertProgress(progress), wrapError(ctx, err)
}

func convertProgress(progress *wire.NodeProgress) NodeProgress {
	return NodeProgress{
		Mode: NodeMode(progress.GetMode()), LeaderCount: int(progress.GetLeaderCount()), ReplicaCount: int(progress.GetReplicaCount()),
		IsComplete: progress.GetComplete(), Blocker: progress.GetBlocker(), WaitCause: progress.GetWaitCause(),
	}
}

// Shard is the controller's view of one shard.
type Shard struct {
	ID uint64
	// StartTenantID and StartKey are the shard's first position. Tenants are ordered by their IDs with the bits reversed.
	StartTenantID uint64
	StartKey      []byte
	// LeaderNodeID is the last known leader, or 0 if there is none or its node is down.
	LeaderNodeID uint64
	// ReplicaNodeIDs includes the replicas that are being added or removed.
	ReplicaNodeIDs []uint64
	// SizeBytes is an estimate that includes old versions, and excludes writes that are still in memory.
	SizeBytes uint64
	// RequestRate is in requests a second.
	RequestRate float64
}

// ListShards returns the shards in key order. The first is the catalog.
func (c *Client) ListShards(ctx context.Context) ([]Shard, error) {
	routes, loads, err := c.session.ListShards(ctx)
	shards := make([]Shard, len(routes))
	for index, route := range routes {
		start := route.Shard.Span().Start
		shards[index] = Shard{
			ID: route.Shard.ShardId, StartTenantID: uint64(start.Tenant()), StartKey: start.UserKey(), LeaderNodeID: route.LeaderNodeId,
			ReplicaNodeIDs: convertSlice(route.Shard.Replicas, (*wire.Replica).GetNodeId),
			SizeBytes:      loads[index].GetSizeBytes(), RequestRate: loads[index].GetRequestRate(),
		}
	}
	return shards, wrapError(ctx, err)
}

// SplitShard makes key the first key of a shard, unless it already is, and returns that shard's ID.
// An empty key is the start of the tenant. Halves that stay small and cold merge again.
func (t *Tenant) SplitShard(ctx context.Context, key []byte) (shardID uint64, err error) {
	id, err := t.handle.SplitShard(ctx, key)
	return uint64(id), wrapError(ctx, err)
}
