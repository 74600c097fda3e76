package store

import (
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxTransactionBytes = 6 << 20
	// maxBoundBytes admits the successor of the longest key as a scan bound.
	maxBoundBytes = keyspace.MaxKeyBytes + 1
)

// validateLengths bounds the fields that a shard may keep or that admission does not count, whether or not the operation uses them.
func validateLengths(request *wire.Request) error {
	endKey := request.EndKey
	if request.Poll.GetSpansTenants() {
		endKey = endKey[min(keyspace.PrefixBytes, len(endKey)):]
	}
	if length := max(len(request.Key), len(endKey)); length > maxBoundBytes {
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "key or end_key has %d bytes; the limit is %d for a key, and %d for a scan bound",
			length, keyspace.MaxKeyBytes, maxBoundBytes)
	}
	if length := len(request.RequestId); length > len(keyspace.RequestID{}) {
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "request_id has %d bytes; the limit is %d", length, len(keyspace.RequestID{}))
	}
	return validateCheckedKeys(request)
}

func validateCheckedKeys(request *wire.Request) error {
	switch count := len(request.CheckedKeys); {
	case count > wire.MaxCheckedKeys:
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "checked_keys has %d keys; the limit is %d", count, wire.MaxCheckedKeys)
	case count > 0 && (request.Operation != wire.Operation_OPERATION_READ_TIMESTAMP || request.At != 0 || request.TenantId == uint64(keyspace.CatalogTenant)):
		return wire.InvalidArgumentf("only a current timestamp read of a tenant takes checked_keys")
	}
	for _, checked := range request.CheckedKeys {
		if err := wire.ValidateKeyValue(checked.Key, nil); err != nil {
			return err
		}
	}
	return nil
}

func validateRequest(request *wire.Request) error {
	if err := validateLengths(request); err != nil {
		return err
	}
	if isPoll := request.Operation == wire.Operation_OPERATION_POLL; !isPoll && (request.Poll != nil || (request.Evidence != nil && request.Operation != wire.Operation_OPERATION_SCAN)) {
		return wire.InvalidArgumentf("%s takes neither poll nor evidence", request.Operation)
	}
	if err := wire.ValidateExpiries(request); err != nil {
		return err
	}
	isCatalog := request.TenantId == uint64(keyspace.CatalogTenant)
	if request.Operation >= wire.Operation_OPERATION_TRANSACT && request.Operation <= wire.Operation_OPERATION_REMOVE_DECISION {
		return validateTransactionPhase(request)
	} else if request.HasTransactionFields() {
		return wire.InvalidArgumentf("%s takes no read_timestamp, ranges, attempt, is_read or addition", request.Operation)
	}
	switch request.Operation {
	case wire.Operation_OPERATION_PUT, wire.Operation_OPERATION_DELETE, wire.Operation_OPERATION_ATOMIC_BATCH, wire.Operation_OPERATION_BULK_WRITE:
		if len(request.RequestId) != len(keyspace.RequestID{}) {
			return wire.InvalidArgumentf("request_id has %d bytes, expected %d", len(request.RequestId), len(keyspace.RequestID{}))
		}
		if request.At != 0 {
			return wire.InvalidArgumentf("a write cannot set at")
		}
		if request.Operation == wire.Operation_OPERATION_ATOMIC_BATCH {
			return wire.ValidateAtomicBatch(request)
		}
		if request.Operation == wire.Operation_OPERATION_BULK_WRITE {
			return wire.ValidateBulkWrite(request)
		}
		return wire.ValidateWrite(request.Key, request.Value, request.Condition)
	case wire.Operation_OPERATION_GET, wire.Operation_OPERATION_HISTORY:
		return wire.ValidateKeyValue(request.Key, nil)
	case wire.Operation_OPERATION_POLL:
		return wire.ValidatePoll(request)
	case wire.Operation_OPERATION_TRANSACTION:
		if !isCatalog {
			return wire.InvalidArgumentf("only the catalog takes OPERATION_TRANSACTION")
		}
		return validateCatalogTransaction(request)
	case wire.Operation_OPERATION_FENCE:
		if isCatalog {
			return wire.InvalidArgumentf("the catalog cannot be fenced")
		}
	case wire.Operation_OPERATION_FENCE_ROLLBACKS:
		if request.Since > request.After {
			return wire.InvalidArgumentf("since is %d, expected at most after, %d", request.Since, request.After)
		}
	case wire.Operation_OPERATION_CHECKSUM:
		if request.At == 0 {
			return wire.InvalidArgumentf("a checksum needs at")
		}
	case wire.Operation_OPERATION_SPLIT, wire.Operation_OPERATION_MERGE:
		if request.OtherShardId <= uint64(keyspace.CatalogShard) || len(request.Key) > keyspace.MaxKeyBytes {
			return wire.InvalidArgumentf("other_shard_id %d is not a data shard, or the key has more than %d bytes",
				request.OtherShardId, keyspace.MaxKeyBytes)
		}
	case wire.Operation_OPERATION_SCAN, wire.Operation_OPERATION_READ_TIMESTAMP,
		wire.Operation_OPERATION_CHANGE_REPLICAS, wire.Operation_OPERATION_TRANSFER_LEADER:
	default:
		return wire.InvalidArgumentf("operation %s is not a shard operation", request.Operation)
	}
	return nil
}

func validateCatalogTransaction(request *wire.Request) error {
	if size := request.SizeVT(); size > maxTransactionBytes {
		return wire.Errorf(wire.Code_CODE_TOO_LARGE, "the transaction has %d bytes, and the limit is %d", size, maxTransactionBytes)
	}
	return wire.ValidateSteps(request.Steps)
}

func validateTransactionPhase(request *wire.Request) error {
	operation, attempt := request.Operation, request.Attempt
	switch idBytes := len(keyspace.RequestID{}); {
	case request.TenantId == uint64(keyspace.CatalogTenant) || request.At != 0:
		return wire.InvalidArgumentf("%s needs a tenant, and cannot set at", operation)
	case operation != wire.Operation_OPERATION_ADMIT && len(attempt.GetId()) != idBytes:
		return wire.InvalidArgumentf("the attempt's ID has %d bytes, expected %d", len(attempt.GetId()), idBytes)
	case (operation == wire.Operation_OPERATION_TRANSACT || operation == wire.Operation_OPERATION_DECIDE) && len(request.RequestId) != idBytes:
		return wire.InvalidArgumentf("request_id has %d bytes, expected %d", len(request.RequestId), idBytes)
	case attempt.GetCommitTimestamp() > request.After || (attempt != nil && attempt.FailedStep != nil && int(*attempt.FailedStep) >= len(request.Steps)):
		return wire.InvalidArgumentf("the attempt's commit_timestamp is above after, or its failed_step is no step")
	case operation == wire.Operation_OPERATION_TRANSACT || operation == wire.Operation_OPERATION_PREPARE:
		return wire.ValidateTransaction(request)
	}
	return nil
}
