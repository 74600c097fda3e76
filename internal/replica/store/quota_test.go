package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const quotaTenant, quotaRate = 1, 10_000

func newQuotaStore() *Store {
	s := &Store{}
	s.SetTenantQuotas(map[keyspace.TenantID]Quota{quotaTenant: {WriteRate: quotaRate}})
	return s
}

func newQuotaPut(byteCount int) *wire.Request {
	return &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: quotaTenant, Key: []byte("k"), Value: make([]byte, byteCount-1)}
}

func TestWriteQuotaAdmitsItsRateForAnyValueSize(t *testing.T) {
	const attemptCount, interval = 100_000, time.Millisecond
	for _, byteCount := range []int{100, quotaRate, 7 * quotaRate} {
		s, put, admittedBytes := newQuotaStore(), newQuotaPut(byteCount), 0
		for index := range attemptCount {
			if s.rateLimiter.takeToken(put, time.Duration(index)*interval) == nil {
				admittedBytes += byteCount
			}
		}
		require.InDelta(t, quotaRate*((attemptCount*interval).Seconds()+1), admittedBytes, float64(byteCount))
		require.EqualValues(t, attemptCount*byteCount, s.TakeWrittenBytes()[quotaTenant])
		require.Empty(t, s.TakeWrittenBytes())
	}
}

func TestDeficitOfBytesRefusesOnlyTheTenantsWrites(t *testing.T) {
	limiter, large := &newQuotaStore().rateLimiter, newQuotaPut(100*quotaRate)
	require.Nil(t, limiter.takeToken(large, 0))
	limiter.refundBatch(large)
	require.Nil(t, limiter.takeToken(large, 0), "a redirected put was charged")
	require.Equal(t, wire.Code_CODE_OVERLOADED, limiter.takeToken(newQuotaPut(1), 0).GetCode())
	require.True(t, limiter.takeToken(newQuotaPut(1), 0).GetIsOverLimit())
	deletion := []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_DELETE, Key: []byte("k")}}
	for _, request := range []*wire.Request{
		{Operation: wire.Operation_OPERATION_DELETE, TenantId: quotaTenant, Key: []byte("k")},
		{Operation: wire.Operation_OPERATION_TRANSACT, TenantId: quotaTenant, Steps: deletion},
	} {
		require.Equal(t, wire.Code_CODE_OVERLOADED, limiter.takeToken(request, 0).GetCode(), request)
	}
	for _, request := range []*wire.Request{
		{Operation: wire.Operation_OPERATION_GET, TenantId: quotaTenant},
		{Operation: wire.Operation_OPERATION_PREPARE, TenantId: quotaTenant, Steps: deletion},
		{Operation: wire.Operation_OPERATION_PUT, TenantId: quotaTenant + 1, Key: []byte("k")},
	} {
		require.Nil(t, limiter.takeToken(request, 0), request)
	}
}

func TestWriteQuotaCountsTheKeysOfDeletes(t *testing.T) {
	limiter := &newQuotaStore().rateLimiter
	deletion := &wire.Request{Operation: wire.Operation_OPERATION_DELETE, TenantId: quotaTenant, Key: make([]byte, quotaRate/4)}
	for range 4 {
		require.Nil(t, limiter.takeToken(deletion, 0))
	}
	require.Equal(t, wire.Code_CODE_OVERLOADED, limiter.takeToken(deletion, 0).GetCode())
}

func TestPutsOfAFullTenantLeaveTheWriteQuotaToItsDeletes(t *testing.T) {
	s, put := &Store{}, newQuotaPut(100*quotaRate)
	s.SetTenantQuotas(map[keyspace.TenantID]Quota{quotaTenant: {WriteRate: quotaRate, IsFull: true}})
	limiter := &s.rateLimiter
	deletion := &wire.Request{Operation: wire.Operation_OPERATION_DELETE, TenantId: quotaTenant, Key: make([]byte, quotaRate)}
	require.Nil(t, limiter.takeToken(put, 0))
	steps := []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_DELETE, Key: []byte("k")}}
	require.Nil(t, limiter.takeToken(&wire.Request{Operation: wire.Operation_OPERATION_TRANSACT, TenantId: quotaTenant, Steps: steps}, 0))
	require.Nil(t, limiter.takeToken(deletion, 0))
	limiter.refundBatch(put)
	require.NotNil(t, limiter.takeToken(deletion, 0), "a put without a charge was refunded")
}

func TestWriteQuotaCountsTheKeysOfRetryRecords(t *testing.T) {
	check := &wire.TransactionStep{Operation: wire.Operation_OPERATION_GET}
	deletion := &wire.TransactionStep{Operation: wire.Operation_OPERATION_DELETE, Key: []byte("k")}
	for _, test := range []struct {
		operation wire.Operation
		step      *wire.TransactionStep
		isCharged bool
	}{
		{wire.Operation_OPERATION_ATOMIC_BATCH, check, true},
		{wire.Operation_OPERATION_TRANSACT, deletion, true},
		{wire.Operation_OPERATION_TRANSACT, check, false},
	} {
		limiter := &newQuotaStore().rateLimiter
		request := &wire.Request{Operation: test.operation, TenantId: quotaTenant, Key: make([]byte, quotaRate), Steps: []*wire.TransactionStep{test.step}}
		require.Nil(t, limiter.takeToken(request, 0))
		require.Equal(t, test.isCharged, limiter.takeToken(request, 0) != nil, test)
	}
}

func TestBulkWriteTakesOneSecondOfBytes(t *testing.T) {
	step := &wire.TransactionStep{Operation: wire.Operation_OPERATION_PUT, Value: make([]byte, quotaRate/4)}
	request := &wire.Request{Operation: wire.Operation_OPERATION_BULK_WRITE, TenantId: quotaTenant, Steps: slices.Repeat([]*wire.TransactionStep{step}, 100)}
	limiter := &newQuotaStore().rateLimiter
	require.Equal(t, 4, limiter.limitSteps(request))
	require.Nil(t, limiter.takeToken(request, 0))
	require.NotNil(t, limiter.takeToken(request, 0))
	require.Nil(t, limiter.takeToken(request, time.Second))
}

func BenchmarkLimiterWithoutQuota(b *testing.B) {
	limiter, put := &newQuotaStore().rateLimiter, newQuotaPut(100)
	put.TenantId++
	for b.Loop() {
		if limiter.findQuota(put).IsFull || limiter.takeToken(put, 0) != nil {
			b.Fatal("the put was refused")
		}
	}
}
