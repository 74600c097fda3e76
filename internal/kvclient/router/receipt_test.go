package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestReceiptNamesTheOnlyShardThatCanHaveAppliedTheWrite(t *testing.T) {
	afterSplit := &wire.Response{Code: wire.Code_CODE_REDIRECT, Route: makeRoute(3, 2, "m", "", 2, 1)}
	success := &wire.Response{Timestamp: 1}
	for name, testCase := range map[string]struct {
		steps    []any
		expected keyspace.ShardID
	}{
		"one attempt":                    {[]any{success}, 2},
		"retry on the same shard":        {[]any{errReset, success}, 2},
		"redirect to a new shard":        {[]any{afterSplit, success}, 3},
		"unsent attempt before a split":  {[]any{errRefused, afterSplit, success}, 3},
		"lost response before a split":   {[]any{errReset, afterSplit, success}, 0},
		"unknown outcome before a split": {[]any{wire.Code_CODE_OUTCOME_UNKNOWN, afterSplit, success}, 0},
		"refusal after a lost response":  {[]any{errReset, afterSplit, wire.Code_CODE_DISK_FULL}, 2},
		"refusal of the only attempt":    {[]any{wire.Code_CODE_DISK_FULL}, 0},
	} {
		router, _ := newTestRouter(playScript(testCase.steps...))
		var receipt Receipt
		router.Do(WithReceipt(t.Context(), &receipt), newRequest(wire.Operation_OPERATION_PUT, "z"))
		require.Equal(t, testCase.expected, receipt.Shard(), name)
	}
}
