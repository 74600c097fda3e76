package rebuild

// A few nodes keep the last plan that an operator was shown, on their disks. A rebuild without the same nodes loses no more than that.

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// shownPlanCopyCount is the number of nodes that keep the plan.
const shownPlanCopyCount = 5

// RecordShownPlan replaces the plan with which CheckShownPlan compares, also on each other node that has reported an earlier one.
func (r *Rebuild) RecordShownPlan(ctx context.Context, plan *wire.RebuildResult) error {
	shown := &wire.ShownPlan{NamedNodeIds: r.NamedIDs}
	for _, shard := range plan.Shards {
		shown.Spans = append(shown.Spans, &wire.ShownSpan{
			StartKey: abbreviateKey(shard.Shard.StartKey), EndKey: abbreviateKey(shard.Shard.EndKey), CompleteUntil: shard.Survivor.GetCompleteUntil(),
		})
	}
	return r.sendRecord(ctx, &wire.RebuildStep{ShownPlan: shown})
}

// sendRecord sends step to the nodes that keep plans.
func (r *Rebuild) sendRecord(ctx context.Context, step *wire.RebuildStep) error {
	var targetIDs []uint64
	for index, node := range r.Nodes {
		if index < shownPlanCopyCount || r.poll.shownPlans[node.Id] != nil {
			targetIDs = append(targetIDs, node.Id)
		}
	}
	errs := make([]error, len(targetIDs))
	task.RunParallel(r.Runtime, len(errs), len(errs), func(index int) {
		_, errs[index] = r.sendStep(ctx, targetIDs[index], step)
	})
	return cmp.Or(errs...)
}

// CheckShownPlan refuses the result of the last Plan if it may lose a write that a plan shown for NamedIDs would have kept.
func (r *Rebuild) CheckShownPlan(plan *wire.RebuildResult) error {
	for _, shown := range r.poll.shownPlans {
		if !slices.Equal(shown.NamedNodeIds, r.NamedIDs) {
			continue
		}
		spans := r.poll.expandSpans(shown.Spans)
		for _, shard := range plan.Shards {
			var accepted keyspace.SpanSet
			// Both lists are in key order.
			for len(spans) > 1 && bytes.Compare(spans[1].StartKey, shard.Shard.StartKey) <= 0 {
				spans = spans[1:]
			}
			for _, span := range spans {
				if len(shard.Shard.EndKey) > 0 && bytes.Compare(span.StartKey, shard.Shard.EndKey) >= 0 {
					break
				}
				// The applied timestamp of a survivor with a log tail rises before the rebuild, and Execute then repeats this check.
				if span.CompleteUntil <= shard.Survivor.GetCompleteUntil() || shard.Survivor.GetHasLogTail() {
					accepted = accepted.Add(keyspace.Span{Start: span.StartKey, End: span.EndKey})
				}
			}
			if !accepted.Covers(shard.Shard.Span()) {
				return wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
					"the rebuild may now lose more than its last plan said: read the new plan, by the same command without --accept-data-loss")
			}
		}
	}
	return nil
}

// expandSpans omits the spans with a bound that cannot be expanded, so their loss needs a new plan.
func (s *inventoryPoll) expandSpans(shown []*wire.ShownSpan) (spans []*wire.ShownSpan) {
	bounds := s.indexBounds()
	for _, span := range shown {
		start, isStartKnown := bounds.expandKey(span.StartKey)
		if end, isEndKnown := bounds.expandKey(span.EndKey); isStartKnown && isEndKnown {
			spans = append(spans, &wire.ShownSpan{StartKey: start, EndKey: end, CompleteUntil: span.CompleteUntil})
		}
	}
	return spans
}
