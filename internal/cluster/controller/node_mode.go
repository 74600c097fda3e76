package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

func (s *termState) setNodeMode(ctx context.Context, origin catalog.Origin, request *wire.SetNodeModeRequest) (*wire.NodeProgress, error) {
	id := keyspace.NodeID(request.NodeId)
	if request.Mode != nil {
		if _, isKnown := wire.NodeMode_name[int32(*request.Mode)]; !isKnown {
			return nil, wire.InvalidArgumentf("node mode %d is unknown", *request.Mode)
		}
		stored, err := s.catalog.SetNodeMode(ctx, origin, id, *request.Mode)
		if err != nil {
			return nil, err
		}
		s.cluster.mergeNode(stored, s.config.Runtime.Now())
		if stored.Retired && *request.Mode != wire.NodeMode_NODE_MODE_DECOMMISSIONED {
			return nil, wire.InvalidArgumentf("node %d is retired", id)
		}
		s.config.Logger.Info("set a node's mode", "target_node_id", id, "mode", stored.Mode.String())
	}
	s.awaitFirstReports(ctx)
	progress, err := s.placer.getProgress(id, s.config.Runtime.Now())
	// A deposed controller gets no reports, so it takes every node for stopped, and so for drained.
	if progress.GetComplete() {
		err = s.catalog.CheckEpoch(ctx)
	}
	if err != nil && request.Mode != nil { // Any other code would state that nothing was changed.
		return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the mode of node %d is set, but reading its progress has failed: %v", id, err)
	}
	return progress, err
}

func (p *placer) getProgress(id keyspace.NodeID, now time.Time) (*wire.NodeProgress, error) {
	c := p.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.nodesByID[id]
	if entry == nil {
		return nil, wire.InvalidArgumentf("no node has ID %d", id)
	}
	progress := &wire.NodeProgress{Mode: entry.mode, ReplicaCount: uint64(c.replicaCounts[id])}
	for _, shard := range c.shards {
		// The node counts as the leader until its successor has reported.
		if shard.route.LeaderNodeId == uint64(id) && entry.isLive(now) {
			progress.LeaderCount++
		}
	}
	switch {
	case entry.isRetired:
		progress.Mode, progress.Complete = wire.NodeMode_NODE_MODE_DECOMMISSIONED, progress.ReplicaCount == 0
		if progress.Complete && !c.isRetirementKnown(entry, now) {
			progress.Complete, progress.WaitCause = false, "waiting for the other nodes to learn that its ID is retired"
			return progress, nil
		}
	case entry.mode == wire.NodeMode_NODE_MODE_DRAINED:
		progress.Complete = progress.LeaderCount == 0
	default:
		progress.Complete = entry.mode == wire.NodeMode_NODE_MODE_ACTIVE
	}
	if !progress.Complete {
		progress.Blocker = placement.FindNodeBlocker(p.buildInput(p.buildNodeViews(now), now), id)
		if entry.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED && progress.ReplicaCount == 0 {
			progress.WaitCause = p.findRetirementWait(entry, now)
		}
	}
	return progress, nil
}
