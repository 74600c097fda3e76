package controller

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// settleDelay is how long a node must have been live with a healthy clock before it takes part in balancing.
	settleDelay = 5 * time.Second
	// warmUpDuration is how long a node that has returned from a long silence gains leaderships gradually.
	warmUpDuration = 2 * time.Minute
	// fullDiskDelay is how long a node must have been full before its replicas are replaced.
	fullDiskDelay = 15 * time.Second
	// startTimeout is how long a repair waits for the first report of its best target.
	startTimeout = 5 * time.Second
	// The planner sees utilization and disk space in steps, so that noise causes no pass.
	utilizationSteps = 8
	spaceStepBytes   = 1 << 30
	spareBits        = 4
	// reportCost is the number of requests that load a node as much as one report, with the placement that follows from it.
	reportCost = 4
)

func (p *placer) buildNodeViews(now time.Time) []placement.NodeView {
	nodes, hasListedPredecessor := make([]placement.NodeView, len(p.cluster.nodes)), map[string]bool{}
	for index, entry := range p.cluster.nodes {
		nodes[index] = p.buildNodeView(entry, now)
		nodes[index].IsProvisional = hasListedPredecessor[entry.node.Address]
		if entry.isDisplaced && p.cluster.replicaCounts[nodes[index].ID] > 0 {
			hasListedPredecessor[entry.node.Address] = true
		}
	}
	return nodes
}

func (n *nodeEntry) getStallDuration() time.Duration {
	return time.Duration(n.report.GetMetrics().GetStallMs()) * time.Millisecond
}

func (p *placer) buildNodeView(n *nodeEntry, now time.Time) placement.NodeView {
	c := p.cluster
	view := placement.NodeView{ID: keyspace.NodeID(n.node.Id), Zone: n.node.Zone, Mode: n.mode, IsFilling: n.isFilling, HasMerged: now.Sub(n.mergedAt) < c.policy.MergeInterval}
	view.HasStalledCopy = now.Sub(n.copyStalledAt) < placement.CopyTimeout
	switch stall := n.getStallDuration(); {
	// Reports need no disk. A node whose disk hangs is as useless as one that is down.
	case n.isLive(now) && stall >= max(reporting.LogStallTimeout, c.repairDelay):
		view.State = placement.NodeDead
	case n.isLive(now) && stall >= reporting.LogStallTimeout:
		view.State = placement.NodeSilent
	case n.isLive(now):
		view.IsClockUnhealthy, view.IsDiskFull = !n.report.ClockHealthy, n.report.DiskFull
		view.IsDegraded, view.IsCatchingUp, view.DelaysWrites = n.report.Metrics.GetDegradation() != nil, n.report.CatchingUp, n.report.DelaysWrites
		view.AvailableBytes = (n.report.Metrics.GetDisk().GetAvailableBytes() + spaceStepBytes - 1) / spaceStepBytes * spaceStepBytes
		view.ReservedBytes = view.AvailableBytes - measureSpareBytes(n.report.Metrics.GetDisk())
		view.Utilization = math.Round(n.utilization.Process*utilizationSteps) / utilizationSteps
		view.Capacity, view.Slowness = n.capacity.GetCapacity(now), n.slowness.GetSlowness()
		if view.IsWarmingUp = now.Sub(n.returnedAt) < warmUpDuration; view.IsWarmingUp {
			view.GainedRate = n.gain.GetGainedRate(now)
		}
		view.HasLastingFullDisk = view.IsDiskFull && n.fullFor >= fullDiskDelay
		view.IsSettled = n.report.ClockHealthy && n.healthyFor >= settleDelay
	case n.isRetired:
		view.State = placement.NodeRetired
	case n.report == nil && n.silentFor < startTimeout:
		view.State = placement.NodeStarting
	// A silence that an earlier controller stored may have ended since.
	case n.silentFor >= c.repairDelay && now.Sub(c.startedAt) >= c.getFirstReportsTimeout() && !c.isZoneReturning(n.node.Zone, now):
		view.State = placement.NodeDead
	default:
		view.State = placement.NodeSilent
	}
	return view
}

// measureSpareBytes rounds the space for new replicas down to spareBits significant bits.
func measureSpareBytes(disk *wire.DiskSpace) uint64 {
	spareBytes := diskspace.Usage{AvailableBytes: disk.GetAvailableBytes(), TotalBytes: disk.GetTotalBytes()}.GetFreeBytes(diskspace.Optional)
	shift := max(bits.Len64(spareBytes)-spareBits, 0)
	return spareBytes >> shift << shift
}

func (p *placer) buildInput(nodes []placement.NodeView, now time.Time) placement.Input {
	shards := make([]placement.ShardView, len(p.cluster.shards))
	for index, entry := range p.cluster.shards {
		shards[index] = p.buildShardView(entry, now)
	}
	caughtUpShards := map[keyspace.NodeID][]uint64{}
	for _, node := range nodes {
		if node.IsCatchingUp {
			caughtUpShards[node.ID] = p.cluster.nodesByID[node.ID].report.CaughtUpShardIds
		}
	}
	settings := p.settings.Load()
	return placement.Input{
		Policy: p.cluster.policy, Nodes: nodes, Shards: shards, CaughtUpShards: caughtUpShards, ExpectsLoad: p.loadedFor > 0,
		LastInitialShard: p.lastInitialShard, IsBalancingPaused: settings.GetBalancingPaused(), Boundaries: placement.ListBoundaries(settings),
	}
}

func (p *placer) buildShardView(entry *shardEntry, now time.Time) placement.ShardView {
	c := p.cluster
	descriptor := entry.route.Shard
	isPresplit := !entry.isInUse && descriptor.ID() > p.lastInitialShard && (entry.load.HasSize || entry.load.IsEstimate)
	view := placement.ShardView{
		Descriptor: descriptor, Leader: cmp.Or(keyspace.NodeID(entry.route.LeaderNodeId), descriptor.Replicas[0].Node()),
		Destination: entry.move.Destination, Load: entry.load, IsCold: now.Sub(entry.activeAt) >= c.policy.MergeDelay,
		WasMoved: now.Sub(entry.movedAt) < c.policy.MoveCooldown && !isPresplit, IsPresplit: isPresplit,
		WasTransferred: now.Sub(entry.transferredAt) < c.policy.TransferCooldown, BusyFor: entry.history.GetBusyDuration(now), Nodes: entry.history.Nodes,
		HasMoveTimedOut: entry.move.HasTimedOut(now), StalledNode: entry.move.FindStalledNode(now), HasLearnerSnapshot: entry.move.HasLearnerSnapshot(),
		NeedsOtherLeader: entry.move.NeedsOtherLeader(), StallCause: entry.move.GetStallCause(now),
		RefusedSuccessors: entry.refusals.ListSuccessors(now), Refusal: entry.refusals.Describe(now),
	}
	view.Load.Rate = entry.history.ExcludeBurst(entry.load.Rate, now)
	view.RefusedTargets = entry.refusals.ListSuccessorsWithin(c.policy.TransferCooldown, now)
	view.TransientRate = entry.rateAverage.GetTransientRate(view.Load.Rate, view.Nodes)
	if view.IsCatalog() {
		// The catalog's lasting load is the nodes' reports, which in a large cluster exceed a node's share of the requests.
		view.Load.Rate, view.TransientRate = reportCost*float64(c.nodeCount)/c.getSteadyReportInterval().Seconds(), 0
	}
	if !entry.history.Nodes.HasBusyNode() {
		view.Load.Parts = nil
	}
	switch {
	case !now.Before(entry.pendingUntil):
		view.IsReady = c.isServing(entry, now) && !c.isGrowthBlocked(descriptor)
	case entry.pending.Operation == wire.Operation_OPERATION_TRANSFER_LEADER:
		if !slices.Contains(view.RefusedSuccessors, entry.pending.Add) {
			view.Leader = entry.pending.Add
		}
	default:
		view.Incoming, view.Outgoing = entry.pending.Add, entry.pending.Remove
	}
	return view
}
