package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// rateLimiter applies this node's part of each tenant's rate limit. The zero value limits no tenant.
type rateLimiter struct {
	// buckets is replaced, never modified.
	buckets atomic.Pointer[map[keyspace.TenantID]*tokenBucket]
}

func (l *rateLimiter) getBuckets() map[keyspace.TenantID]*tokenBucket {
	if buckets := l.buckets.Load(); buckets != nil {
		return *buckets
	}
	return nil
}

// takeToken returns a refusal, or nil.
func (l *rateLimiter) takeToken(request *wire.Request, now time.Duration) *wire.Response {
	if bucket := l.getBuckets()[keyspace.TenantID(request.TenantId)]; bucket != nil && request.IsRateLimited() {
		return bucket.take(request, now)
	}
	return nil
}

// refundBatch undoes takeToken for an atomic batch, whose next attempt would otherwise meet the deficit of this one.
func (l *rateLimiter) refundBatch(request *wire.Request) {
	bucket, itemCount := l.getBuckets()[keyspace.TenantID(request.TenantId)], uint64(len(request.Steps))
	if bucket == nil || itemCount == 0 || !request.IsRateLimited() {
		return
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	bucket.tokens = min(bucket.tokens+float64(itemCount), max(bucket.rate, 1))
	// TakeTenantCounts may have taken the batch's count already.
	bucket.requestCount.Add(max(bucket.requestCount.Swap(0), itemCount) - itemCount)
}

// reservedScanInterval is the time after a scan at which an empty bucket admits the next one, so that a tenant's
// other requests cannot starve a backup of the cluster.
const reservedScanInterval = time.Second

// tokenBucket admits rate operations a second, and bursts of one second's worth.
type tokenBucket struct {
	mutex                 sync.Mutex
	rate, tokens          float64
	refilledAt, scannedAt time.Duration
	// requestCount counts the operations, admitted or not, since TakeTenantCounts.
	requestCount atomic.Uint64
}

// take leaves tokens negative if request's operations exceed it, so that a batch above one second's worth can pass.
func (b *tokenBucket) take(request *wire.Request, now time.Duration) *wire.Response {
	operationCount, isScan := max(len(request.Steps), 1), request.Operation == wire.Operation_OPERATION_SCAN
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestCount.Add(uint64(operationCount))
	if now > b.refilledAt {
		b.tokens, b.refilledAt = min(b.tokens+b.rate*(now-b.refilledAt).Seconds(), max(b.rate, 1)), now
	}
	switch {
	case b.tokens >= 1:
		b.tokens -= float64(operationCount)
	case isScan && now-b.scannedAt >= reservedScanInterval:
		// Reserved scans take at most half of the refill, so a deficit still ends.
		b.tokens -= min(1, b.rate*reservedScanInterval.Seconds()/2)
	default:
		return wire.Refusef(wire.Code_CODE_OVERLOADED,
			"the tenant is over its rate limit, of which this node admits %.4g operations a second", b.rate)
	}
	if isScan {
		b.scannedAt = now
	}
	return nil
}

// SetTenantLimits replaces the operations a second that this node admits for each tenant. An absent tenant is unlimited.
func (s *Store) SetTenantLimits(rates map[keyspace.TenantID]float64) {
	limiter := &s.admission.rateLimiter
	buckets := make(map[keyspace.TenantID]*tokenBucket, len(rates))
	for tenant, rate := range rates {
		bucket := cmp.Or(limiter.getBuckets()[tenant], &tokenBucket{tokens: max(rate, 1)})
		bucket.mutex.Lock()
		bucket.rate = rate
		bucket.mutex.Unlock()
		buckets[tenant] = bucket
	}
	limiter.buckets.Store(&buckets)
}

// TakeTenantCounts returns the operations of each limited tenant since the last call, admitted or not. It omits counts of 0.
func (s *Store) TakeTenantCounts() map[keyspace.TenantID]uint64 {
	counts := map[keyspace.TenantID]uint64{}
	for tenant, bucket := range s.admission.rateLimiter.getBuckets() {
		if count := bucket.requestCount.Swap(0); count > 0 {
			counts[tenant] = count
		}
	}
	return counts
}
