package controller

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// planInterval separates planning passes, except in a busy period.
	planInterval = time.Second
	// leaderDelay is how long a node must have been live with a healthy clock before it is given leaders.
	leaderDelay = 5 * time.Second
	// startTimeout is how long a repair waits for the first report of its best target.
	startTimeout = 5 * time.Second
	// pendingTimeout is how long an action is assumed to succeed, and so also the delay before a failed one is repeated.
	pendingTimeout    = 5 * time.Second
	actionTimeout     = time.Second
	actionConcurrency = 256
)

// runPlacement plans and executes actions until ctx is done.
func (s *session) runPlacement(ctx context.Context) {
	runtime := s.config.Runtime
	for {
		interval := s.cluster.getPlanInterval(runtime.Now())
		if runtime.Sleep(ctx, interval) != nil {
			return
		}
		actions := planActions(s.cluster.buildViews(runtime.Now(), interval, s.config.RepairDelay))
		s.cluster.markPending(actions, runtime.Now())
		task.RunParallel(runtime, len(actions), actionConcurrency, func(index int) { s.executeAction(ctx, actions[index]) })
	}
}

// executeAction only starts the action. The leader completes it, and a failed one is planned again.
func (s *session) executeAction(ctx context.Context, planned action) {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, actionTimeout)
	defer cancel()
	start := planned.descriptor.Span().Start
	response := s.config.Router.Do(ctx, &wire.Request{
		Operation: planned.operation, TenantId: uint64(start.Tenant()), Key: start.UserKey(),
		Generation: planned.descriptor.Generation, AddNodeId: uint64(planned.add), RemoveNodeId: uint64(planned.remove),
	})
	s.config.Logger.Debug("sent a placement action", "operation", planned.operation, "shard_id", planned.descriptor.ShardId,
		"add_node_id", planned.add, "remove_node_id", planned.remove, "code", response.Code.Name(), "message", response.Message)
	if planned.operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
		s.cluster.learnRoute(response.Route.CloneVT())
	}
}

func (c *cluster) getPlanInterval(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Before(c.busyUntil) {
		return busyInterval
	}
	return planInterval
}

// buildViews adds elapsed to each node's silence or health, and returns the planner's input.
func (c *cluster) buildViews(now time.Time, elapsed, repairDelay time.Duration) ([]nodeView, []shardView) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes := make([]nodeView, len(c.nodes))
	for index, entry := range c.nodes {
		nodes[index] = entry.buildView(now, elapsed, repairDelay)
	}
	shards := make([]shardView, len(c.shards))
	for index, entry := range c.shards {
		descriptor := entry.route.Shard
		view := shardView{descriptor: descriptor, leader: cmp.Or(keyspace.NodeID(entry.route.LeaderNodeId), descriptor.Replicas[0].Node())}
		switch {
		case !now.Before(entry.pendingUntil):
			view.isReady = c.isServing(entry, now)
		case entry.pending.operation == wire.Operation_OPERATION_TRANSFER_LEADER:
			view.leader = entry.pending.add
		default:
			view.incoming = entry.pending.add
		}
		shards[index] = view
	}
	return nodes, shards
}

func (n *nodeEntry) buildView(now time.Time, elapsed, repairDelay time.Duration) nodeView {
	view := nodeView{id: keyspace.NodeID(n.node.Id), zone: n.node.Zone}
	if n.isLive(now) {
		n.healthyFor += elapsed
		view.acceptsLeaders = n.report.ClockHealthy && n.healthyFor >= leaderDelay
		return view
	}
	n.silentFor, n.healthyFor = n.silentFor+elapsed, 0
	switch {
	case n.isRetired:
		view.state = nodeRetired
	case n.silentFor >= repairDelay:
		view.state = nodeDead
	case n.report == nil && n.silentFor < startTimeout:
		view.state = nodeStarting
	default:
		view.state = nodeSilent
	}
	return view
}

func (c *cluster) markPending(actions []action, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, planned := range actions {
		entry := c.shardsByID[planned.descriptor.ID()]
		entry.pending, entry.pendingUntil = planned, now.Add(pendingTimeout)
		if planned.operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
			c.busyUntil = now.Add(busyPeriod)
		}
	}
}
