package controller

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// busyPeriod is how long reporting.BusyInterval applies.
	busyPeriod = 3 * time.Second
	// leaderTransferReportCount is the number of steady report intervals within which a shard's next leader is expected to report.
	leaderTransferReportCount = 5
)

// applyReport records the report of a registered node, and returns its response.
func (c *cluster) applyReport(report *wire.NodeReport, now time.Time) (*wire.ReportResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.nodesByID[keyspace.NodeID(report.Node.Id)]
	switch {
	case entry == nil || entry.node.DiskToken != report.Node.DiskToken:
		return nil, wire.InvalidArgumentf("the reported disk token does not belong to node %d", report.Node.Id)
	case entry.isDisplaced:
		return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "another data directory has just taken over the address of node %d", report.Node.Id)
	case entry.isRetired && !entry.isLost && entry.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED:
		c.updateInactivity(entry)
		return &wire.ReportResponse{Decommissioned: true, AbsentNodes: c.listAbsentNodes()}, nil
	case entry.isRetired:
		return nil, describeRetiredNode(entry.node)
	}
	// The order is not enforced after a silence: a restored disk repeats start counts.
	if !entry.isLive(now) || cmp.Or(
		cmp.Compare(report.Node.StartCount, entry.report.Node.StartCount), cmp.Compare(report.Sequence, entry.report.Sequence)) > 0 {
		if report.BaseSequence != 0 &&
			(report.BaseSequence != entry.report.GetSequence() || report.Node.StartCount != entry.report.Node.StartCount) {
			return &wire.ReportResponse{NeedsCompleteReport: true}, nil
		}
		c.recordReport(entry, report, now)
	}

	response := &wire.ReportResponse{
		IntervalMs: uint32(c.getReportInterval(now).Milliseconds()), SplitBytes: c.policy.SplitBytes, SplitRate: c.policy.GetSplitRate(c.meanRate),
	}
	response.RecordVersion, response.IsLeaving = entry.version, entry.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED
	response.Directory, response.DirectoryVersion = c.listDirectoryChanges(report.DirectoryVersion, now)
	if len(response.Directory.GetNodes())+len(response.Directory.GetRemovedNodeIds()) > 0 {
		response.AbsentNodes = c.listAbsentNodes()
	}
	if c.safePoint.GetVersion() > report.SafePointVersion {
		response.SafePoint = c.safePoint
	} else if c.safePoint != nil {
		response.SafePoint = &wire.SafePoint{Version: c.safePoint.Version} // Confirms the node's copy.
	}
	for _, descriptor := range report.Unconfirmed {
		if newer := c.findSuccessorDescriptor(descriptor, now); newer != nil {
			response.Descriptors = append(response.Descriptors, newer)
		}
	}
	for _, id := range report.RetiredNodeIds {
		if former := c.nodesByID[keyspace.NodeID(id)]; former != nil && !former.isLive(now) && c.isNodeEmpty(keyspace.NodeID(id), now) {
			response.EmptyNodeIds = append(response.EmptyNodeIds, id)
		}
	}
	return response, nil
}

// findSuccessorDescriptor learns a replica's descriptor, and returns a newer one of its shard or of the shard that absorbed it, or nil.
func (c *cluster) findSuccessorDescriptor(descriptor *wire.Descriptor, now time.Time) *wire.Descriptor {
	shard := c.mergeDescriptor(descriptor, now)
	if shard == nil && len(descriptor.GetStartKey()) >= keyspace.PrefixBytes {
		shard = c.shards.findShard(descriptor.StartKey)
	}
	if shard == nil || shard.route.Shard.Generation <= descriptor.Generation {
		return nil
	}
	return shard.route.Shard
}

func describeRetiredNode(node *wire.Node) error {
	return wire.Errorf(wire.Code_CODE_PERMISSION_DENIED,
		"node %d is retired: it was decommissioned or declared lost, or was rebuilt after another data directory took over its address %s", node.Id, node.Address)
}

func (c *cluster) recordReport(entry *nodeEntry, report *wire.NodeReport, now time.Time) {
	if !report.ClockHealthy || report.Node.StartCount != entry.report.GetNode().GetStartCount() {
		entry.healthyFor = 0
	}
	if entry.silentFor >= c.repairDelay/2 {
		entry.returnedAt = now
	}
	if entry.report.GetCatchingUp() && !report.CatchingUp { // Its speed beside the copies says nothing about the load that it can lead now.
		entry.capacity, entry.slowness = placement.CapacityMeter{}, placement.SlownessMeter{}
	}
	entry.liveUntil, entry.silentFor = now.Add(computeNodeTimeout(c.getMinReportInterval())), 0
	entry.report = &wire.NodeReport{
		Node: report.Node, Sequence: report.Sequence, ClockOffsetMs: report.ClockOffsetMs, ClockHealthy: report.ClockHealthy, DiskFull: report.DiskFull, CatchingUp: report.CatchingUp,
		NeedsSeedsToGrow: report.NeedsSeedsToGrow, LacksThirdNode: report.LacksThirdNode, WaitingReplicas: report.WaitingReplicas,
		Metrics: report.Metrics, ClusterVersion: report.ClusterVersion, VerifiedTime: report.VerifiedTime,
	}
	entry.report.VacatedVersion, entry.report.DirectoryVersion = report.VacatedVersion, report.DirectoryVersion
	entry.report.CaughtUpShardIds, entry.report.DelaysWrites = report.CaughtUpShardIds, report.DelaysWrites
	entry.report.Declarations, entry.report.LostNodeIds, entry.report.ReinstatedNodeIds = report.Declarations, report.LostNodeIds, report.ReinstatedNodeIds
	c.claims[entry.node.Address] = addressClaim{diskToken: entry.node.DiskToken, activeAt: now}
	if report.BaseSequence == 0 {
		for id := range entry.servedTerms {
			c.removeServedShard(entry, id, now)
		}
		entry.servedTerms = make(map[keyspace.ShardID]uint64, len(report.Serving))
	}
	for _, id := range report.StoppedShardIds {
		c.removeServedShard(entry, keyspace.ShardID(id), now)
	}
	for _, served := range report.Serving {
		route := served.GetRoute()
		shard := c.mergeRoute(route, served.GetTermAcknowledged(), now)
		if shard == nil {
			continue
		}
		entry.servedTerms[route.Shard.ID()], c.hasChanged = route.Term, true
		if shard.route.Term == route.Term {
			shard.outage.recordLeader(now, c.getLeaderTransferTimeout())
		}
		if shard.route.Term == route.Term && shard.route.Shard.Generation == route.Shard.Generation {
			if shard.move.ObserveProblem(served.LearnerProblem, route.Term, now); served.LearnerLag != nil {
				shard.move.ObserveLag(*served.LearnerLag, route.Term, now)
			}
		}
		if served.Load != nil && shard.route.Term == route.Term && bytes.Equal(shard.route.Shard.EndKey, route.Shard.EndKey) {
			shard.recordLoad(served.Load, now, c.policy.TransferCooldown)
			c.recordStoredSizes(shard, served.Load.StoredSizes)
			if shard.history.HasJustJumped() && shard.load.Rate > max(c.meanRate, c.policy.BusyRate) {
				c.busyUntil = now.Add(busyPeriod)
			}
		}
	}
}

func (c *cluster) getLeaderTransferTimeout() time.Duration {
	return leaderTransferReportCount * c.getSteadyReportInterval()
}

// removeServedShard also begins an outage, if entry has served shard id in the shard's newest term.
func (c *cluster) removeServedShard(entry *nodeEntry, id keyspace.ShardID, now time.Time) {
	term, wasServed := entry.servedTerms[id]
	if shard := c.shardsByID[id]; wasServed && shard != nil && shard.route.Term == term {
		shard.outage.recordLoss(now)
	}
	delete(entry.servedTerms, id)
}

func (s *shardEntry) recordLoad(load *wire.ShardLoad, now time.Time, burstDuration time.Duration) {
	validate := func(key keyspace.Key) keyspace.Key {
		if span := s.getSpan(); len(key) < keyspace.PrefixBytes || bytes.Equal(key, span.Start) || !span.Contains(key.Tenant(), key.UserKey()) {
			return nil
		}
		return key
	}
	if !s.load.IsEstimate {
		s.history.ObserveRate(s.load.Rate, load.RequestRate, now, burstDuration)
	}
	s.load.Parts, s.load.IsEstimate = load.Parts, false
	for index, part := range load.Parts {
		if index > 0 && (validate(part.StartKey) == nil || bytes.Compare(part.StartKey, load.Parts[index-1].StartKey) <= 0) {
			s.load.Parts = nil
		}
	}
	s.load.Rate, s.load.SizeSplitKey, s.load.LoadSplitKey = load.RequestRate, validate(load.SizeSplitKey), validate(load.LoadSplitKey)
	if load.SizeBytes != nil {
		s.load.SizeBytes, s.load.HasSize = *load.SizeBytes, true
	}
}

// isNodeEmpty reports whether no shard needs the data of node id. Only a serving
// leader's descriptor is known to be current, so every key must have one.
func (c *cluster) isNodeEmpty(id keyspace.NodeID, now time.Time) bool {
	return c.replicaCounts[id] == 0 && c.shards.countGaps() == 0 &&
		!slices.ContainsFunc(c.shards, func(shard *shardEntry) bool { return !c.isServing(shard, now) })
}

func (c *cluster) getReportInterval(now time.Time) time.Duration {
	interval := c.tickInterval
	if now.Before(c.busyUntil) {
		interval = min(interval, reporting.BusyInterval)
	}
	return max(interval, c.getMinReportInterval())
}

func (c *cluster) getMinReportInterval() time.Duration {
	return min(time.Duration(c.nodeCount)*reporting.Spacing, reporting.MaxInterval)
}

// getSteadyReportInterval is the longest interval that a node is given at the cluster's present size.
func (c *cluster) getSteadyReportInterval() time.Duration {
	return max(reporting.SteadyInterval, c.getMinReportInterval())
}

// listDirectoryChanges returns one page of changes, or nil, and the version that includes it.
func (c *cluster) listDirectoryChanges(version *wire.DirectoryVersion, now time.Time) (*wire.Directory, *wire.DirectoryVersion) {
	nodeIDs, shardIDs, next := c.feed.listPage(version, now, func(id keyspace.ShardID) int {
		if shard := c.shardsByID[id]; shard != nil {
			return shard.route.SizeVT()
		}
		return 0
	})
	if len(nodeIDs)+len(shardIDs) == 0 {
		return nil, next
	}
	directory := &wire.Directory{ClusterId: c.id}
	for _, id := range nodeIDs {
		if entry := c.nodesByID[id]; c.isListed(entry) {
			directory.Nodes = append(directory.Nodes, entry.node)
		} else {
			directory.RemovedNodeIds = append(directory.RemovedNodeIds, uint64(id))
		}
	}
	for _, id := range shardIDs {
		if shard := c.shardsByID[id]; shard != nil {
			directory.Routes = append(directory.Routes, shard.route)
		}
	}
	return directory, next
}
