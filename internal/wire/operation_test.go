package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryOperationHasProperties(t *testing.T) {
	for number, name := range Operation_name {
		require.Contains(t, operationProperties, Operation(number), "add %s to operationProperties", name)
	}
}

func TestUnknownOperationMeetsEveryLimit(t *testing.T) {
	for _, operation := range []Operation{-1, 127, 1 << 20} {
		request := &Request{Operation: operation, TenantId: 7}
		require.True(t, request.IsSheddable() && request.IsRateLimited() && request.MayStore(), "operation %d", operation)
		require.False(t, operation.GetProperties().IsIdempotent, "operation %d", operation)
	}
}

func TestMeasureWritesCountsOnlyStoredKeys(t *testing.T) {
	steps := []*TransactionStep{
		{Operation: Operation_OPERATION_PUT, Key: []byte("a"), Value: []byte("value")},
		{Operation: Operation_OPERATION_GET, Key: []byte("read")},
		{Operation: Operation_OPERATION_DELETE, Key: []byte("old")},
	}
	for operation, expected := range map[Operation]WrittenBytes{
		Operation_OPERATION_ATOMIC_BATCH: {PutBytes: 6, DeleteBytes: 3},
		Operation_OPERATION_PREPARE:      {PutBytes: 6, DeleteBytes: 3},
		Operation_OPERATION_DECIDE:       {},
	} {
		request := &Request{Operation: operation, Key: []byte("a"), Steps: steps}
		require.Equal(t, expected, request.MeasureWrites(len(steps)), operation)
	}
	require.Equal(t, WrittenBytes{PutBytes: 6}, (&Request{Operation: Operation_OPERATION_BULK_WRITE, Steps: steps}).MeasureWrites(1))
	require.Equal(t, WrittenBytes{DeleteBytes: 3}, (&Request{Operation: Operation_OPERATION_DELETE, Key: []byte("key")}).MeasureWrites(0))
}
