package chaos

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxWatchDuration is the longest time after which a watch reconnects with its cursor.
	maxWatchDuration = 10 * time.Second
	// watchHold exceeds the retention, and delays cleanup little.
	watchHold = 4 * time.Second
)

// startWatches follows each of the probe's tenants, and all tenants together, until ctx is done.
func (p *probe) startWatches(ctx context.Context, seed uint64, start func(func())) {
	var ids []client.TenantID
	for index, tenant := range p.tenants {
		ids = append(ids, tenant.ID)
		query := client.WatchQuery{}
		if index == 0 {
			query.Hold = watchHold
		}
		start(func() {
			p.followWatch(ctx, rand.New(rand.NewPCG(seed, uint64(tenant.ID))), query, p.client.OpenTenant(tenant).Watch, tenant.ID)
		})
	}
	// It shows every version, so also one of a refused put that a later put replaces.
	start(func() {
		p.followWatch(ctx, rand.New(rand.NewPCG(seed, uint64(p.quotas.busy.ID))), client.WatchQuery{}, p.client.OpenTenant(p.quotas.busy).Watch, p.quotas.busy.ID)
	})
	start(func() {
		p.followWatch(ctx, rand.New(rand.NewPCG(seed, 0)), client.WatchQuery{}, p.client.Watch, ids...)
	})
}

// followWatch records the events of tenants. It starts again from the present once cleanup has passed its cursor.
func (p *probe) followWatch(ctx context.Context, random *rand.Rand, query client.WatchQuery,
	watch func(context.Context, client.WatchQuery) iter.Seq2[client.Event, error], tenants ...client.TenantID,
) {
	var recorder *history.WatchRecorder
	for sleep(ctx, drawDuration(random, 0, 4*probeInterval)) {
		if query.Cursor == "" {
			recorder = &history.WatchRecorder{Tenants: tenants, Invoked: p.readTime(), Add: func(r *history.Record) {
				p.watchedCount.Add(int64(len(r.Items)))
				p.writer.Finish(0, r)
			}}
		}
		connected, cancel := context.WithTimeout(ctx, drawDuration(random, time.Second, maxWatchDuration))
		for event, err := range watch(connected, query) {
			switch {
			case err != nil:
				recorder.Interrupt(wire.CodeOf(err), p.readTime())
				if errors.Is(err, client.ErrBelowWatermark) || errors.Is(err, client.ErrHistoryChanged) {
					query.Cursor = ""
				}
			case event.Type == client.EventResolved:
				query.Cursor = event.Cursor
				recorder.Resolve(event.Timestamp, p.readTime())
			case slices.Contains(tenants, event.TenantID):
				recorder.AddEvent(event.TenantID, history.Item{
					Key: string(event.Key), Timestamp: event.Timestamp, Digest: history.ComputeDigest(event.Value), IsDeleted: event.Type == client.EventDelete,
				})
			}
		}
		cancel()
	}
}

// checkWatches requires that a new watch resolves the present on the healed cluster.
func (p *probe) checkWatches(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var first hlc.Timestamp
	for event, err := range p.client.Watch(ctx, client.WatchQuery{StartTimeout: recoveryTimeout}) {
		switch {
		case err != nil:
			return fmt.Errorf("watch all tenants: %w", err)
		case first == 0:
			first = event.Timestamp
		case event.Type == client.EventResolved && event.Timestamp > first:
			return nil
		}
	}
	return errors.New("the watch of all tenants has ended without an error")
}
