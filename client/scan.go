package client

import (
	"bytes"
	"context"
	"iter"
	"sync"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// ScanQuery selects the keys that have Prefix and lie in [Start, End). An empty field does not restrict.
type ScanQuery struct {
	Prefix, Start, End []byte
	// WithCursor makes the last page of [Tenant.ScanPage] return a Cursor. It excludes IsReverse and UncheckedSince.
	WithCursor bool
	// Cursor, if not empty, selects each key that was written since the scan of the same range that returned it: the key's
	// new value, or a tombstone, even if it had no value then. It implies WithCursor. Any page can fail with [ErrHistoryChanged]
	// or [ErrBelowWatermark], so apply the changes only after the last one.
	Cursor string
	// UncheckedSince, if not 0, selects the net changes since that timestamp, and does not detect a rollback. It fails with
	// [ErrBelowWatermark] if garbage collection has passed it, and with [ErrInvalidArgument] if another tenant had the name then.
	UncheckedSince Timestamp
	// Limit is the most items in a page. 0 is the default.
	Limit int
	// PageToken is empty for the first page, then the previous NextPageToken. Of the other fields, only Limit may change.
	PageToken string
	// IsReverse returns the same keys in descending order.
	IsReverse bool
	// IsKeysOnly leaves each item's Value empty, and does not read it.
	IsKeysOnly bool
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
	// IsDeleted marks a tombstone, which only a history and a scan of changes show.
	IsDeleted bool
	// IsExpired marks a tombstone that the expiry of the previous version has written.
	IsExpired bool
	// ExpiresAt is the expiry of Value, or 0 for none.
	ExpiresAt Timestamp
}

// Page may be short, or even empty, without being the last.
type Page struct {
	// Timestamp is the one read at. It is the same for all pages of a query.
	Timestamp Timestamp
	Items     []Item
	// NextPageToken is opaque and URL-safe. It is empty on the last page.
	NextPageToken string
	// Cursor is opaque and URL-safe. It is set on the last page of a scan with WithCursor or Cursor.
	Cursor string
	// Checksum and SinceChecksum are 0 without [WithChecksums].
	Checksum, SinceChecksum uint64
	// CompleteSince is set by [Tenant.History]. The history has the value at this timestamp and every later version.
	// Cleanup or a restore may have removed older ones. It can rise between pages, so use the highest.
	CompleteSince Timestamp
}

// copyItem lets the caller keep a key or a value without pinning the buffer of its page.
func copyItem(item kvclient.Item) Item {
	item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
	return Item(item)
}

func convertPage(page kvclient.Page) Page {
	return Page{
		Timestamp: page.Timestamp, Items: convertSlice(page.Items, copyItem), NextPageToken: page.NextPageToken,
		Cursor: page.Cursor, Checksum: page.Checksum, SinceChecksum: page.SinceChecksum,
		CompleteSince: page.CompleteSince,
	}
}

// ScanPage returns one page of keys in bytewise order. Without [At], the first page takes a timestamp that
// includes every write acknowledged before the call. A scan that may outlast the retention period needs a [Snapshot].
func (t *Tenant) ScanPage(ctx context.Context, query ScanQuery, options ...ReadOption) (Page, error) {
	page, err := t.handle.ScanPage(ctx, kvclient.ScanQuery(query), mergeReadOptions(options))
	return convertPage(page), wrapError(ctx, err)
}

// Scan iterates over the items of all pages of [Tenant.ScanPage], which are at one timestamp.
// An error ends the iteration. If ctx has no deadline, each page has 5 seconds.
// From the second page on, it fetches the next page while the caller handles the current one.
func (t *Tenant) Scan(ctx context.Context, query ScanQuery, options ...ReadOption) iter.Seq2[Item, error] {
	query.Prefix, query.Start, query.End = bytes.Clone(query.Prefix), bytes.Clone(query.Start), bytes.Clone(query.End)
	readOptions := mergeReadOptions(options)
	return func(yield func(Item, error) bool) {
		var readAhead sync.WaitGroup
		defer readAhead.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		query := kvclient.ScanQuery(query)
		var next kvclient.Page
		var err error
		fetchPage := func() { next, err = t.handle.ScanPage(ctx, query, readOptions) }
		fetchPage()
		for isFirst := true; err == nil; isFirst = false {
			page := next
			// Many callers stop within the first page, and need no second.
			query.PageToken = page.NextPageToken
			if page.NextPageToken != "" && !isFirst {
				readAhead.Go(fetchPage)
			}
			for _, item := range page.Items {
				if !yield(copyItem(item), nil) {
					return
				}
			}
			if page.NextPageToken == "" {
				return
			}
			// If ctx has ended since the read-ahead, fetchPage reports that.
			readAhead.Wait()
			if isFirst || (err == nil && ctx.Err() != nil) {
				fetchPage()
			}
		}
		yield(Item{}, wrapError(ctx, err))
	}
}

// History returns one page of the versions of a key that garbage collection has kept, newest first, with tombstones.
// The page's CompleteSince says from which timestamp they are complete.
func (t *Tenant) History(ctx context.Context, query HistoryQuery, options ...ReadOption) (Page, error) {
	page, err := t.handle.History(ctx, kvclient.HistoryQuery(query), mergeReadOptions(options))
	return convertPage(page), wrapError(ctx, err)
}
