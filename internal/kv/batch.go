package kv

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// MaxBatchLength is the most keys in a MultiGet, and the most writes in a WriteBatch.
	MaxBatchLength = 1000
	// MaxBatchBytes is the most value bytes that a MultiGet returns.
	MaxBatchBytes = 32 << 20
	// batchConcurrency bounds the outstanding requests of one call.
	batchConcurrency = 256
)

func (db *DB) runParallel(count int, function func(index int)) {
	task.RunParallel(db.runtime, count, batchConcurrency, function)
}

func validateBatchLength(length int, noun string) error {
	switch {
	case length == 0:
		return wire.InvalidArgumentf("the batch is empty; it takes 1 to %d %s", MaxBatchLength, noun)
	case length > MaxBatchLength:
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the batch has %d %s; the limit is %d", length, noun, MaxBatchLength)
	}
	return nil
}

// MultiGet reads keys at one timestamp, and returns one result for each, in order. An absent key is not an error.
func (t *Tenant) MultiGet(ctx context.Context, keys [][]byte, options ReadOptions) ([]Result, error) {
	if err := validateBatchLength(len(keys), "keys"); err != nil {
		return nil, err
	}
	for index, key := range keys {
		if err := wire.ValidateKeyValue(key, nil); err != nil {
			return nil, wire.Errorf(wire.CodeOf(err), "keys[%d]: %s", index, wire.ErrorResponse(err).Message)
		}
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	results := make([]Result, len(keys))
	response, _ := t.read(ctx, keys[0], options, func(ctx context.Context, view readView) *wire.Response {
		var spans []keyspace.Span
		if view.at == 0 {
			spans = t.coverKeys(view.tenant, keys)
		}
		return t.readAtFreshTimestamp(ctx, view, spans, func(ctx context.Context, view readView) *wire.Response {
			return t.readKeys(ctx, view, keys, results)
		})
	})
	if err := response.Err(); err != nil {
		return nil, err
	}
	return results, nil
}

// coverKeys returns one span for each cached shard that holds some of keys, so that no other shard is needed.
func (t *Tenant) coverKeys(tenant keyspace.TenantID, keys [][]byte) (spans []keyspace.Span) {
	keys = slices.Clone(keys)
	slices.SortFunc(keys, bytes.Compare)
	cover := func(keys [][]byte) keyspace.Span {
		return keyspace.UserSpan(tenant, keys[0], append(slices.Clip(keys[len(keys)-1]), 0))
	}
	for _, part := range t.session.db.router.SplitByShard(cover(keys)) {
		count := 0
		for count < len(keys) && part.Contains(tenant, keys[count]) {
			count++
		}
		if count > 0 {
			spans, keys = append(spans, cover(keys[:count])), keys[count:]
		}
	}
	return spans
}

// readKeys fills results at view's timestamp. It returns the first refusal, if any.
//
// The first round gets only the length of a value above an equal share of MaxBatchBytes, so an oversized batch is refused without reading it.
func (t *Tenant) readKeys(ctx context.Context, view readView, keys [][]byte, results []Result) *wire.Response {
	var refusal atomic.Pointer[wire.Response]
	var valueBytes atomic.Int64
	omittedBytes := make([]int, len(keys))
	readKey := func(index, maxValueBytes int) {
		if refusal.Load() != nil {
			return
		}
		request := view.newRequest(wire.Operation_OPERATION_GET, keys[index])
		request.MaxValueBytes = uint32(maxValueBytes)
		response := t.session.db.sendRequest(ctx, request)
		countedBytes := omittedBytes[index]
		omittedBytes[index] = int(response.OmittedValueBytes)
		if total := valueBytes.Add(int64(len(response.Value) + omittedBytes[index] - countedBytes)); total > MaxBatchBytes {
			response = wire.Refusef(wire.Code_CODE_TOO_LARGE, "the values have at least %d bytes; the limit is %d", total, MaxBatchBytes)
		}
		if !isReadComplete(response) {
			refusal.CompareAndSwap(nil, response)
			return
		}
		results[index] = decodeResult(response)
	}
	t.session.db.runParallel(len(keys), func(index int) { readKey(index, MaxBatchBytes/len(keys)) })
	var omittedIndexes []int
	for index, byteCount := range omittedBytes {
		if byteCount > 0 {
			omittedIndexes = append(omittedIndexes, index)
		}
	}
	t.session.db.runParallel(len(omittedIndexes), func(position int) { readKey(omittedIndexes[position], 0) })
	if response := refusal.Load(); response != nil {
		return response
	}
	return &wire.Response{Timestamp: uint64(view.at)}
}

// WriteResult is what Write returns, for one write of a batch.
type WriteResult struct {
	Timestamp hlc.Timestamp
	Err       error
}

// WriteBatch applies independent writes in parallel, and returns one result for each, in order.
// Writes to the same key are applied in the given order. After an error, no write was applied.
func (t *Tenant) WriteBatch(ctx context.Context, writes []Write) ([]WriteResult, error) {
	if err := validateBatchLength(len(writes), "writes"); err != nil {
		return nil, err
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	if t.awaitKnown(ctx).ID == 0 {
		if _, err := t.resolveID(ctx); t.isPinAbsent(err) {
			t = &Tenant{session: t.session, name: t.name, pinnedID: t.pinnedID, absence: err}
		} else if err != nil {
			return nil, err
		}
	}
	results := make([]WriteResult, len(writes))
	chains := groupByKey(writes)
	t.session.db.runParallel(len(chains), func(chainIndex int) { t.writeChain(ctx, writes, chains[chainIndex], results) })
	if t.absence != nil && !slices.ContainsFunc(results, func(result WriteResult) bool { return !t.isPinAbsent(result.Err) }) {
		return nil, t.absence
	}
	return results, nil
}

// writeChain applies the writes at indexes, which have one key, and fills their results. It sends none after a result that can
// still change: a delayed attempt or a repeat of the batch would apply that write after them.
func (t *Tenant) writeChain(ctx context.Context, writes []Write, indexes []int, results []WriteResult) {
	var skipError error
	for _, index := range indexes {
		result := &results[index]
		if result.Err = cmp.Or(writes[index].validate(), skipError); result.Err != nil {
			continue
		}
		result.Timestamp, result.Err = t.Write(ctx, writes[index])
		switch code := wire.CodeOf(result.Err); {
		case code == wire.Code_CODE_OK, code == wire.Code_CODE_CONDITION_FAILED:
		case code == wire.Code_CODE_TENANT_NOT_FOUND && t.pinnedID != 0: // A fence is permanent.
		case code == wire.Code_CODE_OUTCOME_UNKNOWN:
			skipError = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "not sent, because the outcome of writes[%d], which has the same key, is unknown", index)
		default:
			skipError = wire.Errorf(code, "not sent, because writes[%d], which has the same key, was refused", index)
		}
	}
}

// groupByKey returns the indexes of the writes to each key, in ascending order.
func groupByKey(writes []Write) (chains [][]int) {
	indexes := make([]int, len(writes))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return bytes.Compare(writes[a].Key, writes[b].Key) })
	start := 0
	for end := 1; end <= len(indexes); end++ {
		if end == len(indexes) || !bytes.Equal(writes[indexes[start]].Key, writes[indexes[end]].Key) {
			chains, start = append(chains, indexes[start:end]), end
		}
	}
	return chains
}
