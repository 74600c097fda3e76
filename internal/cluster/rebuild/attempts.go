package rebuild

// A client or an operator repeats a command that has failed, or whose response is lost, and the operator must learn of every
// replaced shard. So each attempt records its shards before it creates them, and a later one reports those that exist.
// That record is in memory. The generation of a replaced span is durable, and identifies the shards that the record lacks.

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// minRebuiltGeneration exceeds every count of descriptor changes, and is below the Unix time in milliseconds
// at which the generation of a rebuilt shard starts. No split or merge lowers the generation of a key.
const minRebuiltGeneration = 1 << 36

func hasRebuiltKeys(shard *wire.Descriptor) bool {
	return shard.GetGeneration() >= minRebuiltGeneration
}

// getAttemptedPlan returns the shards that earlier attempts for NamedIDs have recorded, with their highest floor.
func (r *Rebuild) getAttemptedPlan() *wire.RebuildResult {
	attempted, shardsByID := &wire.RebuildResult{}, map[uint64]*wire.RebuiltShard{}
	for _, record := range r.poll.attemptedPlans {
		if slices.Equal(record.NamedNodeIds, r.NamedIDs) {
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

// isCommandRecorded reports whether an earlier attempt with CommandID has recorded shards.
func (r *Rebuild) isCommandRecorded() bool {
	return r.CommandID != 0 && slices.ContainsFunc(r.poll.attemptedPlans, func(record *wire.AttemptedPlan) bool { return record.CommandId == r.CommandID })
}

func (r *Rebuild) recordAttemptedPlan(ctx context.Context, plan *wire.RebuildResult) error {
	summary := SummarizePlan(plan)
	summary.Shards = append(summary.Shards, r.getAttemptedPlan().Shards...)
	return r.sendRecord(ctx, &wire.RebuildStep{AttemptedPlan: &wire.AttemptedPlan{CommandId: r.CommandID, Summary: summary, NamedNodeIds: r.NamedIDs}})
}

// addEarlierShards returns plan together with the shards that earlier attempts have created.
func (r *Rebuild) addEarlierShards(plan *wire.RebuildResult) *wire.RebuildResult {
	attempted, startKeys := r.getAttemptedPlan(), map[uint64][]byte{}
	for _, replica := range r.poll.replicas {
		startKeys[replica.Shard.ShardId] = replica.Shard.StartKey
	}
	for _, shard := range attempted.Shards {
		if startKey, exists := startKeys[shard.Shard.ShardId]; exists {
			shard.Shard.StartKey = startKey
			plan.Shards, plan.Floor = append(plan.Shards, shard), max(plan.Floor, attempted.Floor)
		}
	}
	slices.SortStableFunc(plan.Shards, func(a, b *wire.RebuiltShard) int { return bytes.Compare(a.Shard.StartKey, b.Shard.StartKey) })
	plan.EarlierShardIds = r.poll.listUnrecordedShardIDs(attempted.Shards)
	return plan
}

// listUnrecordedShardIDs returns the shards with rebuilt keys whose loss no single element of recorded describes, in ascending order.
func (s *inventoryPoll) listUnrecordedShardIDs(recorded []*wire.RebuiltShard) (ids []uint64) {
	endKeys := map[uint64][]byte{}
	for _, shard := range recorded {
		// The applied timestamp of a survivor that was itself rebuilt does not cover the earlier loss.
		if !hasRebuiltKeys(shard.Survivor.GetShard()) {
			endKeys[shard.Shard.ShardId] = shard.Shard.EndKey
		}
	}
	for _, segment := range listSegments(s.replicas) {
		if shard := segment.newest.GetShard(); hasRebuiltKeys(shard) {
			// A shard with another end key may have absorbed another rebuilt one.
			if endKey, isRecorded := endKeys[shard.ShardId]; !isRecorded || !bytes.Equal(endKey, abbreviateKey(shard.EndKey)) {
				ids = append(ids, shard.ShardId)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
