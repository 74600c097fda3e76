package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

func makePlan(t require.TestingT, shardCount int, zoneSizes ...int) *wire.BootstrapPlan {
	plan, err := PlanBootstrap("cluster", catalogtest.MakeNodes(zoneSizes...), shardCount, nil)
	require.NoError(t, err)
	return plan
}

// getSpread returns the difference between the highest and the lowest count.
func getSpread(counts []int) int { return slices.Max(counts) - slices.Min(counts) }

// countPeers returns the most nodes that any node shares a data shard with.
func countPeers(shards []*wire.Descriptor) int {
	pairs, counts := map[nodePair]bool{}, map[keyspace.NodeID]int{0: 0}
	for _, shard := range shards[1:] {
		for index, replica := range shard.Replicas {
			for _, other := range shard.Replicas[:index] {
				if pair := makeNodePair(replica.Node(), other.Node()); !pairs[pair] {
					pairs[pair] = true
					counts[pair[0]]++
					counts[pair[1]]++
				}
			}
		}
	}
	return slices.Max(slices.Collect(maps.Values(counts)))
}

func TestBootstrapPlanIsValidForAnyShape(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneSizes := rapid.SliceOfN(rapid.IntRange(1, 6), 1, 6).Draw(t, "zoneSizes")
		shardCount := rapid.IntRange(1, 200).Draw(t, "shardCount")
		plan := makePlan(t, shardCount, zoneSizes...)
		require.Len(t, plan.Shards, shardCount+1)
		require.Equal(t, keyspace.TenantSpan(keyspace.CatalogTenant), plan.Shards[0].Span())
		require.Empty(t, plan.Shards[shardCount].EndKey)
		replicaCounts := make([]int, len(plan.Nodes))
		for index, shard := range plan.Shards {
			require.EqualValues(t, index+1, shard.ShardId)
			require.False(t, shard.Span().IsEmpty())
			nodes, zones := map[uint64]bool{}, map[string]bool{}
			for _, replica := range shard.Replicas {
				nodes[replica.NodeId], zones[plan.Nodes[replica.NodeId-1].Zone] = true, true
				replicaCounts[replica.NodeId-1] += min(index, 1)
			}
			factor := GetReplicationFactor(shard.ID(), len(plan.Nodes))
			if hasDominantZone(zoneSizes) {
				factor = 3
			}
			require.Len(t, shard.Replicas, factor)
			require.Len(t, nodes, factor)
			require.Len(t, zones, min(factor, len(zoneSizes)))
			if index > 0 {
				require.Equal(t, plan.Shards[index-1].EndKey, shard.StartKey)
			}
		}
		for _, size := range zoneSizes {
			require.LessOrEqual(t, getSpread(replicaCounts[:size]), 1)
			replicaCounts = replicaCounts[size:]
		}
	})
}

func TestBootstrapPlanIsEvenWithFewPeers(t *testing.T) {
	for _, shape := range []struct {
		zoneSizes             []int
		shardCount, peerLimit int
	}{
		{[]int{1, 1, 1}, 16, 2},
		{[]int{2, 2, 2}, 64, 2},
		{[]int{6, 6, 6}, 120, 2},
		{[]int{200, 200, 200}, 4000, 2},
		{[]int{334, 333, 333}, 40_000, 4},
		{[]int{2, 2, 1}, 100, 4},
		{[]int{5, 5, 5, 5}, 400, 4},
	} {
		plan := makePlan(t, shape.shardCount, shape.zoneSizes...)
		leaderCounts := make([]int, len(plan.Nodes))
		for _, shard := range plan.Shards[1:] {
			leaderCounts[shard.Replicas[0].NodeId-1]++
		}
		if len(plan.Nodes) >= reporting.LargeClusterSize { // The catalog's nodes and the spare one lead no data shard.
			slices.Sort(leaderCounts)
			leaderCounts = leaderCounts[len(plan.Shards[0].Replicas)+1:]
		}
		require.LessOrEqual(t, getSpread(leaderCounts), 2, "%v", shape)
		require.LessOrEqual(t, countPeers(plan.Shards), shape.peerLimit, "%v", shape)
	}
}

func TestFirstTenantsHaveDifferentLeaders(t *testing.T) {
	for _, shardCount := range []int{16, 48, 120} {
		plan, leaders := makePlan(t, shardCount, 1, 1, 1), map[uint64]bool{}
		for tenant := keyspace.TenantID(1); tenant <= 3; tenant++ {
			index := slices.IndexFunc(plan.Shards, func(shard *wire.Descriptor) bool { return shard.Span().Contains(tenant, []byte("key")) })
			leaders[plan.Shards[index].Replicas[0].NodeId] = true
		}
		require.Len(t, leaders, 3, "%d shards", shardCount)
	}
}

func TestBootstrapSplitKeysAddBoundaries(t *testing.T) {
	key := keyspace.MakeKey(1, []byte("m"))
	plan, err := PlanBootstrap("cluster", catalogtest.MakeNodes(1), 2, []keyspace.Key{key, key, keyspace.MakeKey(1, nil)})
	require.NoError(t, err)
	require.Len(t, plan.Shards, 4)
	require.Equal(t, key, plan.Shards[3].Span().Start)
}

func TestBootstrapRefusesInvalidArguments(t *testing.T) {
	nodes := catalogtest.MakeNodes(1)
	for expected, arguments := range map[string]struct {
		nodes      []*wire.Node
		shardCount int
		splitKeys  []keyspace.Key
	}{
		"node count is 0":      {nil, 1, nil},
		"shard count is 0":     {nodes, 0, nil},
		"shard count is 65537": {nodes, MaxShardCount + 1, nil},
		"of another node":      {append(catalogtest.MakeNodes(1), nodes...), 1, nil},
		"address has 0 bytes":  {[]*wire.Node{{}}, 1, nil},
		"key has 1 bytes":      {nodes, 1, []keyspace.Key{{1}}},
		"inside the catalog":   {nodes, 1, []keyspace.Key{keyspace.MakeKey(keyspace.CatalogTenant, []byte("m"))}},
	} {
		_, err := PlanBootstrap("cluster", arguments.nodes, arguments.shardCount, arguments.splitKeys)
		require.ErrorContains(t, err, expected)
	}
}
