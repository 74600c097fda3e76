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

// A shard's sole voter has no peer that could detect a rollback of its disk, so it serves after a reboot only if
// its node is standalone: its --join names no other node. The flag is not on the disk, so it survives a rollback.
// If it names the others before the shard gains voters, a disk from before that time never serves alone.

// joinRefusalLifetime is how long the status shows a refused join. It exceeds the interval between a node's attempts.
const joinRefusalLifetime = 5 * time.Second

type joinRefusal struct {
	message   string
	expiresAt time.Time
}

// checkGrowth refuses a new node while a standalone node is the sole voter of a shard.
func (s *session) checkGrowth(ctx context.Context, joining *wire.Node) error {
	if len(s.cluster.listSoleVoters(joining)) == 0 {
		return nil
	}
	s.awaitFirstReports(ctx)
	for _, voter := range s.cluster.listSoleVoters(joining) {
		isStandalone := voter.report.GetNeedsSeedsToGrow()
		if keyspace.NodeID(voter.node.Id) == s.config.Node && s.config.ProbeStandalone != nil {
			isStandalone = s.config.ProbeStandalone(ctx)
		} else if !voter.isLive(s.config.Runtime.Now()) && voter.node.Address != joining.Address {
			return s.refuseJoin("start", voter.node) // Its next start may be standalone. A node that takes its address replaces it.
		}
		if isStandalone {
			return s.refuseJoin("restart", voter.node)
		}
	}
	return nil
}

func (s *session) refuseJoin(action string, voter *wire.Node) error {
	message := fmt.Sprintf("a new node cannot join until you %s node %d at %s with a --join that names the other nodes", action, voter.Id, voter.Address)
	s.joinRefusal.Store(&joinRefusal{message: message, expiresAt: s.config.Runtime.Now().Add(joinRefusalLifetime)})
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "%s", message)
}

// isGrowthBlocked reports whether the shard is due to gain voters, but its only one has become standalone since the join. It requires c.mutex.
func (c *cluster) isGrowthBlocked(descriptor *wire.Descriptor) bool {
	if len(descriptor.Replicas) != 1 || placement.GetReplicationFactor(descriptor.ID(), c.nodeCount) == 1 {
		return false
	}
	voter := c.nodesByID[descriptor.Replicas[0].Node()]
	return voter != nil && voter.report.GetNeedsSeedsToGrow()
}

// listSoleVoters returns copies of the entries of the nodes that are a shard's only voter, or nothing if joining has an ID already.
func (c *cluster) listSoleVoters(joining *wire.Node) (voters []nodeEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if placement.GetReplicationFactor(keyspace.CatalogShard, c.nodeCount) > 1 || c.findByToken(joining.DiskToken) != nil {
		return nil
	}
	for _, entry := range c.nodes {
		isOwn := func(replica *wire.Replica) bool { return replica.NodeId == entry.node.Id }
		if !entry.isRetired && slices.ContainsFunc(c.shards, func(shard *shardEntry) bool { return shard.route.Shard.HasQuorum(isOwn) }) {
			voters = append(voters, *entry)
		}
	}
	return voters
}

func (s *session) listStandaloneWarnings(now time.Time) (warnings []string) {
	if refusal := s.joinRefusal.Load(); refusal != nil && now.Before(refusal.expiresAt) {
		warnings = append(warnings, refusal.message)
	}
	c := s.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.nodes {
		if c.nodeCount > 1 && entry.isLive(now) && entry.report.NeedsSeedsToGrow {
			warnings = append(warnings, fmt.Sprintf("node %d at %s has been the only replica of its shards, so an old copy of its disk could serve alone: "+
				"restart it with a --join that names the other nodes", entry.node.Id, entry.node.Address))
		}
	}
	return warnings
}
