package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// slot is a worker's record of one shard.
//
// A replica exists only with state: from the bootstrap, a split or a snapshot.
// Until then the slot only asks for one, so nothing can vote without a log.
type slot struct {
	id      keyspace.ShardID
	replica *shard.Replica
	log     *raftlog.Group
	promise consensus.Promise
	// minReplica is the lowest ID that may be created. Late messages must not revive a destroyed replica without its log.
	minReplica keyspace.ReplicaID
	// isBusy is set, with replica nil, while another task installs a snapshot or destroys the replica.
	isBusy bool
	// early holds the first messages, from firstEarlyAt on, for a replica without state.
	early        []envelope
	firstEarlyAt time.Duration
	// lockedBytes is the disk space that is reserved for the resolutions of the replica's locks.
	lockedBytes int64
	// These mirror membership in the worker's lists.
	isActive, isWaiting, isTicking, isTickDeferred bool
}

func (w *worker) getSlot(id keyspace.ShardID) *slot {
	if w.slots[id] == nil {
		w.slots[id] = &slot{id: id}
		w.ordered = append(w.ordered, w.slots[id])
	}
	return w.slots[id]
}

// loadReplicas opens the stored replicas, and finishes the destructions that a crash interrupted.
func (s *Store) loadReplicas(tombstones map[keyspace.ShardID]keyspace.ReplicaID) error {
	engine := s.config.Engine
	shards, err := engine.LoadShards()
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(tombstones)) {
		s.findWorker(id).getSlot(id).minReplica = tombstones[id]
	}
	// Of two overlapping shards, the newer one has absorbed the other.
	slices.SortStableFunc(shards, func(a, b mvcc.StoredShard) int {
		return cmp.Compare(b.State.Shard.Generation, a.State.Shard.Generation)
	})
	for _, stored := range shards {
		descriptor := stored.State.Shard
		w := s.findWorker(descriptor.ID())
		slot := w.getSlot(descriptor.ID())
		switch {
		// safeguard: S2-overlap-at-startup
		case slot.minReplica == mergedTombstone || len(s.claims.listOverlapping(descriptor.Span())) > 0:
			slot.minReplica = mergedTombstone
			err = engine.DestroyShard(slot.id, keyspace.Span{}, slot.minReplica)
		case descriptor.FindByNode(s.config.Node) == nil:
			slot.minReplica = keyspace.ReplicaID(descriptor.NextReplicaId)
			err = engine.DestroyShard(slot.id, descriptor.Span(), slot.minReplica)
		default:
			s.claims.update(nil, stored.State)
			w.conditions = s.readConditions()
			err = w.openReplica(slot, stored)
		}
		if err != nil {
			return err
		}
	}
	for _, w := range s.workers {
		for _, slot := range w.ordered {
			if slot.minReplica != 0 {
				s.registry.recordDestroyed(slot.id)
			}
		}
	}
	// A log without state and without a tombstone belongs to a split that will be applied again (S1).
	for _, group := range s.config.Log.ListGroups() {
		if minReplica := s.findWorker(group.Shard).getSlot(group.Shard).minReplica; group.Replica < minReplica {
			s.tombstones.recordDestroyed(group, minReplica)
		}
	}
	return s.loadOrphanedSpans()
}

func (w *worker) openReplica(slot *slot, stored mvcc.StoredShard) error {
	s := w.store
	log := s.config.Log.OpenGroup(raftlog.GroupID{Shard: slot.id, Replica: stored.State.Shard.FindByNode(s.config.Node).ID()})
	// Truncation never passes the flushed state (S5), so this engine is older than its log.
	if firstIndex, _ := log.FirstIndex(); firstIndex > stored.State.AppliedIndex+1 {
		return fmt.Errorf("%w: shard %d is applied up to index %d, and its Raft log starts at %d",
			consensus.ErrRolledBack, slot.id, stored.State.AppliedIndex, firstIndex)
	}
	replica, err := shard.Open(&s.replicaConfig, w, stored, log, &slot.promise)
	if err != nil {
		return err
	}
	slot.replica, slot.log = replica, log
	w.reserveLockedBytes(slot, replica.MeasureLockedBytes())
	s.registry.set(slot.id, replica)
	w.startTicking(slot)
	w.isTickDue.Store(true) // The right half of a split campaigns at once.
	early := slot.early
	slot.early = nil
	if slot.minReplica == mergedTombstone {
		w.destroyReplica(slot)
	}
	for _, received := range early {
		w.deliver(received)
	}
	return nil
}

func (w *worker) closeReplica(slot *slot) {
	if slot.replica != nil {
		slot.replica.Close()
		slot.replica = nil
		w.reserveLockedBytes(slot, 0)
		w.store.registry.set(slot.id, nil)
	}
}

// destroyReplica removes the log only after the engine has durably forgotten the replica.
func (w *worker) destroyReplica(slot *slot) {
	s, id := w.store, slot.replica.Member.ID()
	var span keyspace.Span
	var kept []*wire.ReplicaProgress
	if owned := s.claims.get(slot.id); owned != nil {
		// Only a replica that has applied its own departure is known to have missed no split.
		if self := slot.replica.State().Shard.FindByID(id); self != nil && self.Role != wire.Role_ROLE_DEPARTING {
			kept = s.describeOrphanedSpan(slot, owned.span)
		}
		if kept == nil {
			span = owned.span
		}
	}
	s.config.Logger.Debug("destroying a replica", "shard", slot.id, "replica", id)
	s.registry.recordDestroyed(slot.id)
	w.closeReplica(slot)
	minReplica := max(slot.minReplica, id+1)
	slot.minReplica, slot.isBusy = minReplica, true
	s.tasks.Go(func() {
		if s.check(s.addOrphanedSpans(kept)) && s.check(s.config.Engine.DestroyShard(slot.id, span, minReplica)) {
			// safeguard: R1-record-before-log-removal
			s.tombstones.recordDestroyed(raftlog.GroupID{Shard: slot.id, Replica: id}, minReplica)
			s.claims.release(slot.id)
			w.post(input{action: func() { slot.isBusy = false }})
		}
	})
}

// ObserveDescriptor takes a committed descriptor, and destroys the local replicas that it shows to be removed or merged away.
func (s *Store) ObserveDescriptor(descriptor *wire.Descriptor) {
	s.findWorker(descriptor.ID()).postForReplica(descriptor.ID(), func(replica *shard.Replica) { replica.ObserveDescriptor(descriptor) })
	for _, other := range s.claims.listOverlapping(descriptor.Span()) {
		id := other.descriptor.ID()
		if !descriptor.Supersedes(other.descriptor) {
			continue
		}
		w := s.findWorker(id)
		w.postForReplica(id, func(replica *shard.Replica) {
			// An unapplied split would give keys to another shard. The caller repeats the observation.
			// safeguard: S1-replay-before-merged-away, S2-sealed-replica-keeps-keys
			if slot := w.slots[id]; !s.claims.isAwaited(id) && !replica.Member.HasUnappliedEntries() {
				slot.minReplica = mergedTombstone
				w.destroyReplica(slot)
			}
		})
	}
}
