package controller

import (
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
)

// Balancing and merges use at most half of the limits on copies, so that a repair never waits for them.
const (
	maxNodeOptionalMoves    = maxNodeMoves / 2
	maxClusterOptionalMoves = maxClusterMoves / 2
)

// isMovable reports whether a move that is not a repair may start now.
func (p *planner) isMovable(shard *shardView) bool {
	return shard.isReady && !shard.isCatalog() && p.moveCount < maxClusterOptionalMoves &&
		!slices.ContainsFunc(shard.members, func(node *nodeLoad) bool { return !node.isActive() }) &&
		p.getNode(shard.leader).moveCount < maxNodeOptionalMoves
}

func (n *nodeLoad) canReceive() bool {
	return n.acceptsBalancing() && !n.isProvisional && n.moveCount < maxNodeOptionalMoves
}

// startMove plans the first step of a move to members, which are as many as the shard has.
func (p *planner) startMove(shard *shardView, members []*nodeLoad, startsCooldown bool) {
	shard.startsCooldown = startsCooldown
	p.reassign(shard, members)
	shard.destination = make([]keyspace.NodeID, len(members))
	for index, node := range members {
		shard.destination[index] = node.id
	}
	p.continueMove(shard)
}

// continueMove plans the next step toward the shard's destination. The leadership goes there as soon
// as it can, which takes the requests and the remaining snapshots off the old nodes.
func (p *planner) continueMove(shard *shardView) {
	if shard.destination == nil {
		return
	}
	shard.isReady = false
	if target := p.findSuccessor(shard); target != nil && !target.isDegraded && !slices.Contains(shard.destination, shard.leader) {
		p.transferLeader(shard, target)
		return
	}
	var add, remove keyspace.NodeID
	bestRank := -1
	for _, target := range shard.members {
		for _, replica := range shard.descriptor.Replicas {
			if shard.descriptor.FindByNode(target.id) != nil || slices.Contains(shard.destination, replica.Node()) {
				continue
			}
			// A replacement within one zone keeps the spread over zones at every step.
			rank := 0
			if p.getNode(replica.Node()).zone == target.zone {
				rank += 2
			}
			if replica.Node() != shard.leader {
				rank++
			}
			if rank > bestRank {
				add, remove, bestRank = target.id, replica.Node(), rank
			}
		}
	}
	if add != 0 {
		p.emitChange(shard, add, remove)
	}
}
