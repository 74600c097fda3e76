package store

import (
	"fmt"
	"math"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// This file implements the part of shard.Host that involves a second replica.

// mergedTombstone is the minReplica of a shard that no longer exists.
const mergedTombstone = keyspace.ReplicaID(math.MaxUint64)

// Redirect points to the local replica that holds the key, which after a split or merge is another shard.
func (w *worker) Redirect(call *shard.Call) {
	response := &wire.Response{Code: wire.Code_CODE_REDIRECT}
	key := keyspace.MakeKey(keyspace.TenantID(call.Request.TenantId), call.Request.Key)
	for _, holder := range w.store.claims.listOverlapping(keyspace.Span{Start: key, End: append(key[:len(key):len(key)], 0)}) {
		response.Route = &wire.Route{Shard: holder.descriptor}
		if replica := w.store.registry.get(holder.descriptor.ID()); replica != nil {
			response.Route = replica.Status().Route()
		}
	}
	call.Finish(response)
}

func (w *worker) FindDescriptor(id keyspace.ShardID) *wire.Descriptor {
	if found := w.store.claims.get(id); found != nil {
		return found.descriptor
	}
	return nil
}

func (w *worker) GetEstablishment(id keyspace.ShardID) shard.Establishment {
	// A replica is destroyed only after its shard has committed a removal or a merge.
	switch replica := w.store.registry.get(id); {
	case w.store.registry.wasDestroyed(id), replica != nil && replica.Status().HasCommitted:
		return shard.EstablishmentComplete
	case w.store.claims.get(id) != nil:
		return shard.EstablishmentPending
	}
	return shard.EstablishmentUnknown
}

func (w *worker) CreateReplica(stored mvcc.StoredShard) {
	w.created = append(w.created, stored.State)
	w.afterCommit = append(w.afterCommit, func() {
		owner := w.store.findWorker(stored.State.Shard.ID())
		owner.post(input{action: func() { w.store.check(owner.openReplica(owner.getSlot(stored.State.Shard.ID()), stored)) }})
	})
}

// updateClaims runs between the commit and Finish, so that no redirect or destruction sees an outdated span.
func (w *worker) updateClaims() {
	var states []*wire.ShardState
	for _, slot := range w.active {
		if slot.replica == nil {
			continue
		}
		if state, status := slot.replica.State(), slot.replica.Status(); state.Shard != status.Descriptor || state.Merge != status.Merge {
			states = append(states, state)
		}
	}
	if len(states) > 0 {
		w.store.claims.update(states, w.created...)
		w.afterCommit = append(w.afterCommit, w.store.registry.recordDescriptorChange) // By then Finish has published them.
	}
	w.created = nil
}

func (w *worker) AbsorbReplica(right *wire.Descriptor) {
	// A merge is sealed only after every member has flushed the freeze (S2).
	id := right.ID()
	// safeguard: absorb-check
	if own := w.store.claims.get(id); own == nil || !own.merge.IsFrozen() || own.descriptor.Generation != right.Generation {
		w.Fail(fmt.Errorf("%w: it acknowledged the freeze of shard %d at generation %d, and does not hold it",
			consensus.ErrRolledBack, id, right.Generation))
	}
	w.afterCommit = append(w.afterCommit, func() { w.store.dropAbsorbed(id) })
}

// dropAbsorbed destroys a replica whose claim, and so whose data, has passed to its left neighbour.
func (s *Store) dropAbsorbed(id keyspace.ShardID) {
	w := s.findWorker(id)
	w.post(input{action: func() {
		slot := w.getSlot(id)
		slot.minReplica = mergedTombstone
		if slot.replica != nil {
			w.destroyReplica(slot)
		}
	}})
}

func (w *worker) QueryMergeOutcome(left *shard.Status, right *wire.Descriptor) {
	s, owner := w.store, w.store.findWorker(right.ID())
	owner.post(input{action: func() {
		var outcome shard.MergeOutcome
		if slot := owner.getSlot(right.ID()); slot.replica != nil {
			outcome = slot.replica.ObserveLock(left, right.Generation)
			owner.activate(slot)
		} else {
			// A removal raised the right shard's generation. After a merge the left shard ignores this.
			outcome.IsAborted = slot.minReplica > right.FindByNode(s.config.Node).ID()
		}
		if outcome != (shard.MergeOutcome{}) {
			w.postForReplica(left.Descriptor.ID(), func(replica *shard.Replica) { replica.ObserveMergeOutcome(left.Descriptor.Generation, outcome) })
		}
	}})
}

func (w *worker) FlushEngine(replica *shard.Replica) {
	s, descriptor := w.store, replica.State().Shard
	s.tasks.Go(func() {
		// safeguard: S2-flush-before-seal
		if s.check(s.config.Engine.FlushUrgently()) {
			w.postForReplica(descriptor.ID(), func(current *shard.Replica) { current.ReportFlush(descriptor.Generation) })
		}
	})
}
