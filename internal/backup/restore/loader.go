package restore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// LoaderConcurrency is how many tasks one process runs at once.
	LoaderConcurrency = 8
	// A shard ends a page at pageItems, or at about pageBytes.
	pageItems, pageBytes = 10_000, 1 << 20
)

// Loader is the Executor that runs tasks in its own process.
type Loader struct {
	Reader
	Target loading.Target
	// OnWritten, unless it is nil, is called concurrently for the confirmed writes.
	OnWritten func(recordCount, byteCount int)
}

// GetConcurrency implements Executor.
func (l *Loader) GetConcurrency() int { return LoaderConcurrency }

// Execute implements Executor.
func (l *Loader) Execute(ctx context.Context, work *wire.RestoreTask, _ int) (*wire.RestoreTotals, error) {
	if work.Write == nil {
		return &wire.RestoreTotals{}, l.visitSections(ctx, work.Sections, ValidateItem)
	}
	startedAt := hlc.Timestamp(work.Write.StartedAt)
	// safeguard: S7-first-attempt
	ctx = router.WithFirstAttempt(ctx, startedAt)
	expiries := &expiryFilter{target: l.Target, targetTenantID: work.Write.TargetTenantId}
	output := &writer{loader: l, write: work.Write}
	var current *currentState
	if work.Write.InPlace {
		current = newCurrentState(l.Target, work.Write)
	}
	err := l.visitState(ctx, work, func(item *wire.Item) error {
		if work.Write.ClearExpiry {
			item.ExpiresAt = 0
		}
		switch isExpired, err := expiries.isExpired(ctx, item); {
		case err != nil || isExpired: // Clients could read the value until its deletion.
			return err
		case current != nil:
			return current.writeDifference(ctx, item, output)
		default:
			return output.add(ctx, item)
		}
	})
	if err == nil && current != nil {
		err = current.writeDifference(ctx, nil, output)
	}
	if err == nil {
		err = output.flush(ctx)
	}
	err = cmp.Or(output.wait(), err)
	return &wire.RestoreTotals{RecordCount: output.recordCount, ByteCount: output.byteCount, Timestamp: uint64(l.Target.Session.Timestamp())}, err
}

// expiryFilter judges the expiries of one task as a shard does (E2), because timestamps can be far ahead of the wall clocks.
type expiryFilter struct {
	target         loading.Target
	targetTenantID uint64
	// passedTime is read at the task's first expiry.
	passedTime    hlc.Timestamp
	hasPassedTime bool
}

func (f *expiryFilter) isExpired(ctx context.Context, item *wire.Item) (_ bool, err error) {
	if item.ExpiresAt == 0 {
		return false, nil
	}
	if !f.hasPassedTime {
		err = f.target.Transfer(ctx, 0, func(ctx context.Context) (err error) {
			f.passedTime, err = f.target.Session.ReadPassedTime(ctx, keyspace.TenantID(cmp.Or(f.targetTenantID, item.TenantId)), item.Key)
			return err
		})
		f.hasPassedTime = err == nil
	}
	return hlc.Timestamp(item.ExpiresAt) <= f.passedTime, err
}

// ValidateItem checks a version of a backup against the limits of a write.
func ValidateItem(item *wire.Item) error {
	if err := wire.ValidateKeyValue(item.Key, item.Value); err != nil && item.TenantId != uint64(keyspace.CatalogTenant) {
		return fmt.Errorf("tenant ID %d: %w", item.TenantId, err)
	}
	return nil
}

// currentState reads the keys of a rollback's task as they were at its start.
type currentState struct {
	target   loading.Target
	tenantID keyspace.TenantID
	at       hlc.Timestamp
	query    kvclient.ScanQuery
	// items are the rest of the last page.
	items   []kvclient.Item
	hasMore bool
}

func newCurrentState(target loading.Target, write *wire.RestoreWrite) *currentState {
	start, end := keyspace.Key(write.StartKey), keyspace.Key(write.EndKey)
	state := &currentState{
		target: target, tenantID: start.Tenant(), at: hlc.Timestamp(write.StartedAt), query: kvclient.ScanQuery{Start: start.UserKey(), Limit: pageItems}, hasMore: true,
	}
	if len(end) > 0 && end.Tenant() == state.tenantID {
		state.query.End = end.UserKey()
	}
	return state
}

// peek returns nil after the last key.
func (s *currentState) peek(ctx context.Context) (*kvclient.Item, error) {
	for len(s.items) == 0 {
		if !s.hasMore {
			return nil, nil
		}
		var page kvclient.Page
		err := s.target.Transfer(ctx, pageBytes, func(ctx context.Context) (err error) {
			page, err = pinTenant(s.target.Session, s.tenantID).ScanPage(ctx, s.query, kvclient.ReadOptions{At: kvclient.Explicit(s.at)})
			return err
		})
		if err != nil {
			return nil, err
		}
		s.items, s.query.PageToken, s.hasMore = page.Items, page.NextPageToken, page.NextPageToken != ""
	}
	return &s.items[0], nil
}

// writeDifference deletes the keys below expected, or all remaining ones if that is nil, and writes expected unless its key has that value and expiry.
func (s *currentState) writeDifference(ctx context.Context, expected *wire.Item, output *writer) error {
	for {
		current, err := s.peek(ctx)
		switch {
		case err != nil || (current == nil && expected == nil):
			return err
		case current == nil || (expected != nil && bytes.Compare(current.Key, expected.Key) > 0):
			return output.add(ctx, expected)
		}
		s.items = s.items[1:]
		if expected != nil && bytes.Equal(current.Key, expected.Key) {
			if bytes.Equal(current.Value, expected.Value) && current.ExpiresAt == hlc.Timestamp(expected.ExpiresAt) {
				return nil
			}
			return output.add(ctx, expected)
		}
		if err := output.add(ctx, &wire.Item{TenantId: uint64(s.tenantID), Key: current.Key, Deleted: true}); err != nil {
			return err
		}
	}
}
