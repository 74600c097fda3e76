package knownfailures

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

func (f *fixture) createSnapshot(options ...client.ReadOption) client.Snapshot {
	f.t.Helper()
	snapshot, err := f.handle.CreateSnapshot(f.withTimeout(harness.WaitTimeout), time.Hour, options...)
	require.NoError(f.t, err)
	return snapshot
}

func (f *fixture) deleteSnapshot(snapshot client.Snapshot) {
	f.t.Helper()
	require.NoError(f.t, f.handle.DeleteSnapshot(f.withTimeout(harness.WaitTimeout), snapshot.ID))
}

// writeBatch requires that every write succeeds, and returns their timestamps.
func (f *fixture) writeBatch(writes []client.Write) (timestamps []hlc.Timestamp) {
	f.t.Helper()
	for batch := range slices.Chunk(writes, client.MaxBatchLength) {
		results, err := f.handle.WriteBatch(f.withTimeout(harness.WaitTimeout), batch)
		require.NoError(f.t, err)
		for _, result := range results {
			require.NoError(f.t, result.Err)
			timestamps = append(timestamps, result.Timestamp)
		}
	}
	return timestamps
}

func TestRow06SweepAcrossSplitKeepsReinsertedKeys(t *testing.T) {
	const keyCount, reinsertedCount = 50_000, 2000
	t.Parallel()
	f := startCleaningFixture(t)
	formatKey := func(index int) string { return fmt.Sprintf("key-%06d", index) }
	var puts, deletes, reinserts []client.Write
	for index := range keyCount {
		puts = append(puts, client.Write{Key: []byte(formatKey(index)), Value: []byte("old")})
		deletes = append(deletes, client.Write{Key: []byte(formatKey(index)), IsDelete: true})
	}
	for index := keyCount / 2; index < keyCount; index += keyCount / 2 / reinsertedCount {
		reinserts = append(reinserts, client.Write{Key: []byte(formatKey(index)), Value: []byte("new")})
	}
	// The snapshot makes all the garbage due at once.
	hold := f.createSnapshot()
	f.writeBatch(puts)
	f.writeBatch(deletes)
	time.Sleep(harness.ShortRetention)
	f.deleteSnapshot(hold)
	f.waitForSweeps(1, f.findLeader("key"))

	f.split(formatKey(keyCount / 2))
	expected := map[string]harness.Version{}
	for index, timestamp := range f.writeBatch(reinserts) {
		expected[string(reinserts[index].Key)] = harness.Version{Value: "new", Timestamp: timestamp}
	}
	f.owner.WaitForWatermark(t, f.Nodes[0], f.client.SessionTimestamp())
	f.waitForSweeps(2*keyCount, f.Nodes...)
	for _, node := range f.Nodes {
		f.requireContentsOn(node, expected)
	}
	f.requireReplicasAgree()
}

func TestRow07ReplicaBehindCleanupNeverShowsPartOfOldRead(t *testing.T) {
	const keyCount = 100
	t.Parallel()
	f := startCleaningFixture(t)
	healthy, lagging := f.Nodes[:2], f.Nodes[2]
	f.transferLeader("key", healthy[0])
	old := f.owner.PutKeys(t, healthy[0], "key-", keyCount, 64)
	hold, laggingID, shard := f.createSnapshot(), f.findNodeID(lagging), f.locate("key").Shard.ShardId
	// scanOld returns the code of a read at the old timestamp on the lagging replica, and checks any result.
	scanOld := func(ctx context.Context) wire.Code {
		scan := f.makeRequest(wire.Operation_OPERATION_SCAN, "key-")
		scan.ShardId, scan.At, scan.EndKey, scan.Limit, scan.AllowFollower = shard, uint64(hold.Timestamp), []byte("key."), 2*keyCount, true
		response := f.operator.DoOnNode(ctx, laggingID, scan)
		if response.Code == wire.Code_CODE_OK {
			actual := map[string]harness.Version{}
			for _, item := range response.Items {
				actual[string(item.Key)] = harness.Version{Value: string(item.Value), Timestamp: hlc.Timestamp(item.Timestamp)}
			}
			assert.True(t, maps.Equal(old, actual), "the read at the old timestamp showed %d keys, expected the %d old ones", len(actual), keyCount)
		}
		return response.Code
	}
	waitForCode := func(expected wire.Code) {
		harness.WaitUntil(t, "the old read gets "+expected.Name(), func() bool { return scanOld(f.withTimeout(attemptTimeout)) == expected })
	}
	f.owner.MakeDelete("absent").RequireSuccess(t, healthy[0])
	waitForCode(wire.Code_CODE_OK)

	f.isolate(lagging)
	f.owner.DeleteKeys(t, healthy[0], old)
	f.deleteSnapshot(hold)
	f.waitForSweeps(2*keyCount, healthy...)
	expected := f.owner.WriteUntilLogsAreTruncated(t, healthy)
	require.Zero(t, harness.SumMetric(t, harness.VersionsRemovedMetric, lagging), "versions swept by the isolated replica")

	// The leader's watermark is above the old timestamp, so the replica must not answer even from its intact data.
	assertRefused := func(ctx context.Context) {
		assert.NotEqual(t, wire.Code_CODE_OK, scanOld(ctx), "the lagging replica answered below the leader's watermark")
	}
	assertRefused(f.withTimeout(attemptTimeout))
	for range 4 {
		f.startLoop(time.Millisecond, assertRefused)
	}
	harness.SetBlockedPeers(t, lagging)
	waitForCode(wire.Code_CODE_BELOW_WATERMARK)
	harness.WaitUntil(t, "a snapshot is installed", func() bool { return harness.SumMetric(t, harness.SnapshotsInstalledMetric, lagging) > 0 })
	f.requireContentsOn(lagging, expected)
	f.owner.MakeGet("key-000000").AddParameter("at", hold.Timestamp).RequireCode(t, lagging, "below_watermark")
}

func TestRow08WatermarkAtEachSideOfDeleteAndPut(t *testing.T) {
	t.Parallel()
	f := startCleaningFixture(t)
	first, second := []byte("delete-then-put"), []byte("put-then-delete")
	guard := f.createSnapshot()
	writes := []client.Write{{Key: first, Value: []byte("old")}, {Key: second, Value: []byte("old")}}
	timestamps := f.writeBatch(writes)
	batch := []client.Write{{Key: first, IsDelete: true}, {Key: first, Value: []byte("new")}, {Key: second, Value: []byte("new")}, {Key: second, IsDelete: true}}
	writes, timestamps = append(writes, batch...), append(timestamps, f.writeBatch(batch)...)
	computeContents := func(at hlc.Timestamp) map[string]harness.Version {
		contents := map[string]harness.Version{}
		for index, write := range writes {
			if timestamps[index] <= at && write.IsDelete {
				delete(contents, string(write.Key))
			} else if timestamps[index] <= at {
				contents[string(write.Key)] = harness.Version{Value: string(write.Value), Timestamp: timestamps[index]}
			}
		}
		return contents
	}
	holds := map[hlc.Timestamp]client.Snapshot{}
	for _, timestamp := range timestamps[2:] {
		for at := timestamp - 1; at <= timestamp+1; at++ {
			if _, isHeld := holds[at]; !isHeld {
				holds[at] = f.createSnapshot(client.At(at))
			}
		}
	}

	previous := guard
	for _, watermark := range slices.Sorted(maps.Keys(holds)) {
		f.deleteSnapshot(previous)
		previous = holds[watermark]
		f.owner.WaitForWatermark(t, f.Nodes[0], watermark-1)
		time.Sleep(5 * harness.ShortGCInterval) // The sweep at this watermark runs.
		for _, restarts := range []bool{false, true} {
			if restarts {
				f.restartAll()
			}
			f.owner.RequireContents(t, f.Nodes[0], watermark, computeContents(watermark))
			f.owner.RequireContents(t, f.Nodes[0], 0, computeContents(hlc.Max))
			f.owner.MakeGet(string(first)).AddParameter("at", watermark-1).RequireCode(t, f.Nodes[0], "below_watermark")
		}
	}
	f.requireReplicasAgree()
}
