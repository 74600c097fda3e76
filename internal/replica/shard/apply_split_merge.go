package shard

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// applySplitMerge takes a step that shares no memory with its entry.
func (r *Replica) applySplitMerge(step *wire.SplitMerge) {
	batch, appliedTimestamp := r.host.Batch(), hlc.Timestamp(r.state.AppliedTimestamp)
	previous := r.view
	r.state.Shard, r.state.Merge = step.Shard, step.Merge
	r.view = newView(r.state, r.holds)
	r.view.checksumFloor.Store(previous.checksumFloor.Load())
	// Reads and sweeps in progress are dropped unless the step changes neither the span nor its owner (G4).
	if step.Created != nil || step.Absorbed != nil || previous.IsFrozen != r.view.IsFrozen {
		previous.invalidate()
	} else {
		r.view = previous
	}
	r.merge = mergeProgress{}
	r.recordGarbage(r.state.AppliedTimestamp)
	switch {
	case step.Created != nil:
		r.applySplit(step.Created)
		r.load.reset()
	case step.Absorbed != nil:
		r.absorb(previous.Span, step.Absorbed, step.AbsorbedFences, mvcc.DecodeHolds(step.AbsorbedHolds))
		batch.AdoptSpan(r.state.Shard.ID(), appliedTimestamp)
		r.state.MemberRuns = consensus.MergeMemberRuns(r.state.Shard, r.state.MemberRuns, step.Absorbed.MemberRuns)
		r.Member.ObserveMerge()
		r.host.AbsorbReplica(step.Absorbed.Shard)
	}
	r.applyGroupSizes(step.Absorbed.GetLargeGroups())
	if l := r.leader; l != nil {
		// Another shard may take the primary key, and then call its attempts aborted.
		// safeguard: X5-split-ends-attempts
		l.attempts = attemptTable{}
		if step.Created != nil {
			r.loadRecords()
		}
		l.ScheduleSync()
		// safeguard: S2-merge-resets-cache
		l.evaluator.cacheOwner = r.host.Cache().newOwner()
		l.groups = groupLimiter{}
		// safeguard: E3-merge-resets-schedule
		l.closeExpirer()
		// safeguard: S2-merge-carries-retries
		l.evaluator.retryHighWater = l.HighWater // The absorbed shard may have taken retries.
		// safeguard: A4-merge-ends-import
		l.evaluator.lastWriter.recordWrite(0, l.HighWater)
	}
}

// applySplit creates the right half, which inherits the applied timestamp, the watermark, and the fences, holds and transaction records of its span (S1).
func (d *shardData) applySplit(created *wire.Descriptor) {
	batch := d.host.Batch()
	// safeguard: S1-split-carries-fences
	right := mvcc.StoredShard{State: consensus.NewState(created), Fences: d.listFences(created.Span())}
	// safeguard: S1-split-carries-high-water, S1-split-carries-watermark
	right.State.AppliedTimestamp, right.State.Watermark = d.state.AppliedTimestamp, d.state.Watermark
	right.State.MemberRuns, right.State.LargeGroups = d.state.MemberRuns, selectGroupSizes(d.state.LargeGroups, created.Span())
	// safeguard: S1-split-carries-holds
	right.State.SafePointVersion, right.Holds = d.state.SafePointVersion, d.holds.SelectSpan(created.Span())
	// safeguard: E3-split-carries-flag
	right.State.HasExpiries = d.state.HasExpiries
	// safeguard: I1-split-carries-fences
	right.State.RollbackFences = d.state.RollbackFences
	// safeguard: T11-split-carries-fences
	right.State.RepeatFences = d.state.RepeatFences
	right.State.IsWatermarkEarly = d.state.IsWatermarkEarly
	right.Lineages = d.makeSplitLineages()
	batch.PutLineages(created.ID(), right.Lineages)
	// safeguard: X6-split-divides-records
	right.TransactionRecords = wire.SelectRecords(d.listRecords(), created.Span())
	for _, record := range right.TransactionRecords {
		batch.PutTransactionRecord(created.ID(), record)
	}
	d.divideRecords()
	batch.PutState(right.State)
	// safeguard: S1-split-stores-holds
	batch.AddHolds(created.ID(), right.Holds)
	for _, fence := range right.Fences {
		batch.PutFence(created.ID(), fence)
	}
	batch.AdoptSpan(created.ID(), hlc.Timestamp(d.state.AppliedTimestamp))
	d.host.CreateReplica(right)
	d.state.SplitOffShardId = created.ShardId
}

// absorb takes the higher watermark, the fences of both shards, and the holds that the right shard got by its freeze.
func (d *shardData) absorb(leftSpan keyspace.Span, right *wire.ShardState, rightFences []*wire.Fence, rightHolds mvcc.Holds) {
	lowerWatermark, previousHolds := min(d.state.Watermark, right.Watermark), mvcc.MakeHolds(slices.Concat(d.holds, rightHolds))
	d.replaceHolds(rightHolds, leftSpan)
	d.state.SafePointVersion = max(d.state.SafePointVersion, right.SafePointVersion)
	// safeguard: E3-merge-carries-flag
	d.state.HasExpiries = d.state.HasExpiries || right.HasExpiries
	// safeguard: I1-merge-carries-fences
	d.applyRollbackFences(right.RollbackFences)
	// safeguard: T11-merge-carries-fences
	d.state.RepeatFences = mergeRepeatFences(d.state.Watermark, d.state.RepeatFences, right.RepeatFences)
	// Unequal watermarks merge only once the safe point has passed both.
	d.state.IsWatermarkEarly = d.state.IsWatermarkEarly && right.IsWatermarkEarly
	// safeguard: S2-merge-carries-watermark
	d.state.Watermark = max(d.state.Watermark, right.Watermark)
	d.view.watermark.Store(d.state.Watermark)
	// One tenant can have keys on both sides of the boundary, and so two fences.
	boundary := right.Shard.Span().Start
	var shared []*wire.Fence
	isShared := func(tenant keyspace.TenantID) bool { return tenant == boundary.Tenant() && len(boundary.UserKey()) > 0 }
	if fence := d.fences[boundary.Tenant()]; fence != nil && isShared(boundary.Tenant()) {
		shared = append(shared, fence)
	}
	for _, fence := range rightFences {
		if isShared(keyspace.TenantID(fence.TenantId)) {
			shared = append(shared, fence)
		} else {
			// safeguard: S2-merge-carries-fences
			d.putFence(fence)
		}
	}
	// A fence must be above all of its tenant's writes in the shard. An unfenced side took writes up to the applied timestamp.
	if len(shared) > 0 {
		// safeguard: S2-one-sided-fence
		fence := &wire.Fence{TenantId: shared[0].TenantId, Timestamp: d.state.AppliedTimestamp}
		if len(shared) == 2 {
			fence.Timestamp, fence.DeletedAt = max(shared[0].Timestamp, shared[1].Timestamp), max(shared[0].DeletedAt, shared[1].DeletedAt)
			fence.CreatedAt = max(shared[0].CreatedAt, shared[1].CreatedAt)
		}
		d.applyFence(fence)
	}
	d.purgeTenants(lowerWatermark, previousHolds)
}
