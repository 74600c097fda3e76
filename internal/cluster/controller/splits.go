package controller

import (
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxPassSplits bounds the splits of one pass.
	maxPassSplits = 128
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
	if load.parts == nil && (load.loadSplitKey == nil || load.rate >= p.policy.SplitRate) {
		return load.loadSplitKey
	}
	meanRate := shard.computeMeanLeaderRate()
	mayMove := shard.busyFor > 0 && leader.totals[metricRate] > (1+tolerances[metricRate])*p.meanRate
	if mayMove {
		meanRate = min(meanRate, max(p.meanRate, shard.nodes.relievedRate))
	}
	isLeaderHot := leader.leaderRate > max(p.policy.BusyRate, (1+splitMargin)*meanRate+leader.getRateTolerance(meanRate))
	if load.rate < p.policy.getSplitRate(meanRate) || (!isLeaderHot && load.rate < p.policy.SplitRate) {
		return nil
	}
	// A smaller excess waits for a steady key, or a drifting range would split faster than its cold parts merge.
	isUrgent := leader.leaderRate > hotRateRatio*meanRate && 2*load.rate > hotRateRatio*meanRate
	if key := load.findMiddleKey(); key != nil && (isUrgent || load.rate >= p.policy.SplitRate) {
		return key
	}
	if key := load.findColdEndKey(p.policy.getCheapCopyBytes()); key != nil && mayMove {
		return key
	}
	return load.loadSplitKey
}
