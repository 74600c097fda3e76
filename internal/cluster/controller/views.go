package controller

import (
	"cmp"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// settleDelay is how long a node must have been live with a healthy clock before it takes part in balancing.
	settleDelay = 5 * time.Second
	// startTimeout is how long a repair waits for the first report of its best target.
	startTimeout = 5 * time.Second
	// The planner sees utilization and disk space in steps, so that noise causes no pass.
	utilizationSteps = 8
	spaceStepBytes   = 1 << 30
	// reportCost is the number of requests that load a node as much as one report, with the placement that follows from it.
	reportCost = 4
)

func (p *placer) buildNodeViews(now time.Time) []nodeView {
	nodes, hasListedPredecessor := make([]nodeView, len(p.cluster.nodes)), map[string]bool{}
	for index, entry := range p.cluster.nodes {
		nodes[index] = p.buildNodeView(entry, now)
		nodes[index].isProvisional = hasListedPredecessor[entry.node.Address]
		if entry.isDisplaced && p.cluster.replicaCounts[nodes[index].id] > 0 {
			hasListedPredecessor[entry.node.Address] = true
		}
	}
	return nodes
}

func (n *nodeEntry) getStallDuration() time.Duration {
	return time.Duration(n.report.GetMetrics().GetStallMs()) * time.Millisecond
}

func (p *placer) buildNodeView(n *nodeEntry, now time.Time) nodeView {
	c := p.cluster
	view := nodeView{id: keyspace.NodeID(n.node.Id), zone: n.node.Zone, mode: n.mode, isFilling: n.isFilling, hasMerged: now.Sub(n.mergedAt) < c.policy.MergeInterval}
	switch stall := n.getStallDuration(); {
	// Reports need no disk. A node whose disk hangs is as useless as one that is down.
	case n.isLive(now) && stall >= max(logStallTimeout, c.repairDelay):
		view.state = nodeDead
	case n.isLive(now) && stall >= logStallTimeout:
		view.state = nodeSilent
	case n.isLive(now):
		view.isClockUnhealthy, view.isDiskFull = !n.report.ClockHealthy, n.report.DiskFull
		view.isDegraded, view.isCatchingUp = n.report.Metrics.GetDegradation() != nil, n.report.CatchingUp
		view.availableBytes = (n.report.Metrics.GetDisk().GetAvailableBytes() + spaceStepBytes - 1) / spaceStepBytes * spaceStepBytes
		view.utilization = math.Round(n.utilization.process*utilizationSteps) / utilizationSteps
		view.isSettled = n.report.ClockHealthy && n.healthyFor >= settleDelay
	case n.isRetired:
		view.state = nodeRetired
	case n.report == nil && n.silentFor < startTimeout:
		view.state = nodeStarting
	// A silence that an earlier controller stored may have ended since.
	case n.silentFor >= c.repairDelay && now.Sub(c.startedAt) >= c.getFirstReportsTimeout():
		view.state = nodeDead
	default:
		view.state = nodeSilent
	}
	return view
}

func (p *placer) buildInput(nodes []nodeView, now time.Time) planInput {
	shards := make([]shardView, len(p.cluster.shards))
	for index, entry := range p.cluster.shards {
		shards[index] = p.buildShardView(entry, now)
	}
	return planInput{policy: p.cluster.policy, nodes: nodes, shards: shards, lastInitialShard: p.lastInitialShard}
}

func (p *placer) buildShardView(entry *shardEntry, now time.Time) shardView {
	c := p.cluster
	descriptor := entry.route.Shard
	view := shardView{
		descriptor: descriptor, leader: cmp.Or(keyspace.NodeID(entry.route.LeaderNodeId), descriptor.Replicas[0].Node()),
		destination: entry.destination, load: entry.load, isCold: now.Sub(entry.activeAt) >= c.policy.MergeDelay,
		wasMoved: now.Sub(entry.movedAt) < c.policy.MoveCooldown && !entry.isPresplit, isPresplit: entry.isPresplit,
		wasTransferred: now.Sub(entry.transferredAt) < c.policy.TransferCooldown, busyFor: entry.history.getBusyDuration(now), nodes: entry.history.nodes,
		hasLearnerTimedOut: entry.learners.hasTimedOut(now), stalledNode: entry.learners.findStalledNode(now),
	}
	view.load.rate = entry.history.excludeBurst(entry.load.rate, now)
	if view.isCatalog() {
		// The catalog's lasting load is the nodes' reports, which in a large cluster exceed a node's share of the requests.
		view.load.rate = reportCost * float64(c.nodeCount) / c.getSteadyReportInterval().Seconds()
	}
	if !entry.history.nodes.hasBusyNode() {
		view.load.parts = nil
	}
	switch {
	case !now.Before(entry.pendingUntil):
		view.isReady = c.isServing(entry, now) && !c.isGrowthBlocked(descriptor)
	case entry.pending.operation == wire.Operation_OPERATION_TRANSFER_LEADER:
		view.leader = entry.pending.add
	default:
		view.incoming, view.outgoing = entry.pending.add, entry.pending.remove
	}
	return view
}
