package placement

import (
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxNodeMoves and maxClusterMoves bound the replicas that are being copied at once.
	maxNodeMoves    = 16
	maxClusterMoves = 256
	// peerSlackDivisor sets how far above the emptiest node of a zone a new replica may go, as a fraction
	// of the mean replica count, to reach a node that already shares shards with the other replicas.
	peerSlackDivisor = 8
	minPeerSlack     = 2
)

// zoneFilter reports whether zone may take a new replica, given how many of the shard's remaining voters it has.
type zoneFilter func(zone *zoneNodes, voterCount int) bool

func acceptAnyZone(*zoneNodes, int) bool { return true }

// planRepairs restores the number of replicas first, and then their spread over zones.
func (p *planner) planRepairs() {
	for _, stage := range []func(*ShardView){
		p.superviseChange, p.removeSurplusVoter, p.replaceLostVoter, p.addMissingVoter, p.replaceLeavingVoter, p.replaceFullVoter, p.spreadOverZones,
	} {
		p.visitReadyShards(stage)
	}
}

// superviseChange removes a learner that has passed its deadline, is on a node that should lose its replicas, or delays a repair.
// It also hides every shard with a membership change in progress from the later stages.
func (p *planner) superviseChange(shard *ShardView) {
	descriptor := shard.Descriptor
	if descriptor.IsStable() {
		return
	}
	shard.IsReady = false
	if p.transferTowardLearner(shard) {
		return
	}
	for _, learner := range descriptor.ListLearners() {
		hasTimedOut := shard.HasMoveTimedOut && learner == descriptor.FindNewestLearner()
		if hasTimedOut || !p.canKeepLearner(p.getNode(learner.Node()), learner) || p.delaysRepair(shard, learner) {
			shard.Destination = nil
			p.emitChange(shard, 0, learner.Node())
			return
		}
	}
	// The second copy takes the place of the first in the limits, which could otherwise fill up with first learners.
	if descriptor.AwaitsSecondLearner() && shard.HasLearnerSnapshot {
		if target := p.selectTarget(shard, &nodeLoad{}, acceptAnyZone); target != nil {
			p.addLearner(shard, &nodeLoad{}, target)
		}
	}
}

// transferTowardLearner tries another leader for a live learner that this one cannot reach, if no other node can take its place.
func (p *planner) transferTowardLearner(shard *ShardView) bool {
	learner := shard.Descriptor.FindNewestLearner()
	if !shard.NeedsOtherLeader || learner == nil {
		return false
	}
	node, source, accepts := p.getNode(learner.Node()), p.getNode(keyspace.NodeID(learner.ReplacesNodeId)), acceptAnyZone
	if source.isLost() {
		accepts = p.makeRepairFilter(shard, source)
	}
	successor := p.findSuccessor(shard, shard.RefusedSuccessors)
	if !node.HasStalledCopy || node.State != NodeLive || successor == nil || p.selectTarget(shard, source, accepts) != nil {
		return false
	}
	p.transferLeader(shard, successor)
	return true
}

// canKeepLearner waits for a silent node only if the learner adds a voter or replaces a lost one. It keeps its shard from splitting and from
// transferring its leadership, which the other nodes need most when a whole zone is silent.
func (p *planner) canKeepLearner(node *nodeLoad, learner *wire.Replica) bool {
	isOptional := learner.ReplacesNodeId != 0 && !p.getNode(keyspace.NodeID(learner.ReplacesNodeId)).isLost()
	return !node.isLost() && !node.isLeaving() && !node.IsDiskFull && (node.State != NodeSilent || !isOptional)
}

// delaysRepair reports whether the shard could get rid of a lost voter now, but for a learner that replaces none,
// or could add to its sole voter, but for a learner that replaces that.
func (p *planner) delaysRepair(shard *ShardView, learner *wire.Replica) bool {
	if learner.ReplacesNodeId != 0 && p.getNode(keyspace.NodeID(learner.ReplacesNodeId)).isLost() {
		return false
	}
	if learner.ReplacesNodeId != 0 && len(shard.Descriptor.Replicas) == 2 {
		return GetReplicationFactor(shard.Descriptor.ID(), p.usableNodeCount) > 1
	}
	return slices.ContainsFunc(shard.members, func(node *nodeLoad) bool {
		return node.isLost() && (p.findSurplusVoter(shard) == node || p.selectTarget(shard, node, p.makeRepairFilter(shard, node)) != nil)
	})
}

func (p *planner) replaceLostVoter(shard *ShardView) {
	for _, replica := range shard.Descriptor.Replicas {
		if lost := p.getNode(replica.Node()); lost.isLost() && p.moveReplica(shard, lost, p.makeRepairFilter(shard, lost)) {
			return
		}
	}
}

// makeRepairFilter stays in the lost voter's zone or goes to one that the shard does not use. Another zone
// would add no tolerance of a zone failure, so it is the last resort for a voter that cannot return.
func (p *planner) makeRepairFilter(shard *ShardView, lost *nodeLoad) zoneFilter {
	acceptsAnyZone := lost.State == NodeRetired && !p.hasSpareNode(lost.Zone, shard.Descriptor, false)
	return func(zone *zoneNodes, voterCount int) bool {
		return zone.name == lost.Zone || voterCount == 0 || acceptsAnyZone
	}
}

// hasSpareNode reports whether a node of zone could take a replica of the shard, if it were live and fit.
func (p *planner) hasSpareNode(zone string, descriptor *wire.Descriptor, mustBeLive bool) bool {
	index := slices.IndexFunc(p.zones, func(candidate *zoneNodes) bool { return candidate.name == zone })
	return index >= 0 && slices.ContainsFunc(p.zones[index].all, func(node *nodeLoad) bool {
		return descriptor.FindByNode(node.ID) == nil && !node.isLeaving() && (!mustBeLive || (node.IsSettled && !node.isReserved))
	})
}

func (p *planner) addMissingVoter(shard *ShardView) {
	voterCount, factor := len(shard.Descriptor.Replicas), GetReplicationFactor(shard.Descriptor.ID(), p.usableNodeCount)
	if voterCount < factor && (!shard.Descriptor.GrowsByTwo() || p.canReachVoterCount(shard.Descriptor, voterCount+2)) {
		p.moveReplica(shard, &nodeLoad{}, acceptAnyZone)
	}
}

// spreadOverZones moves a follower to a zone that has at least two fewer voters than its own.
func (p *planner) spreadOverZones(shard *ShardView) {
	if shard.Destination != nil {
		return
	}
	for _, replica := range shard.Descriptor.Replicas {
		source := p.getNode(replica.Node())
		otherCount := p.countVoters(shard.Descriptor, source.Zone, source.ID)
		if otherCount > 0 && source.ID != shard.Leader &&
			p.moveReplica(shard, source, func(_ *zoneNodes, voterCount int) bool { return voterCount < otherCount }) {
			return
		}
	}
}

// countVoters counts the replicas in zone, apart from the one on node excluded.
func (p *planner) countVoters(descriptor *wire.Descriptor, zone string, excluded keyspace.NodeID) (count int) {
	for _, replica := range descriptor.Replicas {
		if replica.Node() != excluded && p.getNode(replica.Node()).Zone == zone {
			count++
		}
	}
	return count
}

// moveReplica plans a new voter in place of the one on source, whose ID is 0 for none, and reports whether
// it did. If the best target is starting or at its rate limit the shard waits, so that timing does not affect placement.
func (p *planner) moveReplica(shard *ShardView, source *nodeLoad, accepts zoneFilter) bool {
	if p.moveCount >= maxClusterMoves || p.getNode(shard.Leader).moveCount >= maxNodeMoves {
		return false
	}
	target := p.selectTarget(shard, source, accepts)
	if target == nil && source.isLost() && !source.LacksRepairTarget {
		source.LacksRepairTarget = p.hasSpareNode(source.Zone, shard.Descriptor, true)
	}
	if target == nil || target.State == NodeStarting || target.moveCount >= maxNodeMoves {
		return false
	}
	p.addLearner(shard, source, target)
	return true
}

func (p *planner) addLearner(shard *ShardView, source, target *nodeLoad) {
	shard.Destination = nil
	p.reassign(shard, replaceMember(shard.members, source, target))
	p.emitChange(shard, target.ID, source.ID)
}

// selectTarget prefers the zone with the fewest voters, then a node whose copies have not stalled, then the zone of source, then the node with the lowest cost.
func (p *planner) selectTarget(shard *ShardView, source *nodeLoad, accepts zoneFilter) *nodeLoad {
	descriptor := shard.Descriptor
	var best *nodeLoad
	var bestRank [4]int
	for _, zone := range p.zones {
		rank := [4]int{p.countVoters(descriptor, zone.name, source.ID), 0, 1}
		if !accepts(zone, rank[0]) || !p.keepsZoneSpread(descriptor, zone.all[0].ID, source.ID) {
			continue
		}
		if zone.name == source.Zone {
			rank[2] = 0
		}
		for _, node := range zone.targets {
			if descriptor.FindByNode(node.ID) != nil || !node.hasSpaceFor(shard) || (node.IsProvisional && p.needsLastingTarget(descriptor, source)) {
				continue
			}
			if rank[1], rank[3] = rankStall(shard, node), p.computeCost(shard, source, node); best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = node, rank
			}
		}
	}
	return best
}

// rankStall puts the node on which the shard's own last learner timed out behind those on which another shard's did.
func rankStall(shard *ShardView, node *nodeLoad) int {
	switch {
	case node.ID == shard.StalledNode:
		return 2
	case node.HasStalledCopy:
		return 1
	}
	return 0
}

// needsLastingTarget reports whether source works, and the shard has no majority without it and its voters on provisional nodes.
// A repair may use any node, because the shard does not depend on the voter that it replaces.
func (p *planner) needsLastingTarget(descriptor *wire.Descriptor, source *nodeLoad) bool {
	return source.ID != 0 && !source.isLost() && !descriptor.HasQuorum(func(replica *wire.Replica) bool {
		return replica.Node() != source.ID && !p.getNode(replica.Node()).IsProvisional
	})
}

// computeCost is target's replica count, plus a penalty if the replica would give it a new peer.
// A degraded node costs more than any other.
func (p *planner) computeCost(shard *ShardView, source, target *nodeLoad) int {
	if target.IsDegraded {
		return math.MaxInt/2 + target.replicaCount
	}
	for _, node := range shard.members {
		if node != source && !p.arePeers(node, target) {
			return target.replicaCount + max(minPeerSlack, p.replicaCount/p.nodeCount/peerSlackDivisor)
		}
	}
	return target.replicaCount
}
