package bulk

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
)

// pageItems is the most that a shard returns. It also ends a page at about 1 MiB.
const pageItems = 10_000

// ReadPages passes each page of query to visit, in order, while it reads the next. It returns the timestamp read at.
func (j Job) ReadPages(ctx context.Context, tenant *client.Tenant, query client.ScanQuery, options []client.ReadOption,
	visit func([]client.Item) error,
) (client.Timestamp, error) {
	query.Limit = pageItems
	deliver := func(items []client.Item) error {
		if len(items) == 0 {
			return nil
		}
		if err := visit(items); err != nil {
			return err
		}
		for _, item := range items {
			j.Progress.addRecord(len(item.Key) + len(item.Value))
		}
		return nil
	}
	var delivery errgroup.Group
	for {
		page, err := Fetch(ctx, j, func(ctx context.Context) (client.Page, error) { return tenant.ScanPage(ctx, query, options...) })
		if err := errors.Join(delivery.Wait(), err); err != nil {
			return 0, err
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			return page.Timestamp, deliver(page.Items)
		}
		delivery.Go(func() error { return deliver(page.Items) })
	}
}
