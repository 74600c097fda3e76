package shard

// A shard permits reads at or above its watermark, and below it at exactly the timestamps of its holds. Both come from
// one version of the catalog's safe point, in one entry. What the catalog permits only shrinks from one version to the
// next (G1), so any version is safe to apply, provided that it is not older than the one that the shard applied last.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

func (l *leadership) hasPendingWatermark() bool {
	// safeguard: fix-busy-merge
	return slices.ContainsFunc(l.proposals, func(p *proposal) bool { return p.command.Watermark != 0 })
}

// planHoldChange returns the change after which the shard has the holds of span that are below watermark.
// It returns nil if the host's safe point is older than minVersion. No other change may be pending.
func (d *shardData) planHoldChange(span keyspace.Span, watermark hlc.Timestamp, minVersion uint64) *wire.HoldChange {
	holds, version := d.host.ListHolds(span)
	// safeguard: G2-hold-version
	if version < minVersion {
		return nil
	}
	holds = holds.Filter(func(hold mvcc.Hold) bool { return hold.Timestamp < watermark })
	return &wire.HoldChange{SafePointVersion: version, Added: holds.Subtract(d.holds).Encode(), Released: d.holds.Subtract(holds).Encode()}
}

// applyHoldChange precedes the watermark of the same entry.
func (d *shardData) applyHoldChange(change *wire.HoldChange) {
	if change == nil {
		return
	}
	d.state.SafePointVersion = change.SafePointVersion
	if len(change.Added)+len(change.Released) > 0 {
		d.replaceHolds(mvcc.MakeHolds(append(d.holds.Subtract(mvcc.DecodeHolds(change.Released)), mvcc.DecodeHolds(change.Added)...)), d.view.Span)
	}
}

// canTakeHold reports whether a shard with span, watermark and holds has every version that hold sees there.
func canTakeHold(hold mvcc.Hold, span keyspace.Span, watermark hlc.Timestamp, holds mvcc.Holds) bool {
	return hold.Timestamp >= watermark || holds.Covers(hold.Tenant, hold.Timestamp) || !hold.Span().Overlaps(span)
}

// wouldMergeDropHold reports whether this shard or left cannot take a hold of their merged span, as after a rebuild (S8).
func (r *descriptorChanger) wouldMergeDropHold(left *Status, span keyspace.Span) bool {
	holds, _ := r.host.ListHolds(span)
	return slices.ContainsFunc(holds, func(hold mvcc.Hold) bool {
		return !canTakeHold(hold, left.Descriptor.Span(), left.Watermark, *left.Holds) || !canTakeHold(hold, r.view.Span, hlc.Timestamp(r.state.Watermark), r.holds)
	})
}

// replaceHolds precedes a rise of the watermark. span is the one that the present watermark and holds apply to.
// A hold that they do not permit is dropped, because its versions may be gone. That happens after a rebuild (S8).
func (d *shardData) replaceHolds(holds mvcc.Holds, span keyspace.Span) {
	batch, shard, watermark := d.host.Batch(), d.state.Shard.ID(), hlc.Timestamp(d.state.Watermark)
	holds = holds.Filter(func(hold mvcc.Hold) bool { return canTakeHold(hold, span, watermark, d.holds) })
	batch.AddHolds(shard, holds.Subtract(d.holds))
	batch.ReleaseHolds(shard, d.holds.Subtract(holds))
	d.holds = holds
	d.view.holds.Store(&holds)
}

// isPurgeable reports whether neither watermark nor holds permit a read of fence's tenant before its deletion (N4).
func isPurgeable(fence *wire.Fence, watermark uint64, holds mvcc.Holds) bool {
	// safeguard: N4-purge-respects-holds
	return isDeletedAt(fence, watermark) && (len(holds) == 0 || !isTenantHeld(fence, holds))
}

// hasEmptyLifetime reports whether fence's ID was reserved and never became a tenant, so that no timestamp shows its data.
func hasEmptyLifetime(fence *wire.Fence) bool {
	return fence.DeletedAt != 0 && fence.CreatedAt == fence.DeletedAt
}

func isDeletedAt(fence *wire.Fence, timestamp uint64) bool {
	return fence.DeletedAt != 0 && fence.DeletedAt <= timestamp
}

// isTenantHeld reports whether one of holds is within the lifetime of fence's tenant.
func isTenantHeld(fence *wire.Fence, holds mvcc.Holds) bool {
	return slices.ContainsFunc(holds.SelectSpan(keyspace.TenantSpan(keyspace.TenantID(fence.TenantId))), func(hold mvcc.Hold) bool {
		return fence.CreatedAt <= uint64(hold.Timestamp) && uint64(hold.Timestamp) < fence.DeletedAt
	})
}

// updateHeldFences follows each change of the watermark, of the holds, or of a fence below the watermark.
func (d *shardData) updateHeldFences() {
	var held []*wire.Fence
	if len(d.holds) > 0 {
		held = slices.DeleteFunc(d.listFences(d.view.Span), func(fence *wire.Fence) bool {
			return !isDeletedAt(fence, d.state.Watermark) || !isTenantHeld(fence, d.holds)
		})
	}
	if d.heldFences == nil || !slices.Equal(*d.heldFences, held) {
		d.heldFences = new(slices.Clone(held))
	}
}

// ListRevisits returns the sweeps that have become due since previous, an earlier status with the same View, or nil.
func (s *Status) ListRevisits(previous *Status) (revisits []*mvcc.Revisit) {
	var ended mvcc.Holds
	var visited []*wire.Fence
	if previous != nil {
		if previous.Holds == s.Holds && previous.heldFences == s.heldFences {
			return nil
		}
		ended, visited = previous.Holds.Subtract(*s.Holds), *previous.heldFences
	}
	for _, fence := range *s.heldFences {
		if _, isVisited := slices.BinarySearchFunc(visited, fence, compareFences); !isVisited || isTenantHeld(fence, ended) {
			revisits = append(revisits, mvcc.NewTenantRevisit(keyspace.TenantID(fence.TenantId), hlc.Timestamp(fence.DeletedAt)))
		}
	}
	return revisits
}

// isHeld reports whether holds cover each timestamp of the read that is below watermark. A checksum reads every tenant, and is never held.
func (read Read) isHeld(watermark hlc.Timestamp, holds mvcc.Holds) bool {
	isPermitted := func(timestamp hlc.Timestamp) bool {
		return timestamp >= watermark || holds.Covers(read.Call.tenant(), timestamp)
	}
	// safeguard: G4-both-timestamps-held
	return read.acceptsHolds() && isPermitted(read.Timestamp) && isPermitted(hlc.Timestamp(read.getOldestTimestamp()))
}

// isRefused reports whether the replica may have removed a version that the read needs (G4). Any task may call it.
func (read Read) isRefused() bool {
	if read.Call.Request.Operation == wire.Operation_OPERATION_CHECKSUM && uint64(read.Timestamp) < read.view.checksumFloor.Load() {
		return true
	}
	if request := read.Call.Request; request.RequiresVersionAt && request.Operation == wire.Operation_OPERATION_GET {
		return false
	}
	watermark := read.view.watermark.Load()
	return read.getOldestTimestamp() < watermark && !read.isHeld(hlc.Timestamp(watermark), read.view.getHolds())
}

// isPermittedEverywhere reports whether the host knows that no replica of the shard refuses read (T10).
// Only the tenant's own snapshots count, because the shard may have split from the other tenants.
func (d *shardData) isPermittedEverywhere(read Read) bool {
	// safeguard: G2-follower-bound-by-tenant
	bound, holds := d.host.GetWatermarkBound(keyspace.TenantSpan(read.Call.tenant()))
	// safeguard: G2-follower-hold
	return hlc.Timestamp(read.getOldestTimestamp()) >= bound || read.isHeld(bound, holds)
}

// acceptsHolds is false if the read needs versions that a hold does not keep: those of other tenants, every tombstone, or every version.
func (read Read) acceptsHolds() bool {
	request := read.Call.Request
	// safeguard: W2-no-hold
	return request.Operation != wire.Operation_OPERATION_CHECKSUM && request.Operation != wire.Operation_OPERATION_POLL && !request.WithAllDeletes
}
