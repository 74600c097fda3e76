package controller

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

func (s *termState) prepareRebuild(ctx context.Context, request *wire.PrepareRebuildRequest) error {
	if err := s.cluster.checkRebuild(request); err != nil {
		return err
	}
	if request.AllocateIds {
		if err := s.catalog.EndReservations(ctx, request.Shards); err != nil {
			return err
		}
		first, err := s.catalog.AllocateShardIDs(ctx, len(request.Shards))
		if err != nil {
			return err
		}
		for index, rebuilt := range request.Shards {
			rebuilt.Shard.ShardId = uint64(first) + uint64(index)
		}
	}
	return s.catalog.AddTenants(ctx, request.Shards)
}

// checkRebuild compares the request with the directory, which may have descriptors that no survivor has applied.
func (c *cluster) checkRebuild(request *wire.PrepareRebuildRequest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, rebuilt := range request.Shards {
		if rebuilt.GetShard() == nil {
			return wire.InvalidArgumentf("a shard to rebuild has no descriptor")
		}
		start, end := c.shards.findOverlapping(rebuilt.Shard.Span())
		for _, known := range c.shards[start:end] {
			descriptor := known.route.Shard
			for _, replica := range descriptor.Replicas {
				// A rebuild does not ask such a node, because another one has its address.
				if entry := c.nodesByID[replica.Node()]; entry != nil && entry.isDisplaced && !slices.Contains(request.LostNodeIds, replica.NodeId) {
					return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "shard %d has a replica on node %d: start it, or name it too if its disk is gone", descriptor.ShardId, replica.NodeId)
				}
			}
		}
	}
	return nil
}
