package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestTenantRatesUseOnlyNewSamples(t *testing.T) {
	first, second := keyspace.MakeKey(1, nil), keyspace.MakeKey(2, nil)
	samples, loads := []keyspace.Key{first, second, second, second}, tenantLoads{}
	loads.addSamples(samples, 1, store.KeySampleInterval-1, time.Second)
	require.Empty(t, loads)
	loads.addSamples(samples, 0, 2*store.KeySampleInterval, 2*time.Second)
	require.Len(t, loads, 1)
	require.EqualValues(t, store.KeySampleInterval, loads[2].RequestRate)
	loads.addSamples(samples, 0, 400*store.KeySampleInterval, time.Second)
	require.EqualValues(t, 100*store.KeySampleInterval, loads[1].RequestRate)
}

// makeTenantReports returns 9,000 tenants on 600 nodes, each on two. The rate rises with the ID, and the size falls.
func makeTenantReports() [][]*wire.TenantLoad {
	reported := make([][]*wire.TenantLoad, 300)
	for id := uint64(1); id <= 9000; id++ {
		reported[id%300] = append(reported[id%300], &wire.TenantLoad{TenantId: id, RequestRate: float32(id), SizeBytes: 10_000 - id})
	}
	return slices.Repeat(reported, 2)
}

func TestTenantRankingSumsNodesAndDropsIdleTenants(t *testing.T) {
	var ranking tenantRanking
	ranking.recordSample(makeTenantReports())
	require.EqualValues(t, 200, ranking.getRate(100))
	hot, largest := ranking.listHighest()
	require.Len(t, hot, maxListedTenants)
	for index := range hot {
		require.EqualValues(t, 9000-index, hot[index].TenantId)
		require.EqualValues(t, 2*(9999-index), largest[index].SizeBytes)
	}
	for range 300 {
		ranking.recordSample(nil)
	}
	require.Empty(t, ranking.loads)
}

func BenchmarkTenantRanking(b *testing.B) {
	var ranking tenantRanking
	reported := makeTenantReports()
	b.Run("sample", func(b *testing.B) {
		for b.Loop() {
			ranking.recordSample(reported)
		}
	})
	b.Run("status", func(b *testing.B) {
		for b.Loop() {
			ranking.listHighest()
		}
	})
}
