package server

import (
	"context"
	"math"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// grpcService implements the public API. A method may return a response beside an error, which serveCall discards.
type grpcService struct {
	pb.UnimplementedDriftproofServer
	config *Config
}

// tenantRequest is a request that addresses a tenant.
type tenantRequest interface {
	GetTenant() string
	GetTenantId() uint64
}

func openTenant(session *kvclient.Session, request tenantRequest) *kvclient.Tenant {
	return session.Tenant(request.GetTenant(), keyspace.TenantID(request.GetTenantId()))
}

func decodeOptionalTimestamp(timestamp *uint64) kvclient.OptionalTimestamp {
	if timestamp == nil {
		return kvclient.OptionalTimestamp{}
	}
	return kvclient.Explicit(hlc.Timestamp(*timestamp))
}

func decodeLimit(limit uint32) int { return int(min(limit, math.MaxInt32)) }

// readRequest is a request that reads a tenant's data.
type readRequest interface {
	tenantRequest
	GetAfter() uint64
	GetConsistency() pb.Consistency
	GetAllowFollower() bool
}

func serveRead[T any](ctx context.Context, service *grpcService, request readRequest, at *uint64,
	read func(context.Context, *kvclient.Tenant, kvclient.ReadOptions) (*T, error),
) (*T, error) {
	return serveCall(ctx, service, request.GetAfter(), func(ctx context.Context, session *kvclient.Session) (*T, error) {
		consistency := request.GetConsistency()
		if _, known := pb.Consistency_name[int32(consistency)]; !known {
			return nil, wire.InvalidArgumentf("consistency is %d, expected CONSISTENCY_LEASE or CONSISTENCY_QUORUM", consistency)
		}
		options := kvclient.ReadOptions{
			At: decodeOptionalTimestamp(at), AllowLease: consistency == pb.Consistency_CONSISTENCY_LEASE, AllowFollower: request.GetAllowFollower(),
		}
		return read(ctx, openTenant(session, request), options)
	})
}

func (s *grpcService) serveWrite(ctx context.Context, request tenantRequest, after uint64, write kvclient.Write) (*pb.WriteResponse, error) {
	return serveCall(ctx, s, after, func(ctx context.Context, session *kvclient.Session) (*pb.WriteResponse, error) {
		timestamp, err := writeKey(ctx, openTenant(session, request), write)
		return &pb.WriteResponse{Timestamp: uint64(timestamp)}, err
	})
}

func (s *grpcService) Put(ctx context.Context, request *pb.PutRequest) (*pb.WriteResponse, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, "")
	if request.Value == nil {
		return nil, convertToGRPCError(errUnsetValue)
	}
	expiry, err := kvclient.ParseExpiry(request.Ttl, decodeOptionalTimestamp(request.ExpiresAt))
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return s.serveWrite(ctx, request, request.After, kvclient.Write{
		Key: request.Key, Value: request.Value, Expiry: expiry,
		IfMatch: decodeOptionalTimestamp(request.IfMatch), IfAbsent: request.IfAbsent, IdempotencyKey: request.IdempotencyKey,
	})
}

func (s *grpcService) Delete(ctx context.Context, request *pb.DeleteRequest) (*pb.WriteResponse, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, "")
	return s.serveWrite(ctx, request, request.After, kvclient.Write{
		Key: request.Key, IsDelete: true,
		IfMatch: decodeOptionalTimestamp(request.IfMatch), IfAbsent: request.IfAbsent, IdempotencyKey: request.IdempotencyKey,
	})
}

func (s *grpcService) WriteBatch(ctx context.Context, request *pb.WriteBatchRequest) (*pb.WriteBatchResponse, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, "")
	if err := requireValues(request.Writes); err != nil {
		return nil, convertToGRPCError(err)
	}
	writes := make([]kvclient.Write, len(request.Writes))
	for index, write := range request.Writes {
		expiry, err := kvclient.ParseExpiry(write.Ttl, decodeOptionalTimestamp(write.ExpiresAt))
		if err != nil {
			return nil, convertToGRPCError(wire.InvalidArgumentf("writes[%d]: %s", index, wire.ErrorResponse(err).Message))
		}
		writes[index] = kvclient.Write{
			Key: write.Key, Value: write.Value, IsDelete: write.Delete, Expiry: expiry,
			IfMatch: decodeOptionalTimestamp(write.IfMatch), IfAbsent: write.IfAbsent, IdempotencyKey: write.IdempotencyKey,
		}
	}
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.WriteBatchResponse, error) {
		batch, err := writeBatch(ctx, openTenant(session, request), writes)
		response := &pb.WriteBatchResponse{Timestamp: uint64(batch.Timestamp)}
		for _, result := range batch.Results {
			encoded := &pb.WriteResult{Timestamp: uint64(result.Timestamp)}
			if result.Error != nil {
				encoded.Code, encoded.Message = result.Code, result.Message
			}
			response.Results = append(response.Results, encoded)
		}
		return response, err
	})
}

func (s *grpcService) Get(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
	return serveRead(ctx, s, request, request.At, func(ctx context.Context, tenant *kvclient.Tenant, options kvclient.ReadOptions) (*pb.GetResponse, error) {
		result, err := getValue(ctx, tenant, request.Key, options)
		return &pb.GetResponse{Timestamp: uint64(result.Timestamp), Value: result.Value, VersionTimestamp: uint64(result.Version), ExpiresAt: uint64(result.ExpiresAt)}, err
	})
}

func (s *grpcService) MultiGet(ctx context.Context, request *pb.MultiGetRequest) (*pb.MultiGetResponse, error) {
	return serveRead(ctx, s, request, request.At, func(ctx context.Context, tenant *kvclient.Tenant, options kvclient.ReadOptions) (*pb.MultiGetResponse, error) {
		results, err := tenant.MultiGet(ctx, request.Keys, options)
		response := &pb.MultiGetResponse{Results: make([]*pb.GetResult, len(results))}
		for index, result := range results {
			response.Timestamp = uint64(result.Timestamp)
			response.Results[index] = &pb.GetResult{
				Key: request.Keys[index], Found: result.Found, Value: result.Value, Timestamp: uint64(result.Version), ExpiresAt: uint64(result.ExpiresAt),
			}
		}
		return response, err
	})
}

func (s *grpcService) Scan(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	return serveRead(ctx, s, request, request.At, func(ctx context.Context, tenant *kvclient.Tenant, options kvclient.ReadOptions) (*pb.ScanResponse, error) {
		// A caller sends both during an upgrade, since an older node ignores unchecked_since.
		if request.Since != nil && (request.UncheckedSince == nil || *request.UncheckedSince != *request.Since) {
			return nil, errBareSince
		}
		since := decodeOptionalTimestamp(request.UncheckedSince)
		page, err := tenant.ScanPage(ctx, kvclient.ScanQuery{
			Prefix: request.Prefix, Start: request.Start, End: request.End, Limit: decodeLimit(request.Limit), PageToken: request.PageToken,
			WithCursor: request.WithCursor, Cursor: request.Cursor, UncheckedSince: since.Encode(), IsReverse: request.Reverse, IsKeysOnly: request.KeysOnly,
		}, options)
		items := make([]*pb.Item, len(page.Items))
		for index, item := range page.Items {
			items[index] = &pb.Item{
				Key: item.Key, Value: item.Value, Timestamp: uint64(item.Timestamp), Deleted: item.IsDeleted, ExpiresAt: uint64(item.ExpiresAt), Expired: item.IsExpired,
			}
		}
		return &pb.ScanResponse{Timestamp: uint64(page.Timestamp), Items: items, NextPageToken: page.NextPageToken, Cursor: page.Cursor}, since.CorrectError(err)
	})
}

func (s *grpcService) History(ctx context.Context, request *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	return serveRead(ctx, s, request, request.At, func(ctx context.Context, tenant *kvclient.Tenant, options kvclient.ReadOptions) (*pb.HistoryResponse, error) {
		page, err := tenant.History(ctx, kvclient.HistoryQuery{Key: request.Key, Limit: decodeLimit(request.Limit), PageToken: request.PageToken}, options)
		items := make([]*pb.Version, len(page.Items))
		for index, item := range page.Items {
			items[index] = &pb.Version{Timestamp: uint64(item.Timestamp), Value: item.Value, Deleted: item.IsDeleted, ExpiresAt: uint64(item.ExpiresAt), Expired: item.IsExpired}
		}
		return &pb.HistoryResponse{
			Timestamp: uint64(page.Timestamp), Items: items, NextPageToken: page.NextPageToken, CompleteSince: uint64(page.CompleteSince),
		}, err
	})
}
