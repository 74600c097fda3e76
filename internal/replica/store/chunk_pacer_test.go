package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

// idleReceiver accepts each part of a snapshot at once, and calls onPart for it.
type idleReceiver struct {
	Network
	onPart func()
}

func (r *idleReceiver) Call(ctx context.Context, to keyspace.NodeID, payload []byte) ([]byte, error) {
	if kind, _ := (&frameReader{remaining: payload}).readHeader(); kind != frameSnapshot {
		return r.Network.Call(ctx, to, payload)
	}
	r.onPart()
	return nil, nil
}

func TestBusySenderSpacesTheChunksForAnIdleReceiver(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		const chunkCount, valuesPerChunk = 4, 16
		receiver := &idleReceiver{Network: f}
		f.config.Network = receiver
		f.reboot()
		measureDuration := func(requestsPerPart uint64) time.Duration {
			f.advanceTime()
			receiver.onPart = func() { f.store.counters.requests.Add(requestsPerPart) }
			replica, startedAt := f.store.registry.get(testShard), time.Now()
			var err error
			f.runUnlocked(func() { err = f.store.sender.sendSnapshot(replica, replica.Status().Descriptor.FindByNode(2), false) })
			require.NoError(f, err)
			return time.Since(startedAt)
		}
		require.Zero(f, measureDuration(1000)+measureDuration(1000), "a small shard waits for nothing")

		batch := f.config.Engine.NewBatch()
		for index := range chunkCount * valuesPerChunk {
			batch.PutVersion(testShard, 1, []byte{byte(index)}, mvcc.Version{Timestamp: 1, Value: make([]byte, 1<<20/valuesPerChunk)}, keyspace.RequestID{})
		}
		f.runUnlocked(func() { require.NoError(f, batch.Commit()) })
		require.InDelta(f, chunkCount*maxChunkDelay, measureDuration(1_000_000), float64(maxChunkDelay), "no load stops the copy")
		require.Zero(f, measureDuration(0))
	})
}
