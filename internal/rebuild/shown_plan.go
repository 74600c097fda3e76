package rebuild

// A few nodes keep the last plan that an operator was shown, in memory. A rebuild without the same nodes loses no more than that.

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// shownPlanCopyCount is the number of nodes that keep the plan.
const shownPlanCopyCount = 5

// RecordShownPlan replaces the plan with which CheckShownPlan compares, also on each other node that has reported an earlier one.
func (r *Rebuild) RecordShownPlan(ctx context.Context, plan *wire.RebuildResult) error {
	shown := &wire.ShownPlan{NamedNodeIds: r.NamedIDs}
	for _, shard := range plan.Shards {
		shown.Spans = append(shown.Spans, &wire.ShownSpan{StartKey: shard.Shard.StartKey, EndKey: shard.Shard.EndKey, CompleteUntil: shard.Survivor.GetStamp()})
	}
	var targetIDs []uint64
	for index, node := range r.Nodes {
		if index < shownPlanCopyCount || r.survey.shownPlans[node.Id] != nil {
			targetIDs = append(targetIDs, node.Id)
		}
	}
	errs := make([]error, len(targetIDs))
	task.RunParallel(r.Runtime, len(errs), len(errs), func(index int) {
		_, errs[index] = r.sendStep(ctx, targetIDs[index], &wire.RebuildStep{ShownPlan: shown})
	})
	return cmp.Or(errs...)
}

// CheckShownPlan refuses the result of the last Plan if it may lose a write that a plan shown for NamedIDs would have kept.
func (r *Rebuild) CheckShownPlan(plan *wire.RebuildResult) error {
	for _, shown := range r.survey.shownPlans {
		if !slices.Equal(shown.NamedNodeIds, r.NamedIDs) {
			continue
		}
		for _, shard := range plan.Shards {
			var accepted keyspace.SpanSet
			for _, span := range shown.Spans {
				// The stamp of a survivor with a log tail rises before the rebuild, and Execute then repeats this check.
				if span.CompleteUntil <= shard.Survivor.GetStamp() || shard.Survivor.GetHasLogTail() {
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
