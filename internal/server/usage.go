package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

func decodeGetUsage(in *input) operation {
	options := in.getReadOptions()
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		usage, err := tenant.GetUsage(ctx, options)
		return response{timestamp: usage.Timestamp, document: apijson.Usage(usage)}, err
	})
}

func (s *grpcService) GetUsage(ctx context.Context, request *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	return serveRead(ctx, s, request, request.At, func(ctx context.Context, tenant *kvclient.Tenant, options kvclient.ReadOptions) (*pb.GetUsageResponse, error) {
		usage, err := tenant.GetUsage(ctx, options)
		return encodeUsage(usage), err
	})
}

func decodeListUsage(in *input) operation {
	at := in.parseTimestamp("at", in.query.Get("at"))
	return func(ctx context.Context, session *kvclient.Session) (response, error) {
		page, err := session.ListUsage(ctx, in.query.Get("page_token"), at)
		return response{timestamp: page.Timestamp, document: apijson.NewUsagePage(page)}, err
	}
}

func (s *grpcService) ListUsage(ctx context.Context, request *pb.ListUsageRequest) (*pb.ListUsageResponse, error) {
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.ListUsageResponse, error) {
		page, err := session.ListUsage(ctx, request.PageToken, decodeOptionalTimestamp(request.At))
		response := &pb.ListUsageResponse{Timestamp: uint64(page.Timestamp), NextPageToken: page.NextPageToken}
		for _, usage := range page.Tenants {
			response.Tenants = append(response.Tenants, encodeUsage(usage))
		}
		return response, err
	})
}

func encodeUsage(usage kvclient.Usage) *pb.GetUsageResponse {
	return &pb.GetUsageResponse{
		Name: usage.Name, Timestamp: uint64(usage.Timestamp), TenantId: uint64(usage.TenantID),
		KeyCount: usage.KeyCount, KeyBytes: usage.KeyBytes, ValueBytes: usage.ValueBytes, RequestsPerSecond: usage.RequestRate,
	}
}
