package agent

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// demandTimeConstant is that of the exponential average of a demand.
	demandTimeConstant = time.Second
	// minDemand is the rate below which a node stops reporting a tenant.
	minDemand = 0.01
)

// computeShare returns a node's part of limit: what the others leave or, if that is more, its proportional part.
func computeShare(limit, ownDemand, otherDemand float64) float64 {
	if ownDemand == 0 {
		return limit
	}
	return max(limit-otherDemand, limit*ownDemand/(ownDemand+otherDemand))
}

// Admission is the part of store.Store that enforces rate limits and quotas.
type Admission interface {
	SetTenantLimits(map[keyspace.TenantID]float64)
	TakeTenantCounts() map[keyspace.TenantID]uint64
	SetTenantQuotas(map[keyspace.TenantID]store.Quota)
	TakeWrittenBytes() map[keyspace.TenantID]uint64
	TakeExemptBytes() map[keyspace.TenantID]uint64
}

// Limiter maintains one node's shares. It is used only by the agent's task.
type Limiter struct {
	Admission Admission
	settings  *wire.Settings
	// demands holds only tenants with a rate of at least minDemand. It is replaced, never modified.
	demands    map[keyspace.TenantID]*wire.TenantRate
	measuredAt time.Time
	// exemptRates has the bytes a second that the node stores for a tenant beside its demand.
	exemptRates map[keyspace.TenantID]float64
	// fullTenants is the result of mergeFullTenants. It is replaced, never modified.
	fullTenants *wire.FullTenants
	// shares and quotas are what admission has.
	shares map[keyspace.TenantID]float64
	quotas map[keyspace.TenantID]store.Quota
}

// AddDemands adds the average demand of each limited tenant to report.
func (l *Limiter) AddDemands(report *wire.NodeReport, now time.Time) {
	report.SettingsVersion = l.settings.GetVersion()
	elapsed := max(now.Sub(l.measuredAt), time.Millisecond)
	if l.measuredAt = now; len(l.settings.GetLimits()) == 0 {
		return
	}
	weight := 1 - math.Exp(-float64(elapsed)/float64(demandTimeConstant))
	updateAverage := func(previous float64, count uint64) float64 {
		if average := weight*float64(count)/elapsed.Seconds() + (1-weight)*previous; average >= minDemand {
			return average
		}
		return 0
	}
	counts, writtenBytes, demands := l.Admission.TakeTenantCounts(), l.Admission.TakeWrittenBytes(), map[keyspace.TenantID]*wire.TenantRate{}
	exemptBytes, exemptRates := l.Admission.TakeExemptBytes(), map[keyspace.TenantID]float64{}
	for _, limit := range l.settings.Limits {
		tenant := keyspace.TenantID(limit.TenantId)
		if rate := updateAverage(l.exemptRates[tenant], exemptBytes[tenant]); rate > 0 {
			exemptRates[tenant] = rate
		}
		rate, writeRate := updateAverage(l.demands[tenant].GetRate(), counts[tenant]), updateAverage(l.demands[tenant].GetWriteRate(), writtenBytes[tenant])
		if rate > 0 || writeRate > 0 {
			demands[tenant] = &wire.TenantRate{TenantId: limit.TenantId, Rate: rate, WriteRate: writeRate}
			report.Demands = append(report.Demands, demands[tenant])
		}
	}
	l.demands, l.exemptRates = demands, exemptRates
}

// ApplyResponse gives a tenant without recent demand on this node its whole limit, until the next report.
func (l *Limiter) ApplyResponse(response *wire.ReportResponse) {
	if response.GetSettings().GetVersion() > l.settings.GetVersion() {
		l.settings = response.Settings
	}
	l.fullTenants = mergeFullTenants(l.fullTenants, response.GetFullTenants())
	otherDemands := map[uint64]*wire.TenantRate{}
	for _, others := range response.GetOtherDemands() {
		otherDemands[others.TenantId] = others
	}
	shares, quotas := map[keyspace.TenantID]float64{}, map[keyspace.TenantID]store.Quota{}
	for _, limit := range l.settings.GetLimits() {
		tenant := keyspace.TenantID(limit.TenantId)
		own, others := l.demands[tenant], otherDemands[limit.TenantId]
		if limit.Rate > 0 {
			shares[tenant] = computeShare(limit.Rate, own.GetRate(), others.GetRate())
		}
		if limit.HasQuota() {
			_, isFull := slices.BinarySearch(l.fullTenants.GetTenantIds(), limit.TenantId)
			_, isOverfull := slices.BinarySearch(l.fullTenants.GetOverfullTenantIds(), limit.TenantId)
			quotas[tenant] = store.Quota{
				WriteRate: computeShare(limit.WriteRate, own.GetWriteRate(), others.GetWriteRate()),
				IsFull:    isFull && limit.StoredBytes > 0, IsOverfull: isOverfull && limit.StoredBytes > 0,
			}
		}
	}
	if !maps.Equal(shares, l.shares) {
		l.shares = shares
		l.Admission.SetTenantLimits(shares)
	}
	if !maps.Equal(quotas, l.quotas) {
		l.quotas = quotas
		l.Admission.SetTenantQuotas(quotas)
	}
}

// listStorageQuotas returns the tenants with a quota of stored bytes, in ID order.
func (l *Limiter) listStorageQuotas() (tenants []quotaTenant) {
	for _, limit := range l.settings.GetLimits() {
		if tenant := keyspace.TenantID(limit.TenantId); limit.StoredBytes > 0 {
			tenants = append(tenants, quotaTenant{id: tenant, writeRate: l.demands[tenant].GetWriteRate() + l.exemptRates[tenant], isFull: l.quotas[tenant].IsFull})
		}
	}
	return tenants
}
