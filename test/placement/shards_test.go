package placement

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestLargeShardSplits(t *testing.T) {
	f := startFixture(t, 3, 1, "--split-size", "4MiB")
	tenant, value, keyCount := f.createTenant("acme"), make([]byte, 64<<10), 0
	f.waitUntil("the shard has split twice", func() bool {
		for range 16 {
			_, _ = rand.Read(value) // It never fails.
			_, err := tenant.Put(t.Context(), fmt.Appendf(nil, "%06d", keyCount), value)
			require.NoError(t, err)
			keyCount++
		}
		return f.getStatus().ShardCount >= 3
	})
	for index := range keyCount {
		result, err := tenant.Get(t.Context(), fmt.Appendf(nil, "%06d", index))
		require.NoError(t, err)
		require.Len(t, result.Value, len(value))
	}
	f.requireCommand("cluster", "check")
}

func TestStatusAfterASplitShowsNoUnavailableShard(t *testing.T) {
	f := startFixture(t, 3, 1)
	f.createTenant("acme")
	for _, key := range []string{"a", "b", "c"} {
		f.requireCommand("cluster", "split", "--tenant", "acme", key)
		require.Zero(t, f.getStatus().UnavailableShardCount)
	}
}

func TestHotShardSplitsAndItsLeadersSpread(t *testing.T) {
	f := startFixture(t, 3, 1)
	// A split needs 500 requests a second on one leader. With this many writers, the rate hardly depends on the latency.
	stopAndCheck := f.startWriters(256, f.createTenant("acme"))
	f.waitUntil("every node leads a part of the load", func() bool {
		leaders := map[uint64]bool{}
		for _, shard := range f.listShards()[1:] {
			if shard.RequestRate > 50 {
				leaders[shard.LeaderNodeID] = true
			}
		}
		return len(leaders) == 3
	})
	stopAndCheck()
	f.requireCommand("cluster", "check")
}

func TestColdShardsMergeDownToTheInitialCount(t *testing.T) {
	const splitCount = 4
	f := startFixture(t, 6, 2, "--merge-delay", "10s")
	tenant := f.createTenant("acme")
	for index := range splitCount {
		key := fmt.Sprintf("%02d", index)
		_, err := tenant.Put(t.Context(), []byte(key), []byte(key))
		require.NoError(t, err)
		require.Equal(t, f.requireCommand("cluster", "split", "--tenant", "acme", key), f.requireCommand("cluster", "split", "--tenant", "acme", key))
	}
	require.Contains(t, f.requireCommand("cluster", "shards"), "REQUESTS/S")
	// Balancing moves some of the new shards to other nodes, so their merges need a move first.
	f.waitUntil("the new shards are on different nodes", func() bool {
		shards := f.listShards()
		return slices.ContainsFunc(shards[3:], func(shard client.Shard) bool {
			return !slices.Contains(shard.ReplicaNodeIDs, shards[2].ReplicaNodeIDs[0])
		})
	})
	f.waitUntil("the shards have merged", func() bool {
		status := f.getStatus()
		return status.ShardCount == 2 && status.UnavailableShardCount == 0
	})
	for index := range splitCount {
		result, err := tenant.Get(t.Context(), fmt.Appendf(nil, "%02d", index))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%02d", index), string(result.Value))
	}
}
