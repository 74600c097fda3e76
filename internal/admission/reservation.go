package admission

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// Reservation is an owner's hold on the bytes of one request or response. The zero value holds none, and can only be released.
// Its methods are safe for concurrent use. It may be moved by a copy, except while it waits.
type Reservation struct {
	// ContinuesBatch gives the request's connection a turn before those of its owner that have started nothing.
	ContinuesBatch bool

	queue      *Queue
	owner      Owner
	connection any
	// isOversized is set for a request that takes far more memory than it can be charged. Only one such runs at a time.
	isOversized bool
	// isUpload is set for a request, which may use the upload reserve.
	isUpload bool

	// The fields below are guarded by queue.mutex. Other owners may use lentBytes <= byteCount, which a slow upload does not need yet.
	byteCount, lentBytes int64
	source               source
	// stepNumber counts the calls of reclaimBytes.
	stepNumber int
}

// source is how a reservation has got its bytes.
type source uint8

const (
	inTurn source = iota
	// byPassing is an admission while Queue.isBlocked.
	byPassing
	fromUploadReserve
)

// getSharedBytes returns the part of byteCount that is not in the upload reserve.
func (r *Reservation) getSharedBytes() int64 {
	if r.source == fromUploadReserve {
		return 0
	}
	return r.byteCount
}

// NewReservation returns an empty reservation. connection is comparable. Unless it is nil, the rule for owners
// also applies to it among the connections of owner, so that slow ones leave room for a fast one.
func (q *Queue) NewReservation(owner Owner, connection any) Reservation {
	return Reservation{queue: q, owner: owner, connection: connection}
}

// NewRequestReservation returns an empty reservation for a large request of requestBytes, and the bytes that it needs.
func (q *Queue) NewRequestReservation(owner Owner, requestBytes int64) (_ Reservation, byteCount int64) {
	return Reservation{queue: q, owner: owner, isUpload: true, isOversized: requestBytes > max(q.getMaxCharge(), MinCapacity/4)}, requestWeight * requestBytes
}

// TryResize reports whether r now holds byteCount bytes. It never waits, takes no bytes that a waiter could use, and always succeeds in shrinking.
func (r *Reservation) TryResize(byteCount int64) bool {
	q := r.queue
	byteCount = min(byteCount, q.getMaxCharge())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if byteCount == r.byteCount {
		return true
	}
	s := q.openShare(r.owner)
	defer q.closeShare(s)
	if byteCount > r.byteCount {
		return q.tryGrow(s, r, byteCount)
	}
	q.setBytes(s, r, byteCount, min(r.lentBytes, byteCount), r.source)
	q.admitWaiters()
	return true
}

// Release may be called again, and on nil.
func (r *Reservation) Release() {
	if r != nil && r.queue != nil {
		r.TryResize(0)
	}
}

// Acquire is Enqueue and its wait.
func (r *Reservation) Acquire(ctx context.Context, connection any, byteCount int64, timeout time.Duration) error {
	return r.Enqueue(connection, byteCount, timeout)(ctx)
}

// Enqueue asks for byteCount bytes for a request on connection that has timeout left. r must be empty, because holders that wait could deadlock.
// The caller calls wait once. It fails with CODE_OVERLOADED when ctx is done, or in time to leave a tenth of timeout for the execution.
func (r *Reservation) Enqueue(connection any, byteCount int64, timeout time.Duration) (wait func(ctx context.Context) error) {
	q := r.queue
	added := r.newWaiter(connection, byteCount)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s := q.openShare(r.owner)
	defer q.closeShare(s)
	switch {
	case q.tryGrow(s, r, added.byteCount):
		return func(context.Context) error { return nil }
	// In a standing queue each request would be admitted just before its timeout, and then miss it.
	case !r.ContinuesBatch && len(s.waiters) > 0 && added.arrivedAt.Sub(s.waiters[0].arrivedAt) > timeout/2:
		return func(context.Context) error { return r.DescribeShortage(byteCount) }
	}
	q.waitCount.Add(1)
	q.addWaiter(s, added)
	q.admitWaiters()
	return func(ctx context.Context) error { return added.awaitAdmission(ctx, timeout) }
}

func (r *Reservation) newWaiter(connection any, byteCount int64) *waiter {
	return &waiter{reservation: r, connection: connection, byteCount: min(byteCount, r.queue.getMaxCharge()), arrivedAt: r.queue.runtime.Now(), admitted: r.queue.runtime.NewSignal()}
}

func (w *waiter) awaitAdmission(ctx context.Context, timeout time.Duration) error {
	q := w.reservation.queue
	ctx, cancel := q.runtime.WithTimeout(ctx, timeout-timeout/10-q.runtime.Now().Sub(w.arrivedAt))
	defer cancel()
	if w.admitted.Wait(ctx) != nil && q.cancelWaiter(w) {
		return w.reservation.DescribeShortage(w.byteCount)
	}
	return nil
}

// DescribeShortage returns the error for byteCount bytes that were not available.
func (r *Reservation) DescribeShortage(byteCount int64) error {
	return wire.Errorf(wire.Code_CODE_OVERLOADED,
		"no memory for %d more bytes; this node's --memory gives such requests and responses %d bytes, and one tenant at most half", byteCount, r.queue.capacity)
}

// IsNeeded reports whether r has kept a request from being admitted within stallTimeout: one of its owner, or of an owner that held nothing.
func (r *Reservation) IsNeeded() bool {
	q := r.queue
	if q == nil {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s, stalledAt := q.shares[r.owner], q.runtime.Now().Add(-stallTimeout)
	return r.byteCount > 0 && (q.isBlocked || len(s.waiters) > 0 || (r.isOversized && len(q.waitingShares) > 0) || s.refusedAt.After(stalledAt) || q.exhaustedAt.After(stalledAt))
}
