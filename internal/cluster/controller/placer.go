package controller

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// planInterval separates planning passes, except in a busy period.
	planInterval = time.Second
	// planSpacing is the least interval for each shard, about ten times what it costs a pass.
	planSpacing = 25 * time.Microsecond
	// pendingTimeout is how long an action is assumed to succeed, and so also the delay before a failed one is repeated.
	pendingTimeout = 5 * time.Second
	// idlePlanInterval separates planning passes while nothing changes.
	idlePlanInterval = 5 * time.Second
	// utilizationPeriod is that of a node's average.
	utilizationPeriod = time.Second
	// A load that has ended is expected back for as long as it lasted, and for at most maxLoadPause.
	maxLoadPause = 2 * time.Minute
)

// placer runs the planner on a cluster: it decides when a pass is due, builds its input and records its actions. It does no I/O.
type placer struct {
	cluster          *cluster
	lastInitialShard keyspace.ShardID
	// settings are the catalog's, or nil.
	settings atomic.Pointer[wire.Settings]
	// The last pass saw plannedNodes. One task uses these.
	plannedNodes []placement.NodeView
	plannedAt    time.Time
	// loadedFor grows while the cluster has load, and falls while it has little.
	loadedFor time.Duration
	// additions holds the time of each request that may be unresolved. The cluster's mutex guards it.
	additions map[addition]time.Time
}

// planPass returns the actions to execute, which then count as pending.
func (p *placer) planPass(now time.Time, elapsed time.Duration) []placement.Action {
	input, isDue := p.preparePass(now, elapsed)
	if !isDue {
		return nil
	}
	actions := placement.PlanActions(input)
	p.recordFilling(input.Nodes)
	p.markPending(actions, now)
	return actions
}

func (p *placer) getPlanInterval(now time.Time) time.Duration {
	c := p.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Before(c.busyUntil) {
		return min(max(reporting.BusyInterval, time.Duration(len(c.shards))*planSpacing), planInterval)
	}
	return planInterval
}

func (p *placer) markPending(actions []placement.Action, now time.Time) {
	c := p.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, planned := range actions {
		entry := c.shardsByID[planned.Descriptor.ID()]
		if entry == nil {
			continue
		}
		entry.pending, entry.pendingUntil = planned, now.Add(pendingTimeout)
		entry.move.SetDestination(planned.Destination, now)
		if planned.StartsCooldown {
			entry.movedAt = now
		} else if planned.EndsCooldown {
			entry.movedAt = time.Time{}
		}
		switch planned.Operation {
		case wire.Operation_OPERATION_CHANGE_REPLICAS:
			if p.additions == nil {
				p.additions = map[addition]time.Time{}
			}
			p.additions[addition{shard: planned.Descriptor.ID(), generation: planned.Descriptor.Generation, node: planned.Add}] = now
		case wire.Operation_OPERATION_TRANSFER_LEADER:
			entry.transferredAt = now
			c.nodesByID[planned.Add].gain.AddTransfer(entry.load.Rate, now)
		case wire.Operation_OPERATION_MERGE:
			// An aborted merge is repeated only after Policy.MergeDelay.
			entry.activeAt = now
			if right := c.shardsByID[planned.Other]; right != nil {
				right.activeAt = now
			}
			for _, replica := range planned.Descriptor.Replicas {
				c.nodesByID[replica.Node()].mergedAt = now
			}
		}
		c.busyUntil, c.hasChanged = now.Add(busyPeriod), true
	}
}

// preparePass adds elapsed to each node's silence or health, and returns the planner's input unless the pass can be skipped.
func (p *placer) preparePass(now time.Time, elapsed time.Duration) (input placement.Input, isDue bool) {
	c := p.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	liveCount := c.measureNodes(now, elapsed)
	if c.meanRate >= c.policy.GetLowLoadRate() {
		p.loadedFor = min(p.loadedFor+elapsed, maxLoadPause)
	} else {
		p.loadedFor = max(p.loadedFor-elapsed, 0)
	}
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			entry.healthyFor += elapsed
		} else {
			entry.silentFor, entry.healthyFor, entry.utilization = min(entry.silentFor+elapsed, max(c.repairDelay, startTimeout)), 0, placement.Utilization{}
		}
		if entry.fullFor += elapsed; !entry.report.GetDiskFull() {
			entry.fullFor = 0
		}
		c.updateInactivity(entry)
	}
	for _, shard := range c.shards {
		if shard.move.HasLearner() && shard.move.HasTimedOut(now) {
			if entry := c.nodesByID[shard.move.FindStalledNode(now)]; entry != nil {
				entry.copyStalledAt = now
			}
		}
	}
	nodes := p.buildNodeViews(now)
	if !c.hasChanged && slices.Equal(nodes, p.plannedNodes) && now.Sub(p.plannedAt) < idlePlanInterval {
		return placement.Input{}, false
	}
	var totalRate float64
	for _, shard := range c.shards {
		if shard.route.Shard.ID() != keyspace.CatalogShard {
			totalRate += shard.load.Rate
		}
	}
	c.meanRate = totalRate / float64(max(liveCount, 1))
	c.hasChanged, p.plannedNodes, p.plannedAt = false, slices.Clone(nodes), now
	measured := make(map[keyspace.NodeID]placement.MeasuredNode, len(nodes))
	for _, node := range nodes {
		if entry := c.nodesByID[node.ID]; node.State != placement.NodeDead {
			measured[node.ID] = placement.MeasuredNode{Metrics: entry.report.GetMetrics(), Utilization: entry.utilization}
		}
	}
	for _, shard := range c.shards {
		if shard.load.Rate > c.policy.GetColdRate(c.meanRate) {
			shard.activeAt = now
		}
		shard.history.ObserveNodes(placement.MeasureReplicaSet(shard.route.Shard, measured, c.meanRate), now)
		shard.rateAverage.AddSample(shard.load, now)
		shard.isInUse = shard.isInUse || shard.load.Rate >= c.policy.GetLowLoadRate() || shard.load.SizeBytes > c.policy.GetCheapCopyBytes()
		if shard.move.Destination != nil && (shard.move.HasTimedOut(now) || p.isMoveOver(shard, now)) {
			shard.move.Destination = nil
		}
	}
	return p.buildInput(nodes, now), true
}

// measureNodes adds the last elapsed to the utilization and the capacity of the live nodes, and returns their number.
func (c *cluster) measureNodes(now time.Time, elapsed time.Duration) (liveCount int) {
	var live []*nodeEntry
	var metrics []*wire.NodeMetrics
	var totalRate float64
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			live, metrics, totalRate = append(live, entry), append(metrics, entry.report.Metrics), totalRate+float64(entry.report.Metrics.GetOperationRate())
		}
	}
	latencyLimit := placement.ComputeLatencyLimit(metrics)
	congested := map[keyspace.NodeID]*wire.NodeMetrics{}
	for index, entry := range live {
		if placement.IsCongested(metrics[index], latencyLimit) {
			congested[keyspace.NodeID(entry.node.Id)] = metrics[index]
		}
	}
	c.removeDelayedLeaders(congested)
	for index, entry := range live {
		entry.utilization.AddSample(placement.EstimateUtilization(metrics[index], latencyLimit), min(1, float64(elapsed)/float64(utilizationPeriod)))
		entry.slowness.AddSample(metrics[index].GetDegradation() != nil || placement.IsCongested(metrics[index], latencyLimit), elapsed)
		servedRate := float64(metrics[index].GetOperationRate() - metrics[index].GetOverloadedRate())
		if servedRate >= c.policy.GetLowLoadRate() && congested[keyspace.NodeID(entry.node.Id)] != nil {
			entry.capacity.ObserveCongestion(servedRate*float64(len(live))/totalRate, elapsed, now)
		} else {
			entry.capacity.EndCongestion()
		}
	}
	return len(live)
}

// removeDelayedLeaders removes the leaders that have a congested follower with a busier machine. They may only be waiting for it,
// and a capacity would move their leaderships to that follower.
func (c *cluster) removeDelayedLeaders(congested map[keyspace.NodeID]*wire.NodeMetrics) {
	var delayed []keyspace.NodeID
	for _, shard := range c.shards {
		leader := keyspace.NodeID(shard.route.LeaderNodeId)
		if metrics := congested[leader]; metrics != nil && slices.ContainsFunc(shard.route.Shard.Replicas, func(replica *wire.Replica) bool {
			return replica.IsVoter() && congested[replica.Node()].GetMachineUtilization() > metrics.MachineUtilization
		}) {
			delayed = append(delayed, leader)
		}
	}
	for _, id := range delayed {
		delete(congested, id)
	}
}

// recordFilling takes the nodes of a placement.Input that placement.PlanActions has updated. It also records their blocked repairs.
func (p *placer) recordFilling(nodes []placement.NodeView) {
	p.cluster.mutex.Lock()
	defer p.cluster.mutex.Unlock()
	for _, node := range nodes {
		entry := p.cluster.nodesByID[node.ID]
		entry.isFilling, entry.lacksRepairTarget = node.IsFilling, node.LacksRepairTarget
	}
}

// isMoveOver reports whether the shard has reached its destination, or one of those nodes is no longer fit.
func (p *placer) isMoveOver(shard *shardEntry, now time.Time) bool {
	hasArrived := true
	for _, id := range shard.move.Destination {
		view, isVoter := p.buildNodeView(p.cluster.nodesByID[id], now), shard.route.Shard.FindByNode(id).IsVoter()
		if isRetained := isVoter && view.State == placement.NodeDead; !isRetained && (!view.IsActive() || view.IsDiskFull) {
			return true
		}
		hasArrived = hasArrived && isVoter
	}
	if hasArrived {
		shard.transferredAt = time.Time{}
	}
	return hasArrived
}
