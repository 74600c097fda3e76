package controller

// A tenant's rate limit is divided among the nodes by demand: the rate of its requests that arrive at
// a node, admitted or not. Each node reports its demand and learns the sum of the others'. Placement
// plays no part, so skewed keys, splits and follower reads need no special case.

import (
	"maps"
	"math"
	"slices"
	"sync"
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

// limitTable is the controller's copy of the settings, and the demands for the tenants that they limit.
type limitTable struct {
	mutex    sync.Mutex
	settings *wire.Settings
	// demands has a key for each of settings.Limits.
	demands map[uint64][]nodeDemand
}

type nodeDemand struct {
	node       uint64
	rate       float64
	reportedAt time.Time
}

// observeSettings keeps the newer of settings and its own, and returns that.
func (l *limitTable) observeSettings(settings *wire.Settings) *wire.Settings {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if settings.GetVersion() > l.settings.GetVersion() {
		demands := make(map[uint64][]nodeDemand, len(settings.Limits))
		for _, limit := range settings.Limits {
			demands[limit.TenantId] = l.demands[limit.TenantId]
		}
		l.settings, l.demands = settings, demands
	}
	return l.settings
}

func (l *limitTable) getSettings() *wire.Settings { return l.observeSettings(nil) }

// answerReport records the demands in report, and adds newer settings and the other nodes' demands to response.
func (l *limitTable) answerReport(report *wire.NodeReport, response *wire.ReportResponse, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.settings.GetVersion() > report.SettingsVersion {
		response.Settings = l.settings
	}
	timeout := computeNodeTimeout(time.Duration(response.IntervalMs) * time.Millisecond)
	for _, reported := range report.Demands {
		demands, isLimited := l.demands[reported.TenantId]
		if !isLimited {
			continue
		}
		demands = slices.DeleteFunc(demands, func(demand nodeDemand) bool {
			return demand.node == report.Node.Id || now.Sub(demand.reportedAt) >= timeout
		})
		others := &wire.TenantRate{TenantId: reported.TenantId}
		for _, demand := range demands {
			others.Rate += demand.rate
		}
		response.OtherDemands = append(response.OtherDemands, others)
		l.demands[reported.TenantId] = append(demands, nodeDemand{node: report.Node.Id, rate: reported.Rate, reportedAt: now})
	}
}

// Admission is the part of store.Store that enforces rate limits.
type Admission interface {
	SetTenantLimits(map[keyspace.TenantID]float64)
	TakeTenantCounts() map[keyspace.TenantID]uint64
}

// limiter maintains one node's shares. It is used only by the agent's task.
type limiter struct {
	admission Admission
	settings  *wire.Settings
	// demands holds only rates of at least minDemand.
	demands    map[keyspace.TenantID]float64
	measuredAt time.Time
	// shares is what admission has.
	shares map[keyspace.TenantID]float64
}

func (l *limiter) addDemands(report *wire.NodeReport, now time.Time) {
	report.SettingsVersion = l.settings.GetVersion()
	elapsed := max(now.Sub(l.measuredAt), time.Millisecond)
	if l.measuredAt = now; len(l.settings.GetLimits()) == 0 {
		return
	}
	weight := 1 - math.Exp(-float64(elapsed)/float64(demandTimeConstant))
	counts, demands := l.admission.TakeTenantCounts(), map[keyspace.TenantID]float64{}
	for _, limit := range l.settings.Limits {
		tenant := keyspace.TenantID(limit.TenantId)
		if demand := weight*float64(counts[tenant])/elapsed.Seconds() + (1-weight)*l.demands[tenant]; demand >= minDemand {
			demands[tenant] = demand
			report.Demands = append(report.Demands, &wire.TenantRate{TenantId: limit.TenantId, Rate: demand})
		}
	}
	l.demands = demands
}

// applyResponse gives a tenant without recent demand on this node its whole limit, until the next report.
func (l *limiter) applyResponse(response *wire.ReportResponse) {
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
		l.admission.SetTenantLimits(shares)
	}
}
