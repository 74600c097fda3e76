package store

// A replica that has missed a split holds the keys of the right half, which may have lost all other replicas. So the keys that
// a replica gives up by a snapshot, or by a removal that it has not followed, stay in the engine as an orphaned span (S9). An orphaned span
// answers no request. It ends when a replica on this node takes its keys, or once another node serves them.
//
// The record gains a span before its claim ends, and loses a span only after a new claim holds it. Claims take precedence
// at the next start, so no crash leaves data without a record, or a record without its data.

import (
	"context"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

type orphanedSpans struct {
	mutex sync.Mutex
	// spans are disjoint. The slice is replaced, never modified.
	spans []*wire.ReplicaProgress
	// updated is not nil while a task updates the record, and is set afterwards.
	updated task.Signal
}

func (r *orphanedSpans) list() []*wire.ReplicaProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.spans
}

// subtractSpan returns the parts of spans that are outside removed.
func subtractSpan(spans []*wire.ReplicaProgress, removed keyspace.Span) (rest []*wire.ReplicaProgress) {
	for _, orphan := range spans {
		span := orphan.Shard.Span()
		if !span.Overlaps(removed) {
			rest = append(rest, orphan)
			continue
		}
		parts := []keyspace.Span{{Start: span.Start, End: removed.Start}}
		if len(removed.End) > 0 {
			parts = append(parts, keyspace.Span{Start: removed.End, End: span.End})
		}
		for _, part := range slices.DeleteFunc(parts, keyspace.Span.IsEmpty) {
			cut := orphan.CloneVT()
			cut.Shard.StartKey, cut.Shard.EndKey = part.Start, part.End
			rest = append(rest, cut)
		}
	}
	return rest
}

// describeOrphanedSpan returns the data in span as of the slot's replica. It returns nothing while an
// older build may follow, which would change those keys without their record.
func (s *Store) describeOrphanedSpan(slot *slot, span keyspace.Span) []*wire.ReplicaProgress {
	// safeguard: keep-orphaned-span, S9-orphaned-span
	if gate := s.config.VersionGate; slot.replica == nil || gate == nil || !gate.IsActive(clusterversion.Fenced) {
		return nil
	}
	state := slot.replica.State()
	descriptor := state.Shard.CloneVT()
	descriptor.StartKey, descriptor.EndKey = span.Start, span.End
	return []*wire.ReplicaProgress{{
		Shard: descriptor, NodeId: uint64(s.config.Node), AppliedTimestamp: state.AppliedTimestamp, IsOrphaned: true, IsPruned: state.IsPruned,
		LastEntry: &wire.EntryID{Index: state.AppliedIndex, Term: state.AppliedTerm}, LockedAt: slot.replica.FindOldestWriteLock(),
	}}
}

// updateOrphanedSpans stores the result of change, together with the removal of the data in purged. It must not run on a worker.
func (s *Store) updateOrphanedSpans(change func([]*wire.ReplicaProgress) (next []*wire.ReplicaProgress, purged []keyspace.Span)) error {
	r := &s.orphanedSpans
	r.mutex.Lock()
	for r.updated != nil {
		updated := r.updated
		r.mutex.Unlock()
		_ = updated.Wait(context.Background()) // The context cannot end.
		r.mutex.Lock()
	}
	updated, spans := s.config.Runtime.NewSignal(), r.spans
	r.updated = updated
	r.mutex.Unlock()

	var err error
	next, purged := change(spans)
	if !slices.Equal(next, spans) {
		batch := s.config.Engine.NewBatch()
		for _, span := range purged {
			batch.PurgeSpan(span)
		}
		batch.PutOrphanedSpans(next)
		// A snapshot's ingestion must not find a purge of its span in the memtable.
		if err = batch.Commit(); err == nil && len(purged) > 0 {
			err = s.config.Engine.Flush()
		}
	}
	r.mutex.Lock()
	r.spans, r.updated = next, nil
	r.mutex.Unlock()
	updated.Set()
	return err
}

// addOrphanedSpans requires a claim on added. It also waits for any purge that has not seen that claim.
func (s *Store) addOrphanedSpans(added []*wire.ReplicaProgress) error {
	return s.updateOrphanedSpans(func(spans []*wire.ReplicaProgress) ([]*wire.ReplicaProgress, []keyspace.Span) {
		return slices.Concat(spans, added), nil
	})
}

// trimOrphanedSpans follows the durable creation of a replica of span.
func (s *Store) trimOrphanedSpans(span keyspace.Span) error {
	return s.updateOrphanedSpans(func(spans []*wire.ReplicaProgress) ([]*wire.ReplicaProgress, []keyspace.Span) {
		return subtractSpan(spans, span), nil
	})
}

// loadOrphanedSpans follows loadReplicas.
func (s *Store) loadOrphanedSpans() (err error) {
	if s.orphanedSpans.spans, err = s.config.Engine.LoadOrphanedSpans(); err != nil {
		return err
	}
	return s.updateOrphanedSpans(func(spans []*wire.ReplicaProgress) ([]*wire.ReplicaProgress, []keyspace.Span) {
		for _, owned := range s.claims.listOverlapping(keyspace.FullSpan()) {
			spans = subtractSpan(spans, owned.span)
		}
		return spans, nil
	})
}

// ListOrphanedSpans returns the spans that this node keeps without a replica.
func (s *Store) ListOrphanedSpans() (spans []keyspace.Span) {
	for _, orphan := range s.orphanedSpans.list() {
		spans = append(spans, orphan.Shard.Span())
	}
	return spans
}

// DeleteOrphanedSpans takes the descriptors of shards that have just served a read, and deletes the older copies of their keys.
// A shard that lists this node replaces them by a snapshot instead.
func (s *Store) DeleteOrphanedSpans(served []*wire.Descriptor) {
	s.check(s.updateOrphanedSpans(func(spans []*wire.ReplicaProgress) (next []*wire.ReplicaProgress, purged []keyspace.Span) {
		next = spans
		for _, descriptor := range served {
			for _, orphan := range next {
				span := orphan.Shard.Span().Intersect(descriptor.Span())
				if !span.IsEmpty() && descriptor.Generation > orphan.Shard.Generation &&
					descriptor.FindByNode(s.config.Node) == nil && len(s.claims.listOverlapping(span)) == 0 {
					next, purged = subtractSpan(next, span), append(purged, span)
				}
			}
		}
		return next, purged
	}))
}

// reserveUnheldSpan claims the span of a rebuilt shard that no replica on this node holds, and checks that its orphaned span still exists.
func (s *Store) reserveUnheldSpan(state *wire.ShardState, needsOrphanedSpan bool) error {
	if _, err := s.claims.reserve(state, true); err != nil {
		return err
	}
	if err := s.addOrphanedSpans(nil); !s.check(err) {
		return err
	}
	var kept keyspace.SpanSet
	for _, span := range s.ListOrphanedSpans() {
		kept = kept.Add(span)
	}
	if needsOrphanedSpan && !kept.Covers(state.Shard.Span()) {
		s.claims.release(state.Shard.ID())
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "its copy of the keys of shard %d has changed", state.Shard.ShardId)
	}
	return nil
}
