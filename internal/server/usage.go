package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/apijson"
	"github.com/driftproof/driftproof/internal/kv"
)

func decodeGetUsage(in *input) operation {
	options := in.getReadOptions()
	return in.bindTenant(func(ctx context.Context, tenant *kv.Tenant) (response, error) {
		usage, err := tenant.GetUsage(ctx, options)
		return response{timestamp: usage.Timestamp, document: apijson.Usage(usage)}, err
	})
}

func (s *grpcService) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	return serveRead(ctx, s, request, request.At, func(ctx context.Context, tenant *kv.Tenant, options kv.ReadOptions) (*pb.GetUsageResponse, error) {
		usage, err := tenant.GetUsage(ctx, options)
		return &pb.GetUsageResponse{
			Timestamp: uint64(usage.Timestamp), TenantId: uint64(usage.TenantID),
			KeyCount: usage.KeyCount, KeyBytes: usage.KeyBytes, ValueBytes: usage.ValueBytes, RequestsPerSecond: usage.RequestRate,
		}, err
	})
}
