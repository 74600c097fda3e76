package kvclient

// A range deletion is ordinary tombstones, each on condition of the version that a scan has just shown. Reads at
// earlier timestamps, watches and backups therefore need no other rule. Each page scans the present, so a deletion can outlast the retention.

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// deletionPageKeys is the most keys that one page examines.
const deletionPageKeys = 8 * wire.MaxBulkWriteLength

// DeleteRangeQuery selects the keys that have Prefix and lie in [Start, End), if their version is at or below At.
type DeleteRangeQuery struct {
	// At least one of these is not empty.
	Prefix, Start, End []byte
	// At is unset for a fresh timestamp, which includes every write acknowledged before the first page.
	At OptionalTimestamp
	// PageToken is as in ScanQuery.
	PageToken string
	// MayBeDelayed is set for an API's request, which may arrive after its caller has given up. Without At and PageToken,
	// the page then deletes nothing, because its fresh timestamp could cover later writes. Only a caller that still waits gets the token.
	MayBeDelayed bool
}

// DeletionPage is the result of one page of a range deletion.
type DeletionPage struct {
	// Timestamp is the deletion's At, which is the same for all pages. The tombstones are above it.
	Timestamp hlc.Timestamp
	// DeletedCount omits the deletes whose outcome is unknown.
	DeletedCount int
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// DeleteRangePage deletes the next keys of query. A page may be repeated after any error. It is not atomic: after a
// failure of some deletes, it succeeds with a token that returns to them.
func (t *Tenant) DeleteRangePage(ctx context.Context, query DeleteRangeQuery) (DeletionPage, error) {
	keys, err := (&ScanQuery{Prefix: query.Prefix, Start: query.Start, End: query.End}).computeRange()
	switch {
	case err != nil:
		return DeletionPage{}, err
	case len(query.Prefix)+len(query.Start)+len(query.End) == 0:
		return DeletionPage{}, wire.InvalidArgumentf("a range deletion needs a prefix, a start or an end; to delete all keys, delete the tenant")
	case query.At.IsSet && query.At.Value == 0:
		return DeletionPage{}, wire.InvalidArgumentf("at is 0, which selects no key; omit it for a fresh timestamp")
	}
	digest, at := digestQuery("delete-range", t.name, query.Prefix, query.Start, query.End), query.At.Value
	if query.PageToken != "" {
		var token pageToken
		if t, token, err = t.resumeQuery(query.PageToken, digest, query.At); err != nil {
			return DeletionPage{}, err
		}
		if !keys.contains(token.position) || len(token.position) > maxBoundBytes || token.timestamp == 0 {
			return DeletionPage{}, errTokenMismatch
		}
		keys.start, at = token.position, token.timestamp
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	onlySelectsTimestamp, keyLimit := query.MayBeDelayed && at == 0, uint32(deletionPageKeys)
	if onlySelectsTimestamp {
		keyLimit = 1
	}
	var scanned *wire.Response
	var tenant keyspace.TenantID
	if err := t.repeatWhileShed(ctx, func() error {
		scanned, tenant = t.read(ctx, keys.start, ReadOptions{}, func(ctx context.Context, view readView) *wire.Response {
			return t.scanForDeletion(ctx, view, keys, at, keyLimit)
		})
		return scanned.Err()
	}); err != nil {
		return DeletionPage{}, err
	}
	if at == 0 {
		at = hlc.Timestamp(scanned.Timestamp)
	}
	page := DeletionPage{Timestamp: at}
	var resumeKey []byte
	// safeguard: range-deletion-first-page
	if onlySelectsTimestamp && len(scanned.Items) > 0 {
		resumeKey = scanned.Items[0].Key
	} else if err := t.repeatWhileShed(ctx, func() (err error) {
		page.DeletedCount, resumeKey, err = t.session.PinTenant(TenantInfo{ID: tenant, Name: t.name}).deleteScanned(ctx, scanned, at)
		return err
	}); err != nil {
		return DeletionPage{}, err
	}
	if len(resumeKey) > 0 {
		page.NextPageToken = pageToken{timestamp: at, tenant: tenant, position: resumeKey}.encode(digest)
	}
	return page, nil
}

// repeatWhileShed waits for a rate limit, of which the previous page has left nothing. A caller could only repeat the scan, which takes the next token again.
func (t *Tenant) repeatWhileShed(ctx context.Context, send func() error) (err error) {
	t.session.db.repeatShedRequests(ctx, []int{0}, true, func(_ []int, refusals []*wire.Response) {
		if err = send(); wire.CodeOf(err) == wire.Code_CODE_OVERLOADED {
			refusals[0] = wire.ErrorResponse(err)
		}
	})
	return err
}

// scanForDeletion reads above at, so that no write at or below it can follow in the keys that the page covers.
// If at is 0, the page's timestamp must be fresh in all shards of keys. Otherwise the page asks only the first.
func (t *Tenant) scanForDeletion(ctx context.Context, view readView, keys keyRange, at hlc.Timestamp, keyLimit uint32) *wire.Response {
	var nextStart []byte
	if view.after = max(view.after, at); at != 0 && !keys.isEmpty() {
		if parts := t.session.db.router.SplitByShard(ctx, keyspace.UserSpan(view.tenant, keys.start, keys.end)); len(parts) > 1 {
			nextStart = parts[1].Start.UserKey()
			keys.end = nextStart
		}
	}
	response := t.scanRange(ctx, view, &ScanQuery{IsKeysOnly: true}, keys, keyLimit)
	if len(response.ResumeKey) == 0 {
		response.ResumeKey = nextStart
	}
	return response
}

// deleteScanned returns an error only if it has deleted nothing for certain. resumeKey is empty if no key remains.
func (t *Tenant) deleteScanned(ctx context.Context, scanned *wire.Response, at hlc.Timestamp) (deletedCount int, resumeKey []byte, err error) {
	var writes []Write
	for _, item := range scanned.Items {
		// safeguard: range-deletion-spares-later-writes
		if version := hlc.Timestamp(item.Timestamp); version <= at {
			writes = append(writes, Write{Key: item.Key, IsDelete: true, IfMatch: Explicit(version)})
		}
	}
	result := t.WriteBulk(ctx, writes)
	switch deletedCount = len(writes) - len(result.Unconfirmed) - result.UnmatchedCount; {
	case result.Err == nil:
		return deletedCount, scanned.ResumeKey, nil
	case deletedCount == 0:
		return 0, nil, result.Err
	default:
		return deletedCount, writes[result.Unconfirmed[0]].Key, nil
	}
}
