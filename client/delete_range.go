package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// DeleteRangeQuery selects the keys that have Prefix and lie in [Start, End), if their version is at or below At.
type DeleteRangeQuery struct {
	// At least one of these is not empty.
	Prefix, Start, End []byte
	// At is 0 for a fresh timestamp, which includes every write acknowledged before the call.
	At Timestamp
	// PageToken is empty for the first page, then the previous NextPageToken. The other fields do not change.
	PageToken string
}

// Deletion is the progress of a range deletion.
type Deletion struct {
	// Timestamp is the deletion's At. The tombstones are above it.
	Timestamp Timestamp
	// DeletedCount omits the deletes whose outcome was unknown.
	DeletedCount int
	// NextPageToken is empty once the deletion is complete.
	NextPageToken string
}

// DeleteRangePage deletes the next keys of query, about 2,000 at most. After any error it may be repeated unchanged.
// A first page without At then takes a new timestamp, so it also deletes the keys that were written meanwhile.
func (t *Tenant) DeleteRangePage(ctx context.Context, query DeleteRangeQuery) (Deletion, error) {
	page, err := t.handle.DeleteRangePage(ctx, kvclient.DeleteRangeQuery{
		Prefix: query.Prefix, Start: query.Start, End: query.End, At: kvclient.OptionalTimestamp{Value: query.At, IsSet: query.At != 0}, PageToken: query.PageToken,
	})
	return Deletion(page), wrapError(ctx, err)
}

// DeleteRange runs all pages of [Tenant.DeleteRangePage]. If ctx has no deadline, each has 5 seconds. It is not atomic:
// with an error it returns the progress of the earlier pages, and a call with that NextPageToken continues.
func (t *Tenant) DeleteRange(ctx context.Context, query DeleteRangeQuery) (Deletion, error) {
	for progress := (Deletion{NextPageToken: query.PageToken}); ; query.PageToken = progress.NextPageToken {
		page, err := t.DeleteRangePage(ctx, query)
		if err != nil {
			return progress, err
		}
		progress = Deletion{Timestamp: page.Timestamp, DeletedCount: progress.DeletedCount + page.DeletedCount, NextPageToken: page.NextPageToken}
		if progress.NextPageToken == "" {
			return progress, nil
		}
	}
}
