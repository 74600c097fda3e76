package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// This file holds a node's steps in the rebuild of shards that have lost a majority (S8).

// runForReplica runs action on the worker of the replica that has descriptor, and waits for it.
func (s *Store) runForReplica(descriptor *wire.Descriptor, action func(*worker, *slot) error) error {
	w := s.findWorker(descriptor.ID())
	return w.runAction(func() error {
		if slot := w.slots[descriptor.ID()]; slot != nil && slot.replica != nil && slot.replica.State().Shard.Generation == descriptor.Generation {
			return action(w, slot)
		}
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "its replica of shard %d is changing", descriptor.ShardId)
	})
}

// ListProgress describes every replica, with the descriptors that they had at one moment.
func (s *Store) ListProgress() (*wire.ReplicaInventory, error) {
	inventory := &wire.ReplicaInventory{Floor: uint64(s.peers.GetView().MaxGranted), Excluded: s.tombstones.listExcluded()}
	if now := s.config.Clock.Read(); !now.IsUnverified {
		inventory.Floor = max(inventory.Floor, uint64(now.Timestamp()))
	}
	claims := s.claims.listOverlapping(keyspace.FullSpan())
	// A span is an orphaned span before its claim ends, so this order misses none.
	for _, orphan := range s.orphanedSpans.list() {
		inventory.Floor, inventory.Replicas = max(inventory.Floor, orphan.AppliedTimestamp+1), append(inventory.Replicas, orphan)
	}
	for _, owned := range claims {
		if err := s.runForReplica(owned.descriptor, func(_ *worker, slot *slot) error {
			progress := s.describeProgress(slot)
			inventory.Floor, inventory.Replicas = max(inventory.Floor, progress.AppliedTimestamp+1), append(inventory.Replicas, progress)
			// No other node can confirm an only voter that has rebooted (R2).
			if member := slot.replica.Member; slices.Contains(member.GetStatus().Recovery.GetAwaitedNodes(), s.config.Node) {
				// safeguard: S8-rebooted-only-voter
				inventory.Excluded = append(inventory.Excluded, &wire.ExcludedReplicas{ShardId: uint64(slot.id), EndReplicaId: uint64(member.ID()) + 1})
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return inventory, nil
}

// HasHadLeader reports whether the replica has an entry from a leader of its shard. Nodes of every cluster version report that.
func HasHadLeader(progress *wire.ReplicaProgress) bool {
	return consensus.HasAppliedEntry(&wire.ShardState{AppliedIndex: progress.LastEntry.GetIndex()})
}

// describeProgress reads the log up to its end, to the replica's own removal, or to a split that may never have committed.
//
// Another leader may have committed a split with the same new shard ID, and applying both would give that shard two
// histories. No leader proposes a command behind a split that it has not applied (S1, T4), so one proves the commit.
func (s *Store) describeProgress(slot *slot) *wire.ReplicaProgress {
	state := slot.replica.State()
	progress := &wire.ReplicaProgress{
		Shard: state.Shard, NodeId: uint64(s.config.Node), AppliedTimestamp: state.AppliedTimestamp, LastEntry: &wire.EntryID{Index: state.AppliedIndex, Term: state.AppliedTerm},
		LockedAt: slot.replica.FindOldestWriteLock(), IsPruned: state.IsPruned,
	}
	last, followsUnprovenSplit := progress.LastEntry, false
	for last.Index < consensus.GetLastEntry(slot.log).Index {
		var command *wire.Command
		entries, err := slot.log.Entries(last.Index+1, last.Index+2, 0)
		if err == nil {
			command, err = shard.DecodeCommand(entries[0])
		}
		if !s.check(err) {
			break
		}
		if command != nil {
			progress.LastEntry = last
			followsUnprovenSplit = command.SplitMerge.GetCreated() != nil && entries[0].GetIndex() > slot.log.HardState().Commit
		}
		// safeguard: S8-tail-after-change
		if command.GetNewDescriptor().HasRemoved(slot.replica.Member.ID()) {
			break
		}
		last = &wire.EntryID{Index: entries[0].GetIndex(), Term: entries[0].GetTerm()}
		// safeguard: S8-uncommitted-split
		if !followsUnprovenSplit {
			progress.LastEntry, progress.LoggedShard = last, cmp.Or(command.GetNewDescriptor(), progress.LoggedShard)
		}
	}
	// safeguard: S8-log-tail
	progress.HasLogTail = progress.LastEntry.Index > state.AppliedIndex
	return progress
}

// CommitLog makes the replica of survivor apply its log, which must be the most advanced of its shard. If the end
// of a joint configuration then restores a majority, the replica is part of it, so no later leader lacks these entries.
func (s *Store) CommitLog(survivor *wire.Descriptor) error {
	return s.runForReplica(survivor, func(w *worker, slot *slot) error {
		w.reopenWithCommit(slot, slot.replica.State(), s.describeProgress(slot).LastEntry.Index)
		return nil
	})
}

// ReplaceSurvivor durably creates the shards of replacement from the replica of survivor, which is nil for one shard that is empty or takes an orphaned span.
func (s *Store) ReplaceSurvivor(survivor *wire.Descriptor, replacement *wire.RebuildResult) (err error) {
	var created []mvcc.StoredShard
	var states []*wire.ShardState
	for _, rebuilt := range replacement.Shards {
		state := consensus.NewState(rebuilt.Shard)
		// safeguard: E3-rebuild-sets-flag
		state.HasExpiries = s.config.VersionGate().Required >= clusterversion.Extended
		// safeguard: S8-watermark
		state.AppliedTimestamp, state.Watermark = replacement.Floor, replacement.Floor
		// safeguard: S8-retry-records
		state.IsWatermarkEarly = s.config.VersionGate.IsActive(clusterversion.Guarded)
		for _, fence := range rebuilt.Fences {
			fence.Timestamp = replacement.Floor
		}
		// safeguard: S8-fences
		created, states = append(created, mvcc.StoredShard{State: state, Fences: rebuilt.Fences}), append(states, state)
	}
	switch {
	case slices.ContainsFunc(states, func(state *wire.ShardState) bool { return state.Shard.FindByNode(s.config.Node) == nil }):
		err = wire.InvalidArgumentf("a new shard has no replica on node %d", s.config.Node)
	case survivor == nil:
		err = s.reserveUnheldSpan(states[0], replacement.Shards[0].Survivor.GetIsOrphaned())
	default:
		err = s.runForReplica(survivor, func(w *worker, slot *slot) error {
			inheritRecords(created, slot.replica.CloneStored().TransactionRecords)
			s.registry.recordDestroyed(slot.id)
			w.closeReplica(slot)
			slot.minReplica = mergedTombstone
			return nil
		})
	}
	if err != nil {
		return err
	}
	if err := s.writeRebuiltShards(survivor, created); !s.check(err) {
		return err
	}
	s.claims.update(nil, states...)
	for _, stored := range created {
		w := s.findWorker(stored.State.Shard.ID())
		w.post(input{action: func() {
			w.ConfirmSpan(stored.State.Shard.Span(), 0)
			s.check(w.openReplica(w.getSlot(stored.State.Shard.ID()), stored))
		}})
	}
	return nil
}

// inheritRecords lets the new shards finish the survivor's transactions, except those of deleted tenants.
func inheritRecords(created []mvcc.StoredShard, records []*wire.TransactionRecord) {
	for index, stored := range created {
		// safeguard: X6-rebuild-keeps-records
		created[index].TransactionRecords = slices.DeleteFunc(wire.SelectRecords(records, stored.State.Shard.Span()), func(record *wire.TransactionRecord) bool {
			return slices.ContainsFunc(stored.Fences, func(fence *wire.Fence) bool { return fence.TenantId == record.TenantId })
		})
	}
}

// writeRebuiltShards takes created in key order. After a crash between its two batches, loadReplicas destroys the survivor.
func (s *Store) writeRebuiltShards(survivor *wire.Descriptor, created []mvcc.StoredShard) error {
	engine := s.config.Engine
	batch := engine.NewBatch()
	for _, stored := range created {
		batch.PutState(stored.State)
		for _, record := range stored.TransactionRecords {
			batch.PutTransactionRecord(stored.State.Shard.ID(), record)
		}
		for _, fence := range stored.Fences {
			batch.PutFence(stored.State.Shard.ID(), fence)
			if fence.DeletedAt != 0 && fence.DeletedAt <= stored.State.Watermark {
				batch.PurgeTenant(stored.State.Shard.Span(), keyspace.TenantID(fence.TenantId))
			}
		}
		batch.AdoptSpan(stored.State.Shard.ID(), hlc.Timestamp(stored.State.AppliedTimestamp))
	}
	if survivor == nil {
		return errors.Join(batch.Commit(), engine.Flush(), s.trimOrphanedSpans(created[0].State.Shard.Span()))
	}
	// Newer shards on other nodes hold the rest of the survivor's span.
	rest := survivor.Span()
	for _, stored := range created {
		batch.PurgeSpan(keyspace.Span{Start: rest.Start, End: stored.State.Shard.StartKey})
		rest.Start = stored.State.Shard.EndKey
	}
	if len(rest.Start) > 0 {
		batch.PurgeSpan(rest)
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	if err := engine.DestroyShard(survivor.ID(), keyspace.Span{}, mergedTombstone); err != nil {
		return err
	}
	s.tombstones.recordDestroyed(raftlog.GroupID{Shard: survivor.ID(), Replica: survivor.FindByNode(s.config.Node).ID()}, mergedTombstone)
	return nil
}

// ListLivePeerIDs returns the nodes whose heartbeats arrive, in ascending order.
func (s *Store) ListLivePeerIDs() (ids []uint64) {
	for _, run := range s.peers.GetView().ListLivePeers() {
		ids = append(ids, run.NodeId)
	}
	return ids
}
