package placement

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
)

const (
	// minReservingZoneSize keeps all nodes of a small zone for its share of the data.
	minReservingZoneSize = 10
)

func shouldReserve(nodeCount, zoneSize int) bool {
	return nodeCount >= reporting.LargeClusterSize && zoneSize >= minReservingZoneSize
}

// findSpareZone returns the index of the zone that has a spare node, or -1. dataNodes is zones without the catalog's nodes.
func findSpareZone[Node any](zones, dataNodes [][]Node) int {
	if len(zones) != 3 || len(zones[0]) != len(zones[1]) || len(zones[0]) != len(zones[2]) {
		return -1
	}
	return slices.IndexFunc(dataNodes, func(nodes []Node) bool { return len(nodes) == len(zones[0])-1 })
}

// removeReservedNodes returns the nodes of each zone that get data shards in a bootstrap plan.
func removeReservedNodes(zones [][]keyspace.NodeID, nodeCount int, catalogNodes []keyspace.NodeID) [][]keyspace.NodeID {
	remaining := make([][]keyspace.NodeID, len(zones))
	for index, zone := range zones {
		remaining[index] = slices.DeleteFunc(slices.Clone(zone), func(id keyspace.NodeID) bool {
			return shouldReserve(nodeCount, len(zone)) && slices.Contains(catalogNodes, id)
		})
	}
	if index := findSpareZone(zones, remaining); index >= 0 {
		remaining[index] = remaining[index][:len(remaining[index])-1]
	}
	return remaining
}

// reserveCatalogNodes needs p.zones, p.nodeCount and the replica counts.
func (p *planner) reserveCatalogNodes() {
	if len(p.Shards) == 0 || !p.Shards[0].IsCatalog() {
		return
	}
	var zones, dataNodes [][]*nodeLoad
	for _, zone := range p.zones {
		remaining := slices.DeleteFunc(slices.Clone(zone.all), (*nodeLoad).isLeaving)
		for _, node := range remaining {
			node.isReserved = shouldReserve(p.nodeCount, len(remaining)) && p.Shards[0].Descriptor.FindByNode(node.ID).IsVoter()
		}
		zones = append(zones, remaining)
		dataNodes = append(dataNodes, slices.DeleteFunc(slices.Clone(remaining), func(node *nodeLoad) bool { return node.isReserved }))
	}
	// The spare node replaces a lost one of its zone.
	if index := findSpareZone(zones, dataNodes); index >= 0 && !slices.ContainsFunc(zones[index], (*nodeLoad).isLost) {
		if spare := slices.IndexFunc(dataNodes[index], func(node *nodeLoad) bool { return node.replicaCount == 0 }); spare >= 0 {
			dataNodes[index][spare].isReserved = true
		}
	}
}

// reserveSecondNode keeps all shards of an unreplicated cluster on the catalog's node. Sole voters on two nodes would fail with
// either, and a rollback of one disk would contradict the other. See journal/decisions/unreplicated-clusters.md.
func (p *planner) reserveSecondNode() {
	if len(p.Shards) == 0 || !p.Shards[0].IsCatalog() || len(p.Shards[0].members) > 1 || GetReplicationFactor(keyspace.CatalogShard, p.nodeCount) > 1 {
		return
	}
	if home := p.Shards[0].members[0]; !home.isLeaving() && !home.isLost() {
		for _, zone := range p.zones {
			for _, node := range zone.all {
				node.isReserved = node != home
			}
		}
	}
}

// drainReservedNode moves a data replica off a node that joined the catalog, whose cluster has become large, or that is the second of two.
func (p *planner) drainReservedNode(shard *ShardView) {
	for _, node := range shard.members {
		if node.isReserved && !node.isRecovering && !shard.IsCatalog() && shard.Destination == nil && p.moveCount < maxClusterOptionalMoves &&
			p.moveReplica(shard, node, acceptAnyZone) {
			return
		}
	}
}
