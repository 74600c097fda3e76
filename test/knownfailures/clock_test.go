package knownfailures

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/testing/faults"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
	"github.com/driftproof/driftproof/test/harness"
)

// The requests wait in the paused leader's socket, so it handles them before it can learn of its successor.
func TestRow01ResumedLeaderIssuesNothing(t *testing.T) {
	const ceilingWindow = time.Second
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	f.pauseBalancing()
	former := f.findLeader("key")
	others, shard := harness.ListOtherNodes(f.Cluster, former), f.locate("key").Shard.ShardId
	stream, err := framingtest.Open(f.withTimeout(harness.WaitTimeout), t, framing.Dialer{}, former.Address, batchwire.ServiceName)
	require.NoError(t, err)
	stream.SendMessage(t, &wire.RequestBatch{Requests: []*wire.Request{{Operation: wire.Operation_OPERATION_PING}}})
	stream.ReceiveMessage(t, &wire.ResponseBatch{})
	before := f.owner.MakePut("key", "before").RequireSuccess(t, former)

	f.transferLeader("key", former)
	require.NoError(t, former.Pause())
	for _, node := range others {
		harness.SetBlockedPeers(t, node, former)
	}
	time.Sleep(3 * ceilingWindow)
	after := f.owner.MakePut("key", "after").RequireSuccess(t, others[0])
	require.Greater(t, after.Timestamp, before.Timestamp)

	put, readAtWrite := f.makeRequest(wire.Operation_OPERATION_PUT, "key"), f.makeRequest(wire.Operation_OPERATION_GET, "key")
	put.Value, put.RequestId, put.IsFirstAttempt, readAtWrite.At = []byte("deposed"), []byte("0123456789abcdef"), true, uint64(after.Timestamp)
	requests := []*wire.Request{put, readAtWrite, f.makeRequest(wire.Operation_OPERATION_GET, "key"), f.makeRequest(wire.Operation_OPERATION_READ_TIMESTAMP, "key")}
	for index, request := range requests {
		request.Id, request.ShardId, request.TimeoutMs = uint64(index), shard, 2000
	}
	stream.SendMessage(t, &wire.RequestBatch{Requests: requests})
	require.NoError(t, former.Resume())
	for responseCount := 0; responseCount < len(requests); {
		batch := &wire.ResponseBatch{}
		stream.ReceiveMessage(t, batch)
		for _, response := range batch.Responses {
			require.Contains(t, []wire.Code{wire.Code_CODE_REDIRECT, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_CEILING_EXHAUSTED, wire.Code_CODE_CLOCK_SKEW},
				response.Code, "answer to %v: %v", requests[response.Id], response)
			responseCount++
		}
	}

	for _, node := range others {
		harness.SetBlockedPeers(t, node)
	}
	f.requireContentsOn(former, map[string]harness.Version{"key": {Value: "after", Timestamp: after.Timestamp}})
}

// The shard has no version left from which to rebuild its timestamp.
func TestRow02EmptiedShardRestartsAboveItsLastDelete(t *testing.T) {
	t.Parallel()
	f := startCleaningFixture(t)
	f.owner.MakePut("key", "value").RequireSuccess(t, f.Nodes[0])
	deletedAt := f.owner.MakeDelete("key").RequireSuccess(t, f.Nodes[0]).Timestamp
	f.waitForSweeps(2, f.Nodes...)
	f.killAll()

	// Each node gets its offset while no other runs, so no majority ever sees the true time.
	offset := time.Until(deletedAt.Time()) - 5*time.Second
	for _, node := range f.Nodes {
		require.NoError(t, node.Restart())
		f.setFaults(node, faults.Settings{ClockOffsetMS: new(offset.Milliseconds())})
		require.NoError(t, node.Pause())
	}
	for _, node := range f.Nodes {
		require.NoError(t, node.Resume())
	}
	// The internal request carries neither a session timestamp nor the tenant's created_at.
	writtenAt := f.putAbsentKey("key")
	require.Greater(t, writtenAt, deletedAt)
	f.owner.RequireContents(t, f.Nodes[0], 0, map[string]harness.Version{"key": {Timestamp: writtenAt}})
}

// putAbsentKey returns the timestamp of key's first version. If an attempt gets no response, and its first_attempt is below
// the watermark, the outcome stays unknown (T11). A conditional put then finds that version, or writes it.
func (f *fixture) putAbsentKey(key string) hlc.Timestamp {
	f.t.Helper()
	ctx, put := f.withTimeout(harness.WaitTimeout), f.makeRequest(wire.Operation_OPERATION_PUT, key)
	response := f.operator.Do(ctx, put)
	for response.Code == wire.Code_CODE_OUTCOME_UNKNOWN && strings.Contains(response.Message, wire.Code_CODE_STALE_ATTEMPT.Name()) {
		f.t.Logf("put of key %q: %v", key, response.Err())
		put.Condition = wire.Condition_CONDITION_ABSENT
		if response = f.operator.Do(ctx, put); response.Code == wire.Code_CODE_CONDITION_FAILED {
			return hlc.Timestamp(response.VersionTimestamp)
		}
	}
	require.NoError(f.t, response.Err())
	return hlc.Timestamp(response.Timestamp)
}

func TestRow03FastClockDoesNotSpread(t *testing.T) {
	const maxLead = 750*time.Millisecond + harness.MaxCeilingLead
	t.Parallel()
	f := startCleaningFixture(t)
	fast, healthy := f.Nodes[0], f.Nodes[1:]
	load := harness.StartLoad(t, f.owner, f.Nodes, time.Second)
	probe := harness.CreateTenant(t, healthy[0], "probe")
	requireNoJump := func(node *localcluster.Node) {
		t.Helper()
		load.WaitForPuts(t, 20)
		written := probe.MakePut("key", "value").RequireSuccess(t, node).Timestamp
		require.Less(t, written, hlc.FromTime(time.Now().Add(maxLead)))
		watermark, err := f.handle.Watermark(f.withTimeout(harness.WaitTimeout))
		require.NoError(t, err)
		require.Less(t, watermark.SafePoint, hlc.FromTime(time.Now().Add(maxLead-harness.ShortRetention)))
		require.LessOrEqual(t, watermark.Watermark, watermark.SafePoint)
	}
	for _, offset := range []time.Duration{time.Second, time.Hour} {
		f.transferLeader("key", fast)
		// The catalog's leader advances the safe point.
		harness.WaitUntil(t, "the catalog accepts a transfer", func() bool {
			return f.operator.StartTransfer(f.withTimeout(attemptTimeout), keyspace.FullSpan().Start, f.findNodeID(fast)) == nil
		})
		harness.SetClockOffset(t, fast, offset)
		for range 5 {
			time.Sleep(2 * harness.ShortGCInterval)
			requireNoJump(healthy[0])
		}
		require.NotEqual(t, fast, f.findLeader("key"))
		harness.SetClockOffset(t, fast, 0)
	}

	nextYear := uint64(hlc.FromTime(time.Now().AddDate(1, 0, 0)))
	put, get := f.makeRequest(wire.Operation_OPERATION_PUT, "future"), f.makeRequest(wire.Operation_OPERATION_GET, "future")
	put.After, get.At = nextYear, nextYear
	for _, request := range []*wire.Request{put, get} {
		require.Equal(t, wire.Code_CODE_FUTURE_TIMESTAMP, f.operator.Do(f.withTimeout(harness.WaitTimeout), request).Code)
	}

	f.transferLeader("key", fast)
	requireNoJump(fast)
	// After a restart a leader starts above every durable ceiling, which would show one that had jumped.
	f.restartAll()
	requireNoJump(fast)
	load.Check(t, fast)
}

// A round trip takes four times the delay, because each end delays both directions. That is longer than
// a lease, a ceiling's lead and the skew bound. Writes may be slow, but they must succeed (T6).
func TestSlowRoundTripsAreNotTakenForSkew(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, localcluster.Config{})
			previous := f.owner.MakePut("key", "value").RequireSuccess(t, f.Nodes[0])
			f.setPeerDelay(delay, f.Nodes...)
			time.Sleep(harness.MaxCeilingLead)
			// Two of the nodes forward each request to the leader, over a slow link too.
			for _, node := range f.Nodes {
				next := f.owner.MakePut("key", "value").AddParameter("timeout", "20s").RequireSuccess(t, node)
				require.Greater(t, next.Timestamp, previous.Timestamp)
				require.Equal(t, next.Timestamp, f.owner.MakeGet("key").AddParameter("timeout", "20s").RequireSuccess(t, node).Version)
				require.EqualValues(t, len(f.Nodes), harness.SumMetric(t, "driftproof_clock_healthy", f.Nodes...))
				previous = next
			}
		})
	}
}
