package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidBulkWriteIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*Request){
		"has 0 steps":            func(r *Request) { r.Steps = nil },
		"key of a first step":    func(r *Request) { r.Key = []byte("b") },
		"not above the previous": func(r *Request) { r.Steps[1].Key = []byte("a") },
		"a put or a delete":      func(r *Request) { r.Steps[1].Operation = Operation_OPERATION_GET },
		"none or a version":      func(r *Request) { r.Steps[1].Condition = Condition_CONDITION_ABSENT },
		"items[1]: key has":      func(r *Request) { r.Steps[1].Key = append([]byte("b"), make([]byte, 4096)...) },
		"the limits are 256":     func(r *Request) { r.Steps[1].Value = make([]byte, MaxAtomicBatchBytes) },
	} {
		request := &Request{Key: []byte("a"), Steps: []*TransactionStep{
			{Operation: Operation_OPERATION_PUT, Key: []byte("a")}, {Operation: Operation_OPERATION_DELETE, Key: []byte("b"), Condition: Condition_CONDITION_MATCH},
		}}
		require.NoError(t, ValidateBulkWrite(request))
		change(request)
		require.ErrorContains(t, ValidateBulkWrite(request), expected)
	}
}
