package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxQueuedUpdates = 1 << 16
	maxBatchUpdates  = 1024
	batchRetryDelay  = 20 * time.Millisecond
)

// update is one change that waits for a batch.
type update struct {
	// ctx is the submitter's. The update is dropped once it is done.
	ctx context.Context
	// keys are read in parallel before apply runs.
	keys []string
	// apply runs again in each attempt, possibly after an earlier attempt of its own has committed.
	// If it returns an error, it writes nothing but the record of admitChange.
	apply func(*transaction) error
	// isDeferred keeps the update from starting a batch.
	isDeferred bool
	// timestamp and err are written before finished is set.
	timestamp hlc.Timestamp
	err       error
	finished  task.Signal
}

// updateQueue passes updates to the one task that commits them, which alone removes any.
type updateQueue struct {
	mutex   sync.Mutex
	updates []*update
	// arrival is non-nil while that task waits for an update.
	arrival task.Signal
	// lastError is the cause of the last attempt's failure, or nil.
	lastError error
	isClosed  bool
}

// Run commits updates until ctx is done or it returns ErrDeposed.
func (c *Catalog) Run(ctx context.Context) error {
	err := ctx.Err()
	for ; err == nil; err = cmp.Or(err, ctx.Err()) {
		batch, arrival := c.queue.peekBatch(c.config.Runtime)
		if len(batch) == 0 {
			err = arrival.Wait(ctx)
			continue
		}
		appliedCount, batchErr := c.commitBatch(ctx, batch)
		c.queue.finishBatch(appliedCount, batchErr)
		if errors.Is(batchErr, ErrDeposed) {
			err = batchErr
		} else if batchErr != nil {
			err = c.config.Runtime.Sleep(ctx, batchRetryDelay)
		}
	}
	c.queue.close(err)
	return err
}

// commitBatch makes one attempt, and returns how many updates from the start of batch it completed.
// Each request has the router's timeout. A timeout for their sum would abort every attempt on a slow node.
func (c *Catalog) commitBatch(ctx context.Context, batch []*update) (appliedCount int, err error) {
	t, err := c.beginOwnedTransaction(ctx)
	if err != nil {
		return 0, err
	}
	var keys []string
	for _, pending := range batch {
		keys = append(keys, pending.keys...)
	}
	t.prefetch(keys)
	lastTenantID, lastSnapshotID := t.root.LastTenantId, t.root.LastSnapshotId
	for ; appliedCount < len(batch) && !t.isFull(); appliedCount++ {
		batch[appliedCount].err = batch[appliedCount].apply(t)
	}
	if delay := t.computeIDDelay(lastTenantID, lastSnapshotID, appliedCount); delay > 0 {
		if err := c.config.Runtime.Sleep(ctx, delay); err != nil {
			return 0, err
		}
	}
	timestamp, err := t.commit()
	if err != nil {
		return 0, err
	}
	c.clusterVersion.Store(t.root.ClusterVersion)
	c.backup.Store(t.root.Backup)
	for _, applied := range batch[:appliedCount] {
		applied.timestamp = timestamp
	}
	return appliedCount, nil
}

// submit runs apply in a transaction that reads above after, and returns the transaction's timestamp
// and apply's error. apply may still be running if the error is CODE_OUTCOME_UNKNOWN.
func (c *Catalog) submit(ctx context.Context, after hlc.Timestamp, apply func(*transaction) error, keys ...string) (hlc.Timestamp, error) {
	if err := c.raiseHighWater(ctx, after); err != nil {
		return 0, err
	}
	return c.awaitUpdate(&update{ctx: ctx, keys: keys, apply: apply})
}

func (c *Catalog) awaitUpdate(pending *update) (hlc.Timestamp, error) {
	pending.finished = c.config.Runtime.NewSignal()
	if err := c.queue.push(pending); err != nil {
		return 0, err
	}
	if err := pending.finished.Wait(pending.ctx); err != nil {
		return 0, describeUnknownOutcome(cmp.Or(c.queue.getLastError(), err))
	}
	return pending.timestamp, pending.err
}

// raiseHighWater makes all later timestamps of the catalog's shard higher than after. It runs
// outside the batch, so that a timestamp in the future delays or fails only its own request (T7).
func (c *Catalog) raiseHighWater(ctx context.Context, after hlc.Timestamp) error {
	if uint64(after) <= c.highWater.Load() {
		return nil
	}
	reached, err := c.config.Router.ReadFreshTimestamp(ctx, keyspace.TenantSpan(keyspace.CatalogTenant), after)
	c.observeTimestamp(reached)
	return err
}

// GetHighWater returns a timestamp that the catalog's shard has reached, at or above every commit that has returned.
func (c *Catalog) GetHighWater() hlc.Timestamp { return hlc.Timestamp(c.highWater.Load()) }

func (c *Catalog) observeTimestamp(reached hlc.Timestamp) {
	for known := c.highWater.Load(); known < uint64(reached); known = c.highWater.Load() {
		c.highWater.CompareAndSwap(known, uint64(reached))
	}
}

func describeUnknownOutcome(cause error) error {
	return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the catalog has not confirmed the change: %v", cause)
}

func (q *updateQueue) push(pending *update) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.isClosed:
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the controller has stopped: %v", q.lastError)
	case len(q.updates) >= maxQueuedUpdates:
		return wire.Errorf(wire.Code_CODE_OVERLOADED, "%d catalog changes are queued, which is the limit", len(q.updates))
	}
	q.updates = append(q.updates, pending)
	if q.arrival != nil {
		q.arrival.Set()
		q.arrival = nil
	}
	return nil
}

// peekBatch returns the oldest updates, or if all are deferred a signal for the next one.
func (q *updateQueue) peekBatch(runtime task.Runtime) ([]*update, task.Signal) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updates = slices.DeleteFunc(q.updates, func(pending *update) bool { return pending.ctx.Err() != nil })
	if !slices.ContainsFunc(q.updates, func(pending *update) bool { return !pending.isDeferred }) {
		q.arrival = runtime.NewSignal()
		return nil, q.arrival
	}
	return q.updates[:min(len(q.updates), maxBatchUpdates)], nil
}

func (q *updateQueue) finishBatch(appliedCount int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, applied := range q.updates[:appliedCount] {
		applied.finished.Set()
	}
	q.updates, q.lastError = slices.Delete(q.updates, 0, appliedCount), err
}

func (q *updateQueue) close(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pending := range q.updates {
		pending.err = describeUnknownOutcome(cause)
		pending.finished.Set()
	}
	q.updates, q.lastError, q.isClosed = nil, cause, true
}

func (q *updateQueue) getLastError() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.lastError
}
