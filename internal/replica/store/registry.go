package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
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

// updatePeerNodes returns the sorted IDs of the nodes that share a shard with self.
// hasSoleVoter reports whether self is the majority of some shard.
func (r *registry) updatePeerNodes(self keyspace.NodeID) (nodes []keyspace.NodeID, hasSoleVoter bool) {
	r.mutex.Lock()
	version := r.descriptorVersion
	if version == r.peerVersion {
		defer r.mutex.Unlock()
		return r.peerNodes, r.hasSoleVoter
	}
	r.mutex.Unlock()
	for _, replica := range r.list() {
		descriptor := replica.Status().Descriptor
		hasSoleVoter = hasSoleVoter || descriptor.HasQuorum(func(member *wire.Replica) bool { return member.Node() == self })
		for _, member := range descriptor.Replicas {
			if index, isFound := slices.BinarySearch(nodes, member.Node()); !isFound && member.Node() != self {
				nodes = slices.Insert(nodes, index, member.Node())
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peerNodes, r.hasSoleVoter, r.peerVersion = nodes, hasSoleVoter, version
	return nodes, hasSoleVoter
}

func (r *registry) getPeerNodes() []keyspace.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.peerNodes
}
