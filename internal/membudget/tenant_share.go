package membudget

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftproof/driftproof/internal/keyspace"
)

// maxReservedBytes, or half of a smaller capacity, is what the requests of one tenant leave to the others.
// A write to an unavailable shard holds its memory until its timeout.
const maxReservedBytes = 2 * requestWeight * keyspace.MaxValueBytes

// tenantShare queues a tenant's large requests before they queue for the budget, where they would delay those of other tenants.
type tenantShare struct {
	bytes *semaphore.Weighted
	// requestCount counts the holders and the waiters. Budget.mutex guards it.
	requestCount int
}

// Grant is the memory of a large request. The zero value holds none.
type Grant struct {
	// ByteCount is the number of large bytes.
	ByteCount int64
	release   func()
}

// Release must be called once.
func (g Grant) Release() {
	if g.release != nil {
		g.release()
	}
}

// AdmitRequest is Acquire and AwaitHeap for a large request of byteCount bytes. tenant is a comparable name or ID.
// A request above the tenant's share takes all of it, and so runs alone among those of its tenant.
func (b *Budget) AdmitRequest(ctx context.Context, tenant any, byteCount int64, timeout time.Duration) (Grant, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	heldBytes := min(requestWeight*byteCount, b.capacity)
	shareBytes, share := min(heldBytes, b.getShareCapacity()), b.joinShare(tenant)
	if err := b.acquireFrom(ctx, share.bytes, shareBytes, timeout); err != nil {
		b.leaveShare(tenant, 0)
		return Grant{}, err
	}
	if err := b.Acquire(ctx, heldBytes, timeout); err != nil {
		b.leaveShare(tenant, shareBytes)
		return Grant{}, err
	}
	AwaitHeap(byteCount)
	return Grant{ByteCount: heldBytes, release: func() {
		b.Release(heldBytes)
		b.leaveShare(tenant, shareBytes)
	}}, nil
}

func (b *Budget) getShareCapacity() int64 { return b.capacity - min(b.capacity/2, maxReservedBytes) }

func (b *Budget) joinShare(tenant any) *tenantShare {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.shares[tenant] == nil {
		b.shares[tenant] = &tenantShare{bytes: semaphore.NewWeighted(b.getShareCapacity())}
	}
	b.shares[tenant].requestCount++
	return b.shares[tenant]
}

func (b *Budget) leaveShare(tenant any, shareBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := b.shares[tenant]
	share.bytes.Release(shareBytes)
	if share.requestCount--; share.requestCount == 0 {
		delete(b.shares, tenant)
	}
}
