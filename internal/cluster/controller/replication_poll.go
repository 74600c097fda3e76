package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// leaderRetryInterval separates the requests to the nodes of a shard that is changing its leader.
	leaderRetryInterval = 50 * time.Millisecond
	// maxRoundSpacing bounds the time between the starts of two rounds, which is reporting.Spacing for each node.
	maxRoundSpacing = time.Second
)

// replicationPoll holds the answers of one round. A nil *replicationPoll stands for the last reports alone.
type replicationPoll struct {
	answers map[keyspace.NodeID]*wire.NodeReplication
	led     wire.LedShards
}

func (e *replicationPoll) getAnswer(node keyspace.NodeID) *wire.NodeReplication {
	if e == nil {
		return nil
	}
	return e.answers[node]
}

func (e *replicationPoll) getLeaderView(shard *shardEntry) *wire.ShardReplication {
	if e == nil {
		return nil
	}
	return e.led[shard.route.Shard.ID()]
}

// canGrant reports whether node has answered, and has not ruled itself out.
func (e *replicationPoll) canGrant(node keyspace.NodeID) bool {
	return e == nil || e.answers[node].GetCanGrant()
}

// hasSilentVoter reports whether node receives no frames from another voter of the shard. Those two cannot elect a leader together.
func (e *replicationPoll) hasSilentVoter(node keyspace.NodeID, descriptor *wire.Descriptor) bool {
	return slices.ContainsFunc(e.getAnswer(node).GetSilentNodeIds(), func(id uint64) bool { return descriptor.FindByNode(keyspace.NodeID(id)).IsVoter() })
}

// findServingLeader returns the node that serves the shard, or 0. A leader that has not answered in time is judged by its reports and its followers.
func (c *cluster) findServingLeader(shard *shardEntry, found *replicationPoll, now time.Time) uint64 {
	switch view, reported := found.getLeaderView(shard), shard.route.LeaderNodeId; {
	case view != nil && !view.IsCeilingExhausted:
		return view.Route.LeaderNodeId
	case view == nil && c.isServing(shard, now) && found.getAnswer(keyspace.NodeID(reported)) == nil:
		return reported
	case view == nil:
		return found.findFollowedLeader(shard.route.Shard)
	}
	return 0
}

// findFollowedLeader returns a node that has not answered, and that a voter which can grant follows as its live leader, or 0.
func (e *replicationPoll) findFollowedLeader(descriptor *wire.Descriptor) uint64 {
	for _, replica := range descriptor.Replicas {
		if answer := e.getAnswer(replica.Node()); replica.IsVoter() && answer.GetCanGrant() {
			if leader := answer.FindFollowedLeader(descriptor.ID()); leader != 0 && e.getAnswer(leader) == nil {
				return uint64(leader)
			}
		}
	}
	return 0
}

// isVoterCounted reports whether the voter's node has answered, and its leader has found it current.
func (c *cluster) isVoterCounted(shard *shardEntry, node keyspace.NodeID, found *replicationPoll, now time.Time) bool {
	entry := c.nodesByID[node]
	if !entry.isLive(now) || !found.canGrant(node) {
		return false
	}
	if view := found.getLeaderView(shard); view != nil {
		return view.IsCurrent(node)
	}
	return found == nil && entry.report.ClockHealthy && !entry.report.CatchingUp && !entry.report.Metrics.GetLogStalled()
}

func (c *cluster) listLiveNodes(now time.Time) (nodes []keyspace.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			nodes = append(nodes, keyspace.NodeID(entry.node.Id))
		}
	}
	return nodes
}

// mergeAnswers adds the answers of nodes to found, and learns their routes. It returns the nodes to ask again:
// those of the shards that have a majority but no known leader, and those of a shard whose split has left a gap.
func (c *cluster) mergeAnswers(found *replicationPoll, nodes []keyspace.NodeID, answers []*wire.NodeReplication, now time.Time) []keyspace.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, answer := range answers {
		if answer != nil {
			found.answers[nodes[index]] = answer
		}
		found.led.Add(answer)
		for _, led := range answer.GetLedShards() {
			c.mergeRoute(led.GetRoute(), false, now)
		}
	}
	canGrant := func(replica *wire.Replica) bool { return found.canGrant(replica.Node()) }
	retried := map[keyspace.NodeID]bool{}
	for index, shard := range c.shards {
		descriptor := shard.route.Shard
		if (found.getLeaderView(shard) == nil || c.shards.hasGapAfter(index)) && descriptor.HasQuorum(canGrant) {
			for _, replica := range descriptor.Replicas {
				if canGrant(replica) {
					retried[replica.Node()] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(retried))
}

// replicationPoller schedules the rounds. The task of a round's first request runs it.
type replicationPoller struct {
	mutex sync.Mutex
	// next has not begun, or is nil. It begins no earlier than nextAt.
	next   *pollRound
	nextAt time.Time
}

type pollRound struct {
	// found is written before finished is set.
	found    *replicationPoll
	finished task.Signal
}

// awaitReplicationPoll returns the result of a round that began after the call.
func (s *termState) awaitReplicationPoll(ctx context.Context) (*replicationPoll, error) {
	poller, runtime := &s.poller, s.config.Runtime
	poller.mutex.Lock()
	isFirst := poller.next == nil
	if isFirst {
		poller.next = &pollRound{finished: runtime.NewSignal()}
	}
	round, delay := poller.next, poller.nextAt.Sub(runtime.Now())
	poller.mutex.Unlock()
	if isFirst {
		// Other requests share the round, so it outlasts ctx.
		if delay > 0 {
			_ = runtime.Sleep(context.Background(), delay)
		}
		nodes := s.cluster.listLiveNodes(runtime.Now())
		poller.mutex.Lock()
		poller.next, poller.nextAt = nil, runtime.Now().Add(min(time.Duration(len(nodes))*reporting.Spacing, maxRoundSpacing))
		poller.mutex.Unlock()
		round.found = s.pollReplication(context.Background(), nodes)
		round.finished.Set()
	}
	if err := round.finished.Wait(ctx); err != nil {
		return nil, err
	}
	return round.found, nil
}

func (s *termState) pollReplication(ctx context.Context, nodes []keyspace.NodeID) *replicationPoll {
	runtime := s.config.Runtime
	ctx, cancel := runtime.WithTimeout(ctx, store.ReplicationTimeout)
	defer cancel()
	found := &replicationPoll{answers: map[keyspace.NodeID]*wire.NodeReplication{}, led: wire.LedShards{}}
	for {
		answers := make([]*wire.NodeReplication, len(nodes))
		task.RunParallel(runtime, len(nodes), len(nodes), func(index int) {
			answers[index], _ = s.config.Store.GetReplication(ctx, nodes[index], 0) // The voters of a node that does not answer count as missing.
		})
		nodes = s.cluster.mergeAnswers(found, nodes, answers, runtime.Now())
		if len(nodes) == 0 || runtime.Sleep(ctx, leaderRetryInterval) != nil {
			return found
		}
	}
}
