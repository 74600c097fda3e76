package membudget

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// maxReservedBytes, or half of a smaller capacity, is what the requests of one tenant leave to the others.
// A write to an unavailable shard holds its memory until its timeout.
const maxReservedBytes = 2 * requestWeight * keyspace.MaxValueBytes

// Requests that wait for their tenant's share leave the small bytes divided by smallReserveDivisor to other requests.
const smallReserveDivisor = 8

// tenantShare queues a tenant's large requests before they queue for the budget, where they would delay those of other tenants.
type tenantShare struct {
	bytes *shareQueue
	// requestCount counts the holders and the waiters. Budget.mutex guards it.
	requestCount int
}

// Grant is the memory of a large request. The zero value holds none.
type Grant struct {
	// ByteCount is the number of large bytes.
	ByteCount int64
	release   func()
	hold      *shareHold
}

// shareHold is one request's part of a tenantShare. heldBytes is 0 or byteCount. Budget.mutex guards it and the fields after it.
type shareHold struct {
	tenant               any
	share                *tenantShare
	byteCount, heldBytes int64
	// returnedBytes is what an exemption has returned to the budget.
	returnedBytes int64
	isReleased    bool
}

func (h *shareHold) releaseBytes() {
	h.share.bytes.releaseBytes(h.heldBytes)
	h.heldBytes = 0
}

// Release must be called once.
func (g Grant) Release() {
	if g.release != nil {
		g.release()
	}
}

// IsTenantQueueFull reports whether a large request of tenant that holds small bytes must be refused instead of calling AdmitRequest:
// only the reserve of the small bytes is free, and its tenant's waiting requests hold a quarter as much. Below half of the reserve, one of them suffices.
func (b *Budget) IsTenantQueueFull(tenant any) bool {
	freeBytes, reserveBytes := b.capacity-b.smallBytes.Load(), b.capacity/smallReserveDivisor
	if freeBytes >= reserveBytes {
		return false
	}
	maxHeldBytes := reserveBytes / 4
	if freeBytes < reserveBytes/2 {
		maxHeldBytes = SmallBytes
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	share := b.shares[tenant]
	return share != nil && share.bytes.countWaiters()*SmallBytes >= maxHeldBytes
}

// AdmitRequest is Acquire and AwaitHeap for a large request of byteCount bytes. tenant is a comparable name or ID.
// A request above the tenant's share takes all of it, and so runs alone among those of its tenant.
func (b *Budget) AdmitRequest(ctx context.Context, tenant any, byteCount int64, timeout time.Duration) (Grant, error) {
	return b.AdmitRequestAt(ctx, tenant, time.Now(), byteCount, timeout)
}

// AdmitRequestAt is AdmitRequest for a request that precedes those of its own tenant that have arrived after arrivedAt.
func (b *Budget) AdmitRequestAt(ctx context.Context, tenant any, arrivedAt time.Time, byteCount int64, timeout time.Duration) (Grant, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	heldBytes := min(requestWeight*byteCount, b.capacity)
	hold := &shareHold{tenant: tenant, share: b.joinShare(tenant), byteCount: min(heldBytes, b.getShareCapacity())}
	if !hold.share.bytes.tryAcquire(hold.byteCount) {
		defer b.waitCount.Add(1)
		if !hold.share.bytes.acquireBytes(ctx, hold.byteCount, arrivedAt) {
			b.leaveShare(tenant, hold)
			return Grant{}, b.DescribeShortage(hold.byteCount)
		}
	}
	hold.heldBytes = hold.byteCount
	if err := b.acquireLarge(ctx, tenant, heldBytes, timeout); err != nil {
		b.leaveShare(tenant, hold)
		return Grant{}, err
	}
	AwaitHeap(byteCount)
	return Grant{ByteCount: heldBytes, hold: hold, release: func() {
		b.Release(heldBytes - b.endExemption(hold))
		b.leaveShare(tenant, hold)
	}}, nil
}

// WatchRequest is WatchDownload for the request that AdmitRequest returned grant for. After stallTimeout the transfer stops counting
// toward its tenant, whose other requests would otherwise wait for it. Unless it is exempt, it still yields to any waiter for the budget.
// stop makes the request count again if the share has room.
func (b *Budget) WatchRequest(grant Grant, byteCount int64, connection Connection, abort func()) (stop func()) {
	hold, upload := grant.hold, &watchedUpload{grant: grant, connection: connection, abort: sync.OnceFunc(abort), startedAt: time.Now()}
	upload.sampleOffset()
	upload.endOffset = upload.sampledOffset + byteCount
	stopWatch := b.watchUnlessExempt(byteCount, upload.abort, func() bool { return b.tryExemptUpload(upload) })
	timer := time.AfterFunc(stallTimeout, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if !upload.isStopped {
			upload.sampleOffset() // The first bytes came from the socket's buffer.
			hold.releaseBytes()
		}
	})
	return func() {
		stopWatch()
		timer.Stop()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		upload.isStopped = true
		if upload.getKeptBytes() > 0 && !upload.isSlow {
			delete(b.slowTenants, hold.tenant)
		}
		if hold.heldBytes == 0 && !hold.isReleased && hold.share.bytes.tryAcquire(hold.byteCount) {
			hold.heldBytes = hold.byteCount
		}
	}
}

func (b *Budget) getShareCapacity() int64 { return b.capacity - min(b.capacity/2, maxReservedBytes) }

func (b *Budget) joinShare(tenant any) *tenantShare {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.shares[tenant] == nil {
		b.shares[tenant] = &tenantShare{bytes: &shareQueue{freeBytes: b.getShareCapacity()}}
	}
	b.shares[tenant].requestCount++
	return b.shares[tenant]
}

func (b *Budget) leaveShare(tenant any, hold *shareHold) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hold.releaseBytes()
	hold.isReleased = true
	if hold.share.requestCount--; hold.share.requestCount == 0 {
		delete(b.shares, tenant)
	}
}
