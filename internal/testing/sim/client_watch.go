package sim

import (
	"bytes"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// Watch is a consumer that adds its events to the history. Each Run continues from the last cursor.
type Watch struct {
	Query kvclient.WatchQuery
	// Events holds all events so far.
	Events []kvclient.Event
	// AfterDelivery, if not nil, follows each batch of events, and may block.
	AfterDelivery func()
	// Reserve and ReserveTasks are those of kvclient.Consumer.
	Reserve      func(byteCount int64) (release func(), err error)
	ReserveTasks func(byteCount int64) error

	client   *Client
	tenant   kvclient.TenantInfo
	recorder history.WatchRecorder
}

// NewWatch returns a watch of tenant, or of all tenants if that is zero. query has no Prefix, and an initial scan needs Since.
// The history covers a watch of all tenants only for checked, and for those with events.
func (c *Client) NewWatch(tenant kvclient.TenantInfo, query kvclient.WatchQuery, checked ...keyspace.TenantID) *Watch {
	w := &Watch{Query: query, client: c, tenant: tenant, recorder: history.WatchRecorder{
		Tenants: checked, Key: string(query.Start), End: string(query.End), Resolved: query.Since, NeedsScan: query.WithInitialScan,
		Invoked: c.cluster.Now(), Add: func(r *history.Record) { c.addRecord(r) },
	}}
	if tenant.ID != 0 {
		w.recorder.Tenants = []keyspace.TenantID{tenant.ID}
	}
	if query.Key != nil {
		w.recorder.Key, w.recorder.End = string(query.Key), string(query.Key)+"\x00"
	}
	return w
}

// GetResolved returns the last resolved timestamp.
func (w *Watch) GetResolved() hlc.Timestamp { return w.recorder.Resolved }

// Run watches for duration, and then returns CODE_UNAVAILABLE. It returns nil after the deletion of its tenant.
func (w *Watch) Run(duration time.Duration) error {
	ctx, cancel := w.client.cluster.driver.WithTimeout(context.Background(), duration)
	defer cancel()
	return w.runUntilDone(ctx)
}

// Start watches beside the script until stop, which returns the watch's error unless it was still running.
func (w *Watch) Start() (stop func() error) {
	c := w.client.cluster
	ctx, cancel := c.driver.WithTimeout(context.Background(), 10*progressTimeout)
	var err error
	finished := c.driver.NewSignal()
	c.Go(func() {
		defer finished.Set()
		if result := w.runUntilDone(ctx); ctx.Err() == nil {
			err = result
		}
	})
	return func() error {
		cancel()
		_ = finished.Wait(context.Background()) // The background context is never done.
		return err
	}
}

func (w *Watch) runUntilDone(ctx context.Context) error {
	c, watch := w.client.cluster, w.client.session.Watch
	if w.tenant.Name != "" {
		watch = w.client.openTenant(w.tenant).Watch
	}
	err := watch(ctx, w.Query, kvclient.Consumer{Deliver: w.deliver, Reserve: w.Reserve, ReserveTasks: w.ReserveTasks})
	code := wire.CodeOf(err)
	c.counts["watch "+code.Name()]++
	c.Logf("watch of tenant %d ends at %d; error: %v", w.tenant.ID, w.recorder.Resolved, err)
	if w.tenant.Name == "" && code == wire.Code_CODE_BELOW_WATERMARK { // It may be the watermark of an unchecked tenant.
		code = wire.Code_CODE_UNAVAILABLE
	}
	w.recorder.Interrupt(code, c.Now())
	return err
}

func (w *Watch) deliver(events []kvclient.Event) error {
	c := w.client.cluster
	for _, event := range events {
		c.counts["event "+string(event.Type)]++
		switch event.Type {
		case kvclient.EventResolved:
			w.Query.Cursor, w.Query.Since, w.Query.WithInitialScan = event.Cursor, 0, false
			w.recorder.Resolve(event.Timestamp, c.Now())
		case kvclient.EventPut, kvclient.EventDelete:
			if bytes.HasSuffix(event.Key, []byte(probeSuffix)) {
				continue
			}
			w.recorder.AddEvent(event.TenantID, history.Item{
				Key: string(event.Key), Timestamp: event.Timestamp, Digest: history.ComputeDigest(event.Value), IsDeleted: event.Type == kvclient.EventDelete,
			})
		default:
			if event.Timestamp <= w.recorder.Resolved && !w.recorder.NeedsScan {
				c.Errorf("a watch delivered %s at timestamp %d late, after it had resolved %d", event.Type, event.Timestamp, w.recorder.Resolved)
			}
			if w.tenant.Name != "" {
				w.recorder.Resolve(hlc.Max, c.Now())
			}
		}
		w.Events = append(w.Events, event)
	}
	if w.AfterDelivery != nil {
		w.AfterDelivery()
	}
	return nil
}

// startWatch follows a key, a range, a tenant or all tenants through the remaining faults, with pauses and reconnections.
func (w *worker) startWatch() {
	const maxWatchCount = 3
	if w.watchCount == maxWatchCount {
		return
	}
	tenant := w.drawTenant()
	query := kvclient.WatchQuery{ProgressInterval: drawElement[time.Duration](w.random, 200, 1000) * time.Millisecond}
	if w.drawBool(0.5) {
		query.Since, query.WithInitialScan = max(w.drawTimestamp(), tenant.CreatedAt), w.drawBool(0.5)
	}
	var checked []keyspace.TenantID
	switch w.random.IntN(4) {
	case 0:
		query.Key = []byte(w.drawKey())
	case 1:
		query.Start = []byte(w.drawKey())
	case 2:
		for _, known := range w.tenants {
			checked = append(checked, known.ID)
		}
		tenant, query.WithInitialScan = kvclient.TenantInfo{}, false
	}
	watch := w.NewClient().NewWatch(tenant, query, checked...)
	if w.drawBool(0.3) {
		watch.AfterDelivery = func() { w.sleepUpTo(1500 * time.Millisecond) }
	}
	w.watchCount++
	w.Go(func() {
		for code := wire.Code_CODE_UNAVAILABLE; code == wire.Code_CODE_UNAVAILABLE && w.now < w.end; w.sleepUpTo(time.Second) {
			code = wire.CodeOf(watch.Run(min(w.drawDuration(0, 8*time.Second), w.end-w.now) + time.Millisecond))
		}
		w.watchCount--
	})
}
