package knownfailures

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const stallDuration = 2 * time.Second

// While a majority cannot sync, no ceiling can be agreed. The stall is ended explicitly after
// stallDuration, so that the assertions hold on a slow machine too.
func TestRow14StalledMajorityRefusesWritesAtCeiling(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
	owner, probe := harness.CreateTenant(t, cluster.Nodes[0], "load"), harness.CreateTenant(t, cluster.Nodes[0], "probe")
	load := harness.StartLoad(t, owner, cluster.Nodes, 300*time.Millisecond)

	for _, includesLeader := range []bool{false, true} {
		load.WaitForPuts(t, 20)
		var leader *localcluster.Node
		var stalled []*localcluster.Node
		var stallStart time.Time
		harness.WaitUntil(t, "the stall begins under a known leader", func() bool {
			harness.SetDiskStall(t, 0, stalled...)
			changeCount := countLeaderChanges(t, cluster.Nodes...)
			leader = harness.WaitForLeader(t, cluster, owner)
			if stalled = harness.ListOtherNodes(cluster, leader); includesLeader {
				stalled = append(stalled, leader)
			}
			probe.MakePut("key", "before").RequireSuccess(t, leader)
			harness.SetDiskStall(t, time.Hour, stalled...)
			stallStart = time.Now()
			return countLeaderChanges(t, cluster.Nodes...) == changeCount
		})
		ceilingBound := hlc.FromTime(stallStart.Add(harness.MaxCeilingLead))
		time.Sleep(stallDuration)

		refusedKey := fmt.Sprint("refused-", includesLeader)
		put := probe.MakePut(refusedKey, "value").AddParameter("timeout", "300ms").Send(t.Context(), leader)
		require.True(t, put.IsRetryable(), "a put above the ceiling: %s", put)
		read := probe.MakeGet("key").AddParameter("at", ceilingBound).AddParameter("timeout", "300ms").Send(t.Context(), leader)
		require.True(t, read.IsRetryable(), "a read above the ceiling: %s", read)

		stallEnd := time.Now()
		harness.SetDiskStall(t, 0, stalled...)
		load.WaitForPuts(t, 20)
		if final := probe.MakeGet(refusedKey).SendWithRetry(t.Context(), leader); final.IsSuccess() {
			require.True(t, put.IsOutcomeUnknown(), "the put was applied after %s", put)
			require.Greater(t, final.Version, hlc.FromTime(stallEnd), "the put was stamped during the stall, above the ceiling")
		} else {
			require.Equal(t, "key_not_found", final.Code, "%s", final)
		}
		load.RequireStalled(t, stallStart, stallEnd, ceilingBound)
	}

	// With only the leader's disk stalled, the shard may go on or wait, but must stay correct.
	harness.SetDiskStall(t, stallDuration, harness.WaitForLeader(t, cluster, owner))
	time.Sleep(stallDuration)
	load.WaitForPuts(t, 20)
	load.Check(t, cluster.Nodes[0])
}

// The long stall ends only after both shards have taken writes, so they must have moved to other leaders.
func TestRow14StalledLeaderTransfersBusyAndIdleShards(t *testing.T) {
	const longStall, idleKey = time.Minute, "z-idle"
	t.Parallel()
	f := startFixture(t, localcluster.Config{ExtraFlags: []string{"--merge-delay", "1h"}})
	stalled, healthy := f.Nodes[0], f.Nodes[1]
	// Each node leads two shards, so balancing has no reason to move the busy or the idle one.
	keysByLeader := [][]string{{"node", idleKey}, {"z1", "z2"}, {"z3", "z4"}}
	for _, key := range []string{"z", "z1", "z2", "z3", "z4"} {
		f.split(key)
	}
	load := harness.StartLoad(t, f.owner, f.Nodes, 300*time.Millisecond)
	for _, duration := range []time.Duration{stallDuration, longStall} {
		// Looking up the idle shard would wake it, so the metrics show that its leader has not changed.
		harness.WaitUntil(t, "the idle shard's last ceiling has expired under "+stalled.Name, func() bool {
			changeCount := countLeaderChanges(t, f.Nodes...)
			for index, keys := range keysByLeader {
				for _, key := range keys {
					f.transferLeader(key, f.Nodes[index])
				}
			}
			if countLeaderChanges(t, f.Nodes...) != changeCount {
				return false
			}
			time.Sleep(3 * harness.MaxCeilingLead)
			load.WaitForPuts(t, 20)
			return countLeaderChanges(t, f.Nodes...) == changeCount
		})

		start := time.Now()
		harness.SetDiskStall(t, time.Hour, stalled)
		load.WaitForPuts(t, 20)
		busyOutage := time.Since(start)
		written := f.owner.MakePut(idleKey, "value").RequireSuccess(t, healthy)
		t.Logf("stall of %s: the busy shard took 20 writes after %s, and the idle one a write after %s", duration, busyOutage, time.Since(start))
		require.Less(t, written.Timestamp, hlc.FromTime(time.Now().Add(harness.MaxCeilingLead)))
		harness.WaitUntil(t, "the stalled node leads no shard", func() bool { return harness.SumMetric(t, "driftproof_leaders", stalled) == 0 })

		time.Sleep(duration - time.Since(start))
		load.WaitForPuts(t, 20)
		require.Equal(t, written.Timestamp, f.owner.MakeGet(idleKey).RequireSuccess(t, healthy).Version)
		harness.SetDiskStall(t, 0, stalled)
	}
	f.requireContentsOn(stalled, load.CheckKeys(t, healthy))
}
