package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// largeReadRefusal is that of TestLargeReadThatCannotWaitForMemoryIsShed in batchserver.
var largeReadRefusal = &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "no memory for 1000000 more bytes", IsShed: true, IsLargeRead: true}

func newRead(operation wire.Operation, key string, limit uint32) *wire.Request {
	return &wire.Request{ShardId: 2, TenantId: 7, Operation: operation, Key: []byte(key), Limit: limit}
}

func TestShedLargeGetSuppressesNoGetOfAnotherKey(t *testing.T) {
	var b backpressure
	now := time.Unix(100, 0)
	for index := range 10 * len(readSet{}) {
		large := newRead(get, fmt.Sprint("large", index), 0)
		b.recordResponse(large, largeReadRefusal, now, func() time.Time { return now })
		require.True(t, b.check(large, now) != nil, "get %d is not paced", index)
		require.True(t, b.check(newRead(get, fmt.Sprint("small", index), 0), now) == nil, "the small get waits behind the large ones")
	}
}

func TestShedScanSuppressesOnlyScansWithItsLimit(t *testing.T) {
	const scan = wire.Operation_OPERATION_SCAN
	var b backpressure
	now := time.Unix(100, 0)
	b.recordResponse(newRead(scan, "a", 1000), largeReadRefusal, now, func() time.Time { return now })
	require.NotNil(t, b.check(newRead(scan, "b", 1000), now))
	require.Nil(t, b.check(newRead(scan, "a", 10), now))
	require.Nil(t, b.check(newRead(get, "a", 0), now))
	require.Nil(t, b.check(newRead(scan, "b", 1000), now.Add(minSuppressionPeriod)))
	require.Empty(t, *b.getLargeReadSlot(newRead(scan, "b", 1000)).Load())
}

// Most of the keys have left the readSet when their gets are answered.
func TestBurstOfLargeGetsOfManyKeysIsServed(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, node := newQueueingRouter(0)
		node.speedup, node.isLargeRead = 5, true
		codes := make(chan wire.Code)
		const getCount = 4 * len(readSet{})
		for index := range getCount {
			go func() { codes <- router.Do(t.Context(), newRequest(get, fmt.Sprint(index))).Code }()
		}
		counts := map[wire.Code]int{}
		for range getCount {
			counts[<-codes]++
		}
		finishLoops()
		require.Equal(t, map[wire.Code]int{ok: getCount}, counts)
	})
}
