package placement

import (
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// minTolerantZones is the least number of zones with which a shard can survive the loss of one.
	minTolerantZones = 3
	// maxZoneVoters is the most voters of five whose zone may fail.
	maxZoneVoters = 2
)

// ZoneCounts holds a positive number of nodes or voters for each zone.
type ZoneCounts map[string]int

// CountUsableNodes returns the argument of GetReplicationFactor. In a cluster that can survive
// the loss of a zone, a zone's nodes beyond maxZoneVoters cannot hold a voter of the same shard.
func (z ZoneCounts) CountUsableNodes() (count int) {
	for _, size := range z {
		if len(z) >= minTolerantZones {
			size = min(size, maxZoneVoters)
		}
		count += size
	}
	return count
}

func (z ZoneCounts) getLargest() int {
	return slices.Max(append(slices.Collect(maps.Values(z)), 0))
}

// countZoneVoters leaves out the voters that cannot return, and the one on node excluded.
func (p *planner) countZoneVoters(descriptor *wire.Descriptor, excluded keyspace.NodeID) ZoneCounts {
	zones := ZoneCounts{}
	for _, replica := range descriptor.Replicas {
		if node := p.getNode(replica.Node()); replica.IsVoter() && node.State != NodeRetired && node.ID != excluded {
			zones[node.Zone]++
		}
	}
	return zones
}

// keepsZoneSpread is the condition of every change of members: the voters stay in as many zones, up to
// minTolerantZones, and in so many zones none gets a voter beyond maxZoneVoters. add and remove may be 0.
func (p *planner) keepsZoneSpread(descriptor *wire.Descriptor, add, remove keyspace.NodeID) bool {
	if add != 0 && remove != 0 && p.getNode(add).Zone == p.getNode(remove).Zone {
		return true
	}
	before, after := p.countZoneVoters(descriptor, 0), p.countZoneVoters(descriptor, remove)
	if add != 0 {
		after[p.getNode(add).Zone]++
		if descriptor.AwaitsSecondLearner() {
			after[p.getNode(descriptor.FindNewestLearner().Node()).Zone]++
		}
	}
	if len(after) < minTolerantZones {
		return len(after) >= len(before)
	}
	return after.getLargest() <= max(maxZoneVoters, before.getLargest())
}

// canReachVoterCount reports whether enough nodes accept a replica now.
func (p *planner) canReachVoterCount(descriptor *wire.Descriptor, voterCount int) bool {
	zones := p.countZoneVoters(descriptor, 0)
	for _, zone := range p.zones {
		for _, node := range zone.targets {
			if descriptor.FindByNode(node.ID) == nil {
				zones[zone.name]++
			}
		}
	}
	return zones.CountUsableNodes() >= voterCount
}
