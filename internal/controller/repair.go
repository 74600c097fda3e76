package controller

import (
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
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

// nodePair has the lower ID first.
type nodePair [2]keyspace.NodeID

func makeNodePair(a, b keyspace.NodeID) nodePair { return nodePair{min(a, b), max(a, b)} }

// zoneFilter reports whether zone may take a new replica, given how many of the shard's remaining voters it has.
type zoneFilter func(zone *zoneNodes, voterCount int) bool

// planRepairs restores the number of replicas first, and then their spread over zones.
func (p *planner) planRepairs() {
	for _, stage := range []func(*shardView){p.removeLostLearner, p.replaceLostVoter, p.addMissingVoter, p.spreadOverZones} {
		for index := range p.shards {
			if shard := &p.shards[index]; shard.isReady {
				stage(shard)
			}
		}
	}
}

// removeLostLearner also hides every shard with a membership change in progress from the later stages.
func (p *planner) removeLostLearner(shard *shardView) {
	changing := findChangingReplica(shard.descriptor)
	if changing == nil {
		return
	}
	shard.isReady = false
	if changing.Role == wire.Role_ROLE_LEARNER && p.getNode(changing.Node()).isLost() {
		p.emit(shard, wire.Operation_OPERATION_CHANGE_REPLICAS, 0, changing.Node())
	}
}

// replaceLostVoter stays in the voter's zone or goes to one that the shard does not use. Another zone
// would add no tolerance of a zone failure, so it is the last resort for a voter that cannot return.
func (p *planner) replaceLostVoter(shard *shardView) {
	for _, replica := range shard.descriptor.Replicas {
		lost := p.getNode(replica.Node())
		if !lost.isLost() {
			continue
		}
		acceptsAnyZone := lost.state == nodeRetired && !p.hasSpareNode(lost.zone, shard.descriptor)
		if p.moveReplica(shard, lost, func(zone *zoneNodes, voterCount int) bool {
			return zone.name == lost.zone || voterCount == 0 || acceptsAnyZone
		}) {
			return
		}
	}
}

// hasSpareNode reports whether a node of zone, live or not, could take a replica of the shard.
func (p *planner) hasSpareNode(zone string, descriptor *wire.Descriptor) bool {
	index := slices.IndexFunc(p.zones, func(candidate *zoneNodes) bool { return candidate.name == zone })
	return index >= 0 && slices.ContainsFunc(p.zones[index].all, func(node *nodeLoad) bool { return descriptor.FindByNode(node.id) == nil })
}

func (p *planner) addMissingVoter(shard *shardView) {
	if len(shard.descriptor.Replicas) < getReplicationFactor(shard.descriptor.ID(), p.nodeCount) {
		p.moveReplica(shard, &nodeLoad{}, func(*zoneNodes, int) bool { return true })
	}
}

// spreadOverZones moves a follower to a zone that has at least two fewer voters than its own.
func (p *planner) spreadOverZones(shard *shardView) {
	for _, replica := range shard.descriptor.Replicas {
		source := p.getNode(replica.Node())
		otherCount := p.countVoters(shard.descriptor, source.zone, source.id)
		if otherCount > 0 && source.id != shard.leader &&
			p.moveReplica(shard, source, func(_ *zoneNodes, voterCount int) bool { return voterCount < otherCount }) {
			return
		}
	}
}

// countVoters counts the replicas in zone, apart from the one on node excluded.
func (p *planner) countVoters(descriptor *wire.Descriptor, zone string, excluded keyspace.NodeID) (count int) {
	for _, replica := range descriptor.Replicas {
		if replica.Node() != excluded && p.getNode(replica.Node()).zone == zone {
			count++
		}
	}
	return count
}

// moveReplica plans a new voter in place of the one on source, whose ID is 0 for none, and reports whether
// it did. If the best target is starting or at its rate limit the shard waits, so that timing does not affect placement.
func (p *planner) moveReplica(shard *shardView, source *nodeLoad, accepts zoneFilter) bool {
	if p.moveCount >= maxClusterMoves || p.getNode(shard.leader).moveCount >= maxNodeMoves {
		return false
	}
	target := p.selectTarget(shard.descriptor, source, accepts)
	if target == nil || target.state == nodeStarting || target.moveCount >= maxNodeMoves {
		return false
	}
	target.replicaCount++
	p.countMove(shard, target)
	for _, replica := range shard.descriptor.Replicas {
		p.peers[makeNodePair(replica.Node(), target.id)] = struct{}{}
	}
	p.emit(shard, wire.Operation_OPERATION_CHANGE_REPLICAS, target.id, source.id)
	return true
}

// selectTarget prefers the zone with the fewest voters, then the zone of source, then the node with the lowest cost.
func (p *planner) selectTarget(descriptor *wire.Descriptor, source *nodeLoad, accepts zoneFilter) *nodeLoad {
	var best *nodeLoad
	var bestRank [3]int
	for _, zone := range p.zones {
		rank := [3]int{p.countVoters(descriptor, zone.name, source.id), 1}
		if !accepts(zone, rank[0]) {
			continue
		}
		if zone.name == source.zone {
			rank[1] = 0
		}
		for _, node := range zone.targets {
			if descriptor.FindByNode(node.id) != nil {
				continue
			}
			if rank[2] = p.computeCost(descriptor, source, node); best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = node, rank
			}
		}
	}
	return best
}

// computeCost is target's replica count, plus a penalty if the replica would give it a new peer.
func (p *planner) computeCost(descriptor *wire.Descriptor, source, target *nodeLoad) int {
	if p.peers == nil {
		p.indexPeers()
	}
	for _, replica := range descriptor.Replicas {
		if _, isPeer := p.peers[makeNodePair(replica.Node(), target.id)]; !isPeer && replica.Node() != source.id {
			return target.replicaCount + max(minPeerSlack, p.replicaCount/p.nodeCount/peerSlackDivisor)
		}
	}
	return target.replicaCount
}

func (p *planner) indexPeers() {
	p.peers = map[nodePair]struct{}{}
	for _, shard := range p.shards {
		for index, replica := range shard.descriptor.Replicas {
			for _, other := range shard.descriptor.Replicas[:index] {
				p.peers[makeNodePair(replica.Node(), other.Node())] = struct{}{}
			}
		}
	}
}
