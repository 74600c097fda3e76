package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// replaceLeavingVoter moves a replica off a node that is being decommissioned, without reducing the spread over zones.
func (p *planner) replaceLeavingVoter(shard *shardView) {
	for _, node := range shard.members {
		if node.isLeaving() && p.moveReplica(shard, node, p.makeSpreadFilter(shard, node)) {
			return
		}
	}
}

func (p *planner) makeSpreadFilter(shard *shardView, source *nodeLoad) zoneFilter {
	otherCount := p.countVoters(shard.descriptor, source.zone, source.id)
	return func(_ *zoneNodes, voterCount int) bool { return voterCount <= otherCount }
}

// hasSurplusVoter is true only for the catalog, once its nodes cannot hold five voters. No shard shrinks below three.
func (p *planner) hasSurplusVoter(shard *shardView) bool {
	voterCount := 0
	for _, replica := range shard.descriptor.Replicas {
		if replica.IsVoter() {
			voterCount++
		}
	}
	return voterCount > max(3, getReplicationFactor(shard.descriptor.ID(), p.usableNodeCount))
}

// isNeededForLiveMajority reports whether member is live, and at most half of the other members are.
func (s *shardView) isNeededForLiveMajority(member *nodeLoad) bool {
	liveCount := 0
	for _, other := range s.members {
		if other != member && other.state == nodeLive {
			liveCount++
		}
	}
	return member.state == nodeLive && 2*liveCount <= len(s.members)-1
}

// findSurplusVoter prefers a voter that is retired, then one that is leaving, then one that is not live, then one in the
// zone with the most. It returns nil rather than a live voter that stays, as long as another voter is down.
func (p *planner) findSurplusVoter(shard *shardView) *nodeLoad {
	if !p.hasSurplusVoter(shard) || slices.ContainsFunc(shard.members, func(node *nodeLoad) bool { return node.state == nodeStarting }) {
		return nil
	}
	rank := func(node *nodeLoad) int {
		switch {
		case !p.keepsZoneSpread(shard.descriptor, 0, node.id), shard.isNeededForLiveMajority(node):
			return -1
		case node.state == nodeRetired:
			return len(shard.members) + 2
		case node.isLeaving():
			return len(shard.members) + 1
		case node.state != nodeLive:
			return len(shard.members)
		case slices.ContainsFunc(shard.members, func(other *nodeLoad) bool { return other.state != nodeLive }):
			return -1
		}
		return p.countVoters(shard.descriptor, node.zone, node.id)
	}
	if surplus := slices.MaxFunc(shard.members, func(a, b *nodeLoad) int { return rank(a) - rank(b) }); rank(surplus) >= 0 {
		return surplus
	}
	return nil
}

func (p *planner) removeSurplusVoter(shard *shardView) {
	if surplus := p.findSurplusVoter(shard); surplus != nil {
		p.emitChange(shard, 0, surplus.id)
	}
}

// findBlocker says why the planner cannot take the shard's leadership or replica off node, or returns "".
func (p *planner) findBlocker(shard *shardView, node *nodeLoad) string {
	id := shard.descriptor.ShardId
	isUp := func(replica *wire.Replica) bool { return p.getNode(replica.Node()).state <= nodeStarting }
	accepts := p.makeSpreadFilter(shard, node)
	if node.state == nodeRetired {
		accepts = p.makeRepairFilter(shard, node)
	}
	switch {
	case !node.isLeaving() && node.state != nodeRetired:
		if successor := p.findSuccessor(shard); shard.leader == node.id && shard.isReady && (successor == nil || successor.isDegraded) {
			return fmt.Sprintf("shard %d has no other voter on a node that is live, not drained, not slow and has a healthy clock", id)
		}
	case !shard.descriptor.HasQuorum(isUp):
		return fmt.Sprintf("shard %d has no live majority, so its replicas cannot be changed or confirmed", id)
	case shard.stalledNode != 0 && shard.descriptor.FindByNode(node.id) != nil && findChangingReplica(shard.descriptor) != nil:
		return describeStalledLearner(shard.descriptor, shard.stalledNode)
	case slices.Contains(shard.members, node) && p.findSurplusVoter(shard) == nil && p.selectTarget(shard, node, accepts) == nil:
		return fmt.Sprintf("no node can take the replica of shard %d: that needs another live node, with free disk space and a healthy clock, "+
			"in zone %q or in a zone that the shard does not use, and not at the address of a retired node that still has replicas", id, node.zone)
	}
	return ""
}

func (s *session) setNodeMode(ctx context.Context, origin catalog.Origin, request *wire.SetNodeModeRequest) (*wire.NodeProgress, error) {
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
		pass := newPlanner(p.buildInput(p.buildNodeViews(now), now))
		for index := 0; index < len(pass.shards) && progress.Blocker == ""; index++ {
			progress.Blocker = pass.findBlocker(&pass.shards[index], pass.getNode(id))
		}
		if entry.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED && progress.ReplicaCount == 0 {
			progress.WaitCause = p.findRetirementWait(entry, now)
		}
	}
	return progress, nil
}
