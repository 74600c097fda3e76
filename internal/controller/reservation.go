package controller

// In a large cluster the nodes of the catalog hold no data shard. Their work grows with the cluster, and a catalog
// that shares a saturated node stops cleanup and the balancing that would relieve that node. See journal/fleet.md.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
)

const (
	// largeClusterSize is the node count from which the catalog's five nodes are at most 5% of the cluster.
	largeClusterSize = 100
	// minReservingZoneSize keeps all nodes of a small zone for its share of the data.
	minReservingZoneSize = 10
)

func shouldReserve(nodeCount, zoneSize int) bool {
	return nodeCount >= largeClusterSize && zoneSize >= minReservingZoneSize
}

// removeReservedNodes returns the nodes of each zone that get data shards in a bootstrap plan.
func removeReservedNodes(zones [][]keyspace.NodeID, nodeCount int, catalogNodes []keyspace.NodeID) [][]keyspace.NodeID {
	remaining := make([][]keyspace.NodeID, len(zones))
	for index, zone := range zones {
		remaining[index] = slices.DeleteFunc(slices.Clone(zone), func(id keyspace.NodeID) bool {
			return shouldReserve(nodeCount, len(zone)) && slices.Contains(catalogNodes, id)
		})
	}
	return remaining
}

// reserveCatalogNodes needs p.zones and p.nodeCount.
func (p *planner) reserveCatalogNodes() {
	if len(p.shards) == 0 || !p.shards[0].isCatalog() {
		return
	}
	for _, zone := range p.zones {
		remaining := slices.DeleteFunc(slices.Clone(zone.all), (*nodeLoad).isLeaving)
		for _, node := range remaining {
			node.isReserved = shouldReserve(p.nodeCount, len(remaining)) && p.shards[0].descriptor.FindByNode(node.id).IsVoter()
		}
	}
}

// vacateReservedNode moves a data replica off a node that joined the catalog, or whose cluster has become large.
func (p *planner) vacateReservedNode(shard *shardView) {
	for _, node := range shard.members {
		if node.isReserved && !shard.isCatalog() && shard.destination == nil && p.moveCount < maxClusterOptionalMoves &&
			p.moveReplica(shard, node, p.makeSpreadFilter(shard, node)) {
			return
		}
	}
}
