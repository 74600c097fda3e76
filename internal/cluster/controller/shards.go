package controller

import (
	"bytes"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

type shardEntry struct {
	route *wire.Route
	// load is the last measurement by any leader or, right after a split, an estimate.
	load placement.ShardLoad
	// storedBytes is the size in this span of each measured tenant with that quota.
	storedBytes map[uint64]uint64
	// pending is the last action, until its effect is seen or pendingUntil has passed.
	pending                placement.Action
	pendingUntil           time.Time
	move                   placement.MoveOperator
	refusals               placement.Refusals
	movedAt, transferredAt time.Time
	// activeAt is the last time that the shard was not cold, changed its span or began a merge.
	activeAt    time.Time
	history     placement.LoadHistory
	rateAverage placement.RateAverage
	// isInUse is set once the shard has had load or data, or if placement created it. Until then it may be from
	// a split that a client requested before a load, perhaps of an earlier controller, and spreads at once.
	isInUse bool
	splitAt time.Time
	outage  outage
}

func (s *shardEntry) getSpan() keyspace.Span { return s.route.Shard.Span() }

// learnRoute is mergeRoute for a caller that does not hold the mutex.
func (c *cluster) learnRoute(route *wire.Route, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mergeRoute(route, false, now)
}

// mergeRoute keeps the newer descriptor and the newer leader. It returns nil if the route is malformed or its shard no longer exists.
// isTermKnown says that an earlier controller has already sent this leader to the nodes.
func (c *cluster) mergeRoute(route *wire.Route, isTermKnown bool, now time.Time) *shardEntry {
	entry := c.mergeDescriptor(route.GetShard(), now)
	if entry == nil || route.LeaderNodeId == 0 || route.Term <= entry.route.Term {
		return entry
	}
	if !isTermKnown || entry.route.Term != 0 {
		c.feed.routeChanges.record(route.Shard.ID())
	}
	entry.route = &wire.Route{Shard: entry.route.Shard, LeaderNodeId: route.LeaderNodeId, Term: route.Term}
	entry.pendingUntil, entry.refusals, c.hasChanged = time.Time{}, placement.Refusals{}, true
	return entry
}

// mergeDescriptor replaces the shards that descriptor overlaps, unless one of them is as new. The
// rest of their spans is a gap until its shards are reported.
func (c *cluster) mergeDescriptor(descriptor *wire.Descriptor, now time.Time) *shardEntry {
	if len(descriptor.GetReplicas()) == 0 || len(descriptor.StartKey) < keyspace.PrefixBytes || descriptor.Span().IsEmpty() {
		return nil
	}
	id := descriptor.ID()
	entry := c.shardsByID[id]
	if entry != nil && entry.route.Shard.Generation >= descriptor.Generation {
		return entry
	}
	start, end := c.shards.findOverlapping(descriptor.Span())
	replaced := c.shards[start:end]
	if slices.ContainsFunc(replaced, func(other *shardEntry) bool { return other.route.Shard.Generation >= descriptor.Generation }) ||
		(entry != nil && !slices.Contains(replaced, entry)) {
		return entry
	}
	for _, other := range replaced {
		c.countReplicas(other.route.Shard, -1)
		if other != entry {
			c.unassignStoredSizes(other)
			delete(c.shardsByID, other.route.Shard.ID())
			c.descriptorChanges.record(other.route.Shard.ID())
		}
	}
	if entry == nil {
		entry = &shardEntry{route: &wire.Route{}}
		c.shardsByID[id] = entry
	}
	if known := entry.route.Shard; known == nil || !bytes.Equal(known.EndKey, descriptor.EndKey) {
		entry.load, entry.activeAt = placement.ShardLoad{Rate: entry.load.Rate, SizeBytes: entry.load.SizeBytes, IsEstimate: known != nil}, now
		c.unassignStoredSizes(entry)
	}
	entry.route = &wire.Route{Shard: descriptor, LeaderNodeId: entry.route.LeaderNodeId, Term: entry.route.Term}
	entry.move.ObserveDescriptor(descriptor, now)
	c.shards = slices.Replace(c.shards, start, end, entry)
	c.countReplicas(descriptor, 1)
	c.descriptorChanges.record(id)
	c.feed.routeChanges.record(id)
	entry.pendingUntil, entry.refusals, c.hasChanged = time.Time{}, placement.Refusals{}, true
	return entry
}

func (c *cluster) countReplicas(descriptor *wire.Descriptor, change int) {
	for _, replica := range descriptor.Replicas {
		c.replicaCounts[replica.Node()] += change
		if entry := c.nodesByID[replica.Node()]; entry != nil && !c.isListed(entry) {
			c.feed.nodeChanges.record(replica.Node())
		}
	}
}

// recordRefusal takes a transfer or a change of replicas that has failed.
func (c *cluster) recordRefusal(refused placement.Action, err error, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.shardsByID[refused.Descriptor.ID()]
	if entry == nil || entry.route.Shard.Generation != refused.Descriptor.Generation {
		return
	}
	if hasNewChoice := entry.refusals.Record(refused, err, now); (hasNewChoice || refused.IsOptional) && entry.pending.Add == refused.Add {
		entry.pendingUntil, c.hasChanged = time.Time{}, true
		if refused.IsOptional { // The cooldown now concerns only that target, which may be in a zone that has just failed.
			entry.transferredAt = time.Time{}
		}
	}
}

// learnSplit records a split that has committed, so that the directory has no gap until the right half reports.
func (c *cluster) learnSplit(split placement.Action, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var load placement.ShardLoad
	if parent := c.shardsByID[split.Descriptor.ID()]; parent != nil {
		load = parent.load
	}
	leftHalf, rightHalf := placement.SplitDescriptor(split.Descriptor, split.SplitKey, uint64(split.Other))
	left, right := c.mergeDescriptor(leftHalf, now), c.mergeDescriptor(rightHalf, now)
	if left == nil || right == nil {
		return
	}
	left.splitAt, right.splitAt, right.history, right.isInUse = now, now, left.history, !split.IsRequested
	if !left.load.HasSize && !right.load.HasSize {
		left.load, right.load = load.DivideAt(split.SplitKey)
	}
	if right.route.LeaderNodeId == 0 {
		right.route = &wire.Route{Shard: right.route.Shard, LeaderNodeId: left.route.LeaderNodeId}
	}
}

// isServing reports whether the shard's leader is live, and has reported that it serves in its term.
func (c *cluster) isServing(shard *shardEntry, now time.Time) bool {
	leader := c.nodesByID[keyspace.NodeID(shard.route.LeaderNodeId)]
	return leader.isLive(now) && shard.route.Term != 0 && leader.servedTerms[shard.route.Shard.ID()] == shard.route.Term
}

// listChangedDescriptors returns the descriptors that changed and the shards that vanished after sequence, and the sequence to continue from.
func (c *cluster) listChangedDescriptors(sequence uint64) (descriptors []*wire.Descriptor, removed []keyspace.ShardID, next uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ids, next := c.descriptorChanges.listAfter(sequence, len(c.descriptorChanges.entries))
	for _, id := range ids {
		if entry := c.shardsByID[id]; entry != nil {
			descriptors = append(descriptors, entry.route.Shard)
		} else {
			removed = append(removed, id)
		}
	}
	return descriptors, removed, next
}
