package controller

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

// A shard's sole voter has no peer that could detect a rollback of its disk. After a reboot it serves if its node is standalone,
// which means that its --join names no other node, or if the second node knows no third. The flag is not on the disk, so it survives
// a rollback. If it names the others, and the second node has saved the third, a disk from before the growth never serves alone.

// joinRefusalLifetime is how long the status shows a refused join. It exceeds the interval between a node's attempts.
const joinRefusalLifetime = 5 * time.Second

type joinRefusal struct {
	message   string
	expiresAt time.Time
}

// checkGrowth refuses a new node while a shard's sole voter is standalone, or a member beside it is down.
func (s *termState) checkGrowth(ctx context.Context, joining *wire.Node) error {
	if len(s.cluster.listUnreplicatedMembers(joining)) == 0 {
		return nil
	}
	s.awaitFirstReports(ctx)
	for _, member := range s.cluster.listUnreplicatedMembers(joining) {
		isStandalone := member.report.GetNeedsSeedsToGrow()
		if keyspace.NodeID(member.node.Id) == s.config.Node && s.config.ProbeStandalone != nil {
			isStandalone = s.config.ProbeStandalone(ctx)
		} else if !member.isLive(s.config.Runtime.Now()) && member.node.Address != joining.Address { // A node that takes its address replaces it.
			return s.refuseJoin("start node %d at %s, or decommission it", member.node)
		}
		if isStandalone {
			return s.refuseJoin("restart node %d at %s with a --join that names the other nodes", member.node)
		}
	}
	return nil
}

// refuseJoin takes a remedy with format verbs for the member's ID and address.
func (s *termState) refuseJoin(remedy string, member *wire.Node) error {
	message := "a new node cannot join until you " + fmt.Sprintf(remedy, member.Id, member.Address)
	s.joinRefusal.Store(&joinRefusal{message: message, expiresAt: s.config.Runtime.Now().Add(joinRefusalLifetime)})
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "%s", message)
}

// isGrowthBlocked reports whether the shard is due to gain voters, but its only one has become standalone since the join,
// or the second node may not know of the growth. It requires c.mutex.
func (c *cluster) isGrowthBlocked(descriptor *wire.Descriptor) bool {
	if len(descriptor.Replicas) != 1 || placement.GetReplicationFactor(descriptor.ID(), c.nodeCount) == 1 {
		return false
	}
	voter := c.nodesByID[descriptor.Replicas[0].Node()]
	return voter != nil && (voter.report.GetNeedsSeedsToGrow() || c.findUninformedNode(voter.node.GetId()) != nil)
}

// findUninformedNode returns the oldest member other than voterID, unless it has reported a third node on its disk. It returns nil
// once the catalog is replicated, which passed this check itself. It requires c.mutex.
func (c *cluster) findUninformedNode(voterID uint64) *wire.Node {
	if catalog := c.shardsByID[keyspace.CatalogShard]; catalog != nil && len(catalog.route.Shard.Replicas) >= 3 {
		return nil
	}
	index := slices.IndexFunc(c.nodes, func(entry *nodeEntry) bool { return !entry.isRetired && entry.node.Id != voterID })
	if index < 0 || (c.nodes[index].report != nil && !c.nodes[index].report.LacksThirdNode) {
		return nil
	}
	return c.nodes[index].node
}

// listUnreplicatedMembers returns copies of the entries of all members if a shard has a sole voter in a cluster that is too small
// for a second one. It returns nothing if joining has an ID already.
func (c *cluster) listUnreplicatedMembers(joining *wire.Node) (members []nodeEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if placement.GetReplicationFactor(keyspace.CatalogShard, c.nodeCount) > 1 || c.findByToken(joining.DiskToken) != nil {
		return nil
	}
	hasSoleVoter := false
	for _, entry := range c.nodes {
		if !entry.isRetired {
			isOwn := func(replica *wire.Replica) bool { return replica.NodeId == entry.node.Id }
			hasSoleVoter = hasSoleVoter || slices.ContainsFunc(c.shards, func(shard *shardEntry) bool { return shard.route.Shard.HasQuorum(isOwn) })
			members = append(members, *entry)
		}
	}
	if !hasSoleVoter {
		return nil
	}
	return members
}

func (s *termState) listStandaloneWarnings(now time.Time) (warnings []string) {
	if refusal := s.joinRefusal.Load(); refusal != nil && now.Before(refusal.expiresAt) {
		warnings = append(warnings, refusal.message)
	}
	c := s.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if catalog := c.shardsByID[keyspace.CatalogShard]; catalog != nil && c.isGrowthBlocked(catalog.route.Shard) {
		if node := c.findUninformedNode(catalog.route.Shard.Replicas[0].NodeId); node != nil {
			warnings = append(warnings, fmt.Sprintf("no shard gains a replica until node %d at %s has learned of the new nodes: "+
				"if it is down, start or decommission it", node.Id, node.Address))
		}
	}
	for _, entry := range c.nodes {
		if c.nodeCount > 1 && entry.isLive(now) && entry.report.NeedsSeedsToGrow {
			warnings = append(warnings, fmt.Sprintf("node %d at %s has been the only replica of its shards, so an old copy of its disk could serve alone: "+
				"restart it with a --join that names the other nodes", entry.node.Id, entry.node.Address))
		}
	}
	return warnings
}
