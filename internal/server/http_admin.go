package server

import (
	"cmp"
	"context"
	"net/http"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func decodeCreateTenant(in *input) operation {
	var body struct {
		Name           string                `json:"name"`
		GroupDelimiter optionalField[string] `json:"group_delimiter"`
		GroupDepth     optionalField[int64]  `json:"group_depth"`
	}
	in.decodeBody(&body)
	if (body.GroupDelimiter.IsSet || body.GroupDepth.IsSet) && body.GroupDelimiter.Value == "" && body.GroupDepth.Value == 0 {
		in.failf("request body: field group_delimiter is empty or group_depth is 0; omit both for a tenant without key groups")
	}
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		info, err := session.CreateGroupedTenant(ctx, body.Name, body.GroupDelimiter.Value, body.GroupDepth.Value)
		return response{status: http.StatusCreated, timestamp: info.CreatedAt, document: apijson.NewTenant(info)}, err
	}
}

func decodeGetTenant(in *input) operation {
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		info, err := getTenant(ctx, session, in.variables.tenant, id)
		return response{timestamp: session.Timestamp(), document: apijson.NewTenant(info)}, err
	}
}

func decodeListTenants(in *input) operation {
	at := in.parseTimestamp("at", in.query.Get("at"))
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		tenants, err := session.ListTenantsAt(ctx, at)
		return response{timestamp: cmp.Or(at.Value, session.Timestamp()), document: apijson.NewTenantList(tenants)}, err
	}
}

func decodeDeleteTenant(in *input) operation {
	if !in.query.Has("id") {
		in.failf("query parameter id is required, so that a delayed request cannot delete a later tenant of that name")
	}
	id, pinnedID := in.getTenantID("id"), in.getTenantID("tenant_id")
	if pinnedID != 0 && pinnedID != id {
		in.failf("query parameters id=%d and tenant_id=%d contradict each other", id, pinnedID)
	}
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		deletedAt, err := session.DeleteTenant(ctx, in.variables.tenant, id)
		return response{timestamp: deletedAt, document: apijson.TenantDeletion{DeletedAt: deletedAt}}, err
	}
}

// bindSnapshotScope returns an operation on the path's tenant, or on the cluster if the route has none.
func (in *input) bindSnapshotScope(run func(context.Context, snapshotScope) (response, error)) operation {
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		return run(ctx, selectSnapshotScope(session, in.variables.tenant, id))
	}
}

func decodeCreateSnapshot(in *input) operation {
	var body struct {
		TTL     string                       `json:"ttl"`
		At      optionalField[hlc.Timestamp] `json:"at"`
		IsExact optionalField[bool]          `json:"exact"`
	}
	in.decodeBody(&body)
	at := kvclient.OptionalTimestamp(body.At)
	return in.bindSnapshotScope(func(ctx context.Context, scope snapshotScope) (response, error) {
		snapshot, err := createSnapshot(ctx, scope, body.TTL, at, body.IsExact.Value)
		return response{status: http.StatusCreated, timestamp: snapshot.Timestamp, document: apijson.NewSnapshot(snapshot)}, err
	})
}

func decodeDeleteSnapshot(in *input) operation {
	id := in.parseID("snapshot ID", in.variables.id)
	return in.bindSnapshotScope(func(ctx context.Context, scope snapshotScope) (response, error) {
		return response{document: apijson.Empty{}}, scope.DeleteSnapshot(ctx, id)
	})
}

func decodeListSnapshots(in *input) operation {
	return in.bindSnapshotScope(func(ctx context.Context, scope snapshotScope) (response, error) {
		snapshots, err := scope.ListSnapshots(ctx)
		return response{document: apijson.NewSnapshotList(snapshots)}, err
	})
}

func decodeGetWatermark(in *input) operation {
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		watermark, err := tenant.Watermark(ctx)
		return response{document: apijson.Watermark(watermark)}, err
	})
}

func decodeLocate(in *input) operation {
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		location, err := tenant.Locate(ctx, in.getKey())
		return response{document: apijson.Location(location)}, err
	})
}

func decodeGetStatus(*input) operation {
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		status, err := session.Status(ctx)
		return response{document: apijson.NewStatus(status)}, err
	}
}
