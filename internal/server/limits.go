package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

func getLimits(ctx context.Context, session *kvclient.Session, name string, id keyspace.TenantID) (kvclient.Limits, error) {
	tenant, err := getTenant(ctx, session, name, id)
	if err != nil {
		return kvclient.Limits{}, err
	}
	return session.GetLimits(ctx, tenant)
}

// setLimits returns the tenant's limits after the change.
func setLimits(ctx context.Context, session *kvclient.Session, name string, id keyspace.TenantID, change kvclient.LimitChange) (kvclient.Limits, error) {
	tenant, err := getTenant(ctx, session, name, id)
	if err == nil {
		err = session.SetLimits(ctx, tenant.ID, change)
	}
	if err != nil {
		return kvclient.Limits{}, err
	}
	limits, err := session.GetLimits(ctx, tenant)
	if err != nil { // Any other code would state that nothing was changed.
		return limits, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the limits are set, but reading them has failed: %v", err)
	}
	return limits, nil
}

func decodeGetLimits(in *input) operation {
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		limits, err := getLimits(ctx, session, in.variables.tenant, id)
		return response{document: apijson.Limits(limits)}, err
	}
}

func decodeSetLimits(in *input) operation {
	var body struct {
		OperationsPerSecond *float64 `json:"operations_per_second"`
		WriteBytesPerSecond *uint64  `json:"write_bytes_per_second"`
		StoredBytes         *uint64  `json:"stored_bytes"`
	}
	in.decodeBody(&body)
	id := in.getTenantID("tenant_id")
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		limits, err := setLimits(ctx, session, in.variables.tenant, id, kvclient.LimitChange(body))
		return response{document: apijson.Limits(limits)}, err
	}
}

func decodeListLimits(*input) operation {
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		limits, err := session.ListLimits(ctx)
		return response{document: apijson.NewLimitList(limits)}, err
	}
}

func encodeLimits(limits kvclient.Limits) *pb.Limits {
	return &pb.Limits{
		Name: limits.Name, Id: uint64(limits.TenantID), OperationsPerSecond: limits.OperationsPerSecond,
		WriteBytesPerSecond: limits.WriteBytesPerSecond, StoredBytes: limits.StoredBytes, EstimatedStoredBytes: limits.EstimatedStoredBytes,
	}
}

func (s *grpcService) GetLimits(ctx context.Context, request *pb.GetLimitsRequest) (*pb.Limits, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Limits, error) {
		limits, err := getLimits(ctx, session, request.Tenant, keyspace.TenantID(request.TenantId))
		return encodeLimits(limits), err
	})
}

func (s *grpcService) SetLimits(ctx context.Context, request *pb.SetLimitsRequest) (*pb.Limits, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, request.IdempotencyKey)
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.Limits, error) {
		change := kvclient.LimitChange{OperationsPerSecond: request.OperationsPerSecond, WriteBytesPerSecond: request.WriteBytesPerSecond, StoredBytes: request.StoredBytes}
		limits, err := setLimits(ctx, session, request.Tenant, keyspace.TenantID(request.TenantId), change)
		return encodeLimits(limits), err
	})
}

func (s *grpcService) ListLimits(ctx context.Context, _ *pb.ListLimitsRequest) (*pb.ListLimitsResponse, error) {
	return serveCall(ctx, s, 0, func(ctx context.Context, session *kvclient.Session) (*pb.ListLimitsResponse, error) {
		listed, err := session.ListLimits(ctx)
		response := &pb.ListLimitsResponse{}
		for _, limits := range listed {
			response.Limits = append(response.Limits, encodeLimits(limits))
		}
		return response, err
	})
}
