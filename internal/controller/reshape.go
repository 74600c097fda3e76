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
	// splitExcess is how far above the mean a node must be for a split. Leader transfers start lower, and often suffice.
	splitExcess = 0.12
)

func (p *planner) planSplits() {
	splitCount := 0
	p.visitReadyShards(func(shard *shardView) {
		if key := p.selectSplitKey(shard); key != nil && splitCount < maxPassSplits && !shard.isCatalog() {
			splitCount++
			p.emit(shard, action{operation: wire.Operation_OPERATION_SPLIT, splitKey: key})
		}
	})
}

// selectSplitKey returns nil unless the shard is too large, or its load is too high for one shard or keeps a busy node above the mean.
func (p *planner) selectSplitKey(shard *shardView) keyspace.Key {
	load := &shard.load
	if load.loadSplitKey != nil && load.rate >= p.policy.getSplitRate(p.meanRate) {
		limit := max(p.policy.BusyRate, p.meanRate+max(splitExcess*p.meanRate, getRateTolerance(p.meanRate)))
		if load.rate >= p.policy.SplitRate || p.getNode(shard.leader).leaderRate > limit {
			return load.loadSplitKey
		}
	}
	if load.sizeBytes > p.policy.SplitBytes {
		return load.sizeSplitKey
	}
	return nil
}

// planMerges merges small cold neighbours, after moving the smaller one to the other's nodes.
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
		if left.destination != nil || (right.destination == nil && left.load.sizeBytes < right.load.sizeBytes) {
			moved, fixed = left, right
		}
		switch {
		case !hasSameNodes(left.members, right.members):
			if moveBudget > 0 && fixed.isReady && p.isMovable(moved) && len(left.members) == len(right.members) &&
				!slices.ContainsFunc(fixed.members, func(node *nodeLoad) bool { return !node.canReceive() }) {
				p.startMove(moved, fixed.members)
				moveBudget--
			}
		case left.isReady && right.isReady && !slices.ContainsFunc(left.members, func(node *nodeLoad) bool { return node.hasMerged || !node.isSettled }):
			for _, node := range left.members {
				node.hasMerged = true
			}
			p.emit(left, action{operation: wire.Operation_OPERATION_MERGE, other: right.descriptor.ID()})
			right.isReady = false
		}
		// Balancing must not separate the pair, and neither shard is part of a second one.
		left.wasMoved, right.wasMoved = true, true
		index++
	}
}

// shouldMerge never removes a shard of the bootstrap plan. That keeps the initial count even if this directory is stale.
func (p *planner) shouldMerge(left, right *shardView) bool {
	return left.isCold && right.isCold && right.descriptor.ID() > p.lastInitialShard && !left.isCatalog() &&
		left.load.hasSize && right.load.hasSize && left.load.sizeBytes+right.load.sizeBytes < p.policy.SplitBytes/4 &&
		bytes.Equal(left.descriptor.EndKey, right.descriptor.StartKey)
}
