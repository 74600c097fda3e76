package server

import (
	"context"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// maxTransactionBodyBytes admits wire.MaxTransactionBytes in base64, with each key also among the read keys.
const maxTransactionBodyBytes = 16 << 20

func transact(ctx context.Context, tenant *kvclient.Tenant, transaction *kvclient.Transaction) (apijson.Transaction, error) {
	if err := requireItemValues(transaction.Items); err != nil {
		return apijson.Transaction{}, err
	}
	result, err := tenant.Transact(ctx, transaction)
	document := apijson.Transaction{Timestamp: result.Timestamp}
	for index, sum := range result.Sums {
		if item := transaction.Items[index]; item.Addition != nil {
			document.Counters = append(document.Counters, apijson.Counter{Key: item.Key, Value: sum})
		}
	}
	return document, err
}

func (s *grpcService) Transact(ctx context.Context, request *pb.TransactRequest) (*pb.TransactResponse, error) {
	ctx = withAttempt(ctx, request.FirstAttempt, "")
	transaction := &kvclient.Transaction{ReadTimestamp: hlc.Timestamp(request.ReadTimestamp), ReadKeys: request.ReadKeys, IdempotencyKey: request.IdempotencyKey}
	for _, keys := range request.ReadRanges {
		transaction.ReadRanges = append(transaction.ReadRanges, kvclient.KeyRange{Start: keys.Start, End: keys.End})
	}
	items, err := convertGRPCItems(request.Items)
	if transaction.Items = items; err != nil {
		return nil, convertToGRPCError(err)
	}
	return serveCall(ctx, s, request.After, func(ctx context.Context, session *kvclient.Session) (*pb.TransactResponse, error) {
		result, err := transact(ctx, openTenant(session, request), transaction)
		response := &pb.TransactResponse{Timestamp: uint64(result.Timestamp)}
		for _, counter := range result.Counters {
			response.Counters = append(response.Counters, &pb.Counter{Key: counter.Key, Value: counter.Value})
		}
		return response, err
	})
}

func decodeTransact(in *input) operation {
	type keyRange struct {
		Start []byte `json:"start"`
		End   []byte `json:"end"`
	}
	var body struct {
		ReadTimestamp hlc.Timestamp        `json:"read_timestamp"`
		ReadKeys      batchArray[[]byte]   `json:"read_keys"`
		ReadRanges    batchArray[keyRange] `json:"read_ranges"`
		Items         batchArray[jsonItem] `json:"items"`
	}
	in.decodeBody(&body)
	in.elementCount = len(body.ReadKeys) + len(body.ReadRanges) + len(body.Items)
	transaction := &kvclient.Transaction{
		ReadTimestamp: body.ReadTimestamp, ReadKeys: body.ReadKeys, Items: in.decodeItems(body.Items), IdempotencyKey: in.getIdempotencyKey(),
	}
	for _, keys := range body.ReadRanges {
		transaction.ReadRanges = append(transaction.ReadRanges, kvclient.KeyRange(keys))
	}
	return in.bindTenant(func(ctx context.Context, tenant *kvclient.Tenant) (response, error) {
		result, err := transact(ctx, tenant, transaction)
		return response{timestamp: result.Timestamp, document: result}, err
	})
}
