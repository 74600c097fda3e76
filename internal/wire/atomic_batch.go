package wire

import (
	"bytes"
	"unicode/utf8"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// MaxAtomicBatchLength is the most steps in an atomic batch.
	MaxAtomicBatchLength = 1000
	// MaxAtomicBatchBytes bounds its keys and values, which are one Raft entry. The longest value fits, with others.
	MaxAtomicBatchBytes = keyspace.MaxValueBytes + 1<<20
)

// ParseGroupRule checks a rule against the documented limits. An empty delimiter with depth 0 is no rule.
func ParseGroupRule(delimiter string, depth int64) (keyspace.GroupRule, error) {
	if delimiter == "" && depth == 0 {
		return keyspace.GroupRule{}, nil
	}
	if len(delimiter) != 1 || delimiter[0] >= utf8.RuneSelf || depth < 1 || depth > keyspace.MaxGroupDepth {
		return keyspace.GroupRule{}, InvalidArgumentf("the group delimiter is %.16q and the group depth %d, expected one ASCII character and a depth of 1 to %d",
			delimiter, depth, keyspace.MaxGroupDepth)
	}
	return keyspace.GroupRule{Delimiter: delimiter[0], Depth: int(depth)}, nil
}

// FormatGroupRule is the inverse of ParseGroupRule.
func FormatGroupRule(rule keyspace.GroupRule) (delimiter string, depth int) {
	if rule.Depth == 0 {
		return "", 0
	}
	return string(rule.Delimiter), rule.Depth
}

// ValidateWrite checks the fields of a put, a delete or a step.
func ValidateWrite(key, value []byte, condition Condition) error {
	if condition < Condition_CONDITION_NONE || condition > Condition_CONDITION_MATCH {
		return InvalidArgumentf("condition %d is unknown", condition)
	}
	return ValidateKeyValue(key, value)
}

// DescribeItemError names the item of a batch that caused err.
func DescribeItemError(index int, err error) error {
	return Errorf(CodeOf(err), "items[%d]: %s", index, ErrorResponse(err).Message)
}

// ValidateSteps checks each step of a transaction or an atomic batch, and that their keys are distinct.
func ValidateSteps(steps []*TransactionStep) error {
	indexes := make(map[string]int, len(steps))
	for index, step := range steps {
		if step.Operation < Operation_OPERATION_PUT || step.Operation > Operation_OPERATION_GET {
			return InvalidArgumentf("operation %s is not a transaction step", step.Operation)
		}
		if err := ValidateWrite(step.Key, step.Value, step.Condition); err != nil {
			return DescribeItemError(index, err)
		}
		if earlier, isRepeated := indexes[string(step.Key)]; isRepeated {
			return InvalidArgumentf("items[%d] and items[%d] both have key %.128q; a key may occur once", earlier, index, step.Key)
		}
		indexes[string(step.Key)] = index
	}
	return nil
}

// ValidateAtomicBatchSize checks steps against MaxAtomicBatchLength and MaxAtomicBatchBytes.
func ValidateAtomicBatchSize(steps []*TransactionStep) error {
	if byteCount := measureSteps(steps); byteCount > MaxAtomicBatchBytes || len(steps) > MaxAtomicBatchLength {
		return Errorf(Code_CODE_TOO_LARGE, "the atomic batch has %d items with %d bytes of keys and values; the limits are %d and %d",
			len(steps), byteCount, MaxAtomicBatchLength, MaxAtomicBatchBytes)
	}
	return nil
}

func measureSteps(steps []*TransactionStep) (byteCount int) {
	for _, step := range steps {
		byteCount += len(step.Key) + len(step.Value)
	}
	return byteCount
}

// FindCommonGroup returns the prefix of the key group that holds all of steps.
func FindCommonGroup(tenant keyspace.TenantID, steps []*TransactionStep) ([]byte, error) {
	if len(steps) == 0 {
		return nil, InvalidArgumentf("the atomic batch is empty")
	}
	firstKey := steps[0].Key
	if !tenant.HasGroups() {
		return nil, InvalidArgumentf("key %.128q is in no key group, because the tenant with ID %d has no group rule; "+
			"an atomic batch needs a tenant that was created with a group delimiter and depth", firstKey, tenant)
	}
	prefix := tenant.FindGroup(firstKey)
	for _, step := range steps {
		switch other := tenant.FindGroup(step.Key); {
		case other == nil:
			return nil, InvalidArgumentf("key %.128q is in no key group: it has too few delimiters for the tenant's rule (%s)",
				step.Key, tenant.GroupRule())
		case !bytes.Equal(other, prefix):
			return nil, InvalidArgumentf("key %.128q is in key group %.128q, but key %.128q is in %.128q; an atomic batch covers one group",
				firstKey, prefix, step.Key, other)
		}
	}
	return prefix, nil
}

// ValidateAtomicBatch checks the key and the steps of an OPERATION_ATOMIC_BATCH.
func ValidateAtomicBatch(request *Request) error {
	if err := ValidateAtomicBatchSize(request.Steps); err != nil {
		return err
	}
	if err := ValidateSteps(request.Steps); err != nil {
		return err
	}
	prefix, err := FindCommonGroup(keyspace.TenantID(request.TenantId), request.Steps)
	if err == nil && !bytes.Equal(prefix, request.Key) {
		return InvalidArgumentf("the request's key is %.128q, expected the group's prefix %.128q", request.Key, prefix)
	}
	return err
}

// StoresVersion is false for a mutation that is only a retry record.
func (m *Mutation) StoresVersion() bool { return m.Kind <= MutationKind_MUTATION_KIND_DELETE }
