package rebuild

// A client repeats a command whose attempt has failed, or whose response is lost, and its operator must learn of every
// replaced shard. So each attempt records its shards before it creates them, and a later one reports those that exist.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// getAttemptedPlan returns the shards that earlier attempts of the command have recorded, with their highest floor.
func (r *Rebuild) getAttemptedPlan() *wire.RebuildResult {
	attempted, shardsByID := &wire.RebuildResult{}, map[uint64]*wire.RebuiltShard{}
	for _, record := range r.survey.attemptedPlans {
		if record.CommandId == r.CommandID {
			attempted.Floor = max(attempted.Floor, record.Summary.GetFloor())
			for _, shard := range record.Summary.GetShards() {
				shardsByID[shard.Shard.ShardId] = shard
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(shardsByID)) {
		attempted.Shards = append(attempted.Shards, shardsByID[id])
	}
	return attempted
}

func (r *Rebuild) recordAttemptedPlan(ctx context.Context, plan *wire.RebuildResult) error {
	if r.CommandID == 0 {
		return nil
	}
	summary := SummarizePlan(plan)
	summary.Shards = append(summary.Shards, r.getAttemptedPlan().Shards...)
	return r.sendRecord(ctx, &wire.RebuildStep{AttemptedPlan: &wire.AttemptedPlan{CommandId: r.CommandID, Summary: summary}})
}

// addEarlierShards returns plan together with the shards that earlier attempts have created.
func (r *Rebuild) addEarlierShards(plan *wire.RebuildResult) *wire.RebuildResult {
	attempted, startKeys := r.getAttemptedPlan(), map[uint64][]byte{}
	for _, replica := range r.survey.replicas {
		startKeys[replica.Shard.ShardId] = replica.Shard.StartKey
	}
	for _, shard := range attempted.Shards {
		if startKey, exists := startKeys[shard.Shard.ShardId]; exists {
			shard.Shard.StartKey = startKey
			plan.Shards, plan.Floor = append(plan.Shards, shard), max(plan.Floor, attempted.Floor)
		}
	}
	slices.SortStableFunc(plan.Shards, func(a, b *wire.RebuiltShard) int { return bytes.Compare(a.Shard.StartKey, b.Shard.StartKey) })
	return plan
}
