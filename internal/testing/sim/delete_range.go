package sim

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
)

// DeleteRange deletes the keys in [start, end) that a scan shows, after it has called interpose. It returns false if it is incomplete.
func (c *Client) DeleteRange(tenant kvclient.TenantInfo, start, end string, interpose func()) (deletedCount int, isComplete bool) {
	pages := c.Scan(tenant, start, end, Read{})
	if !pages[len(pages)-1].IsServed() {
		return 0, false
	}
	interpose()
	for _, page := range pages {
		for _, r := range history.ListRangeDeletes(page, c.cluster.Now()) {
			c.addRecord(r)
		}
	}
	query, call := kvclient.DeleteRangeQuery{Start: []byte(start), End: []byte(end), At: kvclient.Explicit(pages[0].Timestamp)}, &history.Record{Kind: history.KindDelete}
	c.execute(call, func(ctx context.Context) error {
		for {
			page, err := c.openTenant(tenant).DeleteRangePage(ctx, query)
			if deletedCount, query.PageToken = deletedCount+page.DeletedCount, page.NextPageToken; query.PageToken == "" {
				return err
			}
		}
	})
	c.cluster.counts["range deletion "+call.Code.Name()]++
	if !call.IsServed() {
		return deletedCount, false
	}
	for _, page := range c.Scan(tenant, start, end, Read{}) {
		if err := history.CheckRangeDeleted(pages[0], page); err != nil {
			c.cluster.Errorf("%v", err)
		}
	}
	return deletedCount, true
}

// deleteRange covers a few keys, which other workers may write before their deletes.
func (w *worker) deleteRange() {
	first, second := w.drawKey(), w.drawKey()
	w.client.DeleteRange(w.drawTenant(), min(first, second), max(first, second)+"\x00", func() { w.sleepUpTo(100 * time.Millisecond) })
}
