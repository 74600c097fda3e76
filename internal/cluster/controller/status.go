package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxAffectedShards bounds wire.NodeStatus.AffectedShardIds.
const maxAffectedShards = 64

// getFirstReportsTimeout is how long after its start a controller still expects the first report of a live node.
func (c *cluster) getFirstReportsTimeout() time.Duration { return c.getSteadyReportInterval() * 3 / 2 }

// isListed is false for a node that is retired permanently and holds no replica.
func (c *cluster) isListed(entry *nodeEntry) bool {
	return !entry.isRetired || entry.isDisplaced || c.replicaCounts[keyspace.NodeID(entry.node.Id)] > 0
}

// isAwaitingReports reports whether a status would show a node as not live only because this controller is new.
func (c *cluster) isAwaitingReports(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Sub(c.startedAt) < c.getFirstReportsTimeout() &&
		slices.ContainsFunc(c.nodes, func(entry *nodeEntry) bool { return !entry.isRetired && entry.report == nil })
}

// getStatus is buildStatus from the last reports alone.
func (c *cluster) getStatus(now time.Time) *wire.ClusterStatus { return c.buildStatus(nil, now) }

// buildStatus sets only the lists of shards and HandoverShardCount in the result's Health.
func (c *cluster) buildStatus(found *replicationPoll, now time.Time) *wire.ClusterStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	assessment, affectedShards := c.assessShards(found, now), map[uint64][]uint64{}
	status := &wire.ClusterStatus{
		ClusterId: c.id, ShardCount: uint64(len(c.shards) - 1), SafePoint: c.safePoint.GetTimestamp(), RecoveryWaits: c.listRecoveryWaits(now),
		UnavailableShardCount: assessment.unavailableCount + assessment.handoverCount, UnderReplicatedShardCount: assessment.underReplicatedCount,
		Health: &wire.ClusterHealth{UnavailableShards: assessment.unavailable, HotShards: assessment.hot, HandoverShardCount: assessment.handoverCount},
	}
	for _, shard := range c.shards {
		for _, replica := range shard.route.Shard.Replicas {
			if id := replica.NodeId; !c.nodesByID[replica.Node()].isLive(now) && len(affectedShards[id]) < maxAffectedShards {
				affectedShards[id] = append(affectedShards[id], shard.route.Shard.ShardId)
			}
		}
	}
	status.Nodes = c.describeNodes(found, now)
	for _, node := range status.Nodes {
		node.LeaderCount, node.AffectedShardIds = assessment.leaderCounts[node.Node.Id], affectedShards[node.Node.Id]
	}
	return status
}

// describeNodes omits what takes a pass over the shards. It requires c.mutex.
func (c *cluster) describeNodes(found *replicationPoll, now time.Time) (nodes []*wire.NodeStatus) {
	for _, entry := range c.nodes {
		if c.isListed(entry) {
			nodes = append(nodes, &wire.NodeStatus{
				Node: entry.node, Live: entry.isLive(now), Retired: entry.isRetired, Mode: entry.mode, Health: describeNodeHealth(entry, found, now),
				ClockOffsetMs: entry.report.GetClockOffsetMs(), ClockHealthy: entry.report.GetClockHealthy(), ClusterVersion: entry.report.GetClusterVersion(),
				ReplicaCount: uint64(c.replicaCounts[keyspace.NodeID(entry.node.Id)]),
			})
		}
	}
	return nodes
}

// isUnderReplicated reports whether a voter does not count, two cannot reach each other, or the shard will keep too few.
// A dead replica counts against the shard until it is removed: before that, another may still need a majority of the old configuration.
func (c *cluster) isUnderReplicated(shard *shardEntry, found *replicationPoll, now time.Time) bool {
	descriptor, lastingCount := cmp.Or(found.getLeaderView(shard).GetRoute().GetShard(), shard.route.Shard), 0
	for _, replica := range descriptor.Replicas {
		switch {
		case replica.IsVoter() && (!c.isVoterCounted(shard, replica.Node(), found, now) || found.hasSilentVoter(replica.Node(), descriptor)):
			return true
		case replica.Role == wire.Role_ROLE_DEPARTING && !c.nodesByID[replica.Node()].isLive(now):
			return true
		case replica.IsLastingVoter():
			lastingCount++
		}
	}
	return lastingCount < c.getExpectedVoterCount(descriptor)
}

// getDirectory returns the nodes, and in key order the route and the load of the catalog or of every shard.
// A route names no leader that is down.
func (c *cluster) getDirectory(includesDataShards bool, now time.Time) (directory *wire.Directory, loads []*wire.ShardLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	directory = &wire.Directory{ClusterId: c.id}
	for _, entry := range c.nodes {
		if c.isListed(entry) {
			directory.Nodes = append(directory.Nodes, entry.node)
		}
	}
	shards := c.shards
	if !includesDataShards {
		shards = shards[:1]
	}
	for _, shard := range shards {
		route := shard.route
		if !c.nodesByID[keyspace.NodeID(route.LeaderNodeId)].isLive(now) {
			route = &wire.Route{Shard: route.Shard}
		}
		directory.Routes = append(directory.Routes, route)
		loads = append(loads, &wire.ShardLoad{RequestRate: shard.load.Rate, SizeBytes: new(shard.load.SizeBytes)})
	}
	return directory, loads
}

// getExpectedVoterCount returns the number of voters that the planner aims at. No shard shrinks below three.
func (c *cluster) getExpectedVoterCount(descriptor *wire.Descriptor) int {
	nodeCount := c.nodeCount
	if descriptor.ID() == keyspace.CatalogShard {
		zones := placement.ZoneCounts{}
		for _, entry := range c.nodes {
			if !entry.isRetired && entry.mode != wire.NodeMode_NODE_MODE_DECOMMISSIONED {
				zones[entry.node.Zone]++
			}
		}
		nodeCount = zones.CountUsableNodes()
	}
	return placement.GetReplicationFactor(descriptor.ID(), max(nodeCount, min(len(descriptor.Replicas), 3)))
}
