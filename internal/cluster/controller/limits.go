package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// limitTable is the controller's copy of the settings, and the demands for the tenants that they limit.
type limitTable struct {
	mutex    sync.Mutex
	settings *wire.Settings
	// demands has a key for each of settings.Limits.
	demands map[uint64][]nodeDemand
	// storedBytes is the last result of sumStoredBytes, or nil before the first. fullTenants follows from it and settings.
	storedBytes map[uint64]uint64
	fullTenants *wire.FullTenants
	// inheritedQuotas has the quota of stored bytes that each tenant had in the first settings, until it is measured in all of its shards.
	inheritedQuotas map[uint64]uint64
	// isGuarded is set once clusterversion.Guarded is active.
	isGuarded bool
	allowance quotaAllowance
}

type nodeDemand struct {
	node       uint64
	rates      *wire.TenantRate
	reportedAt time.Time
}

// observeSettings keeps the newer of settings and its own, and returns that.
func (l *limitTable) observeSettings(settings *wire.Settings) *wire.Settings {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if settings.GetVersion() > l.settings.GetVersion() {
		if l.settings == nil {
			l.inheritedQuotas = map[uint64]uint64{}
			for _, limit := range settings.Limits {
				l.inheritedQuotas[limit.TenantId] = limit.StoredBytes
			}
		}
		demands := make(map[uint64][]nodeDemand, len(settings.Limits))
		for _, limit := range settings.Limits {
			demands[limit.TenantId] = l.demands[limit.TenantId]
		}
		l.settings, l.demands = settings, demands
		l.updateFullTenants()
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
	response.FullTenants = l.fullTenants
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
			others.Rate, others.WriteRate = others.Rate+demand.rates.Rate, others.WriteRate+demand.rates.WriteRate
		}
		response.OtherDemands = append(response.OtherDemands, others)
		l.demands[reported.TenantId] = append(demands, nodeDemand{node: report.Node.Id, rates: reported, reportedAt: now})
	}
}

// sumDemands returns the requests a second of each limited tenant, the refused ones included.
func (l *limitTable) sumDemands(now time.Time) map[uint64]float32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rates := map[uint64]float32{}
	for tenant, demands := range l.demands {
		for _, demand := range demands {
			if now.Sub(demand.reportedAt) <= reporting.MaxInterval {
				rates[tenant] += float32(demand.rates.Rate)
			}
		}
	}
	return rates
}
