package membudget

// An exempt batch keeps bytes in the budget, and a waiter that needs them aborts it. That gains nothing if the waiter is a slow batch too.
// The requests of a tenant whose last batch was slow are therefore deferred: they wait outside the queue, where they delay no other.

import (
	"context"
	"maps"
	"time"
)

const (
	// slowTenantDuration covers the exemption of the upload that follows a tenant's slow one.
	slowTenantDuration = maxExemptDuration
	// failedWaitDuration includes a check of every slow transfer.
	failedWaitDuration = 2 * stallTimeout
)

// waiter is a wait for large bytes. Budget.mutex guards it.
type waiter struct {
	// tenant is nil for a response.
	tenant     any
	byteCount  int64
	isDeferred bool
	// interrupt makes the waiter apply a change of isDeferred.
	interrupt context.CancelFunc
}

// acquireLarge is Acquire for a request of tenant, or with nil for a response.
func (b *Budget) acquireLarge(ctx context.Context, tenant any, byteCount int64, timeout time.Duration) error {
	if b.TryAcquire(byteCount) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer b.waitCount.Add(1)
	current := &waiter{tenant: tenant, byteCount: byteCount}
	for !b.attemptWait(ctx, current) {
		if ctx.Err() != nil {
			time.AfterFunc(failedWaitDuration, func() { b.removeWaiter(current) })
			return b.DescribeShortage(byteCount)
		}
	}
	b.removeWaiter(current)
	return nil
}

// attemptWait returns false when ctx is done or current is interrupted.
func (b *Budget) attemptWait(ctx context.Context, current *waiter) (isAcquired bool) {
	ctx, interrupt := context.WithCancel(ctx)
	defer interrupt()
	b.mutex.Lock()
	isDeferred := b.mustDefer(current)
	current.isDeferred, current.interrupt, b.waiters[current] = isDeferred, interrupt, struct{}{}
	if isDeferred {
		// Only an immediate retry stays deferred. A tenant that pauses longer could miss the end of every exemption.
		deadline, _ := ctx.Deadline()
		b.recordSlowTenant(current.tenant, deadline.Add(failedWaitDuration))
	}
	b.mutex.Unlock()
	if isDeferred {
		<-ctx.Done()
		return false
	}
	b.queuedCount.Add(1)
	defer b.queuedCount.Add(-1)
	defer b.dequeuedCount.Add(1)
	return b.large.Acquire(ctx, current.byteCount) == nil
}

func (b *Budget) removeWaiter(removed *waiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.waiters, removed)
}

// The methods below require b.mutex.

func (b *Budget) mustDefer(candidate *waiter) bool {
	return b.exemptUpload.getKeptBytes()+candidate.byteCount > b.capacity && b.isSlowTenant(candidate.tenant)
}

func (b *Budget) updateDeferrals() {
	for current := range b.waiters {
		if current.isDeferred != b.mustDefer(current) {
			current.interrupt()
		}
	}
}

func (b *Budget) hasWaiterAbove(byteCount int64, skipsSlowTenants bool) bool {
	for current := range b.waiters {
		if current.byteCount > byteCount && (!skipsSlowTenants || !b.isSlowTenant(current.tenant)) {
			return true
		}
	}
	return false
}

func (b *Budget) isSlowTenant(tenant any) bool {
	return time.Now().Before(b.slowTenants[tenant])
}

func (b *Budget) recordSlowTenant(tenant any, expiresAt time.Time) {
	maps.DeleteFunc(b.slowTenants, func(other any, _ time.Time) bool { return !b.isSlowTenant(other) })
	if expiresAt.After(b.slowTenants[tenant]) {
		b.slowTenants[tenant] = expiresAt
	}
}
