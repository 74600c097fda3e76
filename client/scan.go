package client

import (
	"context"
	"iter"

	"github.com/driftproof/driftproof/internal/kv"
)

// ScanQuery selects the keys that have Prefix and lie in [Start, End). An empty field does not restrict.
type ScanQuery struct {
	Prefix, Start, End []byte
	// Since, if not 0, selects the net change of each key between Since and the read timestamp: its new value, or a
	// tombstone if it had a value at Since. It fails with [ErrBelowWatermark] if garbage collection has passed Since,
	// and with [ErrInvalidArgument] if another tenant had the name then.
	Since Timestamp
	// Limit is the most items in a page. 0 is the default.
	Limit int
	// PageToken is empty for the first page, then the previous NextPageToken. Prefix, Start, End and Since must not change.
	PageToken string
}

// HistoryQuery selects a page of one key's versions.
type HistoryQuery struct {
	Key []byte
	// Limit and PageToken are as in [ScanQuery].
	Limit     int
	PageToken string
}

// Item is one version of a key.
type Item struct {
	Key, Value []byte
	// Timestamp is that of the write.
	Timestamp Timestamp
	// IsDeleted marks a tombstone, which only a history and a scan with Since show.
	IsDeleted bool
}

// Page may be short, or even empty, without being the last.
type Page struct {
	// Timestamp is the one read at. It is the same for all pages of a query.
	Timestamp Timestamp
	Items     []Item
	// NextPageToken is opaque and URL-safe. It is empty on the last page.
	NextPageToken string
}

func convertPage(page kv.Page) Page {
	items := convertSlice(page.Items, func(item kv.Item) Item { return Item(item) })
	return Page{Timestamp: page.Timestamp, Items: items, NextPageToken: page.NextPageToken}
}

// ScanPage returns one page of keys in bytewise order. Without [At], the first page takes a timestamp that
// includes every write acknowledged before the call. A scan that may outlast the retention period needs a [Snapshot].
func (t *Tenant) ScanPage(ctx context.Context, query ScanQuery, options ...ReadOption) (Page, error) {
	page, err := t.handle.ScanPage(ctx, kv.ScanQuery(query), mergeReadOptions(options))
	return convertPage(page), wrapError(ctx, err)
}

// Scan iterates over the items of all pages of [Tenant.ScanPage], which are at one timestamp.
// An error ends the iteration. If ctx has no deadline, each page has 5 seconds.
func (t *Tenant) Scan(ctx context.Context, query ScanQuery, options ...ReadOption) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for query := query; ; {
			page, err := t.ScanPage(ctx, query, options...)
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if query.PageToken = page.NextPageToken; query.PageToken == "" {
				return
			}
		}
	}
}

// History returns one page of the versions of a key that garbage collection has kept, newest first, with tombstones.
func (t *Tenant) History(ctx context.Context, query HistoryQuery, options ...ReadOption) (Page, error) {
	page, err := t.handle.History(ctx, kv.HistoryQuery(query), mergeReadOptions(options))
	return convertPage(page), wrapError(ctx, err)
}
