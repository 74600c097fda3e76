package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
)

// catchUpRetryInterval separates two rounds of requests to the leaders.
const catchUpRetryInterval = 100 * time.Millisecond

// HasCaughtUp reports whether each of the node's voters has been current in this run: see replication.go.
// Until then, stopping another node can block writes. It never returns to false.
func (s *Store) HasCaughtUp() bool { return s.hasCaughtUp.Load() }

// DelaysWrites reports whether the engine pauses writes for its compactions, as it does after a fast catch-up.
func (s *Store) DelaysWrites() bool { return s.config.Engine.DelaysWrites() }

// awaitCatchUp returns once it has set hasCaughtUp, or the store has stopped.
func (s *Store) awaitCatchUp() {
	for wasCurrent := map[keyspace.ShardID]bool{}; ; {
		interval := tickInterval
		if !s.isBehindLocally() {
			if s.confirmVoters(wasCurrent) && !s.isBehindLocally() {
				s.hasCaughtUp.Store(true)
				return
			}
			interval = catchUpRetryInterval
		}
		if s.config.Runtime.Sleep(s.ctx, interval) != nil {
			return
		}
	}
}

// isBehindLocally reports whether a voter is receiving a snapshot, is unconfirmed or has yet to apply what its first leader had committed.
func (s *Store) isBehindLocally() bool {
	// A replica is not listed while a snapshot replaces it, but it keeps its claim.
	replicas := s.registry.list()
	return len(replicas) < s.claims.count() || s.receiver.isReceivingVoter() || slices.ContainsFunc(replicas, func(replica *shard.Replica) bool {
		status := replica.Status()
		return s.isVoter(status) && (!status.HasCaughtUp || status.Recovery != nil)
	})
}

func (s *Store) isVoter(status *shard.Status) bool {
	return status.Descriptor.FindByNode(s.config.Node).IsVoter()
}

// confirmVoters adds the shards in which this node is current to wasCurrent. It reports whether that now has every shard with a voter
// here. The peers name those of which the node has no replica yet, such as one that split off while it was down.
func (s *Store) confirmVoters(wasCurrent map[keyspace.ShardID]bool) bool {
	results := s.getPeerReplications(s.ctx)
	var required []keyspace.ShardID
	for _, result := range results {
		for _, led := range result.GetLedShards() {
			id := keyspace.ShardID(led.GetRoute().GetShard().GetShardId())
			required, wasCurrent[id] = append(required, id), wasCurrent[id] || led.IsCurrent(s.config.Node)
		}
		for _, id := range result.GetOtherShardIds() {
			required = append(required, keyspace.ShardID(id))
		}
	}
	for _, replica := range s.registry.list() {
		if status := replica.Status(); s.isVoter(status) {
			required = append(required, status.Descriptor.ID())
		}
	}
	return !slices.ContainsFunc(required, func(id keyspace.ShardID) bool { return !wasCurrent[id] })
}
