package knownfailures

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// A read that is readLead ahead of a fast clock is 1.3 s ahead of a slow one.
const drift, readLead = 300 * time.Millisecond, 700 * time.Millisecond

func TestRow10MergeAndSplitKeepReadPromises(t *testing.T) {
	const left, boundary, right = "a", "m", "z"
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	f.pauseBalancing()
	slow, fast := f.Nodes[0], f.Nodes[1]
	harness.SetClockOffset(t, slow, -drift)
	harness.SetClockOffset(t, fast, drift)
	f.owner.MakePut(right, "before").RequireSuccess(t, fast)
	for range 3 {
		f.transferLeader(left, fast)
		read, answer := f.readAhead(right, fast, drift+readLead)
		f.split(boundary)
		f.transferLeader(right, slow)
		f.requireWriteAbove(right, slow, read, answer)

		f.transferLeader(left, slow)
		f.transferLeader(right, fast)
		// The left shard would otherwise stay above the read by its own earlier promise.
		time.Sleep(2*drift + readLead)
		f.transferLeader(left, slow)
		f.transferLeader(right, fast)
		read, answer = f.readAhead(right, fast, drift+readLead)
		f.merge(left, right)
		f.requireWriteAbove(right, slow, read, answer)
	}
}

// A kill loses no write that has reached the kernel. A disk stall before it holds back the later ones, as a power loss would.
func TestRow11CrashesDuringSplitsLeaveEqualReplicas(t *testing.T) {
	const crashCount, minSplitCount = 12, 50
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	load := harness.StartLoad(t, f.owner, f.Nodes, time.Second)
	var ids []keyspace.NodeID
	for _, node := range f.Nodes {
		ids = append(ids, f.findNodeID(node))
	}
	drawKey := func() keyspace.Key { return f.makeKey(fmt.Sprintf("node-%d-%06d", 1+rand.IntN(3), rand.IntN(1000))) }
	var splitCount atomic.Int64
	stopSplits := f.startLoop(20*time.Millisecond, func(ctx context.Context) {
		if f.operator.Split(ctx, drawKey()) == nil {
			splitCount.Add(1)
		}
	})
	stopTransfers := f.startLoop(50*time.Millisecond, func(ctx context.Context) {
		_ = f.operator.StartTransfer(ctx, drawKey(), ids[rand.IntN(len(ids))]) // A refusal is permitted.
	})
	for round := 0; round < crashCount; round++ {
		f.setPeerDelay(50*time.Millisecond, f.Nodes[2])
		expectedCount := splitCount.Load() + minSplitCount/crashCount + 1
		harness.WaitUntil(t, "more shards split", func() bool { return splitCount.Load() >= expectedCount })
		crashed := f.Nodes
		if round%4 != 3 {
			crashed = f.Nodes[round%4 : round%4+1]
		}
		harness.SetDiskStall(t, time.Hour, crashed...)
		time.Sleep(rand.N(100 * time.Millisecond))
		for _, node := range crashed {
			node.Kill()
		}
		for _, node := range crashed {
			require.NoError(t, node.Restart())
			f.setFaults(node, faults.Settings{})
		}
	}
	stopSplits()
	stopTransfers()
	f.setPeerDelay(0, f.Nodes[2])
	harness.WaitUntilServing(t, f.Cluster)
	load.WaitForPuts(t, 20)
	load.CheckKeys(t, f.Nodes[0])
	f.requireReplicasAgree()
	for _, node := range f.Nodes {
		require.True(t, node.IsRunning(), "%s has exited", node.Name)
	}
}

// A merge needs all replicas, so the isolated node's replicas move to a spare node first, and
// move back afterwards. Its snapshots then overlap replicas that no longer exist elsewhere.
func TestRow12CrashesDuringSnapshotsOverOutdatedShards(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 4, ExtraFlags: harness.NoLogRetentionFlags})
	members, others := f.listReplicaNodes("")
	spare := others[0]
	lagging := members[slices.IndexFunc(members, func(node *localcluster.Node) bool { return node.Zone == spare.Zone })]
	healthy := slices.DeleteFunc(slices.Clone(members), func(node *localcluster.Node) bool { return node == lagging })
	expected := map[string]harness.Version{}
	overwriteKeys := func() {
		for _, prefix := range []string{"a", "d", "h", "p", "x"} {
			f.owner.DeleteKeys(t, healthy[0], f.owner.PutKeys(t, healthy[0], prefix+"-deleted-", 10, 64))
			maps.Copy(expected, f.owner.PutKeys(t, healthy[0], prefix+"-", 20, 64))
		}
	}
	for _, key := range []string{"c", "g", "o"} {
		f.split(key)
	}
	overwriteKeys()
	deleted := f.owner.PutKeys(t, healthy[0], "e-", 20, 64)
	f.requireReplicasAgree()

	f.isolate(lagging)
	for _, key := range []string{"", "c", "g"} {
		f.replaceReplica(key, lagging, spare)
	}
	f.merge("", "g")
	f.split("e")
	f.split("w") // The isolated node is still a voter of both halves.
	f.owner.DeleteKeys(t, healthy[0], deleted)
	overwriteKeys()
	maps.Copy(expected, f.owner.WriteUntilLogsAreTruncated(t, healthy))

	spareID, laggingID := f.findNodeID(spare), f.findNodeID(lagging)
	stopMoves := f.startLoop(20*time.Millisecond, func(ctx context.Context) {
		for _, key := range []string{"", "e"} {
			_ = f.operator.StartReplicaChange(ctx, f.makeKey(key), laggingID, spareID) // It is refused once it has begun.
		}
	})
	// The first restart ends the isolation. The node is then killed right after an installation, or at a random time.
	isInstalled := func() bool { return harness.SumMetric(t, harness.SnapshotsInstalledMetric, lagging) > 0 }
	hasInstalledBeforeKill := false
	for round := range 10 {
		require.NoError(t, lagging.Restart())
		f.setFaults(lagging, faults.Settings{})
		for end := time.Now().Add(time.Duration(round+1) * 200 * time.Millisecond); time.Now().Before(end); time.Sleep(rand.N(10 * time.Millisecond)) {
			if isInstalled() {
				hasInstalledBeforeKill = true
				break
			}
		}
	}
	if !hasInstalledBeforeKill {
		harness.WaitUntil(t, "a snapshot is installed before the last kill", isInstalled)
	}
	harness.RestartNodes(t, f.Cluster, lagging)
	stopMoves()
	f.requireReplicasAgree() // Before any further move can replace a replica that the kills have damaged.
	for _, key := range []string{"", "e"} {
		f.replaceReplica(key, spare, lagging)
	}
	f.requireContentsOn(lagging, expected)
	f.requireReplicasAgree()
}

// The retry is the internal request that the Go client sends after it has lost a reply.
func TestRow17RetryAfterSplitAndRestartIsNotAppliedTwice(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	put := f.makeRequest(wire.Operation_OPERATION_PUT, "k")
	put.Value, put.RequestId, put.FirstAttempt, put.TimeoutMs = []byte("1"), []byte("0123456789abcdef"), uint64(f.handle.Info().CreatedAt), 1000
	sendPut := func() (timestamp hlc.Timestamp) {
		put.IsFirstAttempt = put.ShardId == 0
		harness.WaitUntil(t, "the put is answered", func() bool {
			put.ShardId = f.locate("k").Shard.ShardId
			response, err := f.operator.Pool.Call(f.withTimeout(harness.WaitTimeout), f.findLeader("k").Address, put)
			put.IsFirstAttempt, timestamp = false, hlc.Timestamp(response.GetTimestamp())
			return err == nil && response.Code == wire.Code_CODE_OK
		})
		return timestamp
	}
	original := sendPut()
	second := f.owner.MakePut("k", "2").RequireSuccess(t, f.Nodes[0]).Timestamp

	for _, change := range []func(){func() { f.split("j") }, func() { f.merge("a", "k") }} {
		change()
		for _, restarts := range []bool{false, true} {
			if restarts {
				f.restartAll()
			}
			require.Equal(t, original, sendPut())
			page, err := f.handle.History(f.withTimeout(harness.WaitTimeout), client.HistoryQuery{Key: []byte("k")})
			require.NoError(t, err)
			var versions []harness.Version
			for _, item := range page.Items {
				versions = append(versions, harness.Version{Value: string(item.Value), Timestamp: item.Timestamp})
			}
			require.Equal(t, []harness.Version{{Value: "2", Timestamp: second}, {Value: "1", Timestamp: original}}, versions)
		}
	}
}
