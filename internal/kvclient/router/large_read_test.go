package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestShedLargeGetSuppressesNoGetOfAnotherKey(t *testing.T) {
	var b backpressure
	newGet := func(key string) *wire.Request {
		return &wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_GET, Key: []byte(key)}
	}
	// This is the refusal of TestLargeReadThatCannotWaitForMemoryIsShed in batchserver.
	now, refusal := time.Unix(100, 0), &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "no memory for 1000000 more bytes", IsShed: true}
	b.recordResponse(newGet("large"), refusal, now, func() time.Time { return now })
	require.True(knownissue.ExpectFailure(t), b.check(newGet("small"), now) == nil, "the small get waits behind the large ones")
}
