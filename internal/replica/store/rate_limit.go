package store

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// rateLimiter applies this node's part of each tenant's rate limit and quotas. The zero value limits no tenant.
type rateLimiter struct {
	// Both maps are replaced, never modified.
	buckets     atomic.Pointer[map[keyspace.TenantID]*tokenBucket]
	byteBuckets atomic.Pointer[map[keyspace.TenantID]*byteBucket]
}

func (l *rateLimiter) getByteBuckets() map[keyspace.TenantID]*byteBucket {
	if buckets := l.byteBuckets.Load(); buckets != nil {
		return *buckets
	}
	return nil
}

// findByteBucket returns nil for a tenant without a quota, and for a request that stores nothing.
func (l *rateLimiter) findByteBucket(request *wire.Request) *byteBucket {
	if !request.MayStore() {
		return nil
	}
	return l.getByteBuckets()[keyspace.TenantID(request.TenantId)]
}

// findQuota returns the quota that applies to request. The writes of a rollback are an operator's.
func (l *rateLimiter) findQuota(request *wire.Request) Quota {
	if request.SkipsChangedKeys {
		return Quota{}
	}
	return l.findByteBucket(request).getQuota()
}

func (l *rateLimiter) getBuckets() map[keyspace.TenantID]*tokenBucket {
	if buckets := l.buckets.Load(); buckets != nil {
		return *buckets
	}
	return nil
}

// takeToken returns a refusal, or nil.
func (l *rateLimiter) takeToken(request *wire.Request, now time.Duration) *wire.Response {
	bytes, stepCount := l.findByteBucket(request), l.limitSteps(request)
	refusal := bytes.take(request, stepCount, now)
	if bucket := l.getBuckets()[keyspace.TenantID(request.TenantId)]; refusal == nil && bucket != nil && request.IsRateLimited() {
		if refusal = bucket.take(request, stepCount, now); refusal != nil {
			bytes.refund(request, stepCount)
		}
	}
	return refusal
}

// limitSteps returns how many steps of request a shard may take.
func (l *rateLimiter) limitSteps(request *wire.Request) int {
	if len(request.Steps) == 0 {
		return 0
	}
	return min(l.getBuckets()[keyspace.TenantID(request.TenantId)].limitSteps(request), l.findByteBucket(request).limitSteps(request))
}

// refundBatch undoes takeToken for an atomic batch and for the bytes of a put, whose next attempt would otherwise meet the deficit of this one.
func (l *rateLimiter) refundBatch(request *wire.Request) {
	bucket, itemCount := l.getBuckets()[keyspace.TenantID(request.TenantId)], uint64(l.limitSteps(request))
	l.findByteBucket(request).refund(request, int(itemCount))
	if bucket == nil || itemCount == 0 || !request.IsRateLimited() {
		return
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.limiter.ReserveN(bucket.usedAt, -int(itemCount)*tokensPerOperation)
	// TakeTenantCounts may have taken the batch's count already.
	bucket.requestCount.Add(max(bucket.requestCount.Swap(0), itemCount) - itemCount)
}

// reservedScanInterval is the time after a scan at which an empty bucket admits the next one, so that a tenant's
// other requests cannot starve a backup of the cluster.
const reservedScanInterval = time.Second

// tokensPerOperation lets a reserved scan take a part of an operation from a small share.
const tokensPerOperation = 1000

// tokenBucket admits a rate of operations, and bursts of one second's worth.
type tokenBucket struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
	// usedAt never decreases. It and scannedAt are the zero time plus the monotonic clock.
	usedAt, scannedAt time.Time
	// requestCount counts the operations, admitted or not, since TakeTenantCounts.
	requestCount atomic.Uint64
}

func (b *tokenBucket) setRate(operationsPerSecond float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	limit, burst := rate.Limit(operationsPerSecond*tokensPerOperation), int(min(max(operationsPerSecond, 1), math.MaxInt32)*tokensPerOperation)
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(limit, burst)
	}
	b.limiter.SetLimitAt(b.usedAt, limit)
	b.limiter.SetBurstAt(b.usedAt, burst)
}

// limitSteps takes one second's worth of a bulk write, whose sender repeats the rest, so that its deficit is short. b may be nil.
func (b *tokenBucket) limitSteps(request *wire.Request) int {
	if b == nil || request.Operation != wire.Operation_OPERATION_BULK_WRITE || !request.IsRateLimited() {
		return len(request.Steps)
	}
	return min(len(request.Steps), b.limiter.Burst()/tokensPerOperation)
}

// take leaves a deficit if request's operations exceed the tokens, so that an atomic batch above one second's worth can pass.
func (b *tokenBucket) take(request *wire.Request, stepCount int, monotonicTime time.Duration) *wire.Response {
	operationCount, isScan := max(stepCount, 1), request.Operation == wire.Operation_OPERATION_SCAN || request.Operation == wire.Operation_OPERATION_POLL
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestCount.Add(uint64(operationCount))
	if now := (time.Time{}).Add(monotonicTime); now.After(b.usedAt) {
		b.usedAt = now
	}
	switch {
	case b.limiter.AllowN(b.usedAt, tokensPerOperation):
		for range operationCount - 1 { // One reservation cannot exceed the burst.
			b.limiter.ReserveN(b.usedAt, tokensPerOperation)
		}
	case isScan && b.usedAt.Sub(b.scannedAt) >= reservedScanInterval:
		// Reserved scans take at most half of the refill, so a deficit still ends.
		b.limiter.ReserveN(b.usedAt, int(min(tokensPerOperation, float64(b.limiter.Limit())*reservedScanInterval.Seconds()/2)))
	default:
		return refuseOverLimit("the tenant is over its rate limit, of which this node admits %.4g operations a second", b.limiter.Limit()/tokensPerOperation)
	}
	if isScan {
		b.scannedAt = b.usedAt
	}
	return nil
}

// SetTenantLimits replaces the operations a second that this node admits for each tenant. An absent tenant is unlimited.
func (s *Store) SetTenantLimits(rates map[keyspace.TenantID]float64) {
	limiter := &s.rateLimiter
	buckets := make(map[keyspace.TenantID]*tokenBucket, len(rates))
	for tenant, operationsPerSecond := range rates {
		buckets[tenant] = cmp.Or(limiter.getBuckets()[tenant], &tokenBucket{})
		buckets[tenant].setRate(operationsPerSecond)
	}
	limiter.buckets.Store(&buckets)
}

// TakeTenantCounts returns the operations of each limited tenant since the last call, admitted or not. It omits counts of 0.
func (s *Store) TakeTenantCounts() map[keyspace.TenantID]uint64 {
	counts := map[keyspace.TenantID]uint64{}
	for tenant, bucket := range s.rateLimiter.getBuckets() {
		if count := bucket.requestCount.Swap(0); count > 0 {
			counts[tenant] = count
		}
	}
	return counts
}

func refuseOverLimit(format string, arguments ...any) *wire.Response {
	refusal := wire.Refusef(wire.Code_CODE_OVERLOADED, format, arguments...)
	refusal.IsOverLimit = true
	return refusal
}
