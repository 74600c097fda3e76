package controller

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// settleDelay is how long a node must have been live with a healthy clock before it takes part in balancing.
	settleDelay = 5 * time.Second
	// startTimeout is how long a repair waits for the first report of its best target.
	startTimeout = 5 * time.Second
	// idlePlanInterval separates planning passes while nothing changes.
	idlePlanInterval = 5 * time.Second
	// utilizationPeriod is that of a node's average.
	utilizationPeriod = time.Second
	// The planner sees utilization and disk space in steps, so that noise causes no pass.
	utilizationSteps = 8
	spaceStepBytes   = 1 << 30
	// reportCost is the number of requests that load a node as much as one report, with the placement that follows from it.
	reportCost = 4
)

// preparePass adds elapsed to each node's silence or health, and returns the planner's input unless the pass can be skipped.
func (c *cluster) preparePass(now time.Time, elapsed time.Duration) (input planInput, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	liveCount := 0
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			entry.healthyFor += elapsed
			entry.utilization.addSample(estimateUtilization(entry.report.Metrics), min(1, float64(elapsed)/float64(utilizationPeriod)))
			liveCount++
		} else {
			entry.silentFor, entry.healthyFor, entry.utilization = min(entry.silentFor+elapsed, max(c.repairDelay, startTimeout)), 0, utilization{}
		}
		c.updateInactivity(entry)
	}
	nodes := c.buildNodeViews(now)
	if !c.hasChanged && slices.Equal(nodes, c.plannedNodes) && now.Sub(c.plannedAt) < idlePlanInterval {
		return planInput{}, false
	}
	var totalRate float64
	for _, shard := range c.shards {
		if shard.route.Shard.ID() != keyspace.CatalogShard {
			totalRate += shard.load.rate
		}
	}
	c.meanRate = totalRate / float64(max(liveCount, 1))
	c.hasChanged, c.plannedNodes, c.plannedAt = false, nodes, now
	for _, shard := range c.shards {
		if shard.load.rate > c.policy.getColdRate(c.meanRate) {
			shard.activeAt = now
		}
		shard.history.observeNodes(measureReplicaSet(shard.route.Shard, c.nodesByID, c.meanRate), now)
		shard.isPresplit = shard.isPresplit && shard.load.rate < c.policy.getLowLoadRate() && shard.load.sizeBytes <= c.policy.getCheapCopyBytes()
		if shard.destination != nil && c.isMoveOver(shard, now) {
			shard.destination = nil
		}
	}
	return c.buildInput(nodes, now), true
}

// recordFilling takes the nodes of a planInput that planActions has updated.
func (c *cluster) recordFilling(nodes []nodeView) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		c.nodesByID[node.id].isFilling = node.isFilling
	}
}

// isMoveOver reports whether the shard has reached its destination, or one of those nodes is no longer fit.
func (c *cluster) isMoveOver(shard *shardEntry, now time.Time) bool {
	hasArrived := true
	for _, id := range shard.destination {
		if view := c.buildNodeView(c.nodesByID[id], now); !view.isActive() || view.isDiskFull {
			return true
		}
		hasArrived = hasArrived && shard.route.Shard.FindByNode(id).IsVoter()
	}
	if hasArrived {
		shard.transferredAt = time.Time{}
	}
	return hasArrived
}

func (c *cluster) buildNodeViews(now time.Time) []nodeView {
	nodes := make([]nodeView, len(c.nodes))
	for index, entry := range c.nodes {
		nodes[index] = c.buildNodeView(entry, now)
	}
	return nodes
}

func (c *cluster) buildNodeView(n *nodeEntry, now time.Time) nodeView {
	view := nodeView{id: keyspace.NodeID(n.node.Id), zone: n.node.Zone, mode: n.mode, isFilling: n.isFilling, hasMerged: now.Sub(n.mergedAt) < c.policy.MergeInterval}
	switch {
	case n.isLive(now):
		view.isClockUnhealthy, view.isDiskFull = !n.report.ClockHealthy, n.report.DiskFull
		view.isDegraded = n.report.Metrics.GetDegradation() != nil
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

func (c *cluster) buildInput(nodes []nodeView, now time.Time) planInput {
	shards := make([]shardView, len(c.shards))
	for index, entry := range c.shards {
		shards[index] = c.buildShardView(entry, now)
	}
	return planInput{policy: c.policy, nodes: nodes, shards: shards, lastInitialShard: c.lastInitialShard}
}

func (c *cluster) buildShardView(entry *shardEntry, now time.Time) shardView {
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
		view.isReady = c.isServing(entry, now)
	case entry.pending.operation == wire.Operation_OPERATION_TRANSFER_LEADER:
		view.leader = entry.pending.add
	default:
		view.incoming, view.outgoing = entry.pending.add, entry.pending.remove
	}
	return view
}

// listSilences returns the silences and the filling that a later controller should continue.
func (c *cluster) listSilences() *wire.NodeSilences {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored := &wire.NodeSilences{}
	for _, entry := range c.nodes {
		if !entry.isRetired && entry.silentFor >= c.getSteadyReportInterval() {
			stored.Silences = append(stored.Silences, &wire.NodeSilences_Silence{NodeId: entry.node.Id, DurationNs: int64(entry.silentFor)})
		}
		if !entry.isRetired && entry.isFilling {
			stored.FillingNodeIds = append(stored.FillingNodeIds, entry.node.Id)
		}
	}
	return stored
}
