package placement

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Balancing and merges use at most half of the limits on copies, so that a repair never waits for them.
const (
	maxNodeOptionalMoves    = maxNodeMoves / 2
	maxClusterOptionalMoves = maxClusterMoves / 2
	// A busy node's copies share what its requests leave. With more than maxBusyNodeMoves, each would only relieve it later.
	maxBusyNodeMoves = 2
)

// isMovable reports whether a move that is not a repair may start now. Its copy would compete with those of a recovery.
func (p *planner) isMovable(shard *ShardView) bool {
	return shard.IsReady && !shard.IsCatalog() && p.moveCount < maxClusterOptionalMoves &&
		!slices.ContainsFunc(shard.members, func(node *nodeLoad) bool {
			return node.isRecovering || (!node.IsActive() && !p.canMoveWithout(shard, node))
		}) &&
		p.getNode(shard.Leader).canSend()
}

func (n *nodeLoad) canSend() bool {
	return n.moveCount < maxNodeOptionalMoves && (n.Utilization < busyUtilization || n.moveCount < maxBusyNodeMoves)
}

// canMoveWithout reports whether the shard's other replicas may move while member is down. Each step of that
// needs all live nodes of the shard, so it is only for a shard that is overloaded and cannot be repaired.
func (p *planner) canMoveWithout(shard *ShardView, member *nodeLoad) bool {
	return member.State == NodeDead && shard.Nodes.IsOverloaded && !shard.IsCold && p.selectTarget(shard, member, p.makeRepairFilter(shard, member)) == nil
}

// retainDeadMembers returns members, with the shard's dead members in place of other dead nodes of their zones, or of missing ones.
func retainDeadMembers(shard *ShardView, members []*nodeLoad) []*nodeLoad {
	for _, retained := range shard.members {
		if retained.State != NodeDead || slices.Contains(members, retained) {
			continue
		}
		if index := slices.IndexFunc(members, func(node *nodeLoad) bool { return node.Zone == retained.Zone && node.State == NodeDead }); index >= 0 {
			members = replaceMember(members, members[index], retained)
		} else if len(members) < len(shard.members) {
			members = append(slices.Clip(members), retained)
		}
	}
	return members
}

func (n *nodeLoad) canReceive() bool {
	return n.acceptsBalancing() && !n.IsProvisional && !n.isRecovering && n.moveCount < maxNodeOptionalMoves
}

// startMove plans the first step of a move to members, which are as many as the shard has.
func (p *planner) startMove(shard *ShardView, members []*nodeLoad, startsCooldown bool) {
	shard.startsCooldown = startsCooldown
	p.reassign(shard, members)
	shard.Destination = make([]keyspace.NodeID, len(members))
	for index, node := range members {
		shard.Destination[index] = node.ID
	}
	p.continueMove(shard)
}

// splitMovingShard ends the move of a shard that has become too hot for any node, by a split. Its copies would be slow, because their
// sender is saturated, and would relieve nothing. A learner leaves first. The halves are free to move to different nodes.
func (p *planner) splitMovingShard(shard *ShardView) {
	key := shard.Load.findMiddleKey()
	if shard.Destination == nil || key == nil || shard.Load.Rate <= max(p.Policy.BusyRate, hotRateRatio*max(p.meanRate, shard.Nodes.relievedRate)) {
		return
	}
	switch changing := findChangingReplica(shard.Descriptor); {
	case changing == nil:
		p.emit(shard, Action{Operation: wire.Operation_OPERATION_SPLIT, SplitKey: key, EndsCooldown: true})
	case changing.Role == wire.Role_ROLE_LEARNER:
		p.emitChange(shard, 0, changing.Node())
	}
}

// continueMove plans the next step toward the shard's destination. The leadership goes there as soon
// as it can, which takes the requests and the remaining snapshots off the old nodes.
func (p *planner) continueMove(shard *ShardView) {
	if shard.Destination == nil {
		return
	}
	shard.IsReady = false
	if target := p.findSuccessor(shard, shard.RefusedSuccessors); target != nil && !target.IsDegraded && !slices.Contains(shard.Destination, shard.Leader) {
		p.transferLeader(shard, target)
		return
	}
	var add, remove keyspace.NodeID
	bestRank := -1
	for _, target := range shard.members {
		for _, replica := range shard.Descriptor.Replicas {
			if shard.Descriptor.FindByNode(target.ID) != nil || slices.Contains(shard.Destination, replica.Node()) {
				continue
			}
			// A replacement within one zone keeps the spread over zones at every step.
			rank := 0
			if p.getNode(replica.Node()).Zone == target.Zone {
				rank += 2
			}
			if replica.Node() != shard.Leader {
				rank++
			}
			if rank > bestRank {
				add, remove, bestRank = target.ID, replica.Node(), rank
			}
		}
	}
	if add != 0 {
		p.emitChange(shard, add, remove)
	}
}
