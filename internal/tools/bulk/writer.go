package bulk

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// queueCount is the most batches in flight. Each queue sends what it has collected meanwhile as its next batch.
	queueCount = 128
	// maxPendingCost bounds the writes that are queued or in flight, by loading.ComputeCost.
	maxPendingCost = 32 << 20
)

// Writer applies a stream of writes to one tenant concurrently, and those to one key in the order of Submit.
type Writer struct {
	sender
	tenant      *client.Tenant
	seed        maphash.Seed
	queues      [queueCount]chan Write
	pendingCost *semaphore.Weighted
	senders     sync.WaitGroup
	// A queue is used only between a check of isClosed and the release of the write's pendingCost.
	isClosed atomic.Bool
}

// StartWriter returns a writer whose requests end with ctx, which has no deadline. The caller must close it.
func (j Job) StartWriter(ctx context.Context, tenant *client.Tenant, options WriteOptions) *Writer {
	w := &Writer{sender: sender{job: j, options: options, importID: rand.Uint64()}, tenant: tenant, seed: maphash.MakeSeed(), pendingCost: semaphore.NewWeighted(maxPendingCost)}
	ctx = j.withIdleTimeout(ctx)
	for index := range w.queues {
		w.queues[index] = make(chan Write, wire.MaxBulkWriteLength)
		w.senders.Go(func() { w.drainQueue(ctx, w.queues[index]) })
	}
	return w
}

func (w *Writer) drainQueue(ctx context.Context, queue <-chan Write) {
	var batch []Write
	keys := map[string]bool{}
	flush := func() {
		w.sendWrites(ctx, w.tenant, batch)
		w.pendingCost.Release(loading.ComputeCost(len(batch), sumBytes(batch)))
		clear(keys)
		batch = nil
	}
	for write := range queue {
		if keys[string(write.Key)] {
			flush()
		}
		batch, keys[string(write.Key)] = append(batch, write), true
		if len(queue) == 0 || len(batch) == wire.MaxBulkWriteLength {
			flush()
		}
	}
}

// Submit queues a write whose key and value are within the limits, and keeps both. Lines must not decrease.
// It blocks while the queues are full. It is safe for concurrent use with Close.
func (w *Writer) Submit(write Write) error {
	cost := loading.ComputeCost(1, write.measure())
	_ = w.pendingCost.Acquire(context.Background(), cost) // It fails only if the context ends.
	if w.isClosed.Load() || w.getFailure() != nil {
		w.pendingCost.Release(cost)
		return ErrWriterStopped
	}
	w.queues[maphash.Bytes(w.seed, write.Key)%queueCount] <- write
	return nil
}

// Close waits for the accepted writes. It returns a *WriteError unless all of them were applied.
func (w *Writer) Close() error {
	w.isClosed.Store(true)
	_ = w.pendingCost.Acquire(context.Background(), maxPendingCost) // As in Submit.
	w.pendingCost.Release(maxPendingCost)
	for _, queue := range w.queues {
		close(queue)
	}
	w.senders.Wait()
	return w.getFailure()
}
