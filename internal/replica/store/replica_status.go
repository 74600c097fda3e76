package store

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// ReplicaStatus describes one local replica.
type ReplicaStatus struct {
	Route     *wire.Route
	Replica   keyspace.ReplicaID
	IsLeader  bool
	IsServing bool
	// Watermark is the applied one or, on an idle leader without garbage, the higher one that it enforces.
	Watermark hlc.Timestamp
	// HasTenantRetention is set if the shard serves and a tenant's own retention holds its watermark, which then says nothing about cleanup's progress.
	HasTenantRetention bool
	// HasGarbage is set if a higher watermark would free something.
	HasGarbage bool
	// IsMerging is set on both shards from the first step of a merge to the last.
	IsMerging bool
	// RequestCount counts the requests that the replica has taken as leader since it was opened.
	RequestCount uint64
	// HasLearnerSnapshot, LearnerLag and LearnerProblem are those of shard.Status.
	HasLearnerSnapshot bool
	LearnerLag         uint64
	LearnerProblem     *wire.LearnerProblem
	// HasCaughtUp is that of shard.Status.
	HasCaughtUp bool
	// IsRecovering is set from a start without proof that the disk is current until the replica has caught up (R3).
	IsRecovering bool
	// AwaitedNodes are the silent nodes that it waits for. A sole voter names its own node.
	AwaitedNodes []keyspace.NodeID
}

func (s *Store) describeReplica(replica *shard.Replica, now time.Duration) ReplicaStatus {
	status := replica.Status()
	watermark := status.Watermark
	if status.IsServing && !status.HasGarbage && now >= status.ImplicitWatermarkAt {
		watermark = max(watermark, s.safePoints.effective.Load().getLimit(status.View.Span))
	}
	return ReplicaStatus{
		Route: status.Route(), Replica: status.Replica, IsLeader: status.IsLeader, IsServing: status.IsServing, Watermark: watermark, HasGarbage: status.HasGarbage,
		HasTenantRetention: status.IsServing && s.safePoints.effective.Load().hasRetentionHold(status.View.Span),
		IsMerging:          status.Merge != nil, RequestCount: replica.RequestCount(), HasLearnerSnapshot: status.HasLearnerSnapshot, LearnerLag: status.LearnerLag,
		LearnerProblem: status.LearnerProblem, HasCaughtUp: status.HasCaughtUp, IsRecovering: status.Recovery != nil, AwaitedNodes: status.Recovery.GetAwaitedNodes(),
	}
}

// ListReplicas returns the node's replicas in shard ID order.
func (s *Store) ListReplicas() []ReplicaStatus {
	replicas, now := s.registry.list(), s.ReadMonotonic()
	statuses := make([]ReplicaStatus, len(replicas))
	for index, replica := range replicas {
		statuses[index] = s.describeReplica(replica, now)
	}
	return statuses
}

// GetReplica returns the node's replica of a shard.
func (s *Store) GetReplica(id keyspace.ShardID) (ReplicaStatus, bool) {
	if replica := s.registry.get(id); replica != nil {
		return s.describeReplica(replica, s.ReadMonotonic()), true
	}
	return ReplicaStatus{}, false
}

// KeySampleInterval is the number of requests for each key of SampleKeys.
const KeySampleInterval = shard.SampleInterval

// SampleKeys returns keys of recent requests to a shard that this node leads, oldest first.
func (s *Store) SampleKeys(id keyspace.ShardID) []keyspace.Key {
	if replica := s.registry.get(id); replica != nil {
		return replica.SampleKeys()
	}
	return nil
}
