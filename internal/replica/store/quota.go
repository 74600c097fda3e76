package store

import (
	"cmp"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Quota is what a node enforces of one tenant's quotas.
type Quota struct {
	// WriteRate is this node's share of the written bytes a second, or 0 for no limit.
	WriteRate float64
	// IsFull refuses the tenant's puts.
	IsFull bool
	// IsOverfull also refuses its other writes that would store something and remove no value.
	IsOverfull bool
}

// byteBucket admits writes at a rate of bytes, and bursts of one second's worth. Unlike a rate.Limiter, it takes any deficit in one step.
// Its methods accept a nil receiver, which stands for a tenant without a quota.
type byteBucket struct {
	mutex sync.Mutex
	quota Quota
	// spentBytes is the part of the burst that was used at usedAt. It exceeds quota.WriteRate during a deficit.
	spentBytes float64
	usedAt     time.Duration
	// offeredBytes counts the bytes, admitted or not, since TakeWrittenBytes, and exemptBytes those since TakeExemptBytes.
	offeredBytes, exemptBytes uint64
}

func (b *byteBucket) getQuota() Quota {
	if b == nil {
		return Quota{}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.quota
}

// limitSteps is tokenBucket.limitSteps for bytes. It includes the step that reaches one second's worth.
func (b *byteBucket) limitSteps(request *wire.Request) int {
	if rate := b.getQuota().WriteRate; rate > 0 && request.Operation == wire.Operation_OPERATION_BULK_WRITE && request.IsRateLimited() {
		var written wire.WrittenBytes
		for index, step := range request.Steps {
			if written.Add(step.Operation, step.Key, step.Value); float64(written.GetTotal()) >= rate {
				return index + 1
			}
		}
	}
	return len(request.Steps)
}

// measureCharge returns the bytes that request and its first stepCount steps may store.
func (q Quota) measureCharge(request *wire.Request, stepCount int) int {
	byteCount := request.MeasureWrites(stepCount).GetTotal()
	hasRetryRecord := request.Operation == wire.Operation_OPERATION_ATOMIC_BATCH || (request.Operation == wire.Operation_OPERATION_TRANSACT && byteCount > 0)
	if q.IsFull && !request.SkipsChangedKeys && request.HasPut() { // The shard refuses it, and the tenant needs its rate for deletes.
		byteCount = 0
	}
	if hasRetryRecord {
		return max(byteCount, len(request.Key))
	}
	return byteCount
}

// take returns a refusal, or nil. It admits a write of any size unless the bucket is empty, and then leaves a deficit.
func (b *byteBucket) take(request *wire.Request, stepCount int, now time.Duration) *wire.Response {
	if b == nil {
		return nil
	}
	byteCount := b.getQuota().measureCharge(request, stepCount)
	if byteCount == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !request.IsRateLimited() {
		b.exemptBytes += uint64(byteCount)
		return nil
	}
	b.offeredBytes += uint64(byteCount)
	rate := b.quota.WriteRate
	if rate == 0 {
		return nil
	}
	b.spentBytes, b.usedAt = max(b.spentBytes-rate*max(now-b.usedAt, 0).Seconds(), 0), max(now, b.usedAt)
	if b.spentBytes >= rate {
		return refuseOverLimit("the tenant is over its quota of written bytes, of which this node admits %.0f a second", rate)
	}
	b.spentBytes += float64(byteCount)
	return nil
}

// refund returns the bytes of an admitted write that was not executed.
func (b *byteBucket) refund(request *wire.Request, stepCount int) {
	if b != nil && request.IsRateLimited() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.spentBytes = max(b.spentBytes-float64(b.quota.measureCharge(request, stepCount)), 0)
	}
}

// SetTenantQuotas replaces the quotas. The writes of each tenant in quotas are counted, and an absent tenant is unlimited.
func (s *Store) SetTenantQuotas(quotas map[keyspace.TenantID]Quota) {
	limiter := &s.rateLimiter
	buckets := make(map[keyspace.TenantID]*byteBucket, len(quotas))
	for tenant, quota := range quotas {
		bucket := cmp.Or(limiter.getByteBuckets()[tenant], &byteBucket{})
		bucket.mutex.Lock()
		bucket.quota, buckets[tenant] = quota, bucket
		bucket.mutex.Unlock()
	}
	limiter.byteBuckets.Store(&buckets)
}

// TakeWrittenBytes is TakeTenantCounts for the written bytes of each tenant with a quota.
func (s *Store) TakeWrittenBytes() map[keyspace.TenantID]uint64 {
	return s.rateLimiter.takeBytes(func(b *byteBucket) *uint64 { return &b.offeredBytes })
}

// TakeExemptBytes is TakeWrittenBytes for the writes that this node stores without a rate limit: prepares, and those of a rollback.
func (s *Store) TakeExemptBytes() map[keyspace.TenantID]uint64 {
	return s.rateLimiter.takeBytes(func(b *byteBucket) *uint64 { return &b.exemptBytes })
}

func (l *rateLimiter) takeBytes(selectCounter func(*byteBucket) *uint64) map[keyspace.TenantID]uint64 {
	counts := map[keyspace.TenantID]uint64{}
	for tenant, bucket := range l.getByteBuckets() {
		bucket.mutex.Lock()
		if counter := selectCounter(bucket); *counter > 0 {
			counts[tenant], *counter = *counter, 0
		}
		bucket.mutex.Unlock()
	}
	return counts
}
