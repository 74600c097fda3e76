package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStalledWorkerRefusesNewCalls(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		require.Zero(f, f.store.GetLatestStall())
		resumed, responses := make(chan struct{}), make(chan *wire.Response, 1)
		defer close(resumed)
		f.runUnlocked(func() {
			f.store.workers[0].post(input{action: func() { <-resumed }})
			time.Sleep(2 * workerStallTimeout)
			request := &wire.Request{Operation: wire.Operation_OPERATION_GET, ShardId: testShard, TenantId: 1, Key: []byte("key")}
			f.store.Submit([]*wire.Request{request}, func(response *wire.Response) { responses <- response })
		})
		require.NotZero(f, f.store.GetLatestStall())
		require.Len(f, responses, 1)
		require.Equal(f, wire.Code_CODE_UNAVAILABLE, (<-responses).Code)
	})
}

// runWithDelayedGets starts keyCount gets in one task of the store. waitForDisk precedes each of their reads of a file.
func runWithDelayedGets(t *testing.T, keyCount int, waitForDisk func(), test func(f *storeFixture, isFinished *atomic.Bool)) {
	var isDelayed atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isDelayed.Load() && operation.Kind == errorfs.OpFileReadAt {
			waitForDisk()
		}
		return nil
	}))
	runWithEngineFS(t, fileSystem, func(f *storeFixture) {
		engine := f.config.Engine
		batch := engine.NewBatch()
		for index := range keyCount {
			batch.PutVersion(testShard, 1, fmt.Append(nil, index), mvcc.Version{Timestamp: 1, Value: make([]byte, 64<<10)}, keyspace.RequestID{})
		}
		f.runUnlocked(func() { require.NoError(f, errors.Join(batch.Commit(), engine.Flush())) })
		isDelayed.Store(true)
		defer isDelayed.Store(false)
		var isFinished atomic.Bool
		f.store.reads.getPool.Submit(func() {
			defer isFinished.Store(true)
			reader := engine.NewReader()
			for index := range keyCount {
				_, isFound, err := reader.Get(1, fmt.Append(nil, index), 1)
				assert.True(f, isFound, err)
			}
			assert.NoError(f, reader.Close())
		})
		test(f, &isFinished)
	})
}

func TestHungReadCountsAsAStall(t *testing.T) {
	var isResumed atomic.Bool
	waitForDisk := func() {
		for !isResumed.Load() {
			time.Sleep(tickInterval)
		}
	}
	runWithDelayedGets(t, 1, waitForDisk, func(f *storeFixture, isFinished *atomic.Bool) {
		defer isResumed.Store(true)
		for deadline := f.Read().Monotonic + 3*workerStallTimeout; f.Read().Monotonic < deadline; {
			f.advanceTime()
		}
		require.NotZero(f, f.store.GetLatestStall(), "no stall ends the client streams, so the read is not repeated elsewhere")
		conditions, heartbeat := f.store.readConditions(), f.store.heartbeats.makeHeartbeat(2, heartbeatReply)
		require.True(f, conditions.IsDegraded && conditions.LeaderTransferShare == 1, "the leaderships stay")
		require.True(f, heartbeat.GetIsDegraded(), "the node takes leaderships, or no longer completes a majority")
		require.Less(f, time.Duration(heartbeat.SyncLatency), lease.MaxFastSyncLatency, "elections wait for the read")
		require.False(f, conditions.HasHungRead || heartbeat.HasHungRead, "cluster version 4 has no such report")
		f.hasGuardedVersion.Store(true)
		require.True(f, f.store.readConditions().HasHungRead, "the leaderships stay beside slow peers")
		require.True(f, f.store.heartbeats.makeHeartbeat(2, heartbeatReply).HasHungRead, "another node with a hung read returns the leaderships")

		isResumed.Store(true)
		f.advanceTime()
		require.True(f, isFinished.Load())
		require.Zero(f, f.store.GetLatestStall())
		require.False(f, f.store.heartbeats.makeHeartbeat(2, heartbeatReply).IsDegraded)
		require.False(f, f.store.readConditions().HasHungRead)
	})
}

func TestSlowReadsAreNoStall(t *testing.T) {
	runWithDelayedGets(t, 32, func() { time.Sleep(readHangTimeout / 2) }, func(f *storeFixture, isFinished *atomic.Bool) {
		startedAt := f.Read().Monotonic
		for !isFinished.Load() {
			f.runUnlocked(func() { time.Sleep(tickInterval) })
			require.Zero(f, f.store.GetLatestStall())
		}
		require.Greater(f, f.Read().Monotonic-startedAt, 3*workerStallTimeout)
	})
}

func TestNodeWithAHungReadRefusesFollowerReads(t *testing.T) {
	var isResumed atomic.Bool
	waitForDisk := func() {
		for !isResumed.Load() {
			time.Sleep(tickInterval)
		}
	}
	runWithDelayedGets(t, 1, waitForDisk, func(f *storeFixture, _ *atomic.Bool) {
		defer isResumed.Store(true)
		for deadline := f.Read().Monotonic + 3*workerStallTimeout; f.Read().Monotonic < deadline; {
			f.advanceTime()
		}
		require.NotZero(f, f.store.GetLatestStall())
		request := &wire.Request{Operation: wire.Operation_OPERATION_GET, ShardId: testShard, TenantId: 1, Key: []byte("key"), At: 1, AllowFollower: true}
		isStarted, _ := f.store.admitCall(&shard.Call{Request: request, Deadline: f.Read().Monotonic + time.Minute}, f.Read(), func(*wire.Response) {})
		require.False(f, isStarted, "the node accepts a read that another replica could serve")
	})
}
