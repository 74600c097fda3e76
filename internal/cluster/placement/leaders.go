package placement

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxNodeTransfers bounds the leader transfers from and to one node in a pass, apart from those of a drain.
	maxNodeTransfers = 16
	// leaderCountPasses raises that bound for the balancing of leader counts, so that a restarted node regains most of its
	// leaderships in about this many passes however many shards it has. See journal/bugs/slow-leader-count-balancing.md.
	leaderCountPasses = 24
	// A shard with less than the tolerance or its leader's mean shard, divided by minGainDivisor, is worth a transfer only under overload.
	minGainDivisor = 4
	// A node that is warming up gains rampShare of the mean load, and no more until its reports can show the effect.
	rampShare = 0.25
)

// findSuccessor returns the voter with the least load among those that can lead, are not leaving the shard and are not excluded, or nil.
// A degraded one is the last choice.
func (p *planner) findSuccessor(shard *ShardView, excluded []keyspace.NodeID) (best *nodeLoad) {
	shedsLeaders := func(node *nodeLoad) bool { return node.IsDegraded || node.IsDiskFull }
	for _, node := range shard.members {
		canLead := node.State == NodeLive && !node.IsClockUnhealthy && node.Mode == wire.NodeMode_NODE_MODE_ACTIVE
		if !canLead || node.ID == shard.Leader || !shard.Descriptor.FindByNode(node.ID).IsVoter() || slices.Contains(excluded, node.ID) {
			continue
		}
		if best != nil && shedsLeaders(best) != shedsLeaders(node) {
			if shedsLeaders(best) {
				best = node
			}
		} else if best == nil || cmp.Or(cmp.Compare(node.leaderRate, best.leaderRate), cmp.Compare(node.leaderCount, best.leaderCount)) < 0 {
			best = node
		}
	}
	return best
}

// drainLeader moves a leadership, the catalog's too, off a node that is drained or leaving. It tries each successor once, and then yields to repairs.
func (p *planner) drainLeader(shard *ShardView) { p.drainLeaderExcept(shard, shard.RefusedSuccessors) }

// retryDrain repeats the transfer that was refused longest ago.
func (p *planner) retryDrain(shard *ShardView) {
	for index := 1; index <= len(shard.RefusedSuccessors) && shard.IsReady; index++ {
		p.drainLeaderExcept(shard, shard.RefusedSuccessors[index:])
	}
}

func (p *planner) drainLeaderExcept(shard *ShardView, excluded []keyspace.NodeID) {
	if p.getNode(shard.Leader).Mode == wire.NodeMode_NODE_MODE_ACTIVE {
		return
	}
	if target := p.findSuccessor(shard, excluded); target != nil {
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

// rebalanceLeader is transferLeader with an Action.Reason.
func (p *planner) rebalanceLeader(shard *ShardView, target *nodeLoad, reason string) {
	target.GainedRate += shard.Load.Rate
	p.transferLeader(shard, target)
	p.actions[len(p.actions)-1].Reason = reason
}

// balanceLeaders evens out the leader load of busy nodes, and the leader counts of a cluster with low load.
// Each transfer lowers the sum of the squared loads or counts, and the second kind makes no node busy.
func (p *planner) balanceLeaders() {
	for _, source := range slices.SortedStableFunc(slices.Values(p.active), func(a, b *nodeLoad) int { return cmp.Compare(b.leaderRate, a.leaderRate) }) {
		for isShedding := true; isShedding; {
			isShedding = p.shedLeaderLoad(source)
		}
	}
	if p.meanRate < p.Policy.GetLowLoadRate() && !p.ExpectsLoad {
		// Returning shards to their first replica comes first, which restores the layout of the bootstrap plan.
		p.visitReadyShards(func(shard *ShardView) { p.balanceLeaderCount(shard, shard.members[:1]) })
		p.visitReadyShards(func(shard *ShardView) { p.balanceLeaderCount(shard, shard.members) })
	}
}

func (p *planner) relieveLeaders() {
	for _, source := range p.active {
		for isShedding := true; isShedding; {
			isShedding = p.relieveLeader(source)
		}
	}
}

// acceptsLeaderships excludes a node that is filling or catching up. The copies take its CPU and disk, and no request waits for a follower.
func (n *nodeLoad) acceptsLeaderships() bool {
	return n.acceptsCaughtUpShards() && !n.IsCatchingUp
}

func (n *nodeLoad) acceptsCaughtUpShards() bool {
	return n.acceptsBalancing() && (!n.IsFilling || n.moveCount == 0)
}

// canTransfer refuses a busy target that is more utilized than source: its low rate means a slow machine, or costly requests.
//
// A target that is catching up relieves a busy source of each shard as it catches up. That source has ever more
// entries to send to it, and would otherwise have no capacity left for the remaining copies.
func (p *planner) canTransfer(shard *ShardView, source, target *nodeLoad, maxTransferCount int) bool {
	if !target.acceptsCaughtUpShards() || shard.wasRefusedBy(target) || (target.DelaysWrites && !source.DelaysWrites) ||
		target.Utilization > max(busyUtilization, source.Utilization) || max(source.transferCount, target.transferCount) >= maxTransferCount {
		return false
	}
	return !target.IsCatchingUp || (source.Utilization >= busyUtilization && slices.Contains(p.CaughtUpShards[target.ID], shard.Descriptor.ShardId))
}

// computeMeanLeaderRate returns the load that transfers alone could give each node that may lead the shard.
func (p *planner) computeMeanLeaderRate(shard *ShardView) float64 {
	current, _ := p.computeMeanLeaderRates(shard)
	return current
}

// computeMeanLeaderRates returns that load by the last reports, and by the shards' averages.
func (p *planner) computeMeanLeaderRates(shard *ShardView) (current, lasting float64) {
	leader, count := p.getNode(shard.Leader), 0.0
	for _, node := range shard.members {
		if (node.acceptsLeaderships() && !node.isOnProbation(&leader.NodeView) && !shard.wasRefusedBy(node) && p.hasCapacity(node, shard.Load.Rate/2)) || node == leader {
			current, lasting, count = current+node.leaderRate, lasting+node.getLastingRate(), count+1
		}
	}
	return current / max(count, 1), lasting / max(count, 1)
}

// isUneven reports whether a transfer from a node with sourceRate to one with targetRate would bring either within tolerance of meanRate.
func isUneven(sourceRate, targetRate, meanRate, tolerance float64) bool {
	return sourceRate-targetRate > tolerance && (sourceRate > meanRate+tolerance || targetRate < meanRate-tolerance)
}

// isTooHotForAnyNode reports whether the shard stays with its leader, and so keeps its samples for a split. The leader's others leave.
func (p *planner) isTooHotForAnyNode(shard *ShardView) bool {
	leader, meanRate := p.getNode(shard.Leader), p.computeMeanLeaderRate(shard)
	return shard.Load.Rate > max(leader.leaderRate/2, meanRate+leader.getRateTolerance(meanRate))
}

// shedLeaderLoad plans the transfer from source that gains the most, and reports whether there was one.
// A shard that is too hot to even out two nodes by itself can be exchanged for one with fewer requests.
func (p *planner) shedLeaderLoad(source *nodeLoad) bool {
	if source.leaderRate < p.Policy.GetLowLoadRate() {
		return false
	}
	for _, isExchange := range []bool{false, true} {
		var bestShard, bestReturned *ShardView
		var bestTarget *nodeLoad
		var bestGain float64
		for _, shard := range source.shards {
			if !shard.isTransferableFrom(source) || p.isTooHotForAnyNode(shard) {
				continue
			}
			meanRate, lastingMeanRate := p.computeMeanLeaderRates(shard)
			tolerance := source.getRateTolerance(meanRate)
			if !shard.Nodes.IsOverloaded && shard.Load.Rate < min(tolerance, source.leaderRate/float64(source.leaderCount))/minGainDivisor {
				continue
			}
			for _, target := range shard.members {
				if target.isOnProbation(&source.NodeView) || (target.IsWarmingUp && target.GainedRate >= rampShare*meanRate && !shard.Nodes.IsOverloaded) {
					continue
				}
				if !isUneven(source.leaderRate, target.leaderRate, meanRate, tolerance) ||
					!isUneven(source.getLastingRate(), target.getLastingRate(), lastingMeanRate, tolerance) || !p.canTransfer(shard, source, target, maxNodeTransfers) {
					continue
				}
				difference := min(source.leaderRate-target.leaderRate, source.getLastingRate()-target.getLastingRate())
				if gain := computeGain(shard.Load.Rate, difference); gain > bestGain && p.hasCapacity(target, shard.Load.Rate) {
					bestShard, bestTarget, bestGain = shard, target, gain
				}
				if !isExchange || shard.Load.Rate < difference/2 || !source.acceptsBalancing() {
					continue
				}
				for _, returned := range target.shards[:min(len(target.shards), maxCandidateShards)] {
					gain := computeGain(shard.Load.Rate-returned.Load.Rate, difference)
					if gain > bestGain && p.hasCapacity(target, shard.Load.Rate-returned.Load.Rate) && returned.isTransferableFrom(target) &&
						slices.Contains(returned.members, source) && !returned.wasRefusedBy(source) {
						bestShard, bestReturned, bestTarget, bestGain = shard, returned, target, gain
					}
				}
			}
		}
		if bestReturned != nil {
			p.rebalanceLeader(bestReturned, source, "exchange")
		}
		if bestShard != nil {
			p.rebalanceLeader(bestShard, bestTarget, "load")
			return true
		}
	}
	return false
}

func (s *ShardView) isTransferableFrom(node *nodeLoad) bool {
	return s.IsReady && s.Leader == node.ID && !s.WasTransferred && !s.IsCatalog()
}

func (s *ShardView) wasRefusedBy(node *nodeLoad) bool {
	return slices.Contains(s.RefusedTargets, node.ID)
}

func (p *planner) balanceLeaderCount(shard *ShardView, candidates []*nodeLoad) {
	if shard.IsCatalog() {
		return
	}
	source := p.getNode(shard.Leader)
	var target *nodeLoad
	for _, node := range candidates {
		staysLowLoad := node.leaderRate+shard.Load.Rate < 0.8*p.Policy.GetLowLoadRate()
		if staysLowLoad && node.acceptsLeaderships() && !shard.wasRefusedBy(node) && (target == nil || node.leaderCount < target.leaderCount) {
			target = node
		}
	}
	if target == nil {
		return
	}
	// The higher bound ends with the large difference, because slow nodes' reports lag, and large passes would then overshoot.
	difference := source.leaderCount - target.leaderCount
	maxTransferCount := max(maxNodeTransfers, min(source.leaderCount/leaderCountPasses, difference/8))
	if difference >= 2 && p.canTransfer(shard, source, target, maxTransferCount) {
		p.rebalanceLeader(shard, target, "count")
	}
}
