package controller

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// storeLostNodes commits the IDs that report lists as lost.
func (s *termState) storeLostNodes(ctx context.Context, report *wire.NodeReport) error {
	ids := report.LostNodeIds
	if s.config.MergeLosses != nil {
		ids = s.config.MergeLosses(report)
	}
	for _, id := range ids {
		if !s.cluster.canBecomeLost(id, report) {
			continue
		}
		stored, err := s.catalog.MarkNodeLost(ctx, keyspace.NodeID(id))
		if err != nil {
			return err
		}
		s.cluster.mergeNode(stored, s.config.Runtime.Now())
	}
	return nil
}

// canBecomeLost requires that most voters of the catalog have recorded the loss that report has. The catalog's record is
// permanent, and until then a declaration of the nodes that have recorded it could reinstate id (S3).
func (c *cluster) canBecomeLost(id uint64, report *wire.NodeReport) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, catalogShard := c.nodesByID[keyspace.NodeID(id)], c.shardsByID[keyspace.CatalogShard]
	if entry == nil || entry.isLost || catalogShard == nil {
		return false
	}
	rank := wire.RankLosses(report)[id]
	return catalogShard.route.Shard.HasQuorum(func(replica *wire.Replica) bool {
		voter := c.nodesByID[replica.Node()]
		return replica.NodeId == report.Node.Id || (voter != nil && wire.RankLosses(voter.report)[id] == rank)
	})
}

// isZoneReturning reports whether a node of zone has just ended a long silence. The zone's other nodes probably follow, and a repair
// would copy all their replicas to that first one. The period is shorter than the silence, so a node that keeps crashing cannot renew it.
func (c *cluster) isZoneReturning(zone string, now time.Time) bool {
	return slices.ContainsFunc(c.nodes, func(entry *nodeEntry) bool {
		return now.Sub(entry.returnedAt) < c.repairDelay/4 && entry.node.Zone == zone
	})
}

// updateInactivity records a change of entry.isInactive, which sends wire.AbsentNodes to every node.
func (c *cluster) updateInactivity(entry *nodeEntry) {
	id := keyspace.NodeID(entry.node.Id)
	if isInactive := entry.isRetired || (entry.silentFor >= c.repairDelay && c.replicaCounts[id] == 0); isInactive != entry.isInactive {
		entry.isInactive = isInactive
		c.feed.nodeChanges.record(id)
		entry.inactivitySequence = c.feed.nodeChanges.sequence
	}
}

// isRetirementKnown reports whether most live nodes have acknowledged a wire.AbsentNodes with the retired node.
// A node that still counts it may fail its clock check, and learns better only from a controller or from one of those.
func (c *cluster) isRetirementKnown(retired *nodeEntry, now time.Time) bool {
	c.updateInactivity(retired)
	liveCount, informedCount := 0, 0
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			liveCount++
			if version := entry.report.DirectoryVersion; version.GetEpoch() == c.feed.epoch && version.GetNodeSequence() >= retired.inactivitySequence {
				informedCount++
			}
		}
	}
	return 2*informedCount > liveCount
}

func (c *cluster) listAbsentNodes() *wire.AbsentNodes {
	absent := &wire.AbsentNodes{ClusterId: c.id, Epoch: c.feed.epoch, NodeSequence: c.feed.nodeChanges.sequence}
	for _, entry := range c.nodes {
		switch {
		case entry.isLost:
			absent.LostNodeIds = append(absent.LostNodeIds, entry.node.Id)
		case entry.isInactive:
			absent.InactiveNodeIds = append(absent.InactiveNodeIds, entry.node.Id)
		case entry.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED:
			absent.LeavingNodeIds = append(absent.LeavingNodeIds, entry.node.Id)
		}
	}
	return absent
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
