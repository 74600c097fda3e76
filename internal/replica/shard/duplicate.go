package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// answerDuplicate returns the response to a write whose request ID already has a result on its key, or nil (T11).
func (e *evaluator) answerDuplicate(call *Call) (*wire.Response, error) {
	if call.Request.Operation == wire.Operation_OPERATION_BULK_WRITE {
		return nil, nil // Each step has its own result.
	}
	record, isFound, err := e.findEarlierAttempt(call, call.Request.Key)
	// At or below the watermark, the sweep may or may not have removed the record and its version (G5).
	// safeguard: G5-retry-record-expiry
	if err != nil || !isFound || (record.Timestamp <= hlc.Timestamp(e.state.Watermark) && !e.state.IsWatermarkEarly) {
		return nil, err
	}
	switch call.Request.Operation {
	case wire.Operation_OPERATION_ATOMIC_BATCH:
		return e.repeatBatchResult(call, record)
	case wire.Operation_OPERATION_TRANSACT, wire.Operation_OPERATION_DECIDE:
		return repeatTransactionResult(call, record), nil
	}
	response := &wire.Response{}
	switch isRepeat, err := e.hasSameContent(call, record); {
	case err != nil:
		return nil, err
		// safeguard: T11-reused-key
	case !isRepeat:
		response = wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT,
			"the idempotency key was already used on this key at timestamp %s, for another operation, value, expiry or condition; each write needs its own",
			record.Timestamp)
	case record.ConditionFailed:
		response = wire.Refusef(wire.Code_CODE_CONDITION_FAILED,
			"the condition failed at timestamp %s, in an earlier attempt of this request", record.Timestamp)
	}
	response.Timestamp = uint64(record.Timestamp)
	return response, nil
}

// findEarlierAttempt looks for the result of another write to key with call's request ID.
func (e *evaluator) findEarlierAttempt(call *Call, key []byte) (mvcc.RetryRecord, bool, error) {
	request := call.Request
	// Any other attempt is a retry, and was stamped above FirstAttempt. Without such a retry there is nothing to read.
	// safeguard: retry-deduplication
	if request.IsFirstAttempt && hlc.Timestamp(request.FirstAttempt) >= e.retryHighWater {
		return mvcc.RetryRecord{}, false, nil
	}
	searchedAbove := hlc.Timestamp(request.FirstAttempt)
	if request.HasIdempotencyKey { // Its caller's first attempt can be as old as the retention.
		searchedAbove = hlc.Max
	}
	return e.findRecord(call.tenant(), key, keyspace.RequestID(request.RequestId), searchedAbove)
}

// findRecord is Reader.FindRequest with the pending writes.
func (e *evaluator) findRecord(tenant keyspace.TenantID, key []byte, id keyspace.RequestID, searchedAbove hlc.Timestamp) (mvcc.RetryRecord, bool, error) {
	for write := range e.pending.visitWrites(tenant, key) {
		if bytes.Equal(write.mutation.RequestId, id[:]) {
			return makeRetryRecord(&write.mutation), true, nil
		}
	}
	return e.host.Reader().FindRequest(tenant, key, id, searchedAbove)
}

func makeRetryRecord(mutation *wire.Mutation) mvcc.RetryRecord {
	return mvcc.RetryRecord{
		Timestamp:       hlc.Timestamp(mutation.Timestamp),
		ConditionFailed: mutation.Kind == wire.MutationKind_MUTATION_KIND_REJECTED,
		ContentHash:     mutation.ContentHash,
	}
}

// hasSameContent reports whether the result in record, which is above the watermark, is true of call.
// After a failure that needs the same write. After a success it needs the same operation and value, an expiry that satisfies it, and a condition that held.
func (e *evaluator) hasSameContent(call *Call, record mvcc.RetryRecord) (bool, error) {
	request := call.Request
	if record.ConditionFailed {
		return record.ContentHash == 0 || record.ContentHash == hashContent(request), nil
	}
	if hasHeld, err := e.hasConditionHeld(call.tenant(), request.Key, request.Condition, request.ExpectedTimestamp, record.Timestamp); !hasHeld {
		return false, err
	}
	if record.ContentHash != 0 && record.ContentHash != hashExpiry(request.Expiry) {
		return false, nil
	}
	version, isPut, err := e.findVersion(call.tenant(), request.Key, record.Timestamp)
	if request.Operation == wire.Operation_OPERATION_DELETE {
		return !isPut, err
	}
	return isPut && bytes.Equal(version.Value, request.Value) && satisfiesExpiry(version, request.Expiry), err
}

// hasConditionHeld evaluates a condition as a write at writtenAt did. writtenAt is above the watermark, so the state before it is readable.
func (e *evaluator) hasConditionHeld(tenant keyspace.TenantID, key []byte, condition wire.Condition, expected uint64, writtenAt hlc.Timestamp) (bool, error) {
	if condition == wire.Condition_CONDITION_NONE {
		return true, nil
	}
	version, err := e.findVersionAt(tenant, key, writtenAt-1)
	return err == nil && evaluateCondition(condition, expected, version) == nil, err
}

// hashContent returns a nonzero hash of a write's operation, condition, expiry and value. It is stored, so it must not change.
func hashContent(request *wire.Request) uint64 {
	fields := binary.BigEndian.AppendUint64([]byte{byte(request.Operation), byte(request.Condition)}, request.ExpectedTimestamp)
	return max(xxhash.Sum64(binary.BigEndian.AppendUint64(appendExpiry(fields, request.Expiry), xxhash.Sum64(request.Value))), 1)
}

// hashExpiry returns 0 for nil. It is stored, so it must not change.
func hashExpiry(expiry *wire.Expiry) uint64 { return cmp.Or(expiry.GetTtlMs(), expiry.GetTimestamp()) }

// appendExpiry appends nothing for nil, so the hashes of earlier builds remain valid.
func appendExpiry(fields []byte, expiry *wire.Expiry) []byte {
	if expiry == nil {
		return fields
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(fields, expiry.TtlMs), expiry.Timestamp)
}

// satisfiesExpiry reports whether a put with expiry could have stored version. A TTL may have started after its version.
func satisfiesExpiry(version mvcc.Version, expiry *wire.Expiry) bool {
	if expiry.GetTtlMs() != 0 {
		return version.ExpiresAt.Sub(version.Timestamp) >= expiry.GetTTL()
	}
	return uint64(version.ExpiresAt) == expiry.GetTimestamp()
}
