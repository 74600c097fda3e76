package placement

import (
	"cmp"
	"slices"
)

type metric int

const (
	metricSize metric = iota
	// metricRate divides a shard's rate equally among its replicas: the load that they can lead.
	metricRate
	metricCount
)

type weights [metricCount]float64

func (w *weights) add(other weights, factor float64) {
	for index := range w {
		w[index] += factor * other[index]
	}
}

const (
	// baseSizeDivisor sets the weight of an empty replica, as a fraction of Policy.SplitBytes.
	baseSizeDivisor = 8
	// minBaseSize exceeds the error of a size estimate, which counts whole blocks. Weights are its multiples, so all empty shards are equal.
	minBaseSize = 1 << 20
	// newPairPenalty divides a move's gain, for each pair of nodes that it makes peers.
	newPairPenalty = 4
	// The remaining limits bound the work of a pass.
	maxCandidatePartners = 4
	maxCandidateShards   = 64
	maxCandidateCopysets = 8
)

// tolerances holds the share of the mean by which a node's total may differ from it.
var tolerances = weights{metricSize: 0.12, metricRate: 0.06}

// computeWeights returns the weights that each replica of shard has on members.
func (p *planner) computeWeights(shard *ShardView, members []*nodeLoad) weights {
	base := max(float64(p.Policy.SplitBytes)/baseSizeDivisor, minBaseSize)
	if shard.IsCatalog() { // Only its leader has its load.
		return weights{metricSize: base}
	}
	voterCount := min(len(shard.Descriptor.Replicas), 3)
	return weights{metricSize: base + float64(shard.Load.SizeBytes/minBaseSize*minBaseSize), metricRate: shard.Load.Rate / float64(voterCount) / computeSpeed(members)}
}

// computeGain is proportional to the fall in the sum of squares when weight moves to a node whose total is lower by
// difference. It is positive only if weight is under three quarters of difference, so that noise cannot reverse the move.
func computeGain(weight, difference float64) float64 { return weight * (difference - weight*4/3) }

// balancer evens out one metric within one group of nodes.
type balancer struct {
	*planner
	metric metric
	// nodes is in ascending order of the metric.
	nodes           []*nodeLoad
	mean, tolerance float64
	best            candidateMove
}

// candidateMove is the best move found so far. Its score is positive unless shard is nil.
type candidateMove struct {
	shard   *ShardView
	members []*nodeLoad
	score   float64
}

// balanceReplicas balances each zone. With three zones, each has one replica of every shard, so nothing can move between them.
func (p *planner) balanceReplicas() {
	unmeasuredCount := 0
	for index := range p.Shards {
		if shard := &p.Shards[index]; !shard.Load.HasSize && !shard.Load.IsEstimate && !shard.IsCatalog() {
			unmeasuredCount++
		}
	}
	if len(p.active) < 2 || 4*unmeasuredCount > len(p.Shards) {
		return
	}
	var groups [][]*nodeLoad
	for _, zone := range p.zones {
		groups = append(groups, zone.all)
	}
	if len(p.zones) != 1 && len(p.zones) != 3 {
		groups = append(groups, slices.SortedFunc(slices.Values(slices.Concat(groups...)), func(a, b *nodeLoad) int { return cmp.Compare(a.ID, b.ID) }))
	}
	for _, group := range groups {
		markNodesBelowShare(group)
	}
	// Load comes first, because both metrics share the limits on copies.
	for _, metric := range []metric{metricRate, metricSize} {
		for _, group := range groups {
			active := slices.DeleteFunc(slices.Clone(group), func(node *nodeLoad) bool { return !node.IsActive() })
			(&balancer{planner: p, metric: metric, nodes: active}).balanceGroup()
		}
	}
	for _, node := range p.active {
		node.IsFilling = node.IsFilling && (node.lacksShare || node.moveCount > 0)
	}
}

// markNodesBelowShare counts the nodes that are only briefly inactive too. Without them, a filling node could be its own mean.
func markNodesBelowShare(group []*nodeLoad) {
	lasting := slices.DeleteFunc(slices.Clone(group), func(node *nodeLoad) bool { return node.isLost() || node.isLeaving() || node.isReserved })
	var mean float64
	for _, node := range lasting {
		mean += node.totals[metricSize] / float64(len(lasting))
	}
	for _, node := range lasting {
		node.lacksShare = node.lacksShare || node.totals[metricSize] < (1-tolerances[metricSize])*mean
	}
}

func (b *balancer) balanceGroup() {
	for _, node := range b.nodes {
		b.mean += node.totals[b.metric] / float64(len(b.nodes))
	}
	b.tolerance = tolerances[b.metric] * b.mean
	slices.SortStableFunc(b.nodes, b.compareNodes)
	for _, node := range slices.Backward(slices.Clone(b.nodes)) {
		for b.planMove(node) {
			slices.SortStableFunc(b.nodes, b.compareNodes)
		}
	}
}

// planMove plans the best move that brings node closer to the mean, and reports whether there was one.
func (b *balancer) planMove(node *nodeLoad) bool {
	b.best = candidateMove{}
	partnerCount, isFilling := min(maxCandidatePartners, len(b.nodes)), false
	switch excess := node.totals[b.metric] - b.mean; {
	case excess > b.tolerance:
		// A node that cannot receive stays among the lowest, and must not hide the others.
		for _, target := range b.nodes {
			if partnerCount > 0 && target.canReceive() {
				partnerCount--
				b.findMove(node, target)
			}
		}
	case excess < -b.tolerance:
		sources := b.nodes[len(b.nodes)-partnerCount:]
		isFilling = b.metric == metricSize && node.IsFilling
		if isFilling {
			sources, node.lacksShare = slices.Concat(sources, listNearbySources(node)), true
		}
		for _, source := range sources {
			b.findMove(source, node)
		}
	}
	if b.best.shard != nil {
		b.startMove(b.best.shard, b.best.members, !isFilling)
	}
	return b.best.shard != nil
}

// isHotOn reports whether moving the shard would reduce the load of node. One with far fewer requests than its others would only compete with their copies.
func (p *planner) isHotOn(shard *ShardView, node *nodeLoad) bool {
	return shard.isWorthMoving() && node.totals[metricRate] >= max(shard.Nodes.relievedRate, p.Policy.GetLowLoadRate()) &&
		2*p.computeWeights(shard, shard.members)[metricRate] >= node.totals[metricRate]/float64(node.replicaCount)
}

// shiftsExcessLoad reports whether a move for size would call for another for load.
func (b *balancer) shiftsExcessLoad(shard *ShardView, giver, receiver *nodeLoad) bool {
	return b.metric == metricSize && b.isHotOn(shard, giver) &&
		receiver.totals[metricRate]+b.computeWeights(shard, shard.members)[metricRate] > giver.totals[metricRate]
}

// shouldMove reports whether the benefit of moving shard from source to target exceeds the cost.
func (b *balancer) shouldMove(shard *ShardView, source, target *nodeLoad) bool {
	switch {
	case b.metric == metricRate:
		// A shard moves only once, so it splits first. It may always leave a slow set of nodes, which is no target.
		return (!shard.WasMoved || computeSpeed(shard.members) < 1) && b.isHotOn(shard, source) && b.selectLoadSplitKey(shard) == nil
	case b.shiftsExcessLoad(shard, source, target) || slices.ContainsFunc(shard.members, (*nodeLoad).isLost):
		return false
	case target.IsFilling:
		return true
	default:
		return !shard.WasMoved &&
			(shard.IsPresplit || source.IsDiskFull || (source.AvailableBytes != 0 && source.storedBytes > source.AvailableBytes))
	}
}

// listMovableShards returns the heaviest first. Equal ones are shuffled: in key order, a tenant's last shards would stay together, and get its newest keys.
func (b *balancer) listMovableShards(source, target *nodeLoad) (shards []*ShardView) {
	for _, shard := range source.shards {
		if b.shouldMove(shard, source, target) && !shard.isPaired && b.isMovable(shard) && !slices.Contains(shard.members, target) && shard.StalledNode == 0 &&
			target.hasSpaceFor(shard) {
			shards = append(shards, shard)
		}
	}
	slices.SortStableFunc(shards, func(x, y *ShardView) int {
		return cmp.Or(cmp.Compare(b.computeWeights(y, y.members)[b.metric], b.computeWeights(x, x.members)[b.metric]), cmp.Compare(x.hashID(), y.hashID()))
	})
	return shards
}

// hashID is a Fibonacci hash, which spreads consecutive IDs evenly.
func (s *ShardView) hashID() uint64 { return s.Descriptor.ShardId * 0x9e3779b97f4a7c15 }

// listNearbySources returns the nodes of target's zone that share shards with its peers, and so can give it replicas but no new peer.
func listNearbySources(target *nodeLoad) (sources []*nodeLoad) {
	for _, peer := range slices.Concat(listCopysets(target)...) {
		for _, node := range slices.Concat(listCopysets(peer)...) {
			if node != target && node.Zone == target.Zone && !slices.Contains(sources, node) && len(sources) < maxCandidateCopysets {
				sources = append(sources, node)
			}
		}
	}
	return sources
}

func (b *balancer) compareNodes(x, y *nodeLoad) int {
	return cmp.Compare(x.totals[b.metric], y.totals[b.metric])
}

// findMove considers moving each shard's replica from source to target. It also considers
// moving the whole shard to a set of nodes that target already belongs to, which adds no peer.
func (b *balancer) findMove(source, target *nodeLoad) {
	if !target.canReceive() || source.totals[b.metric]-target.totals[b.metric] <= b.tolerance {
		return
	}
	shards := b.listMovableShards(source, target)
	if len(shards) == 0 {
		return
	}
	copysets := append(listCopysets(target), b.listLowestNodes(target))
	for index := 0; index < len(shards); index += 1 + len(shards)/maxCandidateShards {
		shard := shards[index]
		b.considerMove(shard, source, target, replaceMember(shard.members, source, target))
		for _, members := range copysets {
			b.considerMove(shard, source, target, retainDeadMembers(shard, members))
		}
	}
}

// listCopysets returns distinct sets of nodes that hold a data shard together with node.
func listCopysets(node *nodeLoad) (copysets [][]*nodeLoad) {
	for _, shard := range node.shards {
		isListed := slices.ContainsFunc(copysets, func(members []*nodeLoad) bool { return hasSameNodes(members, shard.members) })
		if !isListed && !shard.IsCatalog() && slices.Contains(shard.members, node) {
			if copysets = append(copysets, shard.members); len(copysets) == maxCandidateCopysets {
				break
			}
		}
	}
	return copysets
}

func hasSameNodes(a, b []*nodeLoad) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(node *nodeLoad) bool { return !slices.Contains(b, node) })
}

// listLowestNodes returns target and the lowest node of each other zone, so that nodes that join together become each other's peers.
func (b *balancer) listLowestNodes(target *nodeLoad) []*nodeLoad {
	members := []*nodeLoad{target}
	for _, zone := range b.zones {
		if zone.name != target.Zone && len(zone.targets) > 0 {
			members = append(members, slices.MinFunc(zone.targets, b.compareNodes))
		}
	}
	return members
}

// considerMove replaces b.best if moving shard to members, which include target, is permitted and scores higher.
func (b *balancer) considerMove(shard *ShardView, source, target *nodeLoad, members []*nodeLoad) {
	weight := max(b.computeWeights(shard, shard.members)[b.metric], b.computeWeights(shard, members)[b.metric])
	gain := computeGain(weight, source.totals[b.metric]-target.totals[b.metric])
	if gain <= 0 || len(members) != len(shard.members) || slices.Contains(members, source) ||
		b.countVoters(shard.Descriptor, target.Zone, source.ID) > b.countVoters(shard.Descriptor, source.Zone, source.ID) {
		return
	}
	// The move must not replace one outlier with another.
	if total := source.totals[b.metric]; total <= b.mean+b.tolerance && total-weight < b.mean-b.tolerance {
		return
	}
	givers := append(make([]*nodeLoad, 0, 8), source)
	// Each further replica stays in its zone, and must not make its new node an outlier.
	for _, receiver := range members {
		if receiver == target || slices.Contains(shard.members, receiver) {
			continue
		}
		index := slices.IndexFunc(shard.members, func(node *nodeLoad) bool {
			return node.Zone == receiver.Zone && !slices.Contains(members, node) && !slices.Contains(givers, node)
		})
		if index < 0 || !receiver.canReceive() || !receiver.hasSpaceFor(shard) {
			return
		}
		giver := shard.members[index]
		if receiver.totals[b.metric]+weight > max(giver.totals[b.metric], b.mean+b.tolerance) || b.shiftsExcessLoad(shard, giver, receiver) {
			return
		}
		givers, gain = append(givers, giver), gain+computeGain(weight, giver.totals[b.metric]-receiver.totals[b.metric])
	}
	if b.metric == metricRate { // The most load for each copied byte leaves first.
		gain /= float64(b.Policy.GetCheapCopyBytes() + shard.Load.SizeBytes)
	}
	if gain <= b.best.score {
		return
	}
	// Load shifts again, whereas a new peer costs heartbeats permanently. But a node's first data shard
	// always adds peers, and a shard with a lost member does not move for size.
	mayAddPeers := b.metric == metricSize || (!target.hasDataShard() && slices.ContainsFunc(shard.members, (*nodeLoad).isLost))
	pairCount := b.countNewPairs(members)
	if score := gain / float64(1+newPairPenalty*pairCount); score > b.best.score && (pairCount == 0 || mayAddPeers) {
		b.best = candidateMove{shard: shard, members: members, score: score}
	}
}
