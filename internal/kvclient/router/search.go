package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRoundAttempts bounds the nodes that one round tries before a backoff.
	maxRoundAttempts = 12
	// maxSharedWait bounds how long a request relies on another task's probe or refresh.
	maxSharedWait = 150 * time.Millisecond
)

// leaderSearch chooses the nodes for one request. In each round it tries the
// hinted leader, then every replica once, with no wait in between.
type leaderSearch struct {
	router *Router
	shard  keyspace.ShardID
	// allowsFollower starts the search of each shard at a replica, which need not be the leader.
	allowsFollower bool
	// isStable is set for a scan with checksums, which is cheapest on the replica that has cached them.
	isStable bool
	// firstReplica is that replica, or 0, and startedAt is when it was selected.
	firstReplica keyspace.NodeID
	startedAt    time.Time
	// hint is the node that the last response pointed to, or 0.
	hint       keyspace.NodeID
	tried      [maxRoundAttempts]keyspace.NodeID
	triedCount int
	// hasRepeated is set once a node has been tried twice in this round.
	hasRepeated bool
	// unreachable is the last node whose calls have failed for relayDelay, or 0.
	unreachable keyspace.NodeID
	// probedShard is the shard for which this request is the probe, or 0.
	probedShard keyspace.ShardID
}

// selectNode returns the next node to try, or 0 at the end of a round.
func (s *leaderSearch) selectNode(route *wire.Route) keyspace.NodeID {
	if shard := route.Shard.ID(); shard != s.shard {
		s.shard, s.hint, s.triedCount = shard, 0, 0
		if s.allowsFollower {
			s.startedAt = s.router.runtime.Now()
			s.firstReplica = s.router.selectReplica(route, s.isStable, s.startedAt)
			s.hint = s.firstReplica
		}
	}
	if hint := s.hint; s.claimNode(hint) {
		return hint
	}
	if leader := keyspace.NodeID(route.LeaderNodeId); s.claimNode(leader) {
		return leader
	}
	for _, replica := range route.Shard.Replicas {
		if s.claimNode(replica.Node()) {
			return replica.Node()
		}
	}
	return 0
}

// getRelayTarget returns the leader that node should pass the request on to, or 0.
func (s *leaderSearch) getRelayTarget(route *wire.Route, node keyspace.NodeID) keyspace.NodeID {
	if uint64(s.unreachable) != route.LeaderNodeId || s.unreachable == node {
		return 0
	}
	return s.unreachable
}

// claimNode marks node as tried, and reports whether it may be tried in this round.
func (s *leaderSearch) claimNode(node keyspace.NodeID) bool {
	if node == 0 || s.triedCount == len(s.tried) || slices.Contains(s.tried[:s.triedCount], node) {
		return false
	}
	s.tried[s.triedCount] = node
	s.triedCount++
	return true
}

// observeRefusal takes the hint from the response of the node that was selected last. response may be nil.
func (s *leaderSearch) observeRefusal(node keyspace.NodeID, response *wire.Response) {
	s.hint = keyspace.NodeID(response.GetRoute().GetLeaderNodeId())
	if response == nil && s.router.outages.recordFailure(node, s.router.runtime.Now(), outageResetTimeout) >= relayDelay {
		s.unreachable = node
	}
	// After these two codes the leader is right, and the request has a corrected first_attempt.
	if code := response.GetCode(); (code == wire.Code_CODE_STALE_ATTEMPT || code == wire.Code_CODE_FUTURE_TIMESTAMP) && !s.hasRepeated {
		s.hint, s.hasRepeated = node, true
		s.triedCount--
	}
}

// awaitNextRound waits after a round that found no leader. One request for each shard, the probe,
// polls with a short backoff. The others wait for it to finish, so that the requests that
// accumulate during a failover do not flood the replicas that are electing a leader.
func (s *leaderSearch) awaitNextRound(ctx context.Context, d *delivery, route *wire.Route) {
	s.hint, s.triedCount, s.hasRepeated = 0, 0, false
	if s.probedShard != s.shard {
		s.finishProbe()
		runtime := s.router.runtime
		if finished, isProbe := s.router.probes.join(s.shard, runtime); !isProbe {
			d.awaitSignal(ctx, finished, maxSharedWait/2+task.RandomDuration(runtime, maxSharedWait/2))
			return
		}
		s.probedShard = s.shard
	}
	s.router.refresher.start(makeShardLookup(d.request, route), staleRefreshInterval)
	d.backOff(ctx)
}

// close charges the whole request to firstReplica, so that one that fails or redirects counts as slow too.
func (s *leaderSearch) close() {
	s.finishProbe()
	if s.firstReplica != 0 {
		s.router.followerReads.recordRead(s.firstReplica, s.startedAt, s.router.runtime.Now())
	}
}

// finishProbe signals the requests that wait for this one's probe.
func (s *leaderSearch) finishProbe() {
	if s.probedShard != 0 {
		s.router.probes.finish(s.probedShard)
		s.probedShard = 0
	}
}

// probeTable holds a signal for each shard whose leader a request is polling for.
type probeTable struct {
	mutex   sync.Mutex
	signals map[keyspace.ShardID]task.Signal
}

// join returns the signal of shard's probe. If there was none, the caller is the probe and must call finish.
func (t *probeTable) join(shard keyspace.ShardID, runtime task.Runtime) (finished task.Signal, isProbe bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if finished = t.signals[shard]; finished != nil {
		return finished, false
	}
	if t.signals == nil {
		t.signals = map[keyspace.ShardID]task.Signal{}
	}
	t.signals[shard] = runtime.NewSignal()
	return t.signals[shard], true
}

func (t *probeTable) finish(shard keyspace.ShardID) {
	t.mutex.Lock()
	finished := t.signals[shard]
	delete(t.signals, shard)
	t.mutex.Unlock()
	finished.Set()
}
