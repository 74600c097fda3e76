package chaos

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// sampleLiveKeys stores a new count in latest once each period, or as often as the faults allow, until ctx is done.
func (c *cluster) sampleLiveKeys(ctx context.Context, period time.Duration, latest *atomic.Pointer[int64]) {
	for ctx.Err() == nil {
		start := time.Now()
		if count, err := c.countLiveKeys(ctx); err == nil {
			latest.Store(&count)
		}
		sleep(ctx, period-time.Since(start))
	}
}

// countLiveKeys scans every tenant, each at its own timestamp. It repeats a failed scan until ctx is done.
// All run at once, so that those of an unavailable shard delay no others.
func (c *cluster) countLiveKeys(ctx context.Context) (int64, error) {
	var tenants []client.TenantInfo
	err := localcluster.PollUntilNil(ctx, func(ctx context.Context) (err error) {
		tenants, err = c.client.ListTenants(ctx)
		return err
	})
	if err != nil {
		return 0, err
	}
	var total atomic.Int64
	var scans errgroup.Group
	for _, info := range tenants {
		scans.Go(func() error {
			return localcluster.PollUntilNil(ctx, func(ctx context.Context) error {
				count, err := countTenantKeys(ctx, c.client.OpenTenant(info))
				total.Add(count)
				return err
			})
		})
	}
	err = scans.Wait()
	return total.Load(), err
}

// countTenantKeys returns 0 with an error, and for a tenant that has been deleted.
func countTenantKeys(ctx context.Context, tenant *client.Tenant) (count int64, err error) {
	for _, err := range tenant.Scan(ctx, client.ScanQuery{IsKeysOnly: true}) {
		if errors.Is(err, client.ErrTenantNotFound) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}
