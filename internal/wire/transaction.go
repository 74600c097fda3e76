package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// The limits of a transaction. A key that is both read and written counts once.
const (
	MaxTransactionKeys   = MaxAtomicBatchLength
	MaxTransactionBytes  = MaxAtomicBatchBytes
	MaxTransactionRanges = 16
	MaxTransactionShards = 128
)

// IsWrite is false for a step that only checks its key.
func (s *TransactionStep) IsWrite() bool { return s.Operation != Operation_OPERATION_GET }

// HasTransactionFields reports whether the request has a field that only a transaction and its phases take.
func (r *Request) HasTransactionFields() bool {
	return len(r.Ranges) > 0 || r.ReadTimestamp != 0 || r.Attempt != nil ||
		slices.ContainsFunc(r.Steps, func(step *TransactionStep) bool { return step.IsRead || step.Addition != nil })
}

// FindPrimaryKey returns the lowest written key, or else the lowest key. steps are in key order, and steps or ranges is not empty.
func FindPrimaryKey(steps []*TransactionStep, ranges []*KeyRange) []byte {
	if index := slices.IndexFunc(steps, (*TransactionStep).IsWrite); index >= 0 {
		return steps[index].Key
	}
	return CoverKeys(steps, ranges).Start
}

// CoverKeys returns the shortest range that has all of steps and ranges. It has the requirements of FindPrimaryKey.
func CoverKeys(steps []*TransactionStep, ranges []*KeyRange) *KeyRange {
	var cover *KeyRange
	if len(steps) > 0 {
		cover = &KeyRange{Start: steps[0].Key, End: append(slices.Clip(steps[len(steps)-1].Key), 0)}
	} else {
		cover = &KeyRange{Start: ranges[0].Start, End: ranges[0].End}
	}
	for _, keys := range ranges {
		if bytes.Compare(keys.Start, cover.Start) < 0 {
			cover.Start = keys.Start
		}
		if len(cover.End) > 0 && (len(keys.End) == 0 || bytes.Compare(keys.End, cover.End) > 0) {
			cover.End = keys.End
		}
	}
	return cover
}

// Span returns the range as keys of tenant.
func (r *KeyRange) Span(tenant keyspace.TenantID) keyspace.Span {
	return keyspace.UserSpan(tenant, r.Start, r.End)
}

// Contains reports whether key is in the range.
func (r *KeyRange) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

// SelectRanges returns the parts of tenant's ranges that are in span.
func SelectRanges(tenant keyspace.TenantID, ranges []*KeyRange, span keyspace.Span) (selected []*KeyRange) {
	for _, keys := range ranges {
		if part := keys.Span(tenant).Intersect(span); !part.IsEmpty() {
			selected = append(selected, &KeyRange{Start: part.Start.UserKey()})
			if len(part.End) > 0 && part.End.Tenant() == tenant {
				selected[len(selected)-1].End = part.End.UserKey()
			}
		}
	}
	return selected
}

// SelectKeys returns the subslice of elements, which are in key order, that is in span.
func SelectKeys[Element any](tenant keyspace.TenantID, elements []Element, getKey func(Element) []byte, span keyspace.Span) []Element {
	compare := func(element Element, bound keyspace.Key) int { return -bound.Compare(tenant, getKey(element)) }
	first, _ := slices.BinarySearchFunc(elements, span.Start, compare)
	if elements = elements[first:]; len(span.End) > 0 {
		count, _ := slices.BinarySearchFunc(elements, span.End, compare)
		return elements[:count]
	}
	return elements
}

func measureRanges(ranges []*KeyRange) (byteCount int) {
	for _, keys := range ranges {
		byteCount += len(keys.Start) + len(keys.End)
	}
	return byteCount
}

// ValidateTransactionSize checks steps and ranges against the limits.
func ValidateTransactionSize(steps []*TransactionStep, ranges []*KeyRange) error {
	if byteCount := measureSteps(steps); byteCount > MaxTransactionBytes || len(steps) > MaxTransactionKeys || len(ranges) > MaxTransactionRanges {
		return Errorf(Code_CODE_TOO_LARGE, "the transaction has %d keys, %d read ranges, and %d bytes of keys and values; the limits are %d, %d and %d",
			len(steps), len(ranges), byteCount, MaxTransactionKeys, MaxTransactionRanges, MaxTransactionBytes)
	}
	for index, keys := range ranges {
		if length := max(len(keys.Start), len(keys.End)); length > keyspace.MaxKeyBytes+1 {
			return Errorf(Code_CODE_TOO_LARGE, "read_ranges[%d] has a bound of %d bytes; the limit is %d", index, length, keyspace.MaxKeyBytes+1)
		}
		if len(keys.End) > 0 && bytes.Compare(keys.Start, keys.End) >= 0 {
			return InvalidArgumentf("read_ranges[%d] has start %.128q, which is not below its end %.128q", index, keys.Start, keys.End)
		}
	}
	if len(steps)+len(ranges) == 0 {
		return InvalidArgumentf("the transaction has no item, read key or read range")
	}
	return nil
}

// ValidateTransaction checks the key, steps and ranges of an OPERATION_TRANSACT or OPERATION_PREPARE.
func ValidateTransaction(request *Request) error {
	steps := request.Steps
	if err := ValidateTransactionSize(steps, request.Ranges); err != nil {
		return err
	}
	hasReads := len(request.Ranges) > 0
	for index, step := range steps {
		if index > 0 && bytes.Compare(steps[index-1].Key, step.Key) >= 0 {
			return InvalidArgumentf("key %.128q follows %.128q, expected ascending keys", step.Key, steps[index-1].Key)
		}
		if step.Addition != nil && (step.Operation != Operation_OPERATION_PUT || len(step.Value) > 0) {
			return InvalidArgumentf("key %.128q has an addition, which only a put without a value takes", step.Key)
		}
		hasReads = hasReads || step.IsRead
	}
	if hasReads && request.ReadTimestamp == 0 {
		return InvalidArgumentf("read_keys and read_ranges need read_timestamp, the timestamp at which they were read")
	}
	if primaryKey := FindPrimaryKey(steps, request.Ranges); request.Operation == Operation_OPERATION_TRANSACT && !bytes.Equal(request.Key, primaryKey) {
		return InvalidArgumentf("the request's key is %.128q, expected the primary key %.128q", request.Key, primaryKey)
	}
	return ValidateSteps(steps)
}

// Tenant returns TenantId as its type.
func (r *TransactionRecord) Tenant() keyspace.TenantID { return keyspace.TenantID(r.TenantId) }

// IsLock is false for a decision.
func (r *TransactionRecord) IsLock() bool { return r.CommitTimestamp == 0 }

// HasWriteIn reports whether the record locks a key of span for writing.
func (r *TransactionRecord) HasWriteIn(span keyspace.Span) bool {
	return len(SelectKeys(r.Tenant(), r.Writes, (*LockedWrite).GetKey, span)) > 0
}

// SelectRecords returns the parts of records that belong to a shard with span. They share memory with records.
func SelectRecords(records []*TransactionRecord, span keyspace.Span) (selected []*TransactionRecord) {
	for _, record := range records {
		tenant := record.Tenant()
		if !record.IsLock() {
			if span.Contains(tenant, record.PrimaryKey) {
				selected = append(selected, record)
			}
			continue
		}
		part := &TransactionRecord{
			Timestamp: record.Timestamp, TenantId: record.TenantId, AttemptId: record.AttemptId, PrimaryKey: record.PrimaryKey,
			Writes:   SelectKeys(tenant, record.Writes, (*LockedWrite).GetKey, span),
			ReadKeys: SelectKeys(tenant, record.ReadKeys, func(key []byte) []byte { return key }, span),
			Ranges:   SelectRanges(tenant, record.Ranges, span),
		}
		if len(part.Writes)+len(part.ReadKeys)+len(part.Ranges) > 0 {
			selected = append(selected, part)
		}
	}
	return selected
}

// GetCompleteUntil returns the timestamp up to which the replica, which may be nil, has every write. A lock's decision may be lost.
func (p *ReplicaProgress) GetCompleteUntil() uint64 {
	if p.GetIsPruned() {
		return 0
	}
	if p.GetLockedAt() != 0 {
		return p.LockedAt - 1
	}
	return p.GetAppliedTimestamp()
}

// ComputeOffset returns a random logical offset for the attempt's timestamps. Without one, shards with equal clocks would often issue the same (X3).
func (a *Attempt) ComputeOffset() uint64 {
	const offsetCount = 4096
	return uint64(binary.BigEndian.Uint16(a.Id[2:]) % offsetCount)
}
