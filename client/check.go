package client

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// ShardCheck compares the voters of one shard at one timestamp. It has the fields ShardID, Timestamp,
// Replicas and Err. The shard passed if IsComplete returns true and HasMismatch returns false.
type ShardCheck = kvclient.ShardCheck

// ReplicaChecksum is the hash of what one replica shows. It has the fields NodeID, Address, Checksum, ItemCount and Err.
type ReplicaChecksum = kvclient.ReplicaChecksum

// CheckReplicas compares the replicas of every shard, the catalog included, while the cluster serves. It reads
// all live data on every voter. timeout applies to each shard. An error means that the shards could not be listed.
func (c *Client) CheckReplicas(ctx context.Context, timeout time.Duration) ([]ShardCheck, error) {
	checks, err := c.session.CheckReplicas(ctx, timeout)
	return checks, wrapError(ctx, err)
}
