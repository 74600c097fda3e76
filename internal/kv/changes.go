package kv

import (
	"context"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// restrictToChanges returns view for a page of query, which may ask for the changes above query.Since.
// It refuses an interval that starts in another tenant of the same name.
func (t *Tenant) restrictToChanges(ctx context.Context, view readView, query *ScanQuery) (readView, error) {
	switch since := query.Since; {
	case since == 0:
	case view.at != 0 && since > view.at:
		return view, invalidArgumentf("since is %d, which is above the read timestamp %d", since, view.at)
	case since >= view.createdAt:
		view.since, view.after = since, max(view.after, since)
	case query.PageToken == "":
		// The tenant had no keys at since, so its changes are a plain scan.
		return view, t.checkNameUnused(ctx, since, view)
	}
	return view, nil
}

// checkNameUnused requires that no tenant had the name at since, which precedes the creation of view's tenant.
func (t *Tenant) checkNameUnused(ctx context.Context, since hlc.Timestamp, view readView) error {
	predecessor, err := t.session.GetTenantAt(ctx, t.name, since)
	switch wire.CodeOf(err) {
	case wire.Code_CODE_TENANT_NOT_FOUND:
		return nil
	case wire.Code_CODE_OK:
		return invalidArgumentf("tenant %q had ID %d at since (%d), and was re-created with ID %d at %d; read the new tenant without since",
			t.name, predecessor.ID, since, view.tenant, view.createdAt)
	default:
		return err
	}
}
