package bulk

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/client"
)

const (
	// queueCount is the most writes in flight. Each queue sends one write at a time.
	queueCount  = 2048
	queueLength = 16
	// maxPendingBytes bounds the keys and values that are queued or in flight.
	maxPendingBytes = 32 << 20
	// writeOverheadBytes estimates a request without its key and value.
	writeOverheadBytes = 64
)

// Write is one put or delete.
type Write struct {
	Tenant     *client.Tenant
	Key, Value []byte
	IsDelete   bool
	PutOption  client.WriteOption
	// IdempotencyKey may be empty.
	IdempotencyKey string
	// Line is the write's position in the input. It identifies the write in a WriteError.
	Line int64
}

func (w *Write) measure() int { return len(w.Key) + len(w.Value) }

func (w *Write) sendRequest(ctx context.Context) (err error) {
	if w.IsDelete {
		_, err = w.Tenant.Delete(ctx, w.Key, client.IdempotencyKey(w.IdempotencyKey))
	} else {
		_, err = w.Tenant.Put(ctx, w.Key, w.Value, w.PutOption, client.IdempotencyKey(w.IdempotencyKey))
	}
	return err
}

// WriteError says how far the writes got. It assumes that their lines did not decrease.
type WriteError struct {
	// Line is that of the write that failed first, with Cause.
	Line  int64
	Cause error
	// Every write before FirstUnconfirmedLine was applied, and none after LastSentLine. Those between may have been.
	FirstUnconfirmedLine, LastSentLine int64
}

func (e *WriteError) Error() string { return e.Cause.Error() }
func (e *WriteError) Unwrap() error { return e.Cause }

// Writer applies writes concurrently, and those to one key in the order of Submit.
// After the first failure it sends nothing more, so a later write never overtakes an unresolved one.
type Writer struct {
	job          Job
	seed         maphash.Seed
	queues       [queueCount]chan Write
	pendingBytes *semaphore.Weighted
	senders      sync.WaitGroup

	// mutex guards the following. A queue is used only between a check of isClosed and the release of its pendingBytes.
	mutex        sync.Mutex
	isClosed     bool
	failure      *WriteError
	lastSentLine int64
}

// ErrWriterStopped is Submit's error after a failure or Close. Close returns the cause.
var ErrWriterStopped = errors.New("the writer has stopped")

// StartWriter returns a writer whose requests end with ctx, which has no deadline. The caller must close it.
func (j Job) StartWriter(ctx context.Context) *Writer {
	w := &Writer{job: j, seed: maphash.MakeSeed(), pendingBytes: semaphore.NewWeighted(maxPendingBytes)}
	ctx = j.withIdleTimeout(ctx)
	for index := range w.queues {
		w.queues[index] = make(chan Write, queueLength)
		w.senders.Go(func() {
			// Each write's timeout locks its parent context, so the senders do not share one.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for write := range w.queues[index] {
				w.send(ctx, &write)
				w.pendingBytes.Release(int64(write.measure()))
			}
		})
	}
	return w
}

// Submit queues a write whose key and value are within the limits, and keeps both. It blocks
// while the queues are full. It is safe for concurrent use, also beside Close.
func (w *Writer) Submit(write Write) error {
	size := int64(write.measure())
	_ = w.pendingBytes.Acquire(context.Background(), size) // It fails only if the context ends.
	w.mutex.Lock()
	isStopped := w.isClosed || w.failure != nil
	w.mutex.Unlock()
	if isStopped {
		w.pendingBytes.Release(size)
		return ErrWriterStopped
	}
	w.queues[(maphash.Bytes(w.seed, write.Key)+uint64(write.Tenant.Info().ID))%queueCount] <- write
	return nil
}

func (w *Writer) send(ctx context.Context, write *Write) {
	_ = w.job.Progress.window.runTransfer(write.measure()+writeOverheadBytes, w.job.Timeout, func() error { // Close reports the failure.
		if !w.admit(write.Line) {
			return ErrWriterStopped
		}
		err := w.job.repeatWhileOverloaded(ctx, maxOverloadDelay, func() error { return write.sendRequest(ctx) })
		w.recordResult(write, err)
		return err
	})
}

func (w *Writer) recordResult(write *Write, err error) {
	if err == nil {
		w.job.Progress.addRecord(write.measure())
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure == nil {
		w.failure = &WriteError{Line: write.Line, Cause: err, FirstUnconfirmedLine: write.Line, LastSentLine: w.lastSentLine}
	}
	w.failure.FirstUnconfirmedLine = min(w.failure.FirstUnconfirmedLine, write.Line)
}

// admit records that the write on line is either sent or dropped, and reports whether it is sent.
func (w *Writer) admit(line int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure != nil {
		w.failure.FirstUnconfirmedLine = min(w.failure.FirstUnconfirmedLine, line)
		return false
	}
	w.lastSentLine = max(w.lastSentLine, line)
	return true
}

// Close waits for the accepted writes. It returns a *WriteError unless all of them were applied.
func (w *Writer) Close() error {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	_ = w.pendingBytes.Acquire(context.Background(), maxPendingBytes) // As in Submit.
	w.pendingBytes.Release(maxPendingBytes)
	for _, queue := range w.queues {
		close(queue)
	}
	w.senders.Wait()
	if w.failure != nil {
		return w.failure
	}
	return nil
}
