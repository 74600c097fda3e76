package shard

// A task of a rollback can outlive its job, and any request can be delayed. A rollback fence ends both in the log (I1).
// It is dropped at the watermark, which refuses the same writes.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// evaluateRollbackFence takes the fence's timestamp from the request, so a delayed attempt cannot reach a later rollback.
func (r *Replica) evaluateRollbackFence(call *Call, p *proposal, timestamp hlc.Timestamp) {
	p.command.RollbackFences = append(p.command.RollbackFences, &wire.RollbackFence{TenantId: call.Request.TenantId, Timestamp: call.Request.Since})
	p.addResult(call, &wire.Response{Timestamp: uint64(timestamp), Route: r.makeRoute()})
}

// isRollbackFenced checks request against the applied fences, the pending ones, and those of the open proposal p.
func (r *Replica) isRollbackFenced(request *wire.Request, p *proposal) bool {
	refuses := func(fence *wire.RollbackFence) bool {
		return fence.TenantId == request.TenantId && request.FirstAttempt < fence.Timestamp
	}
	hasFence := func(pending *proposal) bool { return slices.ContainsFunc(pending.command.RollbackFences, refuses) }
	return slices.ContainsFunc(r.state.RollbackFences, refuses) || hasFence(p) || slices.ContainsFunc(r.leader.proposals, hasFence)
}

// applyRollbackFences keeps each tenant's highest fence. It replaces the slice, which the halves of a split share.
func (d *shardData) applyRollbackFences(added []*wire.RollbackFence) {
	if len(d.state.RollbackFences)+len(added) == 0 {
		return
	}
	var kept []*wire.RollbackFence
	for _, fence := range slices.Concat(d.state.RollbackFences, added) {
		switch index := slices.IndexFunc(kept, func(other *wire.RollbackFence) bool { return other.TenantId == fence.TenantId }); {
		case fence.Timestamp <= d.state.Watermark:
		case index < 0:
			kept = append(kept, fence)
		case fence.Timestamp > kept[index].Timestamp:
			kept[index] = fence
		}
	}
	d.state.RollbackFences = kept
}
