package store

// The deletes that would free a paused replica come after the puts that do not fit, and so does the rest of a snapshot. Such a
// replica therefore asks its leader which versions the shard still has, and deletes its others (S12). That is called pruning.
//
// A pruned replica keeps its log and its vote. Its data is no state of the shard any more, so it answers no request, sends
// no snapshot and takes no entry until a snapshot replaces it. It lacks a committed entry, so no election can choose it.
// Safety does not depend on which versions it deletes. It keeps the others so that the snapshot needs no more space than before.

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A shard's next pass waits for pruneDelayFactor times the duration of its last one, and at least minPruneDelay.
	pruneDelayFactor, minPruneDelay = 10, 5 * time.Second
	versionRequestTimeout           = 10 * time.Second
)

var errNotPrunable = errors.New("the replica is no longer paused, or may not be behind the sender's")

// pruner prunes one replica at a time.
type pruner struct {
	store   *Store
	trigger *task.Trigger
	// delayedUntil belongs to pruneShards.
	delayedUntil map[keyspace.ShardID]time.Duration
}

func newPruner(store *Store) *pruner {
	p := &pruner{store: store, delayedUntil: map[keyspace.ShardID]time.Duration{}}
	p.trigger = task.NewTrigger(store.tasks, p.pruneShards)
	return p
}

func (p *pruner) schedulePruning() {
	if len(p.store.spaceGuard.listShortages()) > 0 && p.store.config.VersionGate.IsActive(clusterversion.Guarded) {
		p.trigger.Fire()
	}
}

func (p *pruner) pruneShards() {
	s, now := p.store, p.store.ReadMonotonic()
	maps.DeleteFunc(p.delayedUntil, func(_ keyspace.ShardID, until time.Duration) bool { return until <= now })
	for _, id := range s.spaceGuard.listShortages() {
		startedAt := s.ReadMonotonic()
		if current, isFound := s.spaceGuard.findShortage(id); isFound && current.needsPruning(startedAt) && p.delayedUntil[id] == 0 && s.ctx.Err() == nil {
			if err := p.pruneSpan(current); err != nil {
				s.config.Logger.Debug("pruning failed", "shard", id, "error", err)
			}
			p.delayedUntil[id] = startedAt + max(pruneDelayFactor*(s.ReadMonotonic()-startedAt), minPruneDelay)
		}
	}
}

// pruneSpan prunes the replica of the refused shard, or else the replicas and orphaned spans in its span. After a missed split, the sender divides those keys differently.
func (p *pruner) pruneSpan(refused shortage) error {
	s, remaining := p.store, refused.shard.Span()
	if owned := s.claims.get(refused.shard.ID()); owned != nil {
		remaining = owned.descriptor.Span()
	}
	var cursor []byte
	for {
		local, isOrphaned := p.findFirstPart(remaining)
		if local == nil {
			return nil
		}
		span := local.Span().Intersect(remaining)
		page, err := p.fetchVersions(refused.sender, &wire.VersionRequest{Key: span.Start, Cursor: cursor})
		if err != nil {
			return err
		}
		if span = span.Intersect(page.State.Shard.Span()); span.IsEmpty() {
			return errNotPrunable
		}
		plan, err := s.config.Engine.PlanPruning(span, page)
		if err != nil {
			return err
		}
		if isOrphaned {
			err = p.pruneOrphanedSpan(local, span, page.State, plan)
		} else {
			err = s.runForReplica(local, func(w *worker, slot *slot) error {
				if !p.isPrunable(slot, refused.shard.ID(), page.State) {
					return errNotPrunable
				}
				return w.pruneReplica(slot, plan)
			})
		}
		// Every read steps over the range deletions in a memtable.
		if err != nil || (!plan.IsEmpty() && !s.check(s.config.Engine.Flush())) {
			return err
		}
		if cursor = plan.Cursor; cursor == nil {
			if bytes.Equal(span.End, remaining.End) {
				return nil
			}
			remaining.Start = span.End
		}
	}
}

// findFirstPart returns the descriptor of the first replica or orphaned span that overlaps span, or nil.
func (p *pruner) findFirstPart(span keyspace.Span) (first *wire.Descriptor, isOrphaned bool) {
	if claims := p.store.claims.listOverlapping(span); len(claims) > 0 {
		first = claims[0].descriptor
	}
	for _, orphan := range p.store.orphanedSpans.list() {
		if orphan.Shard.Span().Overlaps(span) && (first == nil || bytes.Compare(orphan.Shard.StartKey, first.StartKey) < 0) {
			first, isOrphaned = orphan.Shard, true
		}
	}
	return first, isOrphaned
}

// pruneOrphanedSpan frees span, a part of local that awaits the snapshot of source's shard (S9).
func (p *pruner) pruneOrphanedSpan(local *wire.Descriptor, span keyspace.Span, source *wire.ShardState, plan *mvcc.Pruning) error {
	s := p.store
	if !isLaterShard(source, local) {
		return errNotPrunable
	} else if plan.IsEmpty() {
		return nil
	}
	result := errNotPrunable
	// An installation waits for this update, so it has a claim by now or still has its base.
	err := s.updateOrphanedSpans(func(spans []*wire.ReplicaProgress) ([]*wire.ReplicaProgress, []keyspace.Span) {
		index := slices.IndexFunc(spans, func(orphan *wire.ReplicaProgress) bool { return orphan.Shard == local })
		if index < 0 || len(s.claims.listOverlapping(span)) > 0 {
			return spans, nil
		}
		next := slices.Clone(spans)
		next[index] = next[index].CloneVT()
		next[index].IsPruned = true
		batch := s.config.Engine.NewBatch()
		batch.PutOrphanedSpans(next)
		batch.Prune(plan)
		batch.YieldToImports(span)
		if result = batch.Commit(); errors.Is(result, mvcc.ErrBaseInUse) || !s.check(result) {
			return spans, nil
		}
		return next, nil
	})
	s.check(err)
	return errors.Join(err, result)
}

// isLaterShard reports whether source has committed an entry since a split or a merge that gave it keys of local.
func isLaterShard(source *wire.ShardState, local *wire.Descriptor) bool {
	return !source.IsPruned && source.Shard.Generation > local.Generation && consensus.HasAppliedEntry(source)
}

// pruneReplica commits a batch of its own, since an action that follows in this cycle may let another task install a snapshot.
func (w *worker) pruneReplica(slot *slot, plan *mvcc.Pruning) error {
	if plan.IsEmpty() {
		return nil
	}
	batch := w.store.config.Engine.NewBatch()
	if !slot.replica.State().IsPruned {
		w.store.config.Logger.Warn("deleting removed versions from a replica without space to catch up", "shard", slot.id)
		stored := slot.replica.CloneStored()
		stored.State.IsPruned = true
		batch.PutState(stored.State)
		w.closeReplica(slot) // This ends the reads in progress.
		if err := w.openReplica(slot, stored); !w.store.check(err) {
			return err
		}
	}
	batch.Prune(plan)
	err := batch.Commit()
	w.store.check(err)
	return err
}

// isPrunable reports whether the replica in slot is still paused, lacks an entry that source has committed, and will keep its span.
func (p *pruner) isPrunable(slot *slot, refusedID keyspace.ShardID, source *wire.ShardState) bool {
	s, state := p.store, slot.replica.State()
	lastIndex, _ := slot.log.LastIndex()
	current, isFound := s.spaceGuard.findShortage(refusedID)
	switch {
	case !isFound || !current.needsPruning(s.ReadMonotonic()) || (refusedID == slot.id && current.lastIndex != 0 && current.lastIndex != lastIndex):
		return false
	case source.IsPruned || state.Merge != nil || slot.id == keyspace.CatalogShard || slot.replica.Status().IsLeader:
		return false
	case source.Shard.ID() == slot.id:
		if !slot.replica.Member.NeedsSnapshot(source) {
			return false
		}
	// The loop checks that the log lacks that split or merge.
	case !isLaterShard(source, state.Shard):
		return false
	}
	if lastIndex <= state.AppliedIndex {
		return true
	}
	entries, err := slot.log.Entries(state.AppliedIndex+1, lastIndex+1, math.MaxUint64)
	for _, entry := range entries {
		if command, err := shard.DecodeCommand(entry); err != nil || command.GetSplitMerge() != nil {
			return false
		}
	}
	return s.check(err)
}

func (p *pruner) fetchVersions(node keyspace.NodeID, request *wire.VersionRequest) (*wire.VersionPage, error) {
	s, body := p.store, wire.Marshal(request)
	ctx, cancel := s.config.Runtime.WithTimeout(s.ctx, versionRequestTimeout)
	defer cancel()
	payload, err := s.config.Network.Call(ctx, node, append(s.newFrame(frameVersions, len(body)), body...))
	if err != nil {
		return nil, err
	}
	page := &wire.VersionPage{}
	if err := page.UnmarshalVT(payload); err != nil || page.GetState().GetShard() == nil {
		return nil, errors.Join(fmt.Errorf("node %d has sent an invalid page of versions", node), err)
	}
	return page, nil
}

func (s *Store) answerVersionRequest(body []byte) (payload []byte, err error) {
	var request wire.VersionRequest
	if err := request.UnmarshalVT(body); err != nil || len(request.Key) < keyspace.PrefixBytes {
		return nil, errors.Join(fmt.Errorf("the version request has a key of %d bytes, or is malformed", len(request.Key)), err)
	}
	err = errors.New("the node is stopping, or has no replica of the key")
	if claims := s.claims.listOverlapping(keyspace.Span{Start: request.Key, End: append(bytes.Clone(request.Key), 0)}); len(claims) > 0 {
		s.tasks.Run(func() {
			var page *wire.VersionPage
			if page, err = s.config.Engine.ListVersions(claims[0].descriptor.ID(), request.Key, request.Cursor); err == nil {
				payload = wire.Marshal(page)
			}
		})
	}
	return payload, err
}
