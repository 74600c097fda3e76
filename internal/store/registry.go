package store

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// registry lets any task find the open replicas, to use those of their methods that allow it.
type registry struct {
	mutex    sync.Mutex
	replicas map[keyspace.ShardID]*shard.Replica
	// ordered caches the replicas in shard ID order. It is replaced, never modified.
	ordered []*shard.Replica
	// peerNodes is as of the last heartbeat. It is replaced, never modified.
	peerNodes    []keyspace.NodeID
	hasSoleVoter bool
	// destroyed holds the shards that have a tombstone here.
	destroyed map[keyspace.ShardID]bool
	// descriptorVersion rises after any descriptor changes. peerNodes was computed at peerVersion.
	descriptorVersion, peerVersion uint64
}

// set registers replica, or removes the shard's entry if replica is nil.
func (r *registry) set(id keyspace.ShardID, replica *shard.Replica) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.replicas == nil {
		r.replicas = map[keyspace.ShardID]*shard.Replica{}
	}
	r.replicas[id], r.ordered = replica, nil
	r.descriptorVersion++
	if replica == nil {
		delete(r.replicas, id)
	}
}

func (r *registry) recordDescriptorChange() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.descriptorVersion++
}

func (r *registry) recordDestroyed(id keyspace.ShardID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.destroyed == nil {
		r.destroyed = map[keyspace.ShardID]bool{}
	}
	r.destroyed[id] = true
}

func (r *registry) wasDestroyed(id keyspace.ShardID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.destroyed[id]
}

func (r *registry) get(id keyspace.ShardID) *shard.Replica {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.replicas[id]
}

func (r *registry) list() []*shard.Replica {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ordered == nil {
		for _, id := range slices.Sorted(maps.Keys(r.replicas)) {
			r.ordered = append(r.ordered, r.replicas[id])
		}
	}
	return r.ordered
}

// ReplicaStatus describes one local replica.
type ReplicaStatus struct {
	Route     *wire.Route
	Replica   keyspace.ReplicaID
	IsLeader  bool
	IsServing bool
	// Watermark is the applied one or, on an idle leader without garbage, the higher one that it enforces.
	Watermark hlc.Timestamp
	// HasGarbage is set if a higher watermark would free something.
	HasGarbage bool
	// IsMerging is set on both shards from the first step of a merge to the last.
	IsMerging bool
	// RequestCount counts the requests that the replica has taken as leader since it was opened.
	RequestCount uint64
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
		IsMerging: status.Merge != nil, RequestCount: replica.RequestCount(),
		IsRecovering: status.Recovery != nil, AwaitedNodes: status.Recovery.GetAwaitedNodes(),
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
