package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

var testRefusal = &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "cause", IsOverLimit: true}

func TestBackpressureCoversOneShardAndTenantForOnePeriod(t *testing.T) {
	var b backpressure
	now, refused := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7}
	require.Nil(t, b.check(refused, now))
	b.recordResponse(refused, testRefusal, now, func() time.Time { return now })
	require.EqualError(t, b.check(refused, now.Add(minSuppressionPeriod-1)).repeatRefusal().Err(), "overloaded: cause")
	require.Nil(t, b.check(&wire.Request{ShardId: 3, TenantId: 7}, now))
	require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7 + uint64(len(b.slots))}, now))
	require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_READ_TIMESTAMP}, now))
	require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_FENCE}, now))
	for range 10 {
		require.Nil(t, b.check(refused, now.Add(minSuppressionPeriod)))
	}
}

func TestRefusalOfAWaitingPollSuppressesNoWrite(t *testing.T) {
	var b backpressure
	now, poll := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_POLL, Poll: &wire.Poll{WaitMs: 1000}}
	b.recordResponse(poll, testRefusal, now, func() time.Time { return now })
	require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_PUT}, now))
}

func TestShortageOfMemorySuppressesNoOtherRequest(t *testing.T) {
	var b backpressure
	now, put := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_PUT}
	b.recordResponse(put, wire.Refusef(wire.Code_CODE_OVERLOADED, "no memory"), now, func() time.Time { return now })
	require.Nil(t, b.check(put, now))
}

func TestShedTransactionSuppressesNoPutOfItsPrimaryShard(t *testing.T) {
	var b backpressure
	steps := []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_PUT}}
	now, transaction := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_TRANSACT, Steps: steps}
	b.recordResponse(transaction, &wire.Response{Code: wire.Code_CODE_OVERLOADED, IsShed: true}, now, func() time.Time { return now })
	require.NotNil(t, b.check(transaction, now))
	require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7, Operation: wire.Operation_OPERATION_PUT}, now))
}

func TestBackpressurePassesRequestsAsFastAsTheShardAnswers(t *testing.T) {
	const latency = 20 * time.Millisecond
	var b backpressure
	now, request := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7}
	getNow := func() time.Time { return now }
	countPassed := func(elapsed time.Duration) (passedCount int) {
		for range 1000 {
			if b.check(request, now.Add(elapsed)) == nil {
				passedCount++
			}
		}
		return passedCount
	}
	b.recordResponse(request, testRefusal, now.Add(-latency), getNow)
	require.Zero(t, countPassed(0))
	for range 80 {
		b.recordResponse(request, &wire.Response{}, now.Add(-latency), getNow)
	}
	require.Equal(t, 90, countPassed(0))
	require.Equal(t, 1, countPassed(minSuppressionPeriod))
	require.Equal(t, 1000, countPassed(suppressionRoundTrips*latency))
}

func TestBackpressurePassesTheLargeWritesOfABatchTogether(t *testing.T) {
	var b backpressure
	now, request := time.Unix(100, 0), &wire.Request{ShardId: 2, TenantId: 7}
	b.recordResponse(request, testRefusal, now.Add(-time.Second), func() time.Time { return now })
	now = now.Add(minSuppressionPeriod)
	for range 4 {
		require.Nil(t, b.check(&wire.Request{ShardId: 2, TenantId: 7, Value: make([]byte, 1<<20)}, now))
	}
	require.Nil(t, b.check(request, now))
	require.NotNil(t, b.check(request, now))
}

func TestBackpressureDoesNotEndAnUnresolvedWrite(t *testing.T) {
	router, caller := newTestRouter(nil)
	respond := playScript(errReset, &wire.Response{})
	caller.handle = func(address string, request *wire.Request) (*wire.Response, error) {
		// The refusal of another request starts a suppression that covers the next attempt.
		refusedAt := time.Now().Add(maxSuppressionPeriod)
		router.backpressure.recordResponse(request, testRefusal, refusedAt, func() time.Time { return refusedAt })
		return respond(address, request)
	}
	require.NoError(t, router.Do(withTimeout(t, time.Minute), newRequest(wire.Operation_OPERATION_PUT, "key")).Err())
}
