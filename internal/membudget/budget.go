// Package membudget bounds the memory that clients' requests and responses hold in a server.
//
// Small amounts come from a counter and never wait. Large ones come from a separate first-in, first-out
// semaphore, so they cannot starve the small ones. A holder of large bytes never waits for more, which
// rules out a deadlock. The requests of one tenant cannot take all of them. journal/memory-limit.md has the measurements.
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
	// largeWaits has the waits for large, and shareWaits those for a tenant's share, which abort no transfer.
	largeWaits, shareWaits waitCounter

	mutex sync.Mutex
	// shares has the tenants with a large request in progress or waiting.
	shares    map[any]*tenantShare
	exemption exemption
}

type waitCounter struct {
	activeCount atomic.Int64
	endedCount  atomic.Uint64
}

// New returns a budget of capacity large bytes, and as many small ones.
func New(capacity int64) *Budget {
	return &Budget{capacity: capacity, large: semaphore.NewWeighted(capacity), shares: map[any]*tenantShare{}}
}

// GetCapacity returns the most that one call of Acquire can get.
func (b *Budget) GetCapacity() int64 { return b.capacity }

// GetWaitCount returns how often Acquire and AdmitRequest have had to wait.
func (b *Budget) GetWaitCount() uint64 {
	return b.largeWaits.endedCount.Load() + b.shareWaits.endedCount.Load()
}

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
	if b.TryAcquire(byteCount) {
		return nil
	}
	b.recordWait(byteCount)
	return b.acquireFrom(ctx, b.large, &b.largeWaits, byteCount, timeout)
}

func (b *Budget) acquireFrom(ctx context.Context, source *semaphore.Weighted, waits *waitCounter, byteCount int64, timeout time.Duration) error {
	if source.TryAcquire(byteCount) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	waits.activeCount.Add(1)
	defer waits.activeCount.Add(-1)
	defer waits.endedCount.Add(1)
	if source.Acquire(ctx, byteCount) != nil {
		return b.DescribeShortage(byteCount)
	}
	return nil
}

// Release returns large bytes.
func (b *Budget) Release(byteCount int64) {
	if byteCount > 0 {
		b.large.Release(byteCount)
	}
}

// DescribeShortage returns the error for byteCount bytes that were not available.
func (b *Budget) DescribeShortage(byteCount int64) error {
	return wire.Errorf(wire.Code_CODE_OVERLOADED,
		"no memory for %d more bytes; this node's --memory limits such requests and responses in progress to %d", byteCount, b.capacity)
}

// WatchTransfer calls abort, on another goroutine, if a transfer of byteCount bytes is too slow while others wait for memory.
// The caller calls stop when the transfer has ended.
func (b *Budget) WatchTransfer(byteCount int64, abort func()) (stop func()) {
	return b.watchUnlessExempt(byteCount, abort, func() bool { return false })
}

func (b *Budget) watchUnlessExempt(byteCount int64, abort func(), tryExempt func() bool) (stop func()) {
	var isStopped atomic.Bool
	waitCount := b.largeWaits.endedCount.Load()
	var checkWaiters func()
	checkWaiters = func() {
		switch {
		case isStopped.Load():
		case (b.largeWaits.activeCount.Load() > 0 || b.largeWaits.endedCount.Load() != waitCount) && !tryExempt():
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
