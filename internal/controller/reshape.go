package controller

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxPassSplits bounds the splits of one pass.
	maxPassSplits = 128
	// nodesPerMergeMove keeps the copies for merges, which are never urgent, out of the cluster's p99.
	nodesPerMergeMove = 100
	// splitMargin is the share of the mean load by which a split needs more excess than a leader transfer, which often suffices.
	splitMargin = 0.04
)

func (p *planner) planSplits(selectKey func(*shardView) keyspace.Key) {
	splitCount := 0
	p.visitReadyShards(func(shard *shardView) {
		if key := selectKey(shard); key != nil && splitCount < maxPassSplits && !shard.isCatalog() {
			splitCount++
			p.emit(shard, action{operation: wire.Operation_OPERATION_SPLIT, splitKey: key})
		}
	})
}

func (p *planner) selectSizeSplitKey(shard *shardView) keyspace.Key {
	if shard.load.sizeBytes <= p.policy.SplitBytes {
		return nil
	}
	return shard.load.sizeSplitKey
}

// selectLoadSplitKey returns nil unless the shard's load is too high for one shard, or keeps its leader above the nodes
// that could take a half. Those are its own replicas, unless they are busy and above the mean, so that a half may move.
func (p *planner) selectLoadSplitKey(shard *shardView) keyspace.Key {
	load, leader := &shard.load, p.getNode(shard.leader)
	if load.loadSplitKey == nil || load.rate >= p.policy.SplitRate {
		return load.loadSplitKey
	}
	meanRate := shard.computeMeanLeaderRate()
	if shard.busyFor > 0 && leader.totals[metricRate] > (1+tolerances[metricRate])*p.meanRate {
		meanRate = min(meanRate, p.meanRate)
	}
	if load.rate < p.policy.getSplitRate(meanRate) ||
		leader.leaderRate <= max(p.policy.BusyRate, (1+splitMargin)*meanRate+leader.getRateTolerance(meanRate)) {
		return nil
	}
	return load.loadSplitKey
}

// planMerges merges small cold neighbours. An idle shard costs little, so one moves to its neighbour's nodes only if it is nearly empty.
func (p *planner) planMerges() {
	moveBudget := 1 + p.nodeCount/nodesPerMergeMove
	for index := range p.shards {
		if shard := &p.shards[index]; shard.isCold && shard.destination != nil {
			moveBudget--
		}
	}
	for index := 1; index < len(p.shards); index++ {
		left, right := &p.shards[index-1], &p.shards[index]
		if !p.shouldMerge(left, right) {
			continue
		}
		moved, fixed := right, left
		if left.destination != nil || (right.destination == nil && !left.wasMoved && left.load.sizeBytes < right.load.sizeBytes) {
			moved, fixed = left, right
		}
		switch {
		case !hasSameNodes(left.members, right.members):
			if moveBudget > 0 && fixed.isReady && p.isMovable(moved) && !moved.wasMoved && moved.load.sizeBytes <= p.policy.getCheapCopyBytes() && len(left.members) == len(right.members) &&
				!slices.ContainsFunc(fixed.members, func(node *nodeLoad) bool { return !node.canReceive() }) {
				p.startMove(moved, fixed.members, true)
				moveBudget--
			}
		case left.isReady && right.isReady &&
			!slices.ContainsFunc(left.members, func(node *nodeLoad) bool { return node.hasMerged || !node.isSettled || node.isDegraded }):
			for _, node := range left.members {
				node.hasMerged = true
			}
			p.emit(left, action{operation: wire.Operation_OPERATION_MERGE, other: right.descriptor.ID()})
			right.isReady = false
		}
		// Balancing must not separate the pair, and neither shard is part of a second one.
		left.isPaired, right.isPaired = true, true
		index++
	}
}

// shouldMerge never removes a shard of the bootstrap plan. That keeps the initial count even if this directory is stale.
func (p *planner) shouldMerge(left, right *shardView) bool {
	return left.isCold && right.isCold && right.descriptor.ID() > p.lastInitialShard && !left.isCatalog() &&
		left.load.hasSize && right.load.hasSize && left.load.sizeBytes+right.load.sizeBytes < p.policy.SplitBytes/4 &&
		bytes.Equal(left.descriptor.EndKey, right.descriptor.StartKey)
}
