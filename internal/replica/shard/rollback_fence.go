package shard

// A task of a rollback can outlive its job, and any request can be delayed. A rollback fence ends both in the log (I1).
// It is dropped at the watermark, which refuses the same writes.

import (
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// evaluateRollbackFence takes the fence's timestamp from the request, so a delayed attempt cannot reach a later rollback.
func (r *Replica) evaluateRollbackFence(call *Call, p *proposal, timestamp hlc.Timestamp) {
	request := call.Request
	response := &wire.Response{Timestamp: uint64(timestamp), Route: r.makeRoute()}
	for _, fence := range r.listRollbackFences(request.TenantId, p) {
		if fence.RollbackId != request.RollbackId {
			response.VersionTimestamp = max(response.VersionTimestamp, fence.Timestamp)
		}
	}
	p.addResult(call, response)
	p.command.RollbackFences = append(p.command.RollbackFences, &wire.RollbackFence{TenantId: request.TenantId, Timestamp: request.Since, RollbackId: request.RollbackId})
}

// listRollbackFences returns the applied fences of tenantID, the pending ones and those of the open proposal p.
func (r *Replica) listRollbackFences(tenantID uint64, p *proposal) []*wire.RollbackFence {
	fences := slices.Concat(r.state.RollbackFences, p.command.RollbackFences)
	for _, pending := range r.leader.proposals {
		fences = append(fences, pending.command.RollbackFences...)
	}
	return slices.DeleteFunc(fences, func(fence *wire.RollbackFence) bool { return fence.TenantId != tenantID })
}

// findRollbackFence returns the highest timestamp of listRollbackFences, or 0.
func (r *Replica) findRollbackFence(tenantID uint64, p *proposal) (highest uint64) {
	for _, fence := range r.listRollbackFences(tenantID, p) {
		highest = max(highest, fence.Timestamp)
	}
	return highest
}

// applyRollbackFences keeps the highest fences of two rollbacks for each tenant, so that every rollback finds the highest of the others.
// It replaces the slice, which the halves of a split share.
func (d *shardData) applyRollbackFences(added []*wire.RollbackFence) {
	isPassed := func(fence *wire.RollbackFence) bool { return fence.Timestamp <= d.state.Watermark }
	if len(added) == 0 && !slices.ContainsFunc(d.state.RollbackFences, isPassed) {
		return
	}
	fences := slices.DeleteFunc(slices.Concat(d.state.RollbackFences, added), isPassed)
	slices.SortStableFunc(fences, func(a, b *wire.RollbackFence) int { return cmp.Compare(b.Timestamp, a.Timestamp) })
	keptIDs := map[uint64][]uint64{}
	var kept []*wire.RollbackFence
	for _, fence := range fences {
		if ids := keptIDs[fence.TenantId]; len(ids) < 2 && !slices.Contains(ids, fence.RollbackId) {
			kept, keptIDs[fence.TenantId] = append(kept, fence), append(ids, fence.RollbackId)
		}
	}
	d.state.RollbackFences = kept
}
