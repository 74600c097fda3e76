package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/apijson"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/kv"
)

// maxAtomicBodyBytes admits wire.MaxAtomicBatchBytes in base64.
const maxAtomicBodyBytes = 8 << 20

func (s *grpcService) WriteAtomic(ctx context.Context, request *pb.WriteAtomicRequest) (*pb.WriteResponse, error) {
	items := make([]kv.AtomicItem, len(request.Items))
	for index, item := range request.Items {
		items[index] = kv.AtomicItem{IsCheck: item.Check, Write: kv.Write{
			Key: item.Key, Value: item.Value, IsDelete: item.Delete, IfMatch: decodeOptionalTimestamp(item.IfMatch), IfAbsent: item.IfAbsent,
		}}
	}
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kv.Session) (*pb.WriteResponse, error) {
		timestamp, err := openTenant(session, request).WriteAtomic(ctx, items, request.IdempotencyKey)
		return &pb.WriteResponse{Timestamp: uint64(timestamp)}, err
	})
}

func decodeWriteAtomic(in *input) operation {
	type element struct {
		Key      []byte                       `json:"key"`
		Value    []byte                       `json:"value"`
		IsDelete bool                         `json:"delete"`
		IsCheck  bool                         `json:"check"`
		IfMatch  optionalField[hlc.Timestamp] `json:"if_match"`
		IfAbsent optionalField[bool]          `json:"if_absent"`
	}
	var body struct {
		Items batchArray[element] `json:"items"`
	}
	in.decodeBody(&body)
	in.requireBatch("items", len(body.Items))
	items, idempotencyKey := make([]kv.AtomicItem, len(body.Items)), in.getIdempotencyKey()
	for index, item := range body.Items {
		if item.Value == nil && !item.IsDelete && !item.IsCheck {
			in.failf(`request body: items[%d] has no value; give "value", which may be "", or "delete": true, or "check": true`, index)
		}
		items[index] = kv.AtomicItem{IsCheck: item.IsCheck, Write: kv.Write{
			Key: item.Key, Value: item.Value, IsDelete: item.IsDelete, IfMatch: kv.OptionalTimestamp(item.IfMatch), IfAbsent: item.IfAbsent.Value,
		}}
	}
	return in.bindTenant(func(ctx context.Context, tenant *kv.Tenant) (response, error) {
		timestamp, err := tenant.WriteAtomic(ctx, items, idempotencyKey)
		return response{timestamp: timestamp, document: apijson.Write{Timestamp: timestamp}}, err
	})
}
