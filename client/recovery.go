package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/wire"
)

// RecoveryWait is a node whose answer unavailable shards need after a restart.
type RecoveryWait struct {
	NodeID  uint64
	Address string
	// ShardIDs is in ascending order.
	ShardIDs []uint64
	// Remedy says in English what ends the wait.
	Remedy string
	// Command is the command line that declares the node lost, or empty if that would be refused.
	Command string
}

func convertRecoveryWait(wait *wire.RecoveryWait) RecoveryWait {
	return RecoveryWait{NodeID: wait.NodeId, Address: wait.Address, ShardIDs: wait.ShardIds, Remedy: wait.Remedy, Command: wait.Command}
}

// DeclareNodesLost permanently retires node IDs: shards stop waiting for them, and their replicas are rebuilt elsewhere.
// It needs the admin role, but not the catalog. It fails with ErrConditionFailed, and declares none of them, if one
// answers, or if the nodes that answer are no majority of one of their shards.
//
// It returns the nodes that have not confirmed, which learn it from their peers. A repeat succeeds, and asks them again.
func (c *Client) DeclareNodesLost(ctx context.Context, nodeIDs ...uint64) ([]UnconfirmedNode, error) {
	nodes, err := c.session.DeclareNodesLost(ctx, nodeIDs)
	return convertSlice(nodes, convertUnconfirmedNode), wrapError(ctx, err)
}
