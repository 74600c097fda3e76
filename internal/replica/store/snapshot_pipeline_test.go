package store

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// slowReceiver answers each part of a snapshot after the delay for its index.
type slowReceiver struct {
	Network
	getDelay      func(index uint64) time.Duration
	windowBytes   uint64
	inFlightCount atomic.Int32
}

func (r *slowReceiver) Call(ctx context.Context, to keyspace.NodeID, payload []byte) ([]byte, error) {
	reader := frameReader{remaining: payload}
	var part wire.SnapshotPart
	if kind, _ := reader.readHeader(); kind != frameSnapshot || part.UnmarshalVT(reader.remaining) != nil {
		return r.Network.Call(ctx, to, payload)
	}
	r.inFlightCount.Add(1)
	defer r.inFlightCount.Add(-1)
	return wire.Marshal(&wire.SnapshotAnswer{WindowBytes: r.windowBytes}), task.System{}.Sleep(ctx, r.getDelay(part.PartIndex))
}

// sendChunks returns the parts that were in flight after the start of the last one, and the transfer's result.
func (r *slowReceiver) sendChunks(t *testing.T, chunkCount uint64) (inFlightCount int32, err error) {
	runWithStore(t, func(f *storeFixture) {
		r.Network, f.config.Network = f, r
		f.reboot()
		f.runUnlocked(func() {
			pipeline, chunk := newPartPipeline(f.store, 2), make([]byte, 1000<<10)
			defer pipeline.close()
			for index := uint64(0); index < chunkCount && err == nil; index++ {
				err = pipeline.sendPart(&wire.SnapshotPart{PartIndex: index, Chunk: chunk})
			}
			time.Sleep(time.Nanosecond)
			if inFlightCount = r.inFlightCount.Load(); err == nil {
				err = pipeline.waitForCalls(0)
			}
		})
	})
	return inFlightCount, err
}

func TestWindowFollowsTheReceiver(t *testing.T) {
	for name, test := range map[string]struct {
		windowBytes   uint64
		delay         time.Duration
		expectedCount int32
	}{
		"no grant":    {0, time.Millisecond, 1},
		"small grant": {4 << 20, time.Millisecond, 4},
		"large grant": {1 << 40, time.Millisecond, 16},
		"slow link":   {1 << 40, 2 * targetPartDuration, 1},
	} {
		// The delays differ, so that the calls end in their order.
		receiver := slowReceiver{windowBytes: test.windowBytes, getDelay: func(index uint64) time.Duration { return test.delay + time.Duration(index)*time.Microsecond }}
		inFlightCount, err := receiver.sendChunks(t, 40)
		require.NoError(t, err, name)
		require.Equal(t, test.expectedCount, inFlightCount, name)
	}
}

func TestPartTimesOutOnlyWithoutProgress(t *testing.T) {
	for step, expected := range map[time.Duration]error{snapshotPartTimeout / 2: nil, time.Hour: context.DeadlineExceeded} {
		// The receiver becomes slow while the window is full.
		receiver := slowReceiver{windowBytes: maxWindowBytes, getDelay: func(index uint64) time.Duration {
			return time.Millisecond + time.Duration(max(index, 20)-20)*step
		}}
		_, err := receiver.sendChunks(t, 32)
		require.ErrorIs(t, err, expected)
	}
}
