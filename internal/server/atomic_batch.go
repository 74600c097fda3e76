package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxAtomicBodyBytes admits wire.MaxAtomicBatchBytes in base64.
const maxAtomicBodyBytes = 8 << 20

// writeAtomic requires a Value for exactly the puts. Both APIs distinguish nil from an empty one.
func writeAtomic(ctx context.Context, tenant *kvclient.Tenant, items []kvclient.AtomicItem, idempotencyKey string) (hlc.Timestamp, error) {
	for index, item := range items {
		if item.Value == nil && !item.IsDelete && !item.IsCheck {
			return 0, wire.InvalidArgumentf("items[%d] has no value; set value, which may be empty, or set delete or check to true", index)
		}
		if item.Value != nil && (item.IsDelete || item.IsCheck) {
			return 0, wire.InvalidArgumentf("items[%d] has a value, but a delete or a check excludes a value", index)
		}
	}
	timestamp, err := tenant.WriteAtomic(ctx, items, idempotencyKey)
	return timestamp, attachTimestamp(err, timestamp)
}

func (s *grpcService) WriteAtomic(ctx context.Context, request *pb.WriteAtomicRequest) (*pb.WriteResponse, error) {
	items := make([]kvclient.AtomicItem, len(request.Items))
	for index, item := range request.Items {
		expiry, err := kvclient.ParseExpiry(item.Ttl, decodeOptionalTimestamp(item.ExpiresAt))
		if err != nil {
			return nil, convertToGRPCError(wire.DescribeItemError(index, err))
		}
		items[index] = kvclient.AtomicItem{IsCheck: item.Check, Write: kvclient.Write{
			Key: item.Key, Value: item.Value, IsDelete: item.Delete, IfMatch: decodeOptionalTimestamp(item.IfMatch), IfAbsent: item.IfAbsent, Expiry: expiry,
		}}
	}
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.WriteResponse, error) {
		timestamp, err := writeAtomic(ctx, openTenant(session, request), items, request.IdempotencyKey)
		return &pb.WriteResponse{Timestamp: uint64(timestamp)}, err
	})
}

func decodeWriteAtomic(in *input) operation {
	type element struct {
		Key       []byte                       `json:"key"`
		Value     []byte                       `json:"value"`
		IsDelete  bool                         `json:"delete"`
		IsCheck   bool                         `json:"check"`
		IfMatch   optionalField[hlc.Timestamp] `json:"if_match"`
		IfAbsent  optionalField[bool]          `json:"if_absent"`
		TTL       optionalField[string]        `json:"ttl"`
		ExpiresAt optionalField[hlc.Timestamp] `json:"expires_at"`
	}
	var body struct {
		Items batchArray[element] `json:"items"`
	}
	in.decodeBody(&body)
	in.requireBatch("items", len(body.Items))
	items, idempotencyKey := make([]kvclient.AtomicItem, len(body.Items)), in.getIdempotencyKey()
	for index, item := range body.Items {
		items[index] = kvclient.AtomicItem{IsCheck: item.IsCheck, Write: kvclient.Write{
			Key: item.Key, Value: item.Value, IsDelete: item.IsDelete, IfMatch: kvclient.OptionalTimestamp(item.IfMatch), IfAbsent: item.IfAbsent.Value,
			Expiry: in.decodeExpiry("items", index, item.TTL, item.ExpiresAt),
		}}
	}
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		timestamp, err := writeAtomic(ctx, tenant, items, idempotencyKey)
		return response{timestamp: timestamp, document: apijson.Write{Timestamp: timestamp}}, err
	})
}
