package store

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// installation is a worker's decision about a staged snapshot. slot is nil if the replica does not need it.
type installation struct {
	slot *slot
	reservation
	isStateOnly bool
	// kept is the part of the reservation beyond the snapshot, if that becomes an orphaned span.
	kept []*wire.ReplicaProgress
}

// installSnapshot replaces the replica by one that starts from the staged state.
//
// Raft never sees the snapshot. It gets an empty append after the snapshot's
// last entry instead, which it acknowledges once the realigned log is durable (S5).
func (r *snapshotReceiver) installSnapshot(t *transfer) error {
	s, header, state := r.store, t.header, t.header.State
	w, to := s.findWorker(state.Shard.ID()), keyspace.ReplicaID(header.ToReplicaId)
	// An error of writeSnapshot stops the node, so the tables that it needs are staged while a full disk fails only the transfer.
	if reserved, err := s.claims.reserve(state, false); err == nil && reserved.absorbed != 0 {
		if err := t.staged.StageTables(); err != nil {
			return err
		}
	}
	var plan installation
	if err := w.runAction(func() (refusal error) {
		plan, refusal = w.beginInstallation(state, to, t.staged)
		return refusal
	}); err != nil {
		return err
	}
	if plan.slot != nil {
		if err := r.writeSnapshot(plan, t); !s.check(err) {
			return err
		}
		s.counters.snapshotsInstalled.Add(1)
		s.spaceGuard.removeEndedShortages(state.Shard.ID(), s.ReadMonotonic())
	}
	w.post(input{action: func() {
		if plan.slot != nil {
			plan.slot.isBusy, plan.slot.early = false, nil
			s.check(w.openReplica(plan.slot, makeStoredShard(header)))
		}
		// A later leader's log has the snapshot's last entry too, because that is committed.
		for _, leader := range r.listLeaders(t) {
			probe := consensus.NewRaftMessage(raftpb.MsgApp, leader.replica, to, leader.term)
			probe.Index, probe.LogTerm, probe.Commit = new(state.AppliedIndex), new(state.AppliedTerm), new(state.AppliedIndex)
			w.deliver(envelope{node: leader.node, shard: state.Shard.ID(), message: consensus.Message{Raft: probe}, boot: leader.boot})
		}
	}})
	return nil
}

func (w *worker) beginInstallation(state *wire.ShardState, to keyspace.ReplicaID, staged *mvcc.Import) (plan installation, err error) {
	slot := w.getSlot(state.Shard.ID())
	switch {
	// A claim without a replica is a split whose right half is about to open.
	case slot.isBusy || to < slot.minReplica || (slot.replica == nil && w.store.claims.get(slot.id) != nil) ||
		(slot.replica != nil && slot.replica.Member.ID() != to):
		return plan, fmt.Errorf("replica %d of shard %d is removed, or another change of it is in progress", to, slot.id)
	case slot.replica != nil && !slot.replica.Member.NeedsSnapshot(state):
		return plan, nil
		// safeguard: S2-state-only-snapshot
	case slot.replica != nil && slot.replica.HasDataOf(state):
		plan.isStateOnly = true
	case slot.replica != nil && slot.replica.Member.HasUnappliedEntries():
		w.activate(slot)
		return plan, fmt.Errorf("replica %d of shard %d must first apply its committed entries", to, slot.id)
	default:
		if w.commitSkippedSplit(slot, state) {
			return plan, fmt.Errorf("replica %d of shard %d must first apply a split in its log", to, slot.id)
		}
		replaced := *slot
		if plan.reservation, err = w.reserveUnchangedSpan(slot, state, staged); err != nil {
			return plan, err
		}
		if excess := (keyspace.Span{Start: state.Shard.EndKey, End: plan.span.End}); len(excess.Start) > 0 && !excess.IsEmpty() {
			plan.kept = w.store.describeOrphanedSpan(&replaced, excess)
		}
	}
	w.closeReplica(slot)
	slot.isBusy, plan.slot = true, slot
	return plan, nil
}

// reserveUnchangedSpan claims the span of state, unless the versions with which staged has compared have changed.
// For that check it closes the replica, which ends its sweep. It reopens the replica after an error.
func (w *worker) reserveUnchangedSpan(slot *slot, state *wire.ShardState, staged *mvcc.Import) (reserved reservation, err error) {
	if slot.replica != nil && staged.IsDifferential() {
		stored := slot.replica.CloneStored()
		w.closeReplica(slot)
		defer func() {
			if err != nil && w.store.check(w.openReplica(slot, stored)) && slot.replica != nil {
				w.activate(slot)
			}
		}()
	}
	if err := staged.CheckBase(); err != nil {
		return reservation{}, err
	}
	return w.store.claims.reserve(state, true)
}

// commitSkippedSplit reports whether the snapshot of state would skip a logged split. If so, it reopens the replica with that split committed.
func (w *worker) commitSkippedSplit(slot *slot, state *wire.ShardState) bool {
	if slot.replica == nil {
		return false
	}
	// safeguard: S1-split-before-snapshot
	index := slot.replica.FindUnappliedSplit(state)
	if index != 0 {
		w.reopenWithCommit(slot, state, index)
	}
	return index != 0
}

// reopenWithCommit raises the replica's commit index to index, and its term to that of state.
func (w *worker) reopenWithCommit(slot *slot, state *wire.ShardState, index uint64) {
	stored := slot.replica.CloneStored()
	w.closeReplica(slot)
	hardState := consensus.RaiseTerm(slot.log.HardState(), state)
	hardState.Commit = max(hardState.Commit, index)
	slot.log.Append(&hardState, nil)
	if w.store.check(w.openReplica(slot, stored)) && slot.replica != nil {
		w.activate(slot)
	}
}

func (r *snapshotReceiver) writeSnapshot(plan installation, t *transfer) error {
	s := r.store
	// The absorbed replica is open until the snapshot is durable, and would meanwhile show a batch's keys as its own.
	// installSnapshot has staged the tables already, unless the claims have changed since.
	if plan.absorbed != 0 {
		if err := t.staged.StageTables(); err != nil {
			return err
		}
	}
	flush := s.config.Engine.Flush
	if t.staged.IsBatched() {
		flush = func() error { return r.flushBatch(t) }
	}
	if plan.isStateOnly {
		batch := s.config.Engine.NewBatch()
		batch.PutState(t.header.State)
		batch.PutLineages(t.header.State.Shard.ID(), t.header.Lineages)
		t.staged.Abort()
		return errors.Join(batch.Commit(), flush())
	}
	span := t.header.State.Shard.Span()
	if plan.kept != nil {
		plan.span = span
	}
	if err := s.addOrphanedSpans(plan.kept); err != nil {
		return err
	}
	if err := t.staged.InstallWithFlush(plan.span, flush); err != nil {
		return err
	}
	if err := s.trimOrphanedSpans(span); err != nil {
		return err
	}
	s.claims.update(nil, t.header.State)
	if plan.absorbed != 0 {
		s.dropAbsorbed(plan.absorbed)
	}
	return nil
}
