// Package membudget bounds the memory that clients' requests and responses hold in a server.
//
// Small amounts come from a counter and never wait. Large ones come from a separate first-in, first-out
// semaphore, so they cannot starve the small ones. A holder of large bytes never waits for more, which
// rules out a deadlock. The requests of one tenant cannot take all of them. journal/decisions/memory-limit.md has the measurements.
package membudget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// SmallBytes is the most data of a small request or response.
	SmallBytes = 64 << 10
	// MinCapacity fits the largest value, and the largest page.
	MinCapacity = 8 << 20
	// requestWeight counts a request against a response, because a node also holds the writes of the two leaders that it follows.
	requestWeight = 3

	// While others wait for memory, a transfer may take stallTimeout, and a second more for each minBytesPerSecond.
	stallTimeout      = time.Second
	minBytesPerSecond = 4 << 20
)

// Budget is safe for concurrent use.
type Budget struct {
	// capacity bounds the large bytes and, separately, smallBytes.
	capacity    int64
	large       *semaphore.Weighted
	smallBytes  atomic.Int64
	workerCount atomic.Int64
	// excessBytes is what large has above capacity after the exemptions of downloads have ended. Release withholds it.
	excessBytes atomic.Int64
	// queuedCount and dequeuedCount count the waits in the queue of large, which alone abort transfers. waitCount counts all that have ended.
	queuedCount              atomic.Int64
	dequeuedCount, waitCount atomic.Uint64

	mutex sync.Mutex
	// shares has the tenants with a large request in progress or waiting.
	shares map[any]*tenantShare
	// waiters has the current waits for large bytes, and those that have failed within failedWaitDuration.
	waiters map[*waiter]struct{}
	// slowTenants has the time until which each tenant counts as slow, after a slow or deferred request.
	slowTenants map[any]time.Time
	// exemptUpload stays exempt until its release or replacement. It may be nil.
	exemptUpload        *watchedUpload
	exemptDownloadBytes int64
}

// Connection carries transfers. It is comparable, and safe for concurrent use.
type Connection interface {
	// GetReceivedBytes never decreases.
	GetReceivedBytes() int64
	IsClosed() bool
}

// New returns a budget of capacity large bytes, and as many small ones.
func New(capacity int64) *Budget {
	// The semaphore has room for the exempt downloads, whose bytes are released twice.
	growthBytes := capacity/exemptDownloadDivisor + maxExemptBytes
	large := semaphore.NewWeighted(capacity + growthBytes)
	large.TryAcquire(growthBytes)
	return &Budget{
		capacity: capacity, large: large,
		shares: map[any]*tenantShare{}, waiters: map[*waiter]struct{}{}, slowTenants: map[any]time.Time{},
	}
}

// GetCapacity returns the most that one call of Acquire can get.
func (b *Budget) GetCapacity() int64 { return b.capacity }

// GetWaitCount returns how often Acquire and AdmitRequest have had to wait.
func (b *Budget) GetWaitCount() uint64 { return b.waitCount.Load() }

// TryAcquireSmall reports whether it has taken byteCount small bytes.
func (b *Budget) TryAcquireSmall(byteCount int64) bool {
	if b.smallBytes.Add(byteCount) > b.capacity {
		b.ReleaseSmall(byteCount)
		return false
	}
	return true
}

// ReleaseSmall returns small bytes.
func (b *Budget) ReleaseSmall(byteCount int64) {
	if byteCount > 0 {
		b.smallBytes.Add(-byteCount)
	}
}

// TryAcquire reports whether it has taken byteCount large bytes. It fails while others wait.
func (b *Budget) TryAcquire(byteCount int64) bool { return b.large.TryAcquire(byteCount) }

// Acquire takes byteCount large bytes, or fails with CODE_OVERLOADED after timeout or when ctx is done. The caller holds none.
func (b *Budget) Acquire(ctx context.Context, byteCount int64, timeout time.Duration) error {
	return b.acquireLarge(ctx, nil, byteCount, timeout)
}

// Release returns large bytes.
func (b *Budget) Release(byteCount int64) {
	if byteCount > 0 {
		b.large.Release(b.reduceExcess(byteCount))
	}
}

// DescribeShortage returns the error for byteCount bytes that were not available.
func (b *Budget) DescribeShortage(byteCount int64) error {
	return wire.Errorf(wire.Code_CODE_OVERLOADED,
		"no memory for %d more bytes; this node's --memory limits such requests and responses in progress to %d", byteCount, b.capacity)
}

// watchUnlessExempt calls abort, on another goroutine, if a transfer of byteCount bytes is too slow while others wait for memory.
func (b *Budget) watchUnlessExempt(byteCount int64, abort func(), tryExempt func() bool) (stop func()) {
	var isStopped atomic.Bool
	dequeuedCount := b.dequeuedCount.Load()
	var checkWaiters func()
	checkWaiters = func() {
		switch {
		case isStopped.Load():
		case (b.queuedCount.Load() > 0 || b.dequeuedCount.Load() != dequeuedCount) && !tryExempt():
			abort()
		default:
			time.AfterFunc(stallTimeout, checkWaiters)
		}
	}
	timer := time.AfterFunc(stallTimeout+time.Duration(byteCount)*time.Second/minBytesPerSecond, checkWaiters)
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

// LimitWait returns how long a request with timeout may wait for memory. The rest is for its execution.
func LimitWait(timeout time.Duration) time.Duration { return timeout * 3 / 4 }
