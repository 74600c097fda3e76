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
	request := call.Request
	p.addResult(call, &wire.Response{Timestamp: uint64(timestamp), VersionTimestamp: r.findRollbackFence(request.TenantId, p), Route: r.makeRoute()})
	p.command.RollbackFences = append(p.command.RollbackFences, &wire.RollbackFence{TenantId: request.TenantId, Timestamp: request.Since})
}

// findRollbackFence returns the highest of the applied fences of tenantID, the pending ones and those of the open proposal p, or 0.
func (r *Replica) findRollbackFence(tenantID uint64, p *proposal) (highest uint64) {
	fences := slices.Concat(r.state.RollbackFences, p.command.RollbackFences)
	for _, pending := range r.leader.proposals {
		fences = append(fences, pending.command.RollbackFences...)
	}
	for _, fence := range fences {
		if fence.TenantId == tenantID {
			highest = max(highest, fence.Timestamp)
		}
	}
	return highest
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
