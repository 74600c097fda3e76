package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

const (
	stallDuration = 2 * time.Second
	// maxCeilingLead bounds how far a ceiling is ahead of the clock that requested it: 1 s, plus a margin.
	maxCeilingLead = 1500 * time.Millisecond
)

// While a majority cannot sync, no ceiling can be agreed. The stall is ended explicitly after
// stallDuration, so that the assertions hold on a slow machine too.
func TestDiskStallRefusesWritesInsteadOfOverrunningCeiling(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1})
	owner, probe := createTenant(t, cluster.Nodes[0], "load"), createTenant(t, cluster.Nodes[0], "probe")
	load := startLoad(t, owner, cluster.Nodes, 300*time.Millisecond)

	for _, includesLeader := range []bool{false, true} {
		load.waitForPuts(t, 20)
		leader := waitForLeader(t, cluster, owner)
		stalled := listOtherNodes(cluster, leader)
		if includesLeader {
			stalled = cluster.Nodes
		}
		probe.makePut("key", "before").requireSuccess(t, leader)
		setDiskStall(t, time.Hour, stalled...)
		stallStart := time.Now()
		ceilingBound := hlc.FromTime(stallStart.Add(maxCeilingLead))
		time.Sleep(stallDuration)

		refusedKey := fmt.Sprint("refused-", includesLeader)
		put := probe.makePut(refusedKey, "value").addParameter("timeout", "300ms").send(t.Context(), leader)
		require.True(t, put.isRetryable(), "a put above the ceiling: %s", put)
		read := probe.makeGet("key").addParameter("at", ceilingBound).addParameter("timeout", "300ms").send(t.Context(), leader)
		require.True(t, read.isRetryable(), "a read above the ceiling: %s", read)

		stallEnd := time.Now()
		setDiskStall(t, 0, stalled...)
		load.waitForPuts(t, 20)
		if final := probe.makeGet(refusedKey).sendWithRetry(t.Context(), leader); final.isSuccess() {
			require.True(t, put.isOutcomeUnknown(), "the put was applied after %s", put)
			require.Greater(t, final.version, hlc.FromTime(stallEnd), "the put was stamped during the stall, above the ceiling")
		} else {
			require.Equal(t, "key_not_found", final.code, "%s", final)
		}
		load.requireStalled(t, stallStart, stallEnd, ceilingBound)
	}

	// With only the leader's disk stalled, the shard may go on or wait, but must stay correct.
	setDiskStall(t, stallDuration, waitForLeader(t, cluster, owner))
	time.Sleep(stallDuration)
	load.waitForPuts(t, 20)
	load.check(t, cluster.Nodes[0])
}

// requireStalled checks the operations that ran entirely between start and end.
func (h *history) requireStalled(t *testing.T, start, end time.Time, ceilingBound hlc.Timestamp) {
	t.Helper()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, recorded := range h.operations {
		if recorded.start.After(start) && recorded.end.Before(end) {
			require.False(t, recorded.isPut && recorded.result.isSuccess(), "key %s was acknowledged without a durable majority", recorded.key)
			require.Less(t, recorded.result.timestamp, ceilingBound, "key %s was read above the ceiling", recorded.key)
		}
	}
}

// After a stall every ceiling has expired at once. Recovery must cost neither a log entry nor an
// election per shard, and every shard must take writes again.
func TestDiskStallOnThousandsOfShardsDoesNotFloodConsensus(t *testing.T) {
	const shardCount, tenantCount = 4000, 64
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: shardCount})
	var owners []tenant
	for index := range tenantCount {
		owners = append(owners, createTenant(t, cluster.Nodes[0], fmt.Sprint("tenant-", index)))
	}
	putToAll := func() []response {
		var puts []request
		for _, owner := range owners {
			puts = append(puts, owner.makePut("key", "value"))
		}
		return sendAll(t, cluster.Nodes[0], puts)
	}
	before := putToAll()

	entriesBefore, electionsBefore := sumMetric(t, entriesProposedMetric, cluster.Nodes...), sumMetric(t, electionsMetric, cluster.Nodes...)
	setDiskStall(t, stallDuration, cluster.Nodes...)
	time.Sleep(stallDuration)
	for index, after := range putToAll() {
		require.Greater(t, after.timestamp, before[index].timestamp)
	}
	time.Sleep(stallDuration)
	waitUntilServing(t, cluster)

	entryCount := sumMetric(t, entriesProposedMetric, cluster.Nodes...) - entriesBefore
	electionCount := sumMetric(t, electionsMetric, cluster.Nodes...) - electionsBefore
	t.Logf("%d shards, %d puts: %.0f entries, %.0f elections", shardCount, tenantCount, entryCount, electionCount)
	require.GreaterOrEqual(t, entryCount, float64(tenantCount), "the metric counts the puts")
	require.Less(t, entryCount, float64(shardCount/4))
	require.Less(t, electionCount, float64(shardCount/40))
}
