package controller

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// additionTimeout is how long a request to add a learner counts as unresolved while its shard's generation is unchanged.
const additionTimeout = time.Minute

// addition is a request to add a learner. A leader refuses it at any other generation.
type addition struct {
	shard      keyspace.ShardID
	generation uint64
	node       keyspace.NodeID
}

// retireEmptyNodes retires the displaced and the decommissioned nodes permanently, once they hold no replica.
func (s *termState) retireEmptyNodes(ctx context.Context) error {
	for _, id := range s.placer.listEmptyLeavingNodes(s.config.Runtime.Now()) {
		stored, err := s.catalog.RetireEmptyNode(ctx, id)
		if err != nil {
			return err
		}
		s.cluster.mergeNode(stored, s.config.Runtime.Now())
	}
	return nil
}

func (p *placer) listEmptyLeavingNodes(now time.Time) (ids []keyspace.NodeID) {
	c := p.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(p.additions, func(sent addition, sentAt time.Time) bool {
		shard := c.shardsByID[sent.shard]
		return shard == nil || shard.route.Shard.Generation != sent.generation || now.Sub(sentAt) > additionTimeout
	})
	for _, entry := range c.nodes {
		isLeaving := entry.isDisplaced || (entry.mode == wire.NodeMode_NODE_MODE_DECOMMISSIONED && !entry.isRetired)
		if id := keyspace.NodeID(entry.node.Id); isLeaving && c.isNodeEmpty(id, now) && p.findRetirementWait(entry, now) == "" {
			ids = append(ids, id)
		}
	}
	return ids
}

// findRetirementWait says why an empty node may still receive a replica, or returns "".
func (p *placer) findRetirementWait(entry *nodeEntry, now time.Time) string {
	isLive := entry.isLive(now)
	// A node releases a replica only after a flush, so one with a stalled disk cannot confirm.
	if isLive && entry.getStallDuration() < reporting.LogStallTimeout {
		if entry.report.VacatedVersion != entry.version {
			return "waiting for the node to confirm that it is empty"
		}
		return ""
	}
	for sent := range p.additions {
		if sent.node == keyspace.NodeID(entry.node.Id) {
			return fmt.Sprintf("waiting up to %v for a request to add a replica on the node to expire", additionTimeout)
		}
	}
	// A displaced node does not run, so it installs no snapshot. No controller sends a request for a silent node.
	if c := p.cluster; c.feed.epoch > 1 && !entry.isDisplaced && max(now.Sub(c.startedAt), entry.silentFor) < additionTimeout {
		return fmt.Sprintf("the node cannot confirm that it is empty; waiting up to %v for the requests of the catalog's previous leader to expire", additionTimeout)
	}
	if !isLive && entry.silentFor < startTimeout {
		return fmt.Sprintf("waiting up to %v for a report of the node", startTimeout)
	}
	return ""
}
