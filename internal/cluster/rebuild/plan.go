package rebuild

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// segment is a span with the most advanced replica that holds it, or nil.
type segment struct {
	span   keyspace.Span
	newest *wire.ReplicaProgress
}

// compareProgress prefers a replica to an orphaned span with the same entries.
func compareProgress(a, b *wire.ReplicaProgress) int {
	rank := func(progress *wire.ReplicaProgress) int {
		if progress.GetIsOrphaned() {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.GetShard().GetGeneration(), b.GetShard().GetGeneration()),
		a.GetLastEntry().Compare(b.GetLastEntry()), cmp.Compare(rank(a), rank(b)), cmp.Compare(a.GetNodeId(), b.GetNodeId()))
}

// listSegments divides the key space. A replica that has missed splits can be the newest of several segments.
func listSegments(replicas []*wire.ReplicaProgress) (segments []segment) {
	compareKeys := func(a, b keyspace.Key) int { return bytes.Compare(a, b) }
	starts := []keyspace.Key{keyspace.FullSpan().Start}
	for _, replica := range replicas {
		starts = append(starts, replica.Shard.StartKey)
		if len(replica.Shard.EndKey) > 0 {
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

// inventoryPoll is what all nodes but the lost ones have answered.
type inventoryPoll struct {
	// inactiveIDs are those of Rebuild.
	inactiveIDs []uint64
	replicas    []*wire.ReplicaProgress
	// held has an entry for each node that has answered.
	held wire.HeldDescriptors
	// excluded holds each ExcludedReplicas.EndReplicaId.
	excluded map[nodeShard]uint64
	floor    uint64
	// shownPlans is keyed by node ID.
	shownPlans     map[uint64]*wire.ShownPlan
	attemptedPlans []*wire.AttemptedPlan

	// planShards sets these, up to and including the span for which it returns an error.
	hasMajorityByShardID map[uint64]bool
	spansWithoutMajority []keyspace.Span
	// awaitingSnapshot, if not nil, is a member without which its shard has no majority.
	awaitingSnapshot *wire.ReplicaProgress
}

type nodeShard struct{ node, shard uint64 }

func newInventoryPoll(inactiveIDs []uint64) *inventoryPoll {
	return &inventoryPoll{inactiveIDs: inactiveIDs, held: wire.HeldDescriptors{}, excluded: map[nodeShard]uint64{}, shownPlans: map[uint64]*wire.ShownPlan{}}
}

func (s *inventoryPoll) addInventory(node uint64, inventory *wire.ReplicaInventory) {
	s.held[node] = slices.Grow(s.held[node], len(inventory.Replicas))
	for _, replica := range inventory.Replicas {
		if !replica.IsOrphaned {
			s.held[node] = append(s.held[node], replica.Shard)
		}
	}
	s.replicas, s.floor = append(s.replicas, inventory.Replicas...), max(s.floor, inventory.Floor)
	if inventory.ShownPlan != nil {
		s.shownPlans[node] = inventory.ShownPlan
	}
	if inventory.AttemptedPlan != nil {
		s.attemptedPlans = append(s.attemptedPlans, inventory.AttemptedPlan)
	}
	for _, excluded := range inventory.Excluded {
		key := nodeShard{node, excluded.ShardId}
		s.excluded[key] = max(s.excluded[key], excluded.EndReplicaId)
	}
}

func (s *inventoryPoll) isExcluded(shard *wire.Descriptor, member *wire.Replica) bool {
	return member.ReplicaId < s.excluded[nodeShard{member.NodeId, shard.ShardId}]
}

// findHeld returns the descriptor under which member's node holds it, or nil if it has not answered, or the replica cannot vote.
func (s *inventoryPoll) findHeld(shard *wire.Descriptor, member *wire.Replica) *wire.Descriptor {
	if s.isExcluded(shard, member) {
		return nil
	}
	return s.held.Find(shard, member)
}

// hasMajority counts the members that their nodes hold with keys of span. One that is still part of the shard
// from which descriptor's has split counts only if canSplit reports that it can catch up with that.
func (s *inventoryPoll) hasMajority(descriptor *wire.Descriptor, span keyspace.Span, canSplit func(parent *wire.Descriptor, node uint64) bool) bool {
	return descriptor.HasQuorum(func(member *wire.Replica) bool {
		held := s.findHeld(descriptor, member)
		// safeguard: S8-removed-member
		return held != nil && held.Span().Overlaps(span) && (held.ShardId == descriptor.ShardId || (canSplit != nil && canSplit(held, member.NodeId)))
	})
}

// findSnapshotReceiver returns a voter that has missed the split that created newest's shard, if such voters complete
// its majority, also after a logged change of members. Any replica sends them a snapshot, without a leader.
// An outdated replica on their nodes delays that only until its own keys have a majority, or are rebuilt.
func (s *inventoryPoll) findSnapshotReceiver(newest *wire.ReplicaProgress, span keyspace.Span) (receiver *wire.ReplicaProgress) {
	if newest == nil || newest.IsOrphaned || !bytes.Equal(newest.Shard.StartKey, span.Start) || !bytes.Equal(newest.Shard.EndKey, span.End) {
		return nil
	}
	// CommitLog on a node of cluster version 3 may have applied a split that never committed. Both halves may then lack acknowledged writes.
	followsLostSpan := len(s.spansWithoutMajority) > 0 && bytes.Equal(s.spansWithoutMajority[len(s.spansWithoutMajority)-1].End, span.Start)
	if followsLostSpan && !store.HasHadLeader(newest) {
		return nil
	}
	for _, descriptor := range []*wire.Descriptor{newest.Shard, cmp.Or(newest.LoggedShard, newest.Shard)} {
		if !descriptor.HasQuorum(func(member *wire.Replica) bool {
			held, hasAnswered := s.held[member.NodeId]
			if !hasAnswered || s.isExcluded(descriptor, member) {
				return false
			}
			if slices.ContainsFunc(held, func(other *wire.Descriptor) bool { return other.ShardId == descriptor.ShardId }) {
				return s.held.Find(descriptor, member) != nil
			}
			receiver = &wire.ReplicaProgress{NodeId: member.NodeId, Shard: descriptor}
			return true
		}) {
			return nil
		}
	}
	return receiver
}

// checkInactiveMembers refuses to give up a shard while a node that may return to it is neither running nor named as lost.
func (s *inventoryPoll) checkInactiveMembers(survivor *wire.ReplicaProgress) error {
	for _, member := range slices.Concat(survivor.GetShard().GetReplicas(), survivor.GetLoggedShard().GetReplicas()) {
		if slices.Contains(s.inactiveIDs, member.NodeId) {
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
				"shard %d has a replica on node %d: start it, or name it too if its disk is gone", survivor.Shard.ShardId, member.NodeId)
		}
	}
	return nil
}

// planShards returns a shard for each span whose newest descriptor has no majority. spareNode takes the spans that no
// replica holds. lagging, if not nil, must first catch up with a shard that has a majority: it has missed a split, or has
// logged a change of members that would end that majority.
func (s *inventoryPoll) planShards(spareNode uint64) (shards []*wire.RebuiltShard, lagging *wire.ReplicaProgress, err error) {
	// A shard precedes those that have split from it, so hasMajority has its entry before they need it.
	hasMajority := map[uint64]bool{}
	s.hasMajorityByShardID, s.spansWithoutMajority, s.awaitingSnapshot = hasMajority, nil, nil
	for _, segment := range listSegments(s.replicas) {
		newest := segment.newest
		if newest.GetIsOrphaned() { // A majority may have only logged the removal that left it.
			newest = s.findLongestLog(newest, segment.span)
		}
		var unsplit *wire.ReplicaProgress
		canSplit := func(parent *wire.Descriptor, node uint64) bool {
			if hasMajority[parent.ShardId] {
				unsplit = &wire.ReplicaProgress{NodeId: node, Shard: parent}
			}
			return hasMajority[parent.ShardId]
		}
		if newest != nil && !newest.IsOrphaned && (s.hasMajority(newest.Shard, segment.span, nil) || s.hasMajority(newest.Shard, segment.span, canSplit)) {
			hasMajority[newest.Shard.ShardId], lagging = true, cmp.Or(unsplit, lagging)
			// safeguard: S8-logged-promotion
			if newest.LoggedShard != nil && !s.hasMajority(newest.LoggedShard, segment.span, canSplit) {
				lagging = newest
			}
			continue
		}
		if receiver := s.findSnapshotReceiver(newest, segment.span); receiver != nil {
			hasMajority[newest.Shard.ShardId], s.awaitingSnapshot = true, receiver
			continue
		}
		s.spansWithoutMajority = append(s.spansWithoutMajority, segment.span)
		if err := s.checkInactiveMembers(newest); err != nil {
			return nil, nil, err
		}
		if segment.span.Overlaps(keyspace.TenantSpan(keyspace.CatalogTenant)) {
			return nil, nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "the catalog has lost its majority, and cannot be rebuilt: restore a backup into a new cluster")
		}
		// safeguard: S8-longest-log
		survivor := s.findLongestLog(newest, segment.span)
		shards = append(shards, &wire.RebuiltShard{Survivor: survivor, Shard: &wire.Descriptor{
			StartKey: segment.span.Start, EndKey: segment.span.End,
			Replicas: []*wire.Replica{{NodeId: cmp.Or(survivor.GetNodeId(), spareNode), ReplicaId: 1}}, NextReplicaId: 2,
		}})
	}
	for _, shard := range shards {
		if hasMajority[shard.Survivor.GetShard().GetShardId()] && !shard.Survivor.IsOrphaned {
			lagging = shard.Survivor
		}
	}
	return shards, lagging, nil
}

// findLongestLog returns newest, which may be nil, or the replica of its shard that overtakes it by applying its log.
func (s *inventoryPoll) findLongestLog(newest *wire.ReplicaProgress, span keyspace.Span) *wire.ReplicaProgress {
	for _, other := range s.replicas {
		if other.HasLogTail && other.Shard.Span().Overlaps(span) && other.Shard.ShardId == newest.GetShard().GetShardId() && other.LastEntry.Compare(newest.LastEntry) > 0 {
			newest = other
		}
	}
	return newest
}

// planReplacements returns one step for each survivor, oldest first: a new shard makes
// nodes destroy the older replicas that start in its span, which may be the survivors of other spans.
func planReplacements(result *wire.RebuildResult) (steps []*wire.RebuildStep) {
	var previous *wire.ReplicaProgress
	for _, shard := range slices.SortedStableFunc(slices.Values(result.Shards), func(a, b *wire.RebuiltShard) int {
		return cmp.Or(compareProgress(a.Survivor, b.Survivor), cmp.Compare(a.Survivor.GetShard().GetShardId(), b.Survivor.GetShard().GetShardId()))
	}) {
		if shard.Survivor == nil || shard.Survivor.IsOrphaned {
			steps = append(steps, &wire.RebuildStep{Replacement: &wire.RebuildResult{Floor: result.Floor}})
		} else if !proto.Equal(shard.Survivor, previous) {
			steps = append(steps, &wire.RebuildStep{Survivor: shard.Survivor.GetShard(), Replacement: &wire.RebuildResult{Floor: result.Floor}})
		}
		replacement := steps[len(steps)-1].Replacement
		replacement.Shards, previous = append(replacement.Shards, shard), shard.Survivor
	}
	return steps
}
