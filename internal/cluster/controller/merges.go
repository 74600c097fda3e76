package controller

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// nodesPerMergeMove keeps the copies for merges, which are never urgent, out of the cluster's p99.
const nodesPerMergeMove = 100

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
