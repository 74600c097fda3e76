package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRateLimitCountsEachItemOfABatch(t *testing.T) {
	const tenant, rate, itemCount, attemptCount, interval = 1, 100, 1000, 2000, 50 * time.Millisecond
	s := &Store{}
	s.SetTenantLimits(map[keyspace.TenantID]float64{tenant: rate})
	batch := &wire.Request{Operation: wire.Operation_OPERATION_ATOMIC_BATCH, TenantId: tenant, Steps: make([]*wire.TransactionStep, itemCount)}
	admittedCount := 0
	for index := range attemptCount {
		if s.rateLimiter.takeToken(batch, time.Duration(index)*interval) == nil {
			admittedCount += itemCount
		}
	}
	require.InDelta(t, rate*(attemptCount*interval).Seconds(), admittedCount, itemCount)
	require.EqualValues(t, attemptCount*itemCount, s.TakeTenantCounts()[tenant])
}

func TestDeficitOfABatchDoesNotStarveScans(t *testing.T) {
	const tenant, itemCount, secondCount = 1, 1000, 60
	for _, rate := range []float64{0.01, 10} {
		s := &Store{}
		s.SetTenantLimits(map[keyspace.TenantID]float64{tenant: rate})
		limiter := &s.rateLimiter
		require.Nil(t, limiter.takeToken(&wire.Request{Operation: wire.Operation_OPERATION_ATOMIC_BATCH, TenantId: tenant, Steps: make([]*wire.TransactionStep, itemCount)}, 0))
		scanCount := 0
		for now := time.Duration(0); now <= secondCount*time.Second; now += 20 * time.Millisecond {
			require.NotNil(t, limiter.takeToken(&wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: tenant}, now))
			if limiter.takeToken(&wire.Request{Operation: wire.Operation_OPERATION_SCAN, TenantId: tenant}, now) == nil {
				scanCount++
			}
		}
		require.Equal(t, secondCount, scanCount)
	}
}

func TestRedirectedBatchIsNotCharged(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.store.SetTenantLimits(map[keyspace.TenantID]float64{1: 1})
		batch := &wire.Request{Operation: wire.Operation_OPERATION_ATOMIC_BATCH, TenantId: 1, Steps: make([]*wire.TransactionStep, 1000)}
		for _, code := range []wire.Code{wire.Code_CODE_REDIRECT, wire.Code_CODE_STALE_ATTEMPT, wire.Code_CODE_CONDITION_FAILED} {
			require.Empty(f, f.store.TakeTenantCounts())
			require.Nil(f, f.store.rateLimiter.takeToken(batch, 0))
			f.store.recordResponse(batch, &wire.Response{Code: code}, 0)
		}
		require.NotNil(f, f.store.rateLimiter.takeToken(batch, 0))
	})
}

func TestEveryOperationHasBoundedKeys(t *testing.T) {
	longestBound := make([]byte, keyspace.MaxKeyBytes+1)
	require.NoError(t, validateRequest(&wire.Request{Operation: wire.Operation_OPERATION_SCAN, Key: longestBound, EndKey: longestBound}))
	oversized := make([]byte, len(longestBound)+1)
	for number := range wire.Operation_name {
		for _, request := range []*wire.Request{{Key: oversized}, {EndKey: oversized}, {RequestId: oversized}} {
			request.Operation = wire.Operation(number)
			require.Equal(t, wire.Code_CODE_TOO_LARGE, wire.CodeOf(validateRequest(request)), request.Operation)
		}
	}
}

func TestRateLimitCountsTheKeyChecksOfAMultiGet(t *testing.T) {
	const tenant = 1
	s := &Store{}
	s.SetTenantLimits(map[keyspace.TenantID]float64{tenant: 1})
	request := &wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: tenant, CheckedKeys: make([]*wire.CheckedKey, 2)}
	require.Nil(t, s.rateLimiter.takeToken(request, 0))
	require.Equal(t, wire.Code_CODE_OVERLOADED, s.rateLimiter.takeToken(request, 0).GetCode())
	require.True(t, s.rateLimiter.takeToken(request, 0).GetIsOverLimit())
	request.CheckedKeys = nil
	require.Nil(t, s.rateLimiter.takeToken(request, 0), "a timestamp read without keys")
}
