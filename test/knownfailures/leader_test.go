package knownfailures

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// A transfer starts just before each stall and is requested again during it.
func TestRow04LeaseNeverShrinksOnSlowDisk(t *testing.T) {
	const period = 5 * time.Second
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	slow := f.Nodes[2]
	slowID, key := f.findNodeID(slow), f.makeKey(registerKey)
	load := f.startRegister()
	for round := range 4 {
		f.transferLeader(registerKey, f.Nodes[round%2])
		load.waitForProgress()
		if round >= 2 {
			f.transferLeader(registerKey, slow)
		}
		harness.SetDiskStall(t, stallDuration, slow)
		for end := time.Now().Add(stallDuration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			_ = f.operator.StartTransfer(f.withTimeout(attemptTimeout), key, slowID) // A refusal is permitted.
		}
		time.Sleep(period - stallDuration)
	}
	load.check()
}

// The target is paused, so the message that tells it to campaign waits in its socket past the transfer's timeout.
// The former leader's clock steps back when it is isolated, so that its ceiling outlasts its lease.
func TestRow05LateTransferLeavesNoStaleLease(t *testing.T) {
	const holdDuration, clockOffset = 2 * time.Second, 300 * time.Millisecond
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	f.pauseBalancing()
	load := f.startRegister()
	for round := range 3 {
		former, target, third := f.Nodes[round], f.Nodes[(round+1)%3], f.Nodes[(round+2)%3]
		setClockOffset := func(offset time.Duration) {
			f.setFaults(former, faults.Settings{ClockOffsetMS: new(offset.Milliseconds())})
		}
		setClockOffset(clockOffset)
		harness.WaitUntil(t, "a transfer to a paused node starts", func() bool {
			require.NoError(t, target.Resume())
			f.transferLeader(registerKey, former)
			load.waitForProgress()
			require.NoError(t, target.Pause())
			return f.operator.StartTransfer(f.withTimeout(attemptTimeout), f.makeKey(registerKey), f.findNodeID(target)) == nil
		})
		time.Sleep(holdDuration)
		f.transferLeader(registerKey, former) // The third node may have won the election.
		load.waitForProgress()
		harness.SetBlockedPeers(t, former, third)
		require.NoError(t, target.Resume())
		f.isolate(former)
		setClockOffset(-clockOffset)

		written := f.owner.MakePut("key", fmt.Sprint(round)).RequireSuccess(t, target)
		get := f.owner.MakeGet("key").AddParameter("timeout", "300ms")
		for _, request := range []harness.Request{get.AddParameter("consistency", "lease"), get} {
			stale := request.Send(t.Context(), former)
			require.True(t, stale.IsRetryable(), "the isolated node answered after the write at %s: %s", written.Timestamp, stale)
		}
		load.waitForProgress()
		setClockOffset(0)
		harness.SetBlockedPeers(t, former)
	}
	load.check()
}

func TestRow13IsolatedLeaderCannotRemoveItsPeers(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	f.pauseBalancing()
	expected := f.owner.PutKeys(t, f.Nodes[0], "early-", 20, 64)
	isolated := f.findLeader("key")
	majority, shard := harness.ListOtherNodes(f.Cluster, isolated), f.locate("key").Shard
	isolatedID := f.findNodeID(isolated)
	requireRefusal := func(request *wire.Request) {
		request.ShardId = shard.ShardId
		assert.Error(t, f.operator.DoOnNode(f.withTimeout(2*attemptTimeout), isolatedID, request).Err(), "the isolated node accepted %v", request)
	}
	var removals []*wire.Request
	for _, peer := range majority {
		removal := f.makeRequest(wire.Operation_OPERATION_CHANGE_REPLICAS, "key")
		removal.Generation, removal.RemoveNodeId = shard.Generation, uint64(f.findNodeID(peer))
		removals = append(removals, removal)
	}

	// The first requests arrive while the leader still has its lease.
	f.transferLeader("key", isolated)
	f.isolate(isolated)
	var requests sync.WaitGroup
	for _, request := range append(removals, f.makeRequest(wire.Operation_OPERATION_PUT, "minority")) {
		requests.Go(func() { requireRefusal(request) })
	}
	requests.Wait()
	maps.Copy(expected, f.owner.PutKeys(t, majority[0], "majority-", 20, 64))
	requireRefusal(f.makeRequest(wire.Operation_OPERATION_PUT, "minority"))

	harness.SetBlockedPeers(t, isolated)
	for _, node := range f.Nodes {
		f.requireContentsOn(node, expected)
	}
	require.Equal(t, shard.Generation, f.locate("key").Shard.Generation)
}

// The old replicas' clocks are fast and the new ones' are slow, so only the membership entries carry the promise.
func TestRow13ReplacingAllReplicasKeepsEarlierReads(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 6})
	f.owner.MakePut("key", "before").RequireSuccess(t, f.Nodes[0])
	load := f.startRegister()
	for range 2 {
		members, others := f.listReplicaNodes("key")
		for index := range members {
			harness.SetClockOffset(t, members[index], drift)
			harness.SetClockOffset(t, others[index], -drift)
		}
		read, answer := f.readAhead("key", members[0], drift+readLead)
		for _, member := range members {
			sameZone := slices.IndexFunc(others, func(node *localcluster.Node) bool { return node.Zone == member.Zone })
			f.replaceReplica("key", member, others[sameZone])
		}
		f.requireWriteAbove("key", others[0], read, answer)
		load.waitForProgress()
	}
	load.check()
	f.requireReplicasAgree()
}

func TestRow16ElectionsReturnToBaselineOnThousandsOfShards(t *testing.T) {
	const shardCount, window = 4000, 2 * time.Second
	f := startFixture(t, localcluster.Config{ShardCount: shardCount})
	expected := f.owner.PutKeys(t, f.Nodes[0], "key-", 10, 64)
	// The result is the increase in one window. Slow nodes take as long again to read the metrics, and idle followers send 133 messages a second.
	startMeasurement := func(metric string) (finish func() float64) {
		initial, startedAt := harness.SumMetric(t, metric, f.Nodes...), time.Now()
		return func() float64 {
			return (harness.SumMetric(t, metric, f.Nodes...) - initial) * window.Seconds() / time.Since(startedAt).Seconds()
		}
	}
	waitForBaseline := func(disruption string) {
		harness.WaitUntilServing(t, f.Cluster)
		harness.WaitUntil(t, "the cluster is idle after "+disruption, func() bool {
			const messagesMetric, syncsMetric = "driftproof_raft_messages_sent_total", "driftproof_raft_log_syncs_total"
			elections, entries := startMeasurement(harness.ElectionsMetric), startMeasurement(harness.EntriesProposedMetric)
			messages, syncs := startMeasurement(messagesMetric), startMeasurement(syncsMetric)
			time.Sleep(window)
			return elections() == 0 && entries() < shardCount/100 && messages() < shardCount/10 && syncs() < shardCount/10
		})
		harness.WaitUntilServing(t, f.Cluster)
		f.owner.RequireContents(t, f.Nodes[0], 0, expected)
	}
	waitForBaseline("its start")

	for _, node := range f.Nodes {
		require.NoError(t, node.Stop())
		harness.RestartNodes(t, f.Cluster, node)
	}
	waitForBaseline("a rolling restart")

	require.NoError(t, f.Nodes[0].Pause()) // Each zone has one node.
	time.Sleep(10 * time.Second)
	require.NoError(t, f.Nodes[0].Resume())
	waitForBaseline("a zone's pause")

	f.restartAll()
	waitForBaseline("a full restart")
}
