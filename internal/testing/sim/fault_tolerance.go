package sim

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// tolerantCount is the number of voters, and of zones, from which a shard survives the loss of one.
const tolerantCount = 3

type shardNode struct {
	shard keyspace.ShardID
	node  keyspace.NodeID
}

// checkFaultTolerance checks S13 between two sampled descriptors of one shard. previous may be nil.
func (c *Cluster) checkFaultTolerance(previous, next *wire.Descriptor) {
	if previous == nil || previous.Generation > next.Generation {
		return
	}
	before, after := listLastingVoters(previous), listLastingVoters(next)
	for _, id := range slices.Concat(before, after) {
		// A voter whose disk is gone adds no tolerance, and has no known zone.
		node, hasChanged := c.FindNode(id), slices.Contains(before, id) != slices.Contains(after, id)
		if node == nil || (hasChanged && (node.lostID == id || c.monitor.scriptedChanges[shardNode{next.ID(), id}])) {
			return
		}
	}
	getZone := func(id keyspace.NodeID) int { return c.config.getZone(c.FindNode(id).index) }
	_, fatalNodesBefore := countFailureDomains(before, func(id keyspace.NodeID) int { return int(id) })
	_, fatalNodesAfter := countFailureDomains(after, func(id keyspace.NodeID) int { return int(id) })
	zonesBefore, fatalZonesBefore := countFailureDomains(before, getZone)
	zonesAfter, fatalZonesAfter := countFailureDomains(after, getZone)
	// The catalog goes from five voters to three through four, once the cluster has lost the nodes for five.
	isShrinking := len(after) < len(before) && len(after) >= tolerantCount
	if fatalNodesAfter > fatalNodesBefore || zonesAfter < min(zonesBefore, tolerantCount) || (fatalZonesAfter > fatalZonesBefore && !isShrinking) {
		c.Errorf("S13: the cluster lowered a shard's fault tolerance from %s to %s", describeDescriptor(previous), describeDescriptor(next))
	}
}

func listLastingVoters(descriptor *wire.Descriptor) (nodes []keyspace.NodeID) {
	for _, member := range descriptor.Replicas {
		if member.IsLastingVoter() {
			nodes = append(nodes, member.Node())
		}
	}
	return nodes
}

// countFailureDomains returns the number of the voters' domains, and of those whose loss leaves no majority.
func countFailureDomains(voters []keyspace.NodeID, getDomain func(keyspace.NodeID) int) (domainCount, fatalCount int) {
	sizes := map[int]int{}
	for _, id := range voters {
		sizes[getDomain(id)]++
	}
	for _, size := range sizes {
		if 2*size >= len(voters) {
			fatalCount++
		}
	}
	return len(sizes), fatalCount
}
