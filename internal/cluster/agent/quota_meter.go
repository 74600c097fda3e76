package agent

// A tenant's stored bytes are the sum of its parts, one in each of its shards. An estimate follows a part's growth cheaply, but
// includes garbage until a compaction, which may never come. So each part is also checked by a visit of its entries, at a bounded rate.

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRoundQuotaEstimates is the number of parts, those of the fastest writers, that are estimated in each MeasureInterval.
	maxRoundQuotaEstimates = 32
	// A part is reviewed at most this often: the first while its tenant is full or writes to this node, and the second otherwise.
	activeReviewInterval, idleReviewInterval = 5 * time.Second, time.Minute
	// Reviews take roundReviewTime of each MeasureInterval on average, and each counts as at least minReviewTime.
	roundReviewTime, minReviewTime = 50 * time.Millisecond, time.Millisecond
)

// quotaTenant is a tenant with a quota of stored bytes.
type quotaTenant struct {
	id keyspace.TenantID
	// writeRate is what it has recently sent to this node, in bytes a second.
	writeRate float64
	isFull    bool
}

// quotaPart is a tenant's span within one shard, during one term.
type quotaPart struct {
	tenant quotaTenant
	span   keyspace.Span
	// reviewedAt is the zero time before the first review, which is also a check.
	reviewedAt time.Time
	// checkedBytes is the result of the last check, and checkedEstimate the estimate at that time.
	checkedBytes, checkedEstimate uint64
	// writtenBytes is what the tenant has sent to this node since then. An estimate covers only some of the unflushed entries.
	writtenBytes uint64
	// excessBytes is the part of estimatedBytes that the entries did not account for. excessBytes <= estimatedBytes.
	estimatedBytes, excessBytes uint64
	// reported is nil before the first check. It is replaced, never modified.
	reported *wire.TenantRate
}

func (p *quotaPart) getReviewTime() time.Time {
	if p.tenant.writeRate > 0 || p.tenant.isFull {
		return p.reviewedAt.Add(activeReviewInterval)
	}
	return p.reviewedAt.Add(idleReviewInterval)
}

// updateEstimate subtracts a decrease from excessBytes first, so that an outdated check hides no growth. The engine reports errors to its own OnFatal.
func (p *quotaPart) updateEstimate(engine Engine) {
	if estimate, err := engine.EstimateSize(p.span); err == nil {
		p.excessBytes -= min(p.excessBytes, p.estimatedBytes-min(p.estimatedBytes, estimate))
		p.estimatedBytes = estimate
	}
}

// reviewSize updates the estimate, and checks it once the part may have changed by a fraction of its size, or while the tenant is refused.
func (p *quotaPart) reviewSize(engine Engine, now time.Time) {
	p.updateEstimate(engine)
	change := max(p.estimatedBytes, p.checkedEstimate) - min(p.estimatedBytes, p.checkedEstimate)
	if p.reviewedAt.IsZero() || p.tenant.isFull || max(change, p.writtenBytes) > p.checkedBytes/recheckDivisor {
		p.checkedBytes, _, _ = engine.MeasureSize(p.span, math.MaxInt)
		p.checkedEstimate, p.writtenBytes, p.excessBytes = p.estimatedBytes, 0, p.estimatedBytes-min(p.estimatedBytes, p.checkedBytes)
	}
	p.reviewedAt = now
}

// getReport returns nil before the first check, and the previous result while the size is the same.
func (p *quotaPart) getReport() *wire.TenantRate {
	if sizeBytes := max(p.checkedBytes, p.estimatedBytes-p.excessBytes); !p.reviewedAt.IsZero() && (p.reported == nil || p.reported.StoredBytes != sizeBytes) {
		p.reported = &wire.TenantRate{TenantId: uint64(p.tenant.id), StoredBytes: sizeBytes}
	}
	return p.reported
}

// quotaPartKey identifies a quotaPart. A split or a merge changes endKey.
type quotaPartKey struct {
	shard  keyspace.ShardID
	term   uint64
	endKey string
	tenant keyspace.TenantID
}

// quotaMeter measures the tenants with a quota of stored bytes in the shards that a node serves. Only the meter's task uses it, except for setTenants.
type quotaMeter struct {
	tenants atomic.Pointer[[]quotaTenant]
	parts   map[quotaPartKey]*quotaPart
	// spentTime is what the reviews have taken beyond the allowance of the earlier rounds.
	spentTime time.Duration
}

func (m *quotaMeter) setTenants(tenants []quotaTenant) { m.tenants.Store(&tenants) }

// listParts replaces m.parts by the current ones, and returns them with their keys, in key order within each shard.
func (m *quotaMeter) listParts(served []store.ReplicaStatus) (keys []quotaPartKey, parts []*quotaPart) {
	var all []quotaPart
	for _, tenant := range *cmp.Or(m.tenants.Load(), new([]quotaTenant)) {
		all = append(all, quotaPart{tenant: tenant, span: keyspace.TenantSpan(tenant.id)})
	}
	slices.SortFunc(all, func(a, b quotaPart) int { return bytes.Compare(a.span.Start, b.span.Start) })
	previous := m.parts
	m.parts = make(map[quotaPartKey]*quotaPart, len(previous))
	for _, replica := range served {
		shard := replica.Route.Shard
		first, _ := slices.BinarySearchFunc(all, shard.StartKey, func(whole quotaPart, start []byte) int {
			if len(whole.span.End) > 0 && bytes.Compare(whole.span.End, start) <= 0 {
				return -1
			}
			return 1
		})
		for _, whole := range all[first:] {
			span := whole.span.Intersect(shard.Span())
			if span.IsEmpty() {
				break
			}
			key := quotaPartKey{shard.ID(), replica.Route.Term, string(shard.EndKey), whole.tenant.id}
			part := cmp.Or(previous[key], &quotaPart{span: span})
			part.tenant, m.parts[key] = whole.tenant, part
			keys, parts = append(keys, key), append(parts, part)
		}
	}
	return keys, parts
}

// measureParts does one round, and returns wire.ShardLoad.StoredSizes of each shard.
func (m *quotaMeter) measureParts(config *Config, served []store.ReplicaStatus, now time.Time) map[keyspace.ShardID][]*wire.TenantRate {
	keys, parts := m.listParts(served)
	sorted := slices.SortedStableFunc(slices.Values(parts), func(a, b *quotaPart) int { return cmp.Compare(b.tenant.writeRate, a.tenant.writeRate) })
	for index, part := range sorted {
		part.writtenBytes += uint64(part.tenant.writeRate * MeasureInterval.Seconds())
		if index < maxRoundQuotaEstimates && part.tenant.writeRate > 0 {
			part.updateEstimate(config.Engine)
		}
	}
	slices.SortStableFunc(sorted, func(a, b *quotaPart) int { return a.getReviewTime().Compare(b.getReviewTime()) })
	m.spentTime = max(m.spentTime-roundReviewTime, 0)
	for _, part := range sorted {
		if m.spentTime >= roundReviewTime || part.getReviewTime().After(now) {
			break
		}
		startedAt := config.Runtime.Now()
		part.reviewSize(config.Engine, now)
		m.spentTime += max(config.Runtime.Now().Sub(startedAt), minReviewTime)
	}
	sizes := map[keyspace.ShardID][]*wire.TenantRate{}
	for index, part := range parts {
		if size := part.getReport(); size != nil {
			sizes[keys[index].shard] = append(sizes[keys[index].shard], size)
		}
	}
	return sizes
}
