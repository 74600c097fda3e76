package agent

import (
	"maps"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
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
	return max(limit-otherDemand, limit*ownDemand/(ownDemand+otherDemand))
}

// Admission is the part of store.Store that enforces rate limits.
type Admission interface {
	SetTenantLimits(map[keyspace.TenantID]float64)
	TakeTenantCounts() map[keyspace.TenantID]uint64
}

// Limiter maintains one node's shares. It is used only by the agent's task.
type Limiter struct {
	Admission Admission
	settings  *wire.Settings
	// demands holds only rates of at least minDemand.
	demands    map[keyspace.TenantID]float64
	measuredAt time.Time
	// shares is what admission has.
	shares map[keyspace.TenantID]float64
}

// AddDemands adds the average demand of each limited tenant to report.
func (l *Limiter) AddDemands(report *wire.NodeReport, now time.Time) {
	report.SettingsVersion = l.settings.GetVersion()
	elapsed := max(now.Sub(l.measuredAt), time.Millisecond)
	if l.measuredAt = now; len(l.settings.GetLimits()) == 0 {
		return
	}
	weight := 1 - math.Exp(-float64(elapsed)/float64(demandTimeConstant))
	counts, demands := l.Admission.TakeTenantCounts(), map[keyspace.TenantID]float64{}
	for _, limit := range l.settings.Limits {
		tenant := keyspace.TenantID(limit.TenantId)
		if demand := weight*float64(counts[tenant])/elapsed.Seconds() + (1-weight)*l.demands[tenant]; demand >= minDemand {
			demands[tenant] = demand
			report.Demands = append(report.Demands, &wire.TenantRate{TenantId: limit.TenantId, Rate: demand})
		}
	}
	l.demands = demands
}

// ApplyResponse gives a tenant without recent demand on this node its whole limit, until the next report.
func (l *Limiter) ApplyResponse(response *wire.ReportResponse) {
	if response.GetSettings().GetVersion() > l.settings.GetVersion() {
		l.settings = response.Settings
	}
	shares := make(map[keyspace.TenantID]float64, len(l.settings.GetLimits()))
	for _, limit := range l.settings.GetLimits() {
		shares[keyspace.TenantID(limit.TenantId)] = limit.Rate
	}
	for _, others := range response.GetOtherDemands() {
		if tenant := keyspace.TenantID(others.TenantId); shares[tenant] > 0 && l.demands[tenant] > 0 {
			shares[tenant] = computeShare(shares[tenant], l.demands[tenant], others.Rate)
		}
	}
	if !maps.Equal(shares, l.shares) {
		l.shares = shares
		l.Admission.SetTenantLimits(shares)
	}
}
