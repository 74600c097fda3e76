package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// BulkResult is the outcome of WriteBulk.
type BulkResult struct {
	// Unconfirmed holds the indexes of the writes that failed or were not sent, in ascending order.
	Unconfirmed []int
	// Err is nil unless there are any. It is the error of the write at FailedIndex, and is CODE_OUTCOME_UNKNOWN if any error is, and CODE_OVERLOADED only if all are.
	Err         error
	FailedIndex int
	// UnmatchedCount counts the writes that had no effect, because their key did not have the version IfMatch.
	UnmatchedCount int
}

// bulkWrite is one call of WriteBulk.
type bulkWrite struct {
	tenant *Tenant
	writes []Write

	mutex  sync.Mutex
	result BulkResult
}

// WriteBulk applies valid writes to distinct keys of the pinned tenant, independently and with few requests. They have one
// IdempotencyKey, which needs router.WithFirstAttempt, and the same flags apart from IsDelete. None has IfAbsent.
func (t *Tenant) WriteBulk(ctx context.Context, writes []Write) BulkResult {
	w, indexes := &bulkWrite{tenant: t, writes: writes}, listIndexes(len(writes))
	if len(writes) == 0 {
		return w.result
	}
	switch isAccepted, err := t.session.db.isExtendedActive(ctx, t.pinnedID, writes[0].Key); {
	case err != nil:
		w.recordFailure(indexes, err)
	case isAccepted:
		parts := w.divideWrites(ctx, indexes)
		t.session.db.runParallel(ctx, len(parts), func(index int) { w.sendPart(ctx, parts[index]) })
	default:
		t.session.db.runParallel(ctx, len(writes), func(index int) { w.sendSingle(ctx, index) })
	}
	slices.Sort(w.result.Unconfirmed)
	return w.result
}

// isExtendedActive reports whether cluster version 4 is active. Until it is, it asks the shard of key.
func (db *DB) isExtendedActive(ctx context.Context, tenant keyspace.TenantID, key []byte) (bool, error) {
	if db.acceptsBulkWrites.Load() {
		return true, nil
	}
	response := db.router.Do(ctx, &wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: uint64(tenant), Key: key})
	if response.AcceptsBulkWrites {
		db.acceptsBulkWrites.Store(true)
	}
	return response.AcceptsBulkWrites, response.Err()
}

// divideWrites sorts indexes by key, and returns the parts that each fit one request to one shard.
func (w *bulkWrite) divideWrites(ctx context.Context, indexes []int) (parts [][]int) {
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(w.writes[a].Key, w.writes[b].Key) })
	tenant, lastKey := w.tenant.pinnedID, w.writes[indexes[len(indexes)-1]].Key
	for _, span := range w.tenant.session.db.router.SplitByShard(ctx, makeInclusiveSpan(tenant, w.writes[indexes[0]].Key, lastKey)) {
		for len(indexes) > 0 && span.Contains(tenant, w.writes[indexes[0]].Key) {
			count, byteCount := 0, 0
			for _, index := range indexes[:min(len(indexes), wire.MaxBulkWriteLength)] {
				write := &w.writes[index]
				if byteCount += len(write.Key) + len(write.Value); count > 0 && (byteCount > wire.BulkWriteTargetBytes || !span.Contains(tenant, write.Key)) {
					break
				}
				count++
			}
			parts, indexes = append(parts, indexes[:count]), indexes[count:]
		}
	}
	return parts
}

func (w *bulkWrite) sendPart(ctx context.Context, indexes []int) {
	if w.writes[indexes[0]].IsImported {
		w.importPart(ctx, indexes)
	} else {
		w.sendWrites(ctx, indexes, importAttempt{})
	}
}

// sendWrites returns the writes that KeepsLaterWrites has skipped.
func (w *bulkWrite) sendWrites(ctx context.Context, indexes []int, attempt importAttempt) (skipped skippedWrites) {
	t := w.tenant
	storage, steps := make([]wire.TransactionStep, len(indexes)), make([]*wire.TransactionStep, len(indexes))
	for position, index := range indexes {
		write, step := &w.writes[index], &storage[position]
		step.Operation, step.Key, step.Value, step.Expiry = write.encodeOperation(), write.Key, write.Value, write.Expiry.encode()
		step.Condition, step.ExpectedTimestamp = write.encodeCondition()
		if expiresAt := hlc.Timestamp(step.Expiry.GetTimestamp()); expiresAt != 0 && expiresAt <= attempt.passedTime {
			step.Operation, step.Value, step.Expiry = wire.Operation_OPERATION_DELETE, nil, nil
		}
		steps[position] = step
	}
	for len(indexes) > 0 {
		first := &w.writes[indexes[0]]
		response := t.session.db.router.DoBulkWrite(ctx, &wire.Request{
			Operation: wire.Operation_OPERATION_BULK_WRITE, TenantId: uint64(t.pinnedID), Key: first.Key, Steps: steps,
			After: uint64(max(t.session.Timestamp(), t.findKnown().CreatedAt)), RequestId: first.deriveRequestID(), IgnoresGroupLimit: first.IgnoresGroupLimit,
			SkipsChangedKeys: first.SkipsChangedKey, KeepsLaterWrites: first.KeepsLaterWrite || first.IsImported,
			Since: uint64(attempt.since), ReaderId: attempt.holdID, HoldMs: uint32(attempt.hold.Milliseconds()), ImportId: first.ImportID,
		})
		if _, err := t.finishWrite(response); err != nil {
			w.recordFailure(indexes, err)
			break
		}
		w.recordUnmatched(int(response.UnmatchedCount))
		for _, position := range response.SkippedIndexes {
			skipped.indexes = append(skipped.indexes, indexes[position])
		}
		skipped.since = cmp.Or(skipped.since, hlc.Timestamp(response.SkippedAt)) // The session has raised the following shards above it.
		indexes, steps = indexes[response.ItemCount:], steps[response.ItemCount:]
	}
	return skipped
}

func (w *bulkWrite) sendSingle(ctx context.Context, index int) {
	switch _, err := w.tenant.Write(ctx, w.writes[index]); {
	case wire.CodeOf(err) == wire.Code_CODE_CONDITION_FAILED:
		w.recordUnmatched(1)
	case err != nil:
		w.recordFailure([]int{index}, err)
	}
}

func (w *bulkWrite) recordUnmatched(count int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.result.UnmatchedCount += count
}

// recordFailure takes the error of the first of indexes.
func (w *bulkWrite) recordFailure(indexes []int, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.result.Unconfirmed = append(w.result.Unconfirmed, indexes...)
	if w.result.Err == nil || wire.CodeOf(w.result.Err) == wire.Code_CODE_OVERLOADED || wire.CodeOf(err) == wire.Code_CODE_OUTCOME_UNKNOWN {
		w.result.Err, w.result.FailedIndex = err, indexes[0]
	}
}
