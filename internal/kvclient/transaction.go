package kvclient

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"strconv"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Transaction is items over any keys of one tenant, and the reads that they depend on.
type Transaction struct {
	Items []TransactionItem
	// The transaction fails with CODE_CONFLICT if one of ReadKeys, or a key in ReadRanges, has been written after ReadTimestamp.
	ReadTimestamp hlc.Timestamp
	ReadKeys      [][]byte
	ReadRanges    []KeyRange
	// IdempotencyKey, if not empty, makes a repeat with the same lowest written key return the first result.
	IdempotencyKey string
}

// KeyRange is the keys in [Start, End). An empty End is the end of the tenant.
type KeyRange struct{ Start, End []byte }

// TransactionItem is a write, a check or, with Addition, the change of a counter.
type TransactionItem struct {
	AtomicItem
	Addition *Addition
}

// Addition adds Amount to a decimal integer. An absent key counts as 0. The key keeps its expiry unless the item has one.
type Addition struct {
	Amount int64
	// Floor, if not nil, makes a lower sum fail like a condition.
	Floor *int64
}

// TransactionResult describes a committed transaction.
type TransactionResult struct {
	Timestamp hlc.Timestamp
	// Sums has the indexes of the items. It holds the new value of each addition, and otherwise 0.
	Sums []int64
}

func (item *TransactionItem) encodeStep() (*wire.TransactionStep, error) {
	step, err := item.AtomicItem.encodeStep()
	if err != nil || item.Addition == nil {
		return step, err
	}
	if item.IsCheck || item.IsDelete || len(item.Value) > 0 {
		return nil, wire.InvalidArgumentf("add excludes a value, a delete and a check")
	}
	step.Addition = &wire.Addition{Amount: item.Addition.Amount, Floor: item.Addition.Floor}
	return step, nil
}

// encodeSteps returns one step for each key, in key order.
func (t *Transaction) encodeSteps() (steps []*wire.TransactionStep, err error) {
	if len(t.Items) > wire.MaxTransactionKeys {
		return nil, wire.Errorf(wire.Code_CODE_TOO_LARGE, "the transaction has %d items; the limit is %d", len(t.Items), wire.MaxTransactionKeys)
	}
	steps = make([]*wire.TransactionStep, len(t.Items))
	stepsByKey := make(map[string]*wire.TransactionStep, len(steps))
	for index := range t.Items {
		if steps[index], err = t.Items[index].encodeStep(); err != nil {
			return nil, wire.DescribeItemError(index, err)
		}
		stepsByKey[string(steps[index].Key)] = steps[index]
	}
	if err := wire.ValidateSteps(steps); err != nil {
		return nil, err
	}
	for index, key := range t.ReadKeys {
		if err := wire.ValidateKeyValue(key, nil); err != nil {
			return nil, wire.Errorf(wire.CodeOf(err), "read_keys[%d]: %s", index, wire.ErrorResponse(err).Message)
		}
		step := stepsByKey[string(key)]
		if step == nil {
			step = &wire.TransactionStep{Operation: wire.Operation_OPERATION_GET, Key: key}
			steps, stepsByKey[string(key)] = append(steps, step), step
		}
		step.IsRead = true
	}
	slices.SortFunc(steps, func(a, b *wire.TransactionStep) int { return bytes.Compare(a.Key, b.Key) })
	return steps, nil
}

// encodeRequest returns the fields that do not depend on the tenant.
func (t *Transaction) encodeRequest() (request *wire.Request, err error) {
	request = &wire.Request{Operation: wire.Operation_OPERATION_TRANSACT, ReadTimestamp: uint64(t.ReadTimestamp)}
	if request.Steps, err = t.encodeSteps(); err != nil {
		return nil, err
	}
	for _, keys := range t.ReadRanges {
		request.Ranges = append(request.Ranges, &wire.KeyRange{Start: keys.Start, End: keys.End})
	}
	if err := wire.ValidateTransactionSize(request.Steps, request.Ranges); err != nil {
		return nil, err
	}
	request.Key = wire.FindPrimaryKey(request.Steps, request.Ranges)
	if t.IdempotencyKey != "" {
		// The suffix keeps a write to the primary key from sharing this retry record.
		digest := sha256.Sum256([]byte(t.IdempotencyKey + "\x00transaction"))
		request.RequestId = digest[:len(keyspace.RequestID{})]
	}
	return request, wire.ValidateTransaction(request)
}

// Transact applies all items at one timestamp, or none (X1). Every error but CODE_OUTCOME_UNKNOWN means "not applied".
// A failed condition or addition is a *ConditionError with only the Index of one such item.
func (t *Tenant) Transact(ctx context.Context, transaction *Transaction) (TransactionResult, error) {
	encoded, err := transaction.encodeRequest()
	if err != nil {
		return TransactionResult{}, err
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	var tenant keyspace.TenantID
	response := t.sendWrite(ctx, func(request *wire.Request) {
		request.Operation, request.Key, request.RequestId = encoded.Operation, encoded.Key, encoded.RequestId
		request.Steps, request.Ranges, request.ReadTimestamp = encoded.Steps, encoded.Ranges, encoded.ReadTimestamp
		request.After, tenant = max(request.After, encoded.ReadTimestamp), keyspace.TenantID(request.TenantId)
	})
	if response.Code == wire.Code_CODE_CONDITION_FAILED {
		index := slices.IndexFunc(transaction.Items, func(item TransactionItem) bool { return bytes.Equal(item.Key, encoded.Steps[response.FailedStep].Key) })
		_, err := t.finishWrite(transaction.Items[index].IfMatch.correctMessage(response))
		return TransactionResult{}, &ConditionError{Index: index, cause: wire.DescribeItemError(index, err)}
	}
	if response.Code == wire.Code_CODE_CONFLICT {
		t.session.Observe(hlc.Timestamp(response.Timestamp)) // The next reads then see the change.
	}
	timestamp, err := t.finishWrite(response)
	if err != nil {
		return TransactionResult{}, err
	}
	sums, err := t.collectSums(ctx, readView{tenant: tenant, at: timestamp, isResolved: true, requiresVersionAt: true}, transaction.Items, response.Items)
	if err != nil {
		return TransactionResult{}, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN,
			"the transaction was committed at timestamp %s, but the results of add could not be read: %v", timestamp, err)
	}
	return TransactionResult{Timestamp: timestamp, Sums: sums}, nil
}

// collectSums reads those that results lacks, which the response to a repeated transaction does.
func (t *Tenant) collectSums(ctx context.Context, view readView, items []TransactionItem, results []*wire.Item) (sums []int64, err error) {
	values := make(map[string][]byte, len(results))
	for _, result := range results {
		values[string(result.Key)] = result.Value
	}
	var missingKeys [][]byte
	for _, item := range items {
		if item.Addition != nil && values[string(item.Key)] == nil {
			missingKeys = append(missingKeys, item.Key)
		}
	}
	if len(missingKeys) > 0 {
		reads := t.session.db.newMultiGet(missingKeys)
		if err := reads.readKeys(ctx, view, listIndexes(len(missingKeys))).Err(); err != nil {
			return nil, err
		}
		for index, key := range missingKeys {
			values[string(key)] = reads.results[index].Value
		}
	}
	sums = make([]int64, len(items))
	for index, item := range items {
		if item.Addition == nil {
			continue
		}
		if sums[index], err = strconv.ParseInt(string(values[string(item.Key)]), 10, 64); err != nil {
			return nil, err
		}
	}
	return sums, nil
}
