package controller

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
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

// getStatus counts a shard as unavailable, and a replica as missing, unless a recent report shows otherwise.
// A gap in the directory is at least one unavailable shard.
func (c *cluster) getStatus(now time.Time) *wire.ClusterStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := &wire.ClusterStatus{ClusterId: c.id, ShardCount: uint64(len(c.shards) - 1), SafePoint: c.safePoint.GetTimestamp()}
	status.UnavailableShardCount, status.RecoveryWaits = uint64(c.shards.countGaps()), c.listRecoveryWaits(now)
	leaderCounts, affectedShards := map[uint64]uint64{}, map[uint64][]uint64{}
	for _, shard := range c.shards {
		for _, replica := range shard.route.Shard.Replicas {
			if id := replica.NodeId; !c.nodesByID[replica.Node()].isLive(now) && len(affectedShards[id]) < maxAffectedShards {
				affectedShards[id] = append(affectedShards[id], shard.route.Shard.ShardId)
			}
		}
		if c.isServing(shard, now) {
			leaderCounts[shard.route.LeaderNodeId]++
		} else {
			status.UnavailableShardCount++
		}
		if c.isUnderReplicated(shard.route.Shard, now) {
			status.UnderReplicatedShardCount++
		}
	}
	for _, entry := range c.nodes {
		if c.isListed(entry) {
			status.Nodes = append(status.Nodes, &wire.NodeStatus{
				Node: entry.node, Live: entry.isLive(now), Retired: entry.isRetired, Mode: entry.mode, Health: describeNodeHealth(entry, now),
				ClockOffsetMs: entry.report.GetClockOffsetMs(), ClockHealthy: entry.report.GetClockHealthy(), ClusterVersion: entry.report.GetClusterVersion(),
				ReplicaCount: uint64(c.replicaCounts[keyspace.NodeID(entry.node.Id)]), LeaderCount: leaderCounts[entry.node.Id],
				AffectedShardIds: affectedShards[entry.node.Id],
			})
		}
	}
	return status
}

// isUnderReplicated counts the live voters that the shard will keep, on nodes that have caught up. A dead voter counts against the
// shard until it is removed: before that, a replica may still need a majority of the old configuration.
func (c *cluster) isUnderReplicated(descriptor *wire.Descriptor, now time.Time) bool {
	liveCount := 0
	for _, replica := range descriptor.Replicas {
		isLive := c.nodesByID[replica.Node()].isLive(now)
		switch replica.Role {
		case wire.Role_ROLE_VOTER, wire.Role_ROLE_INCOMING:
			if isLive && !c.nodesByID[replica.Node()].report.CatchingUp {
				liveCount++
			}
		case wire.Role_ROLE_OUTGOING, wire.Role_ROLE_DEPARTING:
			if !isLive {
				return true
			}
		}
	}
	return liveCount < c.getExpectedVoterCount(descriptor)
}

// getDirectory returns the nodes, and in key order the route and the load of the catalog or of every shard.
func (c *cluster) getDirectory(includesDataShards bool) (directory *wire.Directory, loads []*wire.ShardLoad) {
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
		directory.Routes = append(directory.Routes, shard.route)
		loads = append(loads, &wire.ShardLoad{RequestRate: shard.load.rate, SizeBytes: new(shard.load.sizeBytes)})
	}
	return directory, loads
}
