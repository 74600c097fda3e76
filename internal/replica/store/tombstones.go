package store

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// tombstones keeps a rollback of the engine alone from reviving a replica whose log is gone (S4).
// The log records a sum that rises with each tombstone, before it removes that replica's group.
type tombstones struct {
	mutex       sync.Mutex
	minReplicas map[keyspace.ShardID]keyspace.ReplicaID
	// sum adds up minReplicas, which are durable in the engine.
	sum uint64
	// destroyed are the groups that the log may remove once it has recorded sum.
	destroyed []raftlog.GroupID
}

// load returns an error if the engine, which has minReplicas, lacks a tombstone that recordedSum includes.
func (t *tombstones) load(minReplicas map[keyspace.ShardID]keyspace.ReplicaID, recordedSum uint64) error {
	t.minReplicas = map[keyspace.ShardID]keyspace.ReplicaID{}
	for id, minReplica := range minReplicas {
		t.raise(id, minReplica)
	}
	// safeguard: R1-destroyed-replica
	if t.sum < recordedSum {
		return fmt.Errorf("%w: its engine lacks the removal of a replica that its log has recorded", consensus.ErrRolledBack)
	}
	return nil
}

func (t *tombstones) raise(id keyspace.ShardID, minReplica keyspace.ReplicaID) {
	minReplica = max(min(minReplica, math.MaxUint32), t.minReplicas[id]) // mergedTombstone would overflow the sum.
	t.sum, t.minReplicas[id] = t.sum+uint64(minReplica-t.minReplicas[id]), minReplica
}

// recordDestroyed follows the engine's durable destruction of group's replica.
func (t *tombstones) recordDestroyed(group raftlog.GroupID, minReplica keyspace.ReplicaID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.raise(group.Shard, minReplica)
	t.destroyed = append(t.destroyed, group)
}

func (t *tombstones) takeDestroyed() (destroyed []raftlog.GroupID, sum uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	destroyed, t.destroyed = t.destroyed, nil
	return destroyed, t.sum
}

func (t *tombstones) listExcluded() (excluded []*wire.ExcludedReplicas) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(t.minReplicas)) {
		excluded = append(excluded, &wire.ExcludedReplicas{ShardId: uint64(id), EndReplicaId: uint64(t.minReplicas[id])})
	}
	return excluded
}
