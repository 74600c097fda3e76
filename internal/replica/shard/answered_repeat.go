package shard

// A repeat in a new call can have a first attempt above its result. The watermark then passes that result while it still
// accepts the attempts of such repeats, although one has been answered. A marker outlasts them, or without space for one, a fence (T11).

import (
	"cmp"
	"crypto/sha512"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// makeMarkerID returns the ID of the markers of request, which no other request has, since idempotency keys use another hash function.
// It is stored, so it must not change.
func makeMarkerID(request *wire.Request) (id keyspace.RequestID) {
	sum := sha512.Sum512_256(request.RequestId)
	return keyspace.RequestID(sum[:len(id)])
}

// markAnsweredRepeat follows a duplicate that is answered at timestamp with the result at resultAt.
// Its own first attempt does not matter, since an earlier repeat can have a higher one.
func (r *Replica) markAnsweredRepeat(call *Call, p *proposal, resultAt uint64, timestamp hlc.Timestamp) {
	request := call.Request
	switch {
	case r.checkDeletionSpace() == wire.Code_CODE_OK && !call.IsOverfull:
		id := makeMarkerID(request)
		r.leader.addWrite(p, newRetryWrite(call.tenant(), request.Key, id[:], timestamp, wire.MutationKind_MUTATION_KIND_REJECTED, 0))
	case r.config.VersionGate.IsActive(clusterversion.Guarded):
		fence := &wire.RepeatFence{TenantId: request.TenantId, Timestamp: uint64(timestamp), ResultTimestamp: resultAt}
		p.command.RepeatFences = mergeRepeatFences(r.state.Watermark, p.command.RepeatFences, []*wire.RepeatFence{fence})
	}
}

// precedesAnsweredRepeat reports whether a repeat of call's request may have been answered since its first attempt. call has no live result.
func (r *Replica) precedesAnsweredRepeat(call *Call) (bool, error) {
	request := call.Request
	if request.IsFirstAttempt || request.Operation == wire.Operation_OPERATION_BULK_WRITE {
		return false, nil
	}
	// A fence in the open proposal has a result above the applied watermark. A pending one may follow a watermark that has been applied since.
	refusesCall := func(fence *wire.RepeatFence) bool {
		return fence.TenantId == request.TenantId && fence.ResultTimestamp <= r.state.Watermark && request.FirstAttempt < fence.Timestamp
	}
	if slices.ContainsFunc(r.state.RepeatFences, refusesCall) ||
		slices.ContainsFunc(r.leader.proposals, func(pending *proposal) bool { return slices.ContainsFunc(pending.command.RepeatFences, refusesCall) }) {
		return true, nil
	}
	marker, isFound, err := r.leader.evaluator.findRecord(call.tenant(), request.Key, makeMarkerID(request), hlc.Max)
	return isFound && request.FirstAttempt < uint64(marker.Timestamp), err
}

// mergeRepeatFences keeps two fences above watermark for each tenant at most. The one that is in effect rises only with the
// watermark, so a renewed first attempt passes it. It changes neither list, since the halves of a split share one.
func mergeRepeatFences(watermark uint64, existing, added []*wire.RepeatFence) (merged []*wire.RepeatFence) {
	isPassed := func(fence *wire.RepeatFence) bool { return fence.Timestamp <= watermark }
	if len(added) == 0 && !slices.ContainsFunc(existing, isPassed) {
		return existing
	}
	fences := slices.DeleteFunc(slices.Concat(existing, added), isPassed)
	slices.SortFunc(fences, func(a, b *wire.RepeatFence) int {
		return cmp.Or(cmp.Compare(a.TenantId, b.TenantId), cmp.Compare(a.ResultTimestamp, b.ResultTimestamp))
	})
	var last *wire.RepeatFence
	for _, fence := range fences {
		if last == nil || last.TenantId != fence.TenantId || (last.ResultTimestamp <= watermark && fence.ResultTimestamp > watermark) {
			last = fence.CloneVT()
			merged = append(merged, last)
		}
		last.Timestamp = max(last.Timestamp, fence.Timestamp)
	}
	return merged
}
