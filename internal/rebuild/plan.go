package rebuild

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// segment is a span with the most advanced replica that holds it, or nil.
type segment struct {
	span   keyspace.Span
	newest *wire.ReplicaProgress
}

func compareProgress(a, b *wire.ReplicaProgress) int {
	return cmp.Or(cmp.Compare(a.GetShard().GetGeneration(), b.GetShard().GetGeneration()),
		a.GetLastEntry().Compare(b.GetLastEntry()), cmp.Compare(a.GetNodeId(), b.GetNodeId()))
}

// listSegments divides the key space. A replica that has missed splits can be the newest of several segments.
func listSegments(replicas []*wire.ReplicaProgress) (segments []segment) {
	compareKeys := func(a, b keyspace.Key) int { return bytes.Compare(a, b) }
	starts := []keyspace.Key{keyspace.FullSpan().Start}
	for _, replica := range replicas {
		if starts = append(starts, replica.Shard.StartKey); len(replica.Shard.EndKey) > 0 {
			starts = append(starts, replica.Shard.EndKey)
		}
	}
	slices.SortFunc(starts, compareKeys)
	starts = slices.CompactFunc(starts, slices.Equal)
	newest := make([]*wire.ReplicaProgress, len(starts))
	for _, replica := range replicas {
		index, _ := slices.BinarySearchFunc(starts, replica.Shard.Span().Start, compareKeys)
		for ; index < len(starts) && replica.Shard.Span().Contains(starts[index].Tenant(), starts[index].UserKey()); index++ {
			if compareProgress(replica, newest[index]) > 0 {
				newest[index] = replica
			}
		}
	}
	var end keyspace.Key
	for index, start := range slices.Backward(starts) {
		if index == 0 || newest[index-1] != newest[index] {
			segments, end = append(segments, segment{span: keyspace.Span{Start: start, End: end}, newest: newest[index]}), start
		}
	}
	slices.Reverse(segments)
	return segments
}

// planShards returns a shard for each span whose newest descriptor has no majority without lostIDs.
// replicas are those of all other nodes. spareNode takes the spans that none of them holds.
func planShards(replicas []*wire.ReplicaProgress, lostIDs []uint64, spareNode uint64) (shards []*wire.RebuiltShard, err error) {
	hasMajority := map[uint64]bool{}
	for _, segment := range listSegments(replicas) {
		switch newest := segment.newest; {
		case newest != nil && newest.Shard.HasQuorumWithout(lostIDs):
			hasMajority[newest.Shard.ShardId] = true
		case segment.span.Overlaps(keyspace.TenantSpan(keyspace.CatalogTenant)):
			return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "the catalog has lost its majority, and cannot be rebuilt: restore a backup into a new cluster")
		default:
			shards = append(shards, &wire.RebuiltShard{Survivor: newest, Shard: &wire.Descriptor{
				StartKey: segment.span.Start, EndKey: segment.span.End,
				Replicas: []*wire.Replica{{NodeId: cmp.Or(newest.GetNodeId(), spareNode), ReplicaId: 1}}, NextReplicaId: 2,
			}})
		}
	}
	for _, shard := range shards {
		if id := shard.Survivor.GetShard().GetShardId(); hasMajority[id] {
			return nil, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d is catching up with shard %d", shard.Survivor.NodeId, id)
		}
	}
	return shards, nil
}

// planReplacements returns one step for each survivor, oldest first: a new shard makes
// nodes destroy the older replicas that start in its span, which may be the survivors of other spans.
func planReplacements(result *wire.RebuildResult) (steps []*wire.RebuildStep) {
	var previous *wire.ReplicaProgress
	for _, shard := range slices.SortedStableFunc(slices.Values(result.Shards), func(a, b *wire.RebuiltShard) int {
		return cmp.Or(compareProgress(a.Survivor, b.Survivor), cmp.Compare(a.Survivor.GetShard().GetShardId(), b.Survivor.GetShard().GetShardId()))
	}) {
		if shard.Survivor == nil || !proto.Equal(shard.Survivor, previous) {
			steps = append(steps, &wire.RebuildStep{Survivor: shard.Survivor.GetShard(), Replacement: &wire.RebuildResult{Floor: result.Floor}})
		}
		replacement := steps[len(steps)-1].Replacement
		replacement.Shards, previous = append(replacement.Shards, shard), shard.Survivor
	}
	return steps
}
