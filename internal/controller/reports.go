package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxReportInterval is the interval between a node's reports in a steady cluster.
	maxReportInterval = time.Second
	// busyInterval is the interval between reports and planning passes for busyPeriod after a start or a repair.
	busyInterval = 200 * time.Millisecond
	busyPeriod   = 3 * time.Second
	// reportSpacing keeps shorter intervals from raising the rate of all reports above 1,000 a second.
	reportSpacing = time.Millisecond
	// roundChangeBudget bounds the directory changes sent to all nodes in one round of reports.
	// A new controller sends the whole directory to every node, and this spreads that cost.
	roundChangeBudget = 100_000
	minPageChanges    = 100
	maxPageChanges    = 8192
)

// applyReport records the report of a registered node, and returns its response.
func (c *cluster) applyReport(report *wire.NodeReport, now time.Time) (*wire.ReportResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.nodesByID[keyspace.NodeID(report.Node.Id)]
	switch {
	case entry == nil || entry.node.DiskToken != report.Node.DiskToken:
		return nil, wire.Errorf(wire.Code_CODE_INVALID_ARGUMENT, "the reported disk token does not belong to node %d", report.Node.Id)
	case entry.isRetired:
		return nil, describeRetiredNode(entry.node)
	}
	// The order is not enforced after a silence: a restored disk repeats start counts.
	if !entry.isLive(now) || cmp.Or(
		cmp.Compare(report.Node.StartCount, entry.report.Node.StartCount), cmp.Compare(report.Sequence, entry.report.Sequence)) > 0 {
		c.recordReport(entry, report, now)
	}

	response := &wire.ReportResponse{IntervalMs: uint32(c.getReportInterval(now).Milliseconds())}
	response.Directory, response.DirectoryVersion = c.listDirectoryChanges(report.DirectoryVersion)
	if c.safePoint.GetVersion() > report.SafePointVersion {
		response.SafePoint = c.safePoint
	}
	for _, descriptor := range report.Leaderless {
		if shard := c.mergeRoute(&wire.Route{Shard: descriptor}); shard != nil && shard.route.Shard.Generation > descriptor.Generation {
			response.Descriptors = append(response.Descriptors, shard.route.Shard)
		}
	}
	for _, id := range report.RetiredNodeIds {
		if c.isNodeEmpty(keyspace.NodeID(id), now) {
			response.EmptyNodeIds = append(response.EmptyNodeIds, id)
		}
	}
	return response, nil
}

func describeRetiredNode(node *wire.Node) error {
	return wire.Errorf(wire.Code_CODE_PERMISSION_DENIED,
		"node %d is retired, because another data directory has taken over its address %s", node.Id, node.Address)
}

func (c *cluster) recordReport(entry *nodeEntry, report *wire.NodeReport, now time.Time) {
	if !report.ClockHealthy || report.Node.StartCount != entry.report.GetNode().GetStartCount() {
		entry.healthyFor = 0
	}
	c.reportCount++
	entry.reportNumber, entry.reportedAt, entry.silentFor = c.reportCount, now, 0
	entry.report = &wire.NodeReport{
		Node: report.Node, Sequence: report.Sequence, ClockOffsetMs: report.ClockOffsetMs, ClockHealthy: report.ClockHealthy,
	}
	c.claims[entry.node.Address] = addressClaim{diskToken: entry.node.DiskToken, activeAt: now}
	for _, route := range report.Serving {
		if shard := c.mergeRoute(route); shard != nil && shard.route.Term == route.Term {
			shard.reportNumber = c.reportCount
		}
	}
}

// isNodeEmpty reports whether no shard needs the data of node id. Only a serving
// leader's descriptor is known to be current, so every shard must have one.
func (c *cluster) isNodeEmpty(id keyspace.NodeID, now time.Time) bool {
	entry := c.nodesByID[id]
	return entry != nil && !entry.isLive(now) && c.replicaCounts[id] == 0 &&
		!slices.ContainsFunc(c.shards, func(shard *shardEntry) bool { return !c.isServing(shard, now) })
}

func (c *cluster) getReportInterval(now time.Time) time.Duration {
	interval := c.tickInterval
	if now.Before(c.busyUntil) {
		interval = min(interval, busyInterval)
	}
	return min(max(interval, time.Duration(c.nodeCount)*reportSpacing), maxReportInterval)
}

// listDirectoryChanges returns one page of changes, or nil, and the version that includes it.
// Nodes have their own sequence, so that a new address never waits behind routes.
func (c *cluster) listDirectoryChanges(version *wire.DirectoryVersion) (*wire.Directory, *wire.DirectoryVersion) {
	if version.GetEpoch() != c.epoch {
		version = nil
	}
	limit := min(max(roundChangeBudget/c.nodeCount, minPageChanges), maxPageChanges)
	nodeIDs, nodeSequence := c.nodeChanges.listAfter(version.GetNodeSequence(), limit)
	shardIDs, routeSequence := c.routeChanges.listAfter(version.GetRouteSequence(), limit)
	next := &wire.DirectoryVersion{Epoch: c.epoch, NodeSequence: nodeSequence, RouteSequence: routeSequence}
	if len(nodeIDs)+len(shardIDs) == 0 {
		return nil, next
	}
	directory := &wire.Directory{ClusterId: c.id}
	for _, id := range nodeIDs {
		if entry := c.nodesByID[id]; c.isListed(entry) {
			directory.Nodes = append(directory.Nodes, entry.node)
		}
	}
	for _, id := range shardIDs {
		directory.Routes = append(directory.Routes, c.shardsByID[id].route)
	}
	return directory, next
}
