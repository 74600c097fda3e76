package kvclient

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// restrictToChanges returns view for a page of the changes above since, or of a plain scan if that is 0.
// It refuses an interval that starts in another tenant of the same name.
func (t *Tenant) restrictToChanges(ctx context.Context, view readView, since hlc.Timestamp, isFirstPage bool) (readView, error) {
	switch {
	case since == 0:
	case view.at != 0 && since > view.at:
		return view, wire.InvalidArgumentf("since is %d, which is above the read timestamp %d", since, view.at)
	case since >= view.createdAt:
		view.since, view.after = since, max(view.after, since)
	case isFirstPage:
		// The tenant had no keys at since, so its changes are a plain scan.
		return view, t.checkNameUnused(ctx, since, view)
	}
	return view, nil
}

// checkNameUnused requires that no tenant had the name at since, which precedes the creation of view's tenant.
// A tenant's token is always refused, because the result would show whether its tenant has a predecessor.
func (t *Tenant) checkNameUnused(ctx context.Context, since hlc.Timestamp, view readView) error {
	response, err := t.session.db.router.Control(ctx, &wire.ControlRequest{
		Operation: &wire.ControlRequest_ResolveTenant{ResolveTenant: &wire.ResolveTenantRequest{Name: t.name, At: uint64(since)}},
	})
	switch {
	case err != nil:
	case response.TenantHidden || t.session.scope.ID != 0:
		return wire.InvalidArgumentf("since (%d) is before the creation of tenant %q at %d, and a tenant's token cannot tell whether the name was "+
			"re-created; read the tenant without since", since, t.name, view.createdAt)
	case response.Tenant != nil:
		return wire.InvalidArgumentf("tenant %q was deleted after since (%d), and re-created with ID %d at %d; read the new tenant without since",
			t.name, since, view.tenant, view.createdAt)
	}
	return err
}
