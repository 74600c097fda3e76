package batchconn

import (
	"context"
	"time"
)

// maxQueuedBatches bounds the unsent batches. Further calls wait.
const maxQueuedBatches = 32

type spaceWaiter struct {
	// signal has capacity 1.
	signal chan struct{}
	// overdueAt is when the call has used half of its timeout.
	overdueAt time.Time
}

// isQueueFull lets the last batch fill by half, or each batch of a full queue would have only one request. It requires c.mutex.
func (c *connection) isQueueFull() bool {
	return len(c.queue) > maxQueuedBatches || (len(c.queue) == maxQueuedBatches && len(c.queue[maxQueuedBatches-1].data) >= maxBatchBytes/2)
}

// awaitQueueSpace requires c.mutex and releases it while waiting. It returns what is left of timeout.
func (c *connection) awaitQueueSpace(ctx context.Context, timeout time.Duration) (time.Duration, error) {
	now := time.Now()
	deadline, waiter := now.Add(timeout), &spaceWaiter{signal: make(chan struct{}, 1), overdueAt: now.Add(timeout / 2)}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	defer c.spaceWaiters.Remove(c.spaceWaiters.PushBack(waiter))
	for c.isQueueFull() && ctx.Err() == nil {
		c.mutex.Unlock()
		select {
		case <-waiter.signal:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	if ctx.Err() != nil {
		return 0, errQueueFull
	}
	return max(time.Until(deadline), 0), nil
}

// releaseQueueSpace unblocks one call, which unblocks the next. Unblocking all would keep c.mutex, which it requires, from the reader and the writer.
// The newest goes first while the oldest is overdue, or each call of a standing queue would be sent just before its deadline, and miss it.
func (c *connection) releaseQueueSpace() {
	if c.spaceWaiters.Len() == 0 || c.isQueueFull() {
		return
	}
	waiter := c.spaceWaiters.Front().Value.(*spaceWaiter)
	if time.Now().After(waiter.overdueAt) {
		waiter = c.spaceWaiters.Back().Value.(*spaceWaiter)
	}
	notify(waiter.signal)
}
