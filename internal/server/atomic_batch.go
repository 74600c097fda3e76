package server

import (
	"cmp"
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// maxAtomicBodyBytes admits wire.MaxAtomicBatchBytes in base64.
const maxAtomicBodyBytes = 8 << 20

func writeAtomic(ctx context.Context, tenant *kvclient.Tenant, items []kvclient.TransactionItem, idempotencyKey string) (hlc.Timestamp, error) {
	batch, err := kvclient.ConvertToAtomicItems(items)
	if err := cmp.Or(err, requireItemValues(items)); err != nil {
		return 0, err
	}
	timestamp, err := tenant.WriteAtomic(ctx, batch, idempotencyKey)
	return timestamp, attachTimestamp(err, timestamp)
}

func (s *grpcService) WriteAtomic(ctx context.Context, request *pb.WriteAtomicRequest) (*pb.WriteResponse, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, "")
	items, err := convertGRPCItems(request.Items)
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.WriteResponse, error) {
		timestamp, err := writeAtomic(ctx, openTenant(session, request), items, request.IdempotencyKey)
		return &pb.WriteResponse{Timestamp: uint64(timestamp)}, err
	})
}

func decodeWriteAtomic(in *input) operation {
	var body struct {
		Items batchArray[jsonItem] `json:"items"`
	}
	in.decodeBody(&body)
	in.requireBatch("items", len(body.Items))
	items, idempotencyKey := in.decodeItems(body.Items), in.getIdempotencyKey()
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		timestamp, err := writeAtomic(ctx, tenant, items, idempotencyKey)
		return response{timestamp: timestamp, document: apijson.Write{Timestamp: timestamp}}, err
	})
}
