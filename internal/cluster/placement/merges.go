package placement

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// nodesPerMergeMove keeps the copies for merges, which are never urgent, out of the cluster's p99.
	nodesPerMergeMove = 100
	// maxNodeMerges bounds the merges that start together on a node, and so share its flushes.
	// In each Policy.MergeInterval that exceeds the splits of a drifting range, each of which needs a new measurement.
	maxNodeMerges = 8
)

// planMerges merges small cold neighbours. An idle shard costs little, so one moves to its neighbour's nodes only if it is nearly empty.
func (p *planner) planMerges() {
	moveBudget := 1 + p.nodeCount/nodesPerMergeMove
	for index := range p.Shards {
		if shard := &p.Shards[index]; shard.IsCold && shard.Destination != nil {
			moveBudget--
		}
	}
	mergeCounts := map[*nodeLoad]int{}
	for index := 1; index < len(p.Shards); index++ {
		left, right := &p.Shards[index-1], &p.Shards[index]
		if !p.shouldMerge(left, right) {
			continue
		}
		moved, fixed := right, left
		if left.Destination != nil || (right.Destination == nil && !left.WasMoved && left.Load.SizeBytes < right.Load.SizeBytes) {
			moved, fixed = left, right
		}
		switch {
		case !hasSameNodes(left.members, right.members):
			if moved.Destination == nil && (moved.WasMoved || moved.Load.SizeBytes > p.Policy.GetCheapCopyBytes()) {
				continue // The right shard may merge with its other neighbour.
			}
			if moveBudget > 0 && fixed.IsReady && p.isMovable(moved) && len(left.members) == len(right.members) &&
				!slices.ContainsFunc(fixed.members, func(node *nodeLoad) bool { return !node.canReceive() }) {
				p.startMove(moved, fixed.members, true)
				moveBudget--
			}
		case left.IsReady && right.IsReady &&
			!slices.ContainsFunc(left.members, func(node *nodeLoad) bool {
				return node.HasMerged || mergeCounts[node] == maxNodeMerges || !node.IsSettled || node.IsDegraded
			}):
			for _, node := range left.members {
				mergeCounts[node]++
			}
			p.emit(left, Action{Operation: wire.Operation_OPERATION_MERGE, Other: right.Descriptor.ID()})
			right.IsReady = false
		}
		// Balancing must not separate the pair, and neither shard is part of a second one.
		left.isPaired, right.isPaired = true, true
		index++
	}
}

// shouldMerge never removes a shard of the bootstrap plan. That keeps the initial count even if this directory is stale.
func (p *planner) shouldMerge(left, right *ShardView) bool {
	// safeguard: G8-no-merge-across
	return left.IsCold && right.IsCold && right.Descriptor.ID() > p.LastInitialShard && !left.IsCatalog() &&
		left.Load.HasSize && right.Load.HasSize && left.Load.SizeBytes+right.Load.SizeBytes < p.Policy.SplitBytes/4 &&
		bytes.Equal(left.Descriptor.EndKey, right.Descriptor.StartKey) && !p.isBoundary(right.Descriptor.StartKey)
}
