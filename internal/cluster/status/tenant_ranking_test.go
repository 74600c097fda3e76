package status

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// makeTenantReports returns 9,000 tenants on 600 nodes, each on two. The rate rises with the ID, and the size falls.
func makeTenantReports() [][]*wire.TenantLoad {
	reported := make([][]*wire.TenantLoad, 300)
	for id := uint64(1); id <= 9000; id++ {
		reported[id%300] = append(reported[id%300], &wire.TenantLoad{TenantId: id, RequestRate: float32(id), SizeBytes: 10_000 - id})
	}
	return slices.Repeat(reported, 2)
}

func TestTenantRankingSumsNodesAndDropsIdleTenants(t *testing.T) {
	var ranking TenantRanking
	ranking.RecordSample(makeTenantReports(), nil)
	require.EqualValues(t, 200, ranking.GetRate(100))
	hot, largest := ranking.ListHighest()
	require.Len(t, hot, maxListedTenants)
	for index := range hot {
		require.EqualValues(t, 9000-index, hot[index].TenantId)
		require.EqualValues(t, 2*(9999-index), largest[index].SizeBytes)
	}
	for range 300 {
		ranking.RecordSample(nil, nil)
	}
	require.Empty(t, ranking.loads)
}

func TestLimitedTenantRanksByItsDemand(t *testing.T) {
	var ranking TenantRanking
	busiest := ranking.RecordSample([][]*wire.TenantLoad{{{TenantId: 1, RequestRate: 100}, {TenantId: 2, RequestRate: 20}}}, map[uint64]float32{2: 900})
	hot, _ := ranking.ListHighest()
	require.Equal(t, []uint64{2, 2}, []uint64{busiest.Id, hot[0].TenantId})
	require.EqualValues(t, 900, hot[0].RequestRate)
	require.EqualValues(t, 20, ranking.GetRate(2), "the usage has only the served requests")
}

func TestTenantKeepsItsSizeWhileItsShardChangesItsLeader(t *testing.T) {
	var ranking TenantRanking
	ranking.RecordSample([][]*wire.TenantLoad{{{TenantId: 1, SizeBytes: 500}}}, nil)
	for range 20 {
		ranking.RecordSample(nil, nil)
	}
	_, largest := ranking.ListHighest()
	require.Len(t, largest, 1)
	ranking.RecordSample([][]*wire.TenantLoad{{{TenantId: 1, SizeBytes: 400}}}, nil)
	_, largest = ranking.ListHighest()
	require.EqualValues(t, 400, largest[0].SizeBytes)
}

func BenchmarkTenantRanking(b *testing.B) {
	var ranking TenantRanking
	reported := makeTenantReports()
	b.Run("sample", func(b *testing.B) {
		for b.Loop() {
			ranking.RecordSample(reported, nil)
		}
	})
	b.Run("status", func(b *testing.B) {
		for b.Loop() {
			ranking.ListHighest()
		}
	})
}
