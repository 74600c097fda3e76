package placement

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// maxNodeTransfers bounds the leader transfers from and to one node in a pass, apart from those of a drain.
const maxNodeTransfers = 16

// findSuccessor returns the voter with the least load among those that can lead and are not leaving the shard, or nil.
// A degraded one is the last choice.
func (p *planner) findSuccessor(shard *ShardView) (best *nodeLoad) {
	shedsLeaders := func(node *nodeLoad) bool { return node.IsDegraded || node.IsDiskFull }
	for _, node := range shard.members {
		canLead := node.State == NodeLive && !node.IsClockUnhealthy && node.Mode == wire.NodeMode_NODE_MODE_ACTIVE
		if !canLead || node.ID == shard.Leader || !shard.Descriptor.FindByNode(node.ID).IsVoter() {
			continue
		}
		if best != nil && shedsLeaders(best) != shedsLeaders(node) {
			if shedsLeaders(best) {
				best = node
			}
		} else if best == nil || cmp.Or(cmp.Compare(node.getLevel(), best.getLevel()), cmp.Compare(node.leaderCount, best.leaderCount)) < 0 {
			best = node
		}
	}
	return best
}

// drainLeader moves a leadership, the catalog's too, off a node that is drained or leaving.
func (p *planner) drainLeader(shard *ShardView) {
	if p.getNode(shard.Leader).Mode == wire.NodeMode_NODE_MODE_ACTIVE {
		return
	}
	if target := p.findSuccessor(shard); target != nil {
		p.transferLeader(shard, target)
	}
}

func (p *planner) transferLeader(shard *ShardView, target *nodeLoad) {
	source := p.getNode(shard.Leader)
	isOptional := source.Mode == wire.NodeMode_NODE_MODE_ACTIVE && len(shard.Destination) == 0
	source.transferCount++
	target.transferCount++
	p.addLeaderLoad(shard, -1)
	shard.Leader = target.ID
	p.addLeaderLoad(shard, 1)
	p.emit(shard, Action{Operation: wire.Operation_OPERATION_TRANSFER_LEADER, Add: target.ID, Destination: shard.Destination, IsOptional: isOptional})
}

// balanceLeaders evens out the leader load of busy nodes, and the leader counts of a cluster with low load.
// Each transfer lowers the sum of the squared loads or counts, and the second kind makes no node busy.
func (p *planner) balanceLeaders() {
	for _, source := range slices.SortedStableFunc(slices.Values(p.active), func(a, b *nodeLoad) int { return cmp.Compare(b.getLevel(), a.getLevel()) }) {
		for isShedding := true; isShedding; {
			isShedding = p.shedLeaderLoad(source)
		}
	}
	if p.meanRate < p.Policy.GetLowLoadRate() {
		// Returning shards to their first replica comes first, which restores the layout of the bootstrap plan.
		p.visitReadyShards(func(shard *ShardView) { p.balanceLeaderCount(shard, shard.members[:1]) })
		p.visitReadyShards(func(shard *ShardView) { p.balanceLeaderCount(shard, shard.members) })
	}
}

// acceptsLeaderships excludes a node that is filling or catching up. The copies take its CPU and disk, and no request waits for a follower.
func (n *nodeLoad) acceptsLeaderships() bool {
	return n.acceptsBalancing() && !n.IsCatchingUp && (!n.IsFilling || n.moveCount == 0)
}

func canTransfer(source, target *nodeLoad) bool {
	return target.acceptsLeaderships() && max(source.transferCount, target.transferCount) < maxNodeTransfers
}

// getLevel returns the node's load divided by its speed. On typical nodes with even leaders, that is the rate that each leads.
func (n *nodeLoad) getLevel() float64 { return computeLoad(n.leaderRate, n.replicaRate) / n.getSpeed() }

// getExcessRate returns the rate that a typical node would have to stop leading in order to fall from this node's level to level.
func (n *nodeLoad) getExcessRate(level float64) float64 { return (n.getLevel() - level) / leaderShare }

// computeEvenLevel returns the level that transfers alone could give the shard's leader, and the nodes that could relieve it.
func (s *ShardView) computeEvenLevel(leader *nodeLoad) float64 {
	load, speed := computeLoad(leader.leaderRate, leader.replicaRate), leader.getSpeed()
	for _, node := range s.members {
		if node != leader && node.acceptsLeaderships() && computeLoad(0, node.replicaRate) <= node.getSpeed()*leader.getLevel() {
			load, speed = load+computeLoad(node.leaderRate, node.replicaRate), speed+node.getSpeed()
		}
	}
	return load / speed
}

// shedLeaderLoad plans the transfer from source that gains the most, and reports whether there was one.
// A shard that is too hot to even out two nodes by itself can be exchanged for one with fewer requests.
func (p *planner) shedLeaderLoad(source *nodeLoad) bool {
	if source.leaderRate < p.Policy.GetLowLoadRate()*source.getSpeed() {
		return false
	}
	for _, isExchange := range []bool{false, true} {
		var bestShard, bestReturned *ShardView
		var bestTarget *nodeLoad
		var bestGain float64
		for _, shard := range source.shards {
			if !shard.isTransferableFrom(source) {
				continue
			}
			level := shard.computeEvenLevel(source)
			tolerance := source.getRateTolerance(level)
			// A shard that would be too hot for any node stays, and so keeps its samples for a split. The others leave.
			if shard.Load.Rate > max(source.leaderRate/2, level+tolerance) {
				continue
			}
			for _, target := range shard.members {
				difference := source.getExcessRate(target.getLevel())
				isOutside := source.getExcessRate(level) > tolerance || target.getExcessRate(level) < -tolerance
				if !isOutside || difference <= tolerance || !canTransfer(source, target) {
					continue
				}
				computeTransferGain := func(rate float64) float64 {
					return computeGain(rate/source.getSpeed(), rate/target.getSpeed(), difference)
				}
				if gain := computeTransferGain(shard.Load.Rate); gain > bestGain {
					bestShard, bestTarget, bestGain = shard, target, gain
				}
				if !isExchange || shard.Load.Rate < source.getSpeed()*difference/2 || !source.acceptsBalancing() {
					continue
				}
				for _, returned := range target.shards[:min(len(target.shards), maxCandidateShards)] {
					gain := computeTransferGain(shard.Load.Rate - returned.Load.Rate)
					if gain > bestGain && returned.isTransferableFrom(target) && slices.Contains(returned.members, source) {
						bestShard, bestReturned, bestTarget, bestGain = shard, returned, target, gain
					}
				}
			}
		}
		if bestReturned != nil {
			p.transferLeader(bestReturned, source)
		}
		if bestShard != nil {
			p.transferLeader(bestShard, bestTarget)
			return true
		}
	}
	return false
}

func (s *ShardView) isTransferableFrom(node *nodeLoad) bool {
	return s.IsReady && s.Leader == node.ID && !s.WasTransferred && !s.IsCatalog()
}

func (p *planner) balanceLeaderCount(shard *ShardView, candidates []*nodeLoad) {
	if shard.IsCatalog() {
		return
	}
	source := p.getNode(shard.Leader)
	var target *nodeLoad
	for _, node := range candidates {
		staysLowLoad := node.leaderRate+shard.Load.Rate < 0.8*p.Policy.GetLowLoadRate()
		if staysLowLoad && node.acceptsLeaderships() && (target == nil || node.leaderCount < target.leaderCount) {
			target = node
		}
	}
	if target != nil && source.leaderCount-target.leaderCount >= 2 && canTransfer(source, target) {
		p.transferLeader(shard, target)
	}
}
