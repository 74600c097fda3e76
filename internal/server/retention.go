package server

import (
	"context"
	"time"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

func getRetention(ctx context.Context, session *kvclient.Session, name string, id keyspace.TenantID) (apijson.Retention, error) {
	tenant, err := getTenant(ctx, session, name, id)
	if err != nil {
		return apijson.Retention{}, err
	}
	settings, err := session.GetSettings(ctx)
	return apijson.NewRetention(tenant.Name, tenant.ID, settings.MapTenantRetentions()[tenant.ID]), err
}

func setRetention(ctx context.Context, session *kvclient.Session, name string, id keyspace.TenantID, text string, isConfirmed bool) (apijson.Retention, error) {
	retention, err := time.ParseDuration(text)
	if err != nil {
		return apijson.Retention{}, wire.InvalidArgumentf("retention is %.64q, expected a duration such as 48h, or 0s for the cluster's", text)
	}
	tenant, err := getTenant(ctx, session, name, id)
	if err == nil && isConfirmed {
		err = session.RequireFirstAttempt(ctx, "delete_old_versions")
	}
	if err == nil {
		err = session.SetTenantRetention(ctx, tenant.ID, kvclient.RetentionChange{Retention: retention, DeletesOldVersions: isConfirmed})
	}
	return apijson.NewRetention(tenant.Name, tenant.ID, retention), err
}

func decodeGetRetention(in *input) operation {
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		retention, err := getRetention(ctx, session, in.variables.tenant, id)
		return response{document: retention}, err
	}
}

func decodeSetRetention(in *input) operation {
	var body struct {
		Retention          string              `json:"retention"`
		DeletesOldVersions optionalField[bool] `json:"delete_old_versions"`
	}
	in.decodeBody(&body)
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		retention, err := setRetention(ctx, session, in.variables.tenant, id, body.Retention, body.DeletesOldVersions.Value)
		return response{document: retention}, err
	}
}

func encodeRetention(retention apijson.Retention, err error) (*pb.Retention, error) {
	return &pb.Retention{Name: retention.Name, Id: uint64(retention.ID), Retention: retention.Retention}, err
}

func (s *grpcService) GetRetention(ctx context.Context, request *pb.GetRetentionRequest) (*pb.Retention, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Retention, error) {
		return encodeRetention(getRetention(ctx, session, request.Tenant, keyspace.TenantID(request.TenantId)))
	})
}

func (s *grpcService) SetRetention(ctx context.Context, request *pb.SetRetentionRequest) (*pb.Retention, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, request.IdempotencyKey)
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Retention, error) {
		return encodeRetention(setRetention(ctx, session, request.Tenant, keyspace.TenantID(request.TenantId), request.Retention, request.DeleteOldVersions))
	})
}
