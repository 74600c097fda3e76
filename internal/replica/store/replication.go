package store

// A voter is *current* if its shard's leader has seen it sync every entry that was committed before a request, and has its recent grant.
// Only current voters count in the cluster's status, in the node's readiness, in the wait before it stops, and in its metrics.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// voterTimeout is how long a leader waits for a voter on a live node to become current.
	voterTimeout = 500 * time.Millisecond
	// ReplicationTimeout bounds GetReplication. It allows for voterTimeout and a new connection.
	ReplicationTimeout = 1500 * time.Millisecond
	// maxGrantLag is how far a grant or a ceiling may be behind the clock. Slow syncs cause less, and a stalled disk more.
	maxGrantLag = diskStallTimeout
	// minHeadroom is the lowest headroom that is reported.
	minHeadroom = -time.Minute
)

// GetReplication returns node's view of the shards that it leads, taken after the call began. node may be this one.
// If voter is not 0, the result has only the shards with a voter on that node.
func (s *Store) GetReplication(ctx context.Context, node, voter keyspace.NodeID) (*wire.NodeReplication, error) {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, ReplicationTimeout)
	defer cancel()
	if node == s.config.Node {
		return s.collectReplication(ctx, voter)
	}
	body := wire.Marshal(&wire.ReplicationRequest{VoterNodeId: uint64(voter)})
	payload, err := s.config.Network.Call(ctx, node, append(s.newFrame(frameReplication, len(body)), body...))
	if err != nil {
		return nil, err
	}
	result := &wire.NodeReplication{}
	if err := result.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode the replication state of node %d: %w", node, err)
	}
	return result, nil
}

func (s *Store) answerReplicationRequest(ctx context.Context, body []byte) ([]byte, error) {
	var request wire.ReplicationRequest
	if err := request.UnmarshalVT(body); err != nil {
		return nil, fmt.Errorf("decode the replication request: %w", err)
	}
	result, err := s.GetReplication(ctx, s.config.Node, keyspace.NodeID(request.VoterNodeId))
	if err != nil {
		return nil, err
	}
	result.OmitExcessBounds()
	return wire.Marshal(result), nil
}

// getPeerReplications asks this node and its live peers about the shards with a voter here. The result for a node that does not answer is nil.
func (s *Store) getPeerReplications(ctx context.Context) []*wire.NodeReplication {
	peers := s.peers.GetView()
	nodes := slices.DeleteFunc(slices.Clone(s.registry.getPeerNodes()), func(node keyspace.NodeID) bool { return !peers.GetPeer(node).IsAlive() })
	nodes = append(nodes, s.config.Node)
	results := make([]*wire.NodeReplication, len(nodes))
	task.RunParallel(s.config.Runtime, len(nodes), len(nodes), func(index int) {
		results[index], _ = s.GetReplication(ctx, nodes[index], s.config.Node) // The voters of a node that does not answer are not current.
	})
	return results
}

// HasLease reports whether this node leads the shard in term, and no other can have become its leader before the call.
func (s *Store) HasLease(ctx context.Context, id keyspace.ShardID, term uint64) bool {
	var hasLease bool
	w := s.findWorker(id)
	return w.postSignaled(func() {
		if slot := w.slots[id]; slot != nil && slot.replica != nil {
			status := slot.replica.Member.GetLeaderStatus()
			hasLease = status != nil && status.HasLease && slot.replica.Member.GetStatus().Term == term
		}
	}).Wait(ctx) == nil && hasLease
}

// postSignaled returns a signal that is set once the worker has run action.
func (w *worker) postSignaled(action func()) task.Signal {
	finished := w.store.config.Runtime.NewSignal()
	w.post(input{action: func() {
		action()
		finished.Set()
	}})
	return finished
}

func (s *Store) collectReplication(ctx context.Context, voter keyspace.NodeID) (*wire.NodeReplication, error) {
	deadline := s.ReadMonotonic() + voterTimeout
	collectors := make([]*replicationCollector, len(s.workers))
	for index, w := range s.workers {
		collectors[index] = &replicationCollector{worker: w, voter: voter}
	}
	var silentNodes []keyspace.NodeID
	if voter == 0 {
		silentNodes = slices.Clone(s.registry.getPeerNodes())
	}
	for pending := slices.Clone(collectors); ; {
		signals := make([]task.Signal, len(pending))
		for index, collector := range pending {
			signals[index] = collector.worker.postSignaled(collector.update)
		}
		for _, signal := range signals {
			if err := signal.Wait(ctx); err != nil {
				return nil, fmt.Errorf("a worker of node %d did not report its shards: %w", s.config.Node, err)
			}
		}
		pending = slices.DeleteFunc(pending, func(collector *replicationCollector) bool { return len(collector.pending) == 0 })
		peers := s.peers.GetView()
		silentNodes = slices.DeleteFunc(silentNodes, func(node keyspace.NodeID) bool { return peers.GetPeer(node).IsAlive() })
		if len(pending)+len(silentNodes) == 0 || s.ReadMonotonic() >= deadline {
			break
		}
		if err := s.config.Runtime.Sleep(ctx, tickInterval); err != nil {
			return nil, err
		}
	}
	conditions := s.readConditions()
	result := &wire.NodeReplication{CanGrant: conditions.IsClockHealthy() && !conditions.IsDiskStalled && !conditions.IsDraining}
	for _, node := range silentNodes {
		result.SilentNodeIds = append(result.SilentNodeIds, uint64(node))
	}
	followedShards := map[keyspace.NodeID][]uint64{}
	for _, collector := range collectors {
		for _, observation := range collector.observations {
			if observation.result != nil {
				result.LedShards = append(result.LedShards, observation.result)
			} else if voter != 0 {
				result.OtherShardIds = append(result.OtherShardIds, uint64(observation.slot.id))
			} else if leader := observation.followedLeader; leader != 0 && leader != s.config.Node && s.peers.GetView().GetPeer(leader).IsAlive() {
				followedShards[leader] = append(followedShards[leader], uint64(observation.slot.id))
			}
		}
	}
	for _, leader := range slices.Sorted(maps.Keys(followedShards)) {
		slices.Sort(followedShards[leader])
		result.FollowedLeaders = append(result.FollowedLeaders, &wire.FollowedLeader{NodeId: uint64(leader), ShardIds: followedShards[leader]})
	}
	return result, nil
}

// replicationCollector observes the shards of one worker, in that worker's cycles.
type replicationCollector struct {
	worker *worker
	voter  keyspace.NodeID
	// observations is nil before the first update. pending holds those that a later update may improve.
	observations, pending []*shardObservation
}

type shardObservation struct {
	slot *slot
	// result is nil unless the replica is a serving leader. requiredIndex is its commit index when that was first seen.
	result        *wire.ShardReplication
	requiredIndex uint64
	// followedLeader is the leader that a replica without a result knows, or 0.
	followedLeader keyspace.NodeID
}

func (c *replicationCollector) update() {
	if c.observations == nil {
		for _, slot := range c.worker.ordered {
			if slot.replica != nil && (c.voter == 0 || slot.replica.Status().Descriptor.FindByNode(c.voter).IsVoter()) {
				c.observations = append(c.observations, &shardObservation{slot: slot})
			}
		}
		c.pending = slices.Clone(c.observations)
	}
	c.pending = slices.DeleteFunc(c.pending, func(observation *shardObservation) bool { return observation.update(&c.worker.conditions) })
}

// update reports whether the observation is final.
func (o *shardObservation) update(conditions *consensus.Conditions) (isFinal bool) {
	replica := o.slot.replica
	if replica == nil {
		o.result = nil
		return true
	}
	leader := replica.Member.GetLeaderStatus()
	if leader == nil {
		o.result, o.followedLeader = nil, replica.Status().Leader
		return !replica.Status().IsLeader
	}
	if o.result == nil {
		o.result, o.requiredIndex = &wire.ShardReplication{}, leader.CommitIndex
	}
	now := conditions.Now.Timestamp()
	o.result.Route, o.result.IsCeilingExhausted = replica.Status().Route(), leader.Ceiling < now.Add(-maxGrantLag)
	o.result.CeilingHeadroomMs = max(leader.Ceiling, now.Add(minHeadroom)).Sub(max(now, leader.HighWater)).Milliseconds()
	isFinal = !o.result.IsCeilingExhausted
	for _, voter := range leader.Voters {
		switch {
		case o.result.IsCurrent(voter.Node):
		case voter.MatchIndex >= o.requiredIndex && voter.HasGrant && voter.GrantLag <= maxGrantLag:
			o.result.CurrentNodeIds = append(o.result.CurrentNodeIds, uint64(voter.Node))
		default:
			isFinal = false
		}
	}
	return isFinal
}
