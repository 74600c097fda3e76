package placement

import (
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxPassSplits bounds the splits of one pass.
	maxPassSplits = 128
	// splitMargin is the share of the mean load by which a split needs more excess than a leader transfer, which often suffices.
	splitMargin = 0.03
	// A shard with hotRateRatio times the rate that a node should lead is too hot for any node.
	hotRateRatio = 4.0 / 3
)

func (p *planner) planSplits(selectKey func(*ShardView) keyspace.Key) {
	splitCount := 0
	p.visitReadyShards(func(shard *ShardView) {
		if key := selectKey(shard); key != nil && splitCount < maxPassSplits && !shard.IsCatalog() {
			splitCount++
			p.emit(shard, Action{Operation: wire.Operation_OPERATION_SPLIT, SplitKey: key})
		}
	})
}

func (p *planner) selectSizeSplitKey(shard *ShardView) keyspace.Key {
	if shard.Load.SizeBytes <= p.Policy.SplitBytes {
		return nil
	}
	return shard.Load.SizeSplitKey
}

// computeShare returns the rate that a typical node should lead, and by how much the shard's leader exceeds its share of that.
// Only the shard's own nodes can take the excess, unless mayMove is set.
func (p *planner) computeShare(shard *ShardView, mayMove bool) (share, excess float64) {
	leader := p.getNode(shard.Leader)
	share = shard.computeEvenLevel(leader)
	excess = leader.getExcessRate(share) * leader.getSpeed()
	if movedShare := max(p.meanRate, shard.Nodes.relievedRate); mayMove && movedShare < share {
		return movedShare, max(excess, leader.leaderRate-movedShare)
	}
	return share, excess
}

// isAboveMean reports whether the shard's nodes have more load than balancing leaves them.
func (p *planner) isAboveMean(shard *ShardView) bool {
	leader := p.getNode(shard.Leader)
	return leader.totals[metricRate] > p.meanRate+leader.getMoveTolerance(p.meanRate)
}

// isTooCoarse reports whether the shard keeps its leader above its share, and is a large part of that.
func (p *planner) isTooCoarse(shard *ShardView, share, excess float64) bool {
	leader := p.getNode(shard.Leader)
	return shard.Load.Rate >= p.Policy.GetSplitRate(share) && leader.leaderRate > p.Policy.BusyRate && excess > splitMargin*share+leader.getRateTolerance(share)
}

// selectUrgentSplitKey returns a key at which a shard on a busy node splits before it may move, or nil. Either the shard
// is too hot for any node, or the key cuts off cold data that need not be copied.
func (p *planner) selectUrgentSplitKey(shard *ShardView) keyspace.Key {
	load := &shard.Load
	if load.Parts == nil {
		return nil
	}
	mayMove := shard.BusyFor > 0 && p.isAboveMean(shard)
	share, excess := p.computeShare(shard, mayMove)
	isTooHot := load.Rate >= p.Policy.SplitRate
	if !isTooHot && !p.isTooCoarse(shard, share, excess) {
		return nil
	}
	// A smaller excess waits for a steady key, or a drifting range would split faster than its cold parts merge.
	if key := load.findMiddleKey(); key != nil && (isTooHot || min(share+excess, 2*load.Rate) > hotRateRatio*share) {
		return key
	}
	if mayMove {
		return load.findColdEndKey(p.Policy.GetCheapCopyBytes())
	}
	return nil
}

// selectLoadSplitKey runs after the moves and transfers of the pass, so a steady key splits only a shard that they could not place whole.
func (p *planner) selectLoadSplitKey(shard *ShardView) keyspace.Key {
	if key := p.selectUrgentSplitKey(shard); key != nil || shard.Load.LoadSplitKey == nil {
		return key
	}
	mayMove := shard.isWorthMoving() && !shard.WasMoved && p.isAboveMean(shard) && p.isMovable(shard)
	if share, excess := p.computeShare(shard, mayMove); shard.Load.Rate >= p.Policy.SplitRate || p.isTooCoarse(shard, share, excess) {
		return shard.Load.LoadSplitKey
	}
	return nil
}

// SplitDescriptor returns the halves of a split of parent at key. The right one has the given id.
func SplitDescriptor(parent *wire.Descriptor, key keyspace.Key, id uint64) (left, right *wire.Descriptor) {
	left = parent.CloneVT()
	left.Generation++
	right = left.CloneVT()
	left.EndKey, right.StartKey, right.ShardId = key, key, id
	return left, right
}
