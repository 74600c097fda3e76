package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/agent"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// fakeAdmission receives demand requests of tenant 1 between two reports.
type fakeAdmission struct {
	demand uint64
	shares map[keyspace.TenantID]float64
	quotas map[keyspace.TenantID]store.Quota
}

func (a *fakeAdmission) SetTenantLimits(shares map[keyspace.TenantID]float64) { a.shares = shares }

func (a *fakeAdmission) TakeTenantCounts() map[keyspace.TenantID]uint64 {
	return map[keyspace.TenantID]uint64{1: a.demand}
}

func (a *fakeAdmission) SetTenantQuotas(quotas map[keyspace.TenantID]store.Quota) { a.quotas = quotas }

func (a *fakeAdmission) TakeExemptBytes() map[keyspace.TenantID]uint64 { return nil }

// TakeWrittenBytes gives each request 1,000 bytes.
func (a *fakeAdmission) TakeWrittenBytes() map[keyspace.TenantID]uint64 {
	return map[keyspace.TenantID]uint64{1: 1000 * a.demand}
}

func TestSharesFollowDemand(t *testing.T) {
	var table limitTable
	table.observeSettings(&wire.Settings{Version: 1, Limits: []*wire.TenantRate{{TenantId: 1, Rate: 1000, WriteRate: 2e6}}})
	now, nodes, limiters := startTime, make([]fakeAdmission, 3), make([]agent.Limiter, 3)
	// computeAdmitted runs the first len(demands) nodes for 10 seconds, and returns the rate that each then admits.
	computeAdmitted := func(demands ...uint64) (admitted []float64) {
		for range 10 {
			now, admitted = now.Add(time.Second), nil
			for index, demand := range demands {
				nodes[index].demand, limiters[index].Admission = demand, &nodes[index]
				report, response := &wire.NodeReport{Node: &wire.Node{Id: uint64(index + 1)}}, &wire.ReportResponse{}
				limiters[index].AddDemands(report, now)
				table.answerReport(report, response, now)
				limiters[index].ApplyResponse(response)
				admitted = append(admitted, min(float64(demand), nodes[index].shares[1]))
			}
		}
		return admitted
	}
	require.InDeltaSlice(t, []float64{900, 50, 0}, computeAdmitted(900, 50, 0), 0, "skewed load under the limit")
	require.InDeltaSlice(t, []float64{100, 300, 600}, computeAdmitted(500, 1500, 3000), 1)
	require.InEpsilon(t, 2e5, nodes[0].quotas[1].WriteRate, 0.01)
	require.InDeltaSlice(t, []float64{1000}, computeAdmitted(5000), 1, "two nodes are down")

	table.observeSettings(&wire.Settings{Version: 2})
	computeAdmitted(5000)
	require.Empty(t, nodes[0].shares)
	require.Empty(t, nodes[0].quotas)
	require.Empty(t, table.demands)
}
