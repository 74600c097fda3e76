package membudget

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// shareQueue is a weighted semaphore that serves its waiters in the order of an arrival time which they supply.
type shareQueue struct {
	mutex     sync.Mutex
	freeBytes int64
	// waiters ascends by arrivedAt. The first needs more than freeBytes.
	waiters []*shareWaiter
}

type shareWaiter struct {
	byteCount int64
	arrivedAt time.Time
	admitted  chan struct{}
}

// tryAcquire fails while others wait.
func (q *shareQueue) tryAcquire(byteCount int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) > 0 || byteCount > q.freeBytes {
		return false
	}
	q.freeBytes -= byteCount
	return true
}

func (q *shareQueue) countWaiters() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int64(len(q.waiters))
}

// acquireBytes returns false if ctx is done first.
func (q *shareQueue) acquireBytes(ctx context.Context, byteCount int64, arrivedAt time.Time) bool {
	added := &shareWaiter{byteCount: byteCount, arrivedAt: arrivedAt, admitted: make(chan struct{})}
	q.mutex.Lock()
	q.waiters = slices.Insert(q.waiters, sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].arrivedAt.After(arrivedAt) }), added)
	q.admitWaiters()
	q.mutex.Unlock()
	select {
	case <-added.admitted:
		return true
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, added)
	if index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		q.admitWaiters()
	}
	return index < 0
}

func (q *shareQueue) releaseBytes(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeBytes += byteCount
	q.admitWaiters()
}

// admitWaiters requires q.mutex.
func (q *shareQueue) admitWaiters() {
	for ; len(q.waiters) > 0 && q.waiters[0].byteCount <= q.freeBytes; q.waiters = q.waiters[1:] {
		q.freeBytes -= q.waiters[0].byteCount
		close(q.waiters[0].admitted)
	}
}
