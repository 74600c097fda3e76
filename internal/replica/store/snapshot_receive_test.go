package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// tableBlocker blocks the engine's tables of one category until isReleased is set.
type tableBlocker struct {
	vfs.FS
	category   vfs.DiskWriteCategory
	isReleased atomic.Bool
}

func (b *tableBlocker) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for category == b.category && !b.isReleased.Load() {
		time.Sleep(time.Second)
	}
	return b.FS.Create(name, category)
}

func TestSnapshotWaitsWhileCompactionsAreBehind(t *testing.T) {
	blocker := &tableBlocker{FS: vfs.NewMem(), category: "pebble-compaction"}
	runWithEngineFS(t, blocker, func(f *storeFixture) {
		defer blocker.isReleased.Store(true)
		engine := f.config.Engine
		shards, err := engine.LoadShards()
		require.NoError(f, err)
		measureDelay := func() time.Duration {
			startedAt, header := time.Now(), &wire.SnapshotHeader{State: shards[0].State, ToReplicaId: 1}
			engine.SamplePendingWork()
			f.runUnlocked(func() { err = f.store.receiver.receivePart(2, 0, &wire.SnapshotPart{Header: header}) })
			require.NoError(f, err)
			return time.Since(startedAt)
		}
		require.Zero(f, measureDelay())

		for range 70 {
			batch := engine.NewBatch()
			batch.PutState(shards[0].State)
			require.NoError(f, batch.Commit())
			require.NoError(f, engine.Flush())
		}
		require.Equal(f, maxCompactionWait, measureDelay())

		blocker.isReleased.Store(true)
		require.Less(f, measureDelay(), maxCompactionWait)
	})
}

func TestInstallationWaitsForCompactionsOnlyBesideRequests(t *testing.T) {
	blocker := &tableBlocker{FS: vfs.NewMem(), category: "pebble-compaction"}
	runWithEngineFS(t, blocker, func(f *storeFixture) {
		defer blocker.isReleased.Store(true)
		engine := f.config.Engine
		shards, err := engine.LoadShards()
		require.NoError(f, err)
		batch := engine.NewBatch() // A smaller shard would not be ingested.
		batch.PutVersion(testShard, 1, []byte("key"), mvcc.Version{Timestamp: 1, Value: make([]byte, 64<<10)}, keyspace.RequestID{})
		require.NoError(f, batch.Commit())
		measureDelay := func() time.Duration {
			engine.SamplePendingWork()
			export, err := engine.NewExport(testShard)
			require.NoError(f, err)
			defer func() { require.NoError(f, export.Close()) }()
			chunk, err := export.Next()
			require.NoError(f, err)
			startedAt, header := time.Now(), &wire.SnapshotHeader{State: shards[0].State, ToReplicaId: 1}
			for _, part := range []*wire.SnapshotPart{{Header: header}, {PartIndex: 1, Chunk: chunk}, {PartIndex: 2, IsLast: true}} {
				f.runUnlocked(func() { err = f.store.receiver.receivePart(2, 0, part) })
				require.NoError(f, err)
			}
			return time.Since(startedAt)
		}
		request := &wire.Request{Operation: wire.Operation_OPERATION_GET}
		f.store.scheduler.Admit(nil, request, f.Read().Monotonic, 0)
		require.Zero(f, measureDelay())
		for range 20 {
			batch := engine.NewBatch()
			batch.PutState(shards[0].State)
			require.NoError(f, batch.Commit())
			require.NoError(f, engine.Flush())
		}
		require.Equal(f, maxCompactionWait, measureDelay())
		f.store.scheduler.Finish(request, &wire.Response{}, f.Read().Monotonic, 0)
		require.Zero(f, measureDelay(), "without requests, delayed writes cost nothing")
	})
}

func TestSmallSnapshotWaitsWhileAFlushIsBehind(t *testing.T) {
	for _, blockedDuration := range []time.Duration{2 * time.Second, 2 * maxCompactionWait} {
		blocker := &tableBlocker{FS: vfs.NewMem(), category: "pebble-memtable-flush"}
		blocker.isReleased.Store(true) // The fixture flushes.
		runWithEngineFS(t, blocker, func(f *storeFixture) {
			blocker.isReleased.Store(false)
			defer blocker.isReleased.Store(true)
			engine, parts := f.config.Engine, f.exportParts()
			state := parts[0].Header.State
			state.AppliedIndex += 10
			for _, part := range parts[:2] {
				require.NoError(f, <-f.startPart(part))
			}
			for index := 0; !engine.IsFlushBehind(); index++ {
				require.Less(f, index, 10_000, "the flushes are never behind")
				batch := engine.NewBatch()
				batch.PutVersion(testShard, 1, fmt.Append(nil, index), mvcc.Version{Timestamp: 1, Value: make([]byte, 1<<10)}, keyspace.RequestID{})
				require.NoError(f, batch.Commit())
			}
			isCommitted := func() bool {
				shards, err := engine.LoadShards()
				require.NoError(f, err)
				return shards[0].State.AppliedIndex == state.AppliedIndex
			}
			result := f.startPart(parts[2])
			f.runUnlocked(func() { time.Sleep(min(blockedDuration, maxCompactionWait) - time.Millisecond) })
			require.False(f, isCommitted(), "the snapshot has added to the memtables of a late flush")

			blocker.isReleased.Store(blockedDuration < maxCompactionWait)
			f.runUnlocked(func() { time.Sleep(time.Second) })
			require.True(f, isCommitted(), "the snapshot waits beyond the flush, or beyond maxCompactionWait")
			blocker.isReleased.Store(true)
			f.runUnlocked(func() { require.NoError(f, <-result) })
			require.Zero(f, engine.Metrics().Ingest.Count)
		})
	}
}

func TestSmallSnapshotIsAcknowledgedOnlyAfterASpacedFlush(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.config.VersionGate = func() clusterversion.State {
			return clusterversion.State{Required: clusterversion.Guarded, Active: clusterversion.Guarded}
		}
		f.reboot()
		for index, delay := range []time.Duration{0, minFlushInterval, 4 * minFlushInterval, 16 * minFlushInterval, maxFlushInterval, maxFlushInterval} {
			parts, startedAt := f.exportParts(), time.Now()
			state := parts[0].Header.State
			state.AppliedIndex += 10
			for _, part := range parts[:2] {
				require.NoError(f, <-f.startPart(part))
			}
			result := f.startPart(parts[2])
			if index > 0 {
				require.Empty(f, result, "the snapshot has not waited for its flush")
				require.Nil(f, f.store.registry.get(testShard), "the replica has opened before its state is durable")
				f.store.receiver.mutex.Lock()
				stagingCount := f.store.receiver.countStaging()
				f.store.receiver.mutex.Unlock()
				require.Zero(f, stagingCount)
			}
			f.runUnlocked(func() { require.NoError(f, <-result) })
			require.Equal(f, delay, time.Since(startedAt))
			require.Equal(f, state.AppliedIndex, f.getLastIndex())
		}
		require.Zero(f, f.config.Engine.Metrics().Ingest.Count)
	})
}

func TestSmallSnapshotIsDurableWhenAcknowledgedBeforeTheUpgrade(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		parts := f.exportParts()
		state := parts[0].Header.State
		state.AppliedIndex += 10
		for _, part := range parts {
			result := f.startPart(part)
			f.runUnlocked(func() { require.NoError(f, <-result) })
		}
		indexes, err := f.config.Engine.ReadDurableIndexes()
		require.NoError(f, err)
		require.Equal(f, state.AppliedIndex, indexes[testShard])
		require.Zero(f, f.config.Engine.Metrics().Ingest.Count)
	})
}
