package controller

// Every move that balances replicas lowers one sum: the squares of all nodes' totals, in both metrics.
// So moves cannot cycle, and a move that helps one metric cannot undo one that helped the other.
// The totals do not depend on who leads, so leader transfers cannot cause moves either.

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
	// It also hides the error of sizes that omit the memtable, which otherwise moves shards whenever a node flushes.
	baseSizeDivisor = 8
	// minBaseSize exceeds the error of a size estimate, which counts whole blocks.
	minBaseSize   = 1 << 20
	sizeTolerance = 0.12
	// replicaRateShare narrows the tolerance for metricRate, which leaves the rest of it to the leaders.
	replicaRateShare = 0.75
	// rateImportance is how much more a relative deviation in rate costs than one in size.
	rateImportance = 2
	// newPairPenalty divides a move's gain, for each pair of nodes that it makes peers.
	newPairPenalty = 4
	// A node with a shard above dominantRateRatio times the mean load keeps its shards below 1/coolRateDivisor of that shard's rate.
	dominantRateRatio = 2
	coolRateDivisor   = 8
	// The remaining limits bound the work of a pass. maxGroupAttempts applies to each group and metric.
	maxCandidatePartners = 4
	maxGroupAttempts     = 48
	maxCandidateShards   = 64
	maxCandidateCopysets = 8
)

func (p *planner) weighReplica(shard *shardView) weights {
	base := max(float64(p.policy.SplitBytes)/baseSizeDivisor, minBaseSize)
	if shard.isCatalog() { // Only its leader has its load.
		return weights{metricSize: base}
	}
	voterCount := min(len(shard.descriptor.Replicas), 3)
	return weights{metricSize: base + float64(shard.load.sizeBytes), metricRate: shard.load.rate / float64(voterCount)}
}

// computeGain is proportional to the fall in the sum of squares when weight moves to a node whose total is lower by
// difference. It is positive only if weight is under three quarters of difference, so that noise cannot reverse the move.
func computeGain(weight, difference float64) float64 { return weight * (difference - weight*4/3) }

// balancer evens out one metric within one group of nodes.
type balancer struct {
	*planner
	metric metric
	// factors make the gains in both metrics comparable.
	factors         weights
	mean, tolerance float64
	// zoneSizes holds the mean metricSize of each zone.
	zoneSizes map[string]float64
	// mayAddPeers is set by findMove for its source and target.
	mayAddPeers bool
}

// candidateMove is the best move found so far. Its score is positive unless shard is nil.
type candidateMove struct {
	shard   *shardView
	members []*nodeLoad
	score   float64
}

func computeMeans(nodes []*nodeLoad) (means weights) {
	for _, node := range nodes {
		means.add(node.totals, 1/float64(len(nodes)))
	}
	return means
}

// balanceReplicas balances each zone. With three zones, each has one replica of every shard, so nothing can move between them.
func (p *planner) balanceReplicas() {
	unmeasuredCount := 0
	for index := range p.shards {
		if shard := &p.shards[index]; !shard.load.hasSize && !shard.isCatalog() {
			unmeasuredCount++
		}
	}
	if len(p.active) < 2 || p.isLoadChanging || 4*unmeasuredCount > len(p.shards) {
		return
	}
	var groups [][]*nodeLoad
	for _, zone := range p.zones {
		groups = append(groups, slices.DeleteFunc(slices.Clone(zone.all), func(node *nodeLoad) bool { return !node.isActive() }))
	}
	if len(p.zones) != 1 && len(p.zones) != 3 {
		groups = append(groups, p.active)
	}
	scales := computeMeans(p.active)
	sizeScale, rateScale := max(scales[metricSize], 1), max(scales[metricRate], p.policy.getLowLoadRate())
	b := balancer{planner: p, factors: weights{1 / (sizeScale * sizeScale), rateImportance / (rateScale * rateScale)}}
	b.zoneSizes = map[string]float64{}
	for index, zone := range p.zones {
		b.zoneSizes[zone.name] = computeMeans(groups[index])[metricSize]
	}
	// Load comes first, because both metrics share the limits on copies.
	for _, b.metric = range []metric{metricRate, metricSize} {
		for _, group := range groups {
			b.balanceGroup(slices.Clone(group))
		}
	}
}

// balanceGroup works on the node that is furthest from the mean. A node with no useful move is left out for the rest of the pass.
func (b *balancer) balanceGroup(nodes []*nodeLoad) {
	b.mean = computeMeans(nodes)[b.metric]
	if b.tolerance = sizeTolerance * b.mean; b.metric == metricRate {
		b.tolerance = replicaRateShare * getRateTolerance(b.mean)
	}
	for attempt := 0; attempt < maxGroupAttempts && len(nodes) > 1 && b.moveCount < maxClusterOptionalMoves; attempt++ {
		slices.SortStableFunc(nodes, b.compareNodes)
		lowest, highest := nodes[0], nodes[len(nodes)-1]
		excess, deficit := highest.totals[b.metric]-b.mean, b.mean-lowest.totals[b.metric]
		if max(excess, deficit) <= b.tolerance {
			return
		}
		var best candidateMove
		var remaining []*nodeLoad
		if partnerCount := min(maxCandidatePartners, len(nodes)-1); excess >= deficit {
			remaining = nodes[:len(nodes)-1]
			for _, target := range nodes[:partnerCount] {
				b.findMove(&best, highest, target)
			}
		} else {
			remaining = nodes[1:]
			for _, source := range slices.Concat(nodes[len(nodes)-partnerCount:], b.listNearbySources(lowest)) {
				b.findMove(&best, source, lowest)
			}
		}
		if best.shard == nil {
			nodes = remaining
		} else {
			b.startMove(best.shard, best.members)
		}
	}
}

// listNearbySources returns the nodes of target's zone that share shards with its peers, and so can give it replicas but no new peer.
func (b *balancer) listNearbySources(target *nodeLoad) (sources []*nodeLoad) {
	for _, peer := range slices.Concat(listCopysets(target)...) {
		for _, node := range slices.Concat(listCopysets(peer)...) {
			if node != target && node.zone == target.zone && !slices.Contains(sources, node) && len(sources) < maxCandidateCopysets {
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
func (b *balancer) findMove(best *candidateMove, source, target *nodeLoad) {
	if !target.canReceive() || source.totals[b.metric]-target.totals[b.metric] <= b.tolerance ||
		(b.metric == metricRate && source.totals[metricRate] < b.policy.getLowLoadRate()) {
		return
	}
	shards := slices.DeleteFunc(slices.Clone(source.shards), func(shard *shardView) bool {
		return shard.wasMoved || !b.isMovable(shard) || slices.Contains(shard.members, target)
	})
	if len(shards) == 0 {
		return
	}
	slices.SortStableFunc(shards, func(x, y *shardView) int {
		return cmp.Compare(b.weighReplica(y)[b.metric], b.weighReplica(x)[b.metric])
	})
	// Cooler shards would only compete for the overloaded node's snapshots, and then have to move back.
	if hottestRate := source.findHottestRate(); b.metric == metricRate && hottestRate > dominantRateRatio*b.mean {
		shards = slices.DeleteFunc(shards, func(shard *shardView) bool { return shard.load.rate < min(hottestRate/coolRateDivisor, b.mean) })
	}
	copysets := listCopysets(target)
	if b.mayAddPeers = b.needsNewPeers(source, target); b.mayAddPeers {
		copysets = append(copysets, b.listLowestNodes(target))
	}
	for index := 0; index < len(shards); index += 1 + len(shards)/maxCandidateShards {
		shard := shards[index]
		b.considerMove(best, shard, source, target, replaceMember(shard.members, source, target))
		for _, members := range copysets {
			b.considerMove(best, shard, source, target, members)
		}
	}
}

func (n *nodeLoad) findHottestRate() (rate float64) {
	for _, shard := range n.shards {
		if !shard.isCatalog() {
			rate = max(rate, shard.load.rate)
		}
	}
	return rate
}

// needsNewPeers reports whether target is smaller, or source larger, than its own peers, which no move of whole shards changes.
// Any other imbalance waits for such a move: a new peer costs heartbeats for good, and later moves copy its pairs.
func (b *balancer) needsNewPeers(source, target *nodeLoad) bool {
	return b.compareWithPeers(target) < -sizeTolerance/2 || b.compareWithPeers(source) > sizeTolerance/2
}

// compareWithPeers returns node's size less the mean of its peers' sizes, each as a fraction of its zone's mean. It is -1 without peers.
func (b *balancer) compareWithPeers(node *nodeLoad) (difference float64) {
	getShare := func(node *nodeLoad) float64 { return node.totals[metricSize] / max(b.zoneSizes[node.zone], 1) }
	peers := slices.DeleteFunc(slices.Concat(listCopysets(node)...), func(peer *nodeLoad) bool { return peer == node || !peer.isActive() })
	if len(peers) == 0 {
		return -1
	}
	for _, peer := range peers {
		difference += (getShare(node) - getShare(peer)) / float64(len(peers))
	}
	return difference
}

// listCopysets returns distinct sets of nodes that hold a data shard together with node.
func listCopysets(node *nodeLoad) (copysets [][]*nodeLoad) {
	for _, shard := range node.shards {
		isListed := slices.ContainsFunc(copysets, func(members []*nodeLoad) bool { return hasSameNodes(members, shard.members) })
		if !isListed && !shard.isCatalog() && slices.Contains(shard.members, node) {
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
		if zone.name != target.zone && len(zone.targets) > 0 {
			members = append(members, slices.MinFunc(zone.targets, b.compareNodes))
		}
	}
	return members
}

// considerMove replaces best if moving shard to members, which include target, is permitted and scores higher.
func (b *balancer) considerMove(best *candidateMove, shard *shardView, source, target *nodeLoad, members []*nodeLoad) {
	weight := b.weighReplica(shard)
	if len(members) != len(shard.members) || slices.Contains(members, source) || computeGain(weight[b.metric], source.totals[b.metric]-target.totals[b.metric]) <= 0 {
		return
	}
	// The move must not replace one outlier with another.
	if source.totals[b.metric] <= b.mean+b.tolerance && source.totals[b.metric]-weight[b.metric] < b.mean-b.tolerance {
		return
	}
	if source.zone != target.zone && b.countVoters(shard.descriptor, target.zone, source.id) > b.countVoters(shard.descriptor, source.zone, source.id) {
		return
	}
	gain := b.sumGains(weight, source, target)
	var buffer [8]*nodeLoad
	givers := append(buffer[:0], source)
	// Each further replica stays in its zone, and must not make its new node an outlier.
	for _, receiver := range members {
		if receiver == target || slices.Contains(shard.members, receiver) {
			continue
		}
		index := slices.IndexFunc(shard.members, func(node *nodeLoad) bool {
			return node.zone == receiver.zone && !slices.Contains(members, node) && !slices.Contains(givers, node)
		})
		if index < 0 || !receiver.canReceive() {
			return
		}
		giver := shard.members[index]
		if receiver.totals[b.metric]+weight[b.metric] > max(giver.totals[b.metric], b.mean+b.tolerance) {
			return
		}
		givers, gain = append(givers, giver), gain+b.sumGains(weight, giver, receiver)
	}
	if gain <= best.score {
		return
	}
	pairCount := b.countNewPairs(members)
	if score := gain / float64(1+newPairPenalty*pairCount); score > best.score && (pairCount == 0 || b.mayAddPeers) {
		*best = candidateMove{shard: shard, members: members, score: score}
	}
}

func (b *balancer) sumGains(weight weights, giver, receiver *nodeLoad) (gain float64) {
	for index, factor := range b.factors {
		gain += factor * computeGain(weight[index], giver.totals[index]-receiver.totals[index])
	}
	return gain
}
