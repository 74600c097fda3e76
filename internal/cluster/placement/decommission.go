package placement

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// replaceLeavingVoter moves a replica off a node that is being decommissioned, without reducing the spread over zones.
func (p *planner) replaceLeavingVoter(shard *ShardView) {
	for _, node := range shard.members {
		if node.isLeaving() && p.moveReplica(shard, node, acceptAnyZone) {
			return
		}
	}
}

// hasSurplusVoter is true only for the catalog, once its nodes cannot hold five voters. No shard shrinks below three.
func (p *planner) hasSurplusVoter(shard *ShardView) bool {
	voterCount := 0
	for _, replica := range shard.Descriptor.Replicas {
		if replica.IsVoter() {
			voterCount++
		}
	}
	return voterCount > max(3, GetReplicationFactor(shard.Descriptor.ID(), p.usableNodeCount))
}

// isNeededForLiveMajority reports whether member is live, and at most half of the other members are.
func (s *ShardView) isNeededForLiveMajority(member *nodeLoad) bool {
	liveCount := 0
	for _, other := range s.members {
		if other != member && other.State == NodeLive {
			liveCount++
		}
	}
	return member.State == NodeLive && 2*liveCount <= len(s.members)-1
}

// findSurplusVoter prefers a voter that is retired, then one that is leaving, then one that is not live, then one in the
// zone with the most. It returns nil rather than a live voter that stays, as long as another voter is down.
func (p *planner) findSurplusVoter(shard *ShardView) *nodeLoad {
	if !p.hasSurplusVoter(shard) || slices.ContainsFunc(shard.members, func(node *nodeLoad) bool { return node.State == NodeStarting }) {
		return nil
	}
	rank := func(node *nodeLoad) int {
		switch {
		case !p.keepsZoneSpread(shard.Descriptor, 0, node.ID), shard.isNeededForLiveMajority(node):
			return -1
		case node.State == NodeRetired:
			return len(shard.members) + 2
		case node.isLeaving():
			return len(shard.members) + 1
		case node.State != NodeLive:
			return len(shard.members)
		case slices.ContainsFunc(shard.members, func(other *nodeLoad) bool { return other.State != NodeLive }):
			return -1
		}
		return p.countVoters(shard.Descriptor, node.Zone, node.ID)
	}
	if surplus := slices.MaxFunc(shard.members, func(a, b *nodeLoad) int { return rank(a) - rank(b) }); rank(surplus) >= 0 {
		return surplus
	}
	return nil
}

func (p *planner) removeSurplusVoter(shard *ShardView) {
	if surplus := p.findSurplusVoter(shard); surplus != nil {
		p.emitChange(shard, 0, surplus.ID)
	}
}

// FindNodeBlocker says why the planner cannot drain or empty node id, or returns "".
func FindNodeBlocker(input Input, id keyspace.NodeID) (blocker string) {
	p := newPlanner(input)
	for index := 0; index < len(p.Shards) && blocker == ""; index++ {
		blocker = p.findBlocker(&p.Shards[index], p.getNode(id))
	}
	return blocker
}

// findBlocker says why the planner cannot take the shard's leadership or replica off node, or returns "".
func (p *planner) findBlocker(shard *ShardView, node *nodeLoad) string {
	id := shard.Descriptor.ShardId
	isUp := func(replica *wire.Replica) bool { return p.getNode(replica.Node()).State <= NodeStarting }
	accepts := acceptAnyZone
	if node.State == NodeRetired {
		accepts = p.makeRepairFilter(shard, node)
	}
	switch {
	case !node.isLeaving() && node.State != NodeRetired:
		if successor := p.findSuccessor(shard, nil); shard.Leader == node.ID && shard.IsReady && (successor == nil || successor.IsDegraded) {
			return fmt.Sprintf("shard %d has no other voter on a node that is live, not drained, not slow and has a healthy clock", id)
		}
		if shard.Leader == node.ID {
			return shard.Refusal
		}
	case !shard.Descriptor.HasQuorum(isUp):
		return fmt.Sprintf("shard %d has no live majority, so its replicas cannot be changed or confirmed", id)
	case shard.StalledNode != 0 && shard.Descriptor.FindByNode(node.ID) != nil && findChangingReplica(shard.Descriptor) != nil:
		return DescribeStalledLearner(shard.Descriptor, shard.StalledNode, shard.StallCause)
	case slices.Contains(shard.members, node) && p.findSurplusVoter(shard) == nil && p.selectTarget(shard, node, accepts) == nil:
		return fmt.Sprintf("no node can take the replica of shard %d: that needs another live node, with free disk space and a healthy clock, "+
			"in zone %q or in a zone that the shard does not use, and not at the address of a retired node that still has replicas", id, node.Zone)
	case shard.Descriptor.FindByNode(node.ID) != nil:
		return shard.Refusal
	}
	return ""
}
