package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// churnKeyCount is the number of keys that a churned tenant starts with.
const churnKeyCount = 32

func (p *parcelWorkload) createChurnedTenants(ctx context.Context) error {
	if p.config.ChurnInterval == 0 {
		return nil
	}
	p.churned = make([]atomic.Pointer[shipper], p.config.ChurnTenantCount)
	return p.forEach(ctx, "create churned tenants", len(p.churned), func(ctx context.Context, _ *rand.Rand, slot int) error {
		s, err := p.createChurnedTenant(ctx, slot)
		p.churned[slot].Store(s)
		return err
	})
}

func (p *parcelWorkload) createChurnedTenant(ctx context.Context, slot int) (*shipper, error) {
	t, err := p.createTenant(ctx, fmt.Sprintf("churn-%d-%d", p.ProcessIndex, slot))
	if err != nil {
		return nil, err
	}
	s, limit := p.newShipper(t, churnKeyCount, 1), newWindow()
	return s, p.forEach(ctx, "load a churned tenant", len(s.parcels)+len(s.hot), func(ctx context.Context, random *rand.Rand, index int) error {
		defer limit.release(limit.acquire())
		return p.retry(ctx, func(ctx context.Context) error { return p.loadKey(ctx, random, s, index) })
	})
}

// runChurn re-creates one tenant each interval until running ends. The processes take turns.
func (p *parcelWorkload) runChurn(ctx, running context.Context) error {
	next := time.Now().Add(time.Duration(p.ProcessIndex+1) * p.config.ChurnInterval)
	for slot := 0; len(p.churned) > 0; slot = (slot + 1) % len(p.churned) {
		if !sleep(running, time.Until(next)) {
			return nil
		}
		next = next.Add(time.Duration(p.ProcessCount) * p.config.ChurnInterval)
		if err := p.recreateTenant(ctx, running, slot); err != nil {
			return fmt.Errorf("re-create a tenant: %w", err)
		}
	}
	return nil
}

func (p *parcelWorkload) recreateTenant(ctx, running context.Context, slot int) error {
	old := p.churned[slot].Load()
	old.isDeleting.Store(true)
	var deletedAt hlc.Timestamp
	err := p.retry(ctx, func(ctx context.Context) (err error) {
		if deletedAt, err = p.session.deleteTenant(ctx, old.tenant); wire.CodeOf(err) == wire.Code_CODE_TENANT_NOT_FOUND {
			return nil // An earlier attempt completed.
		}
		return err
	})
	if err != nil {
		return err
	}
	successor, err := p.createChurnedTenant(ctx, slot)
	if err != nil {
		return err
	}
	// The old incarnation stays readable up to deleted_at, and the new one shows none of its keys.
	if deletedAt != 0 {
		p.scanOnePage(ctx, &cursor{tenant: old.tenant, at: deletedAt - 1})
	}
	p.scanOnePage(ctx, &cursor{tenant: successor.tenant})
	sleep(running, p.config.ChurnOverlap)
	p.churned[slot].Store(successor)
	p.recreationCount.Add(1)
	return nil
}

func (p *parcelWorkload) scanOnePage(ctx context.Context, position *cursor) {
	p.callInBackground(ctx, func(ctx context.Context) error {
		_, err := p.session.scanPage(ctx, position)
		return err
	})
}
