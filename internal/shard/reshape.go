package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// isPaused reports whether the leader must hold all requests: from the proposal of a reshape
// until it is applied, and while frozen. The entry carries highWater, so whichever shard owns a
// key afterwards starts above every timestamp that was used for it (S1, S2).
func (r *Replica) isPaused() bool {
	return r.state.Merge.IsFrozen() || slices.ContainsFunc(r.leader.proposals, func(p *proposal) bool { return p.command.Reshape != nil })
}

// findChangeProblem says why the descriptor cannot be changed from generation now, or returns "".
func (r *Replica) findChangeProblem(generation uint64) string {
	if generation != r.state.Shard.Generation || r.leader.hasPendingDescriptor() || r.state.Merge != nil || r.state.Shard.IsJoint() {
		return "the descriptor has changed or is changing"
	}
	return ""
}

func (r *Replica) refuseChange(call *Call, problem string) {
	response := wire.Refusef(wire.Code_CODE_CONDITION_FAILED, "cannot change shard %d: %s", r.state.Shard.ShardId, problem)
	response.Route = r.currentRoute()
	call.Finish(response)
}

// evaluateReshape starts a split or a merge.
func (r *Replica) evaluateReshape(call *Call, p *proposal) {
	request, current := call.Request, r.state.Shard
	if err := keyspace.MakeKey(call.tenant(), request.Key).CheckBoundary(); err != nil && request.Operation == wire.Operation_OPERATION_SPLIT {
		call.Finish(wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "%v", err))
		return
	}
	problem := r.findChangeProblem(request.Generation)
	reshape := &wire.Reshape{Shard: r.cloneForChange()}
	switch {
	case problem != "":
	case current.ID() == keyspace.CatalogShard:
		problem = "the catalog neither splits nor merges"
	case !current.IsStable():
		problem = "a membership change is in progress"
	case request.Operation == wire.Operation_OPERATION_MERGE:
		right := r.host.FindDescriptor(keyspace.ShardID(request.OtherShardId))
		reshape.Merge, problem = &wire.Merge{Partner: right}, r.findMergeProblem(right)
	case r.leader.HasUnmatchedMember():
		// A member without state could get the newest shard first, and then overlap a node
		// that has yet to apply this split. Each would refuse the other's snapshot.
		problem = "a member has not acknowledged an entry of this leader, and may have no state"
	default:
		key := keyspace.MakeKey(call.tenant(), request.Key)
		reshape.Created = reshape.Shard.CloneVT()
		reshape.Shard.EndKey, reshape.Created.StartKey, reshape.Created.ShardId = key, key, request.OtherShardId
		// The first replica campaigns first, so the new shard starts with this leader.
		members, own := reshape.Created.Replicas, slices.IndexFunc(current.Replicas, func(member *wire.Replica) bool { return member.ID() == r.Member.ID() })
		members[0], members[own] = members[own], members[0]
		if bytes.Equal(key, current.StartKey) || r.host.FindDescriptor(reshape.Created.ID()) != nil {
			problem = "the key is the shard's start key, or other_shard_id is in use"
		}
	}
	if problem != "" {
		r.refuseChange(call, problem)
		return
	}
	p.command.Generation, p.command.Reshape = current.Generation, reshape
	p.addResult(call, &wire.Response{})
}

// applyReshape takes a reshape that shares no memory with its entry.
func (r *Replica) applyReshape(reshape *wire.Reshape) {
	batch, stamp := r.host.Batch(), hlc.Timestamp(r.state.Stamp)
	previous := r.view
	r.state.Shard, r.state.Merge = reshape.Shard, reshape.Merge
	r.view = newView(r.state, r.holds)
	// Reads and sweeps in progress are dropped unless the step changes neither the span nor its owner (G4).
	if reshape.Created != nil || reshape.Absorbed != nil || previous.IsFrozen != r.view.IsFrozen {
		previous.invalidate()
	} else {
		r.view = previous
	}
	r.merge = mergeProgress{}
	r.cleanup.recordGarbage(r.state.Stamp)
	switch {
	case reshape.Created != nil:
		r.applySplit(reshape.Created)
	case reshape.Absorbed != nil:
		r.absorb(previous.Span, reshape.Absorbed, reshape.AbsorbedFences, mvcc.DecodeHolds(reshape.AbsorbedHolds))
		batch.MergeShard(r.state.Shard.ID(), reshape.Absorbed.Shard, stamp)
		r.state.MemberRuns = consensus.MergeMemberRuns(r.state.Shard, r.state.MemberRuns, reshape.Absorbed.MemberRuns)
		r.Member.ObserveMerge()
		r.host.AbsorbReplica(reshape.Absorbed.Shard)
	}
	if l := r.leader; l != nil {
		l.ScheduleSync()
		l.cacheOwner = r.host.Cache().newOwner()
		l.groups.restrictTo(r.view.Span)
		l.retryHighWater = l.HighWater // The absorbed shard may have taken retries.
	}
}

// applySplit creates the right half, which inherits the stamp, the watermark, and the fences and holds of its span (S1).
func (r *Replica) applySplit(created *wire.Descriptor) {
	batch := r.host.Batch()
	right := mvcc.StoredShard{State: consensus.NewState(created), Fences: r.listFences(created.Span())}
	right.State.Stamp, right.State.Watermark = r.state.Stamp, r.state.Watermark
	right.State.MemberRuns = r.state.MemberRuns
	right.State.SafePointVersion, right.Holds = r.state.SafePointVersion, r.holds.SelectSpan(created.Span())
	batch.PutState(right.State)
	batch.AddHolds(created.ID(), right.Holds)
	for _, fence := range right.Fences {
		batch.PutFence(created.ID(), fence)
	}
	batch.SplitShard(r.state.Shard.ID(), created, hlc.Timestamp(r.state.Stamp))
	r.host.CreateReplica(right)
	r.state.SplitOffShardId = created.ShardId
	r.load.reset()
}

// listFences returns the fences of the tenants that overlap span, in tenant order.
func (r *Replica) listFences(span keyspace.Span) []*wire.Fence {
	var fences []*wire.Fence
	for tenant, fence := range r.fences {
		if span.Overlaps(keyspace.TenantSpan(tenant)) {
			fences = append(fences, fence)
		}
	}
	slices.SortFunc(fences, func(a, b *wire.Fence) int { return cmp.Compare(a.TenantId, b.TenantId) })
	return fences
}

// absorb takes the higher watermark, the fences of both shards, and the holds that the right shard got by its freeze.
func (r *Replica) absorb(leftSpan keyspace.Span, right *wire.ShardState, rightFences []*wire.Fence, rightHolds mvcc.Holds) {
	lowerWatermark, previousHolds := min(r.state.Watermark, right.Watermark), mvcc.MakeHolds(slices.Concat(r.holds, rightHolds))
	r.replaceHolds(rightHolds, leftSpan)
	r.state.SafePointVersion = max(r.state.SafePointVersion, right.SafePointVersion)
	r.state.Watermark = max(r.state.Watermark, right.Watermark)
	r.view.watermark.Store(r.state.Watermark)
	// One tenant can have keys on both sides of the boundary, and so two fences.
	boundary := right.Shard.Span().Start
	var shared []*wire.Fence
	isShared := func(tenant keyspace.TenantID) bool { return tenant == boundary.Tenant() && len(boundary.UserKey()) > 0 }
	if fence := r.fences[boundary.Tenant()]; fence != nil && isShared(boundary.Tenant()) {
		shared = append(shared, fence)
	}
	for _, fence := range rightFences {
		if isShared(keyspace.TenantID(fence.TenantId)) {
			shared = append(shared, fence)
		} else {
			r.putFence(fence)
		}
	}
	// A fence must be above all of its tenant's writes in the shard. An unfenced side took writes up to the stamp.
	if len(shared) > 0 {
		fence := &wire.Fence{TenantId: shared[0].TenantId, Timestamp: r.state.Stamp}
		if len(shared) == 2 {
			fence.Timestamp, fence.DeletedAt = max(shared[0].Timestamp, shared[1].Timestamp), max(shared[0].DeletedAt, shared[1].DeletedAt)
			fence.CreatedAt = max(shared[0].CreatedAt, shared[1].CreatedAt)
		}
		r.applyFence(fence)
	}
	r.purgeTenants(lowerWatermark, previousHolds)
}
