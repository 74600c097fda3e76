package store

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	defaultAdmissionBytes = 256 << 20
	// requestOverheadBytes approximates the memory of a request in progress beyond its key and value.
	requestOverheadBytes = 1 << 10
	// standingQueueLimit is the number of requests per worker that keeps it busy with full batches.
	standingQueueLimit = 2048
	// A node is saturated once its queue has mostly exceeded saturatedQueueLength a worker for saturationSampleCount samples.
	saturatedQueueLength, saturationSampleCount = 256, 5
	// A queue above the limit for burstTimeout is overload, not a burst. Shedding then lasts until recoveryTimeout after the last excess.
	burstTimeout    = 250 * time.Millisecond
	recoveryTimeout = 500 * time.Millisecond
	// Peers offer a node no leadership until overloadReportTimeout after shedding, which pauses whenever clients back off.
	overloadReportTimeout = 5 * time.Second
	// lightTenantLimit is the number of requests in progress up to which a tenant is exempt from shedding.
	lightTenantLimit = 4
	// A tenant is light while another has over heavyTenantFactor times its bytes in progress. It is neither queued nor shed.
	heavyTenantFactor    = 8
	tenantSlotCount      = 1024
	tenantSampleInterval = 64
)

// admission refuses requests before any work is spent on them: when they would exceed the node's
// memory, when the queue stays above its limit, and when their tenant is over its rate limit.
type admission struct {
	byteCount, requestCount atomic.Int64
	// tenants holds the requests in progress by tenant ID modulo its length.
	tenants [tenantSlotCount]struct{ byteCount, requestCount atomic.Int64 }
	// largestTenant estimates the tenant with the most bytes in progress. largestSlotCount counts the requests of its element of tenants.
	largestTenant, largestSlotCount atomic.Uint64
	// excessSince is when requestCount rose above its limit, or 0. sheddingUntil ends the overload.
	excessSince, sheddingUntil atomic.Int64
	// saturationScore belongs to sampleSaturation; 0 <= saturationScore < 2*saturationSampleCount.
	saturationScore int

	rateLimiter rateLimiter
}

func measureRequest(request *wire.Request) int64 {
	return int64(requestOverheadBytes + len(request.Key) + request.MeasurePayload())
}

// release undoes the accounting of admit, which counts refused requests too.
func (a *admission) release(request *wire.Request) {
	a.byteCount.Add(-measureRequest(request))
	a.requestCount.Add(-1)
	tenant := &a.tenants[request.TenantId%tenantSlotCount]
	tenant.byteCount.Add(-measureRequest(request))
	tenant.requestCount.Add(-1)
}

func (a *admission) getLargestTenantBytes() int64 {
	return a.tenants[a.largestTenant.Load()%tenantSlotCount].byteCount.Load()
}

// updateLargestTenant samples requests to tell apart the tenants that share the largest element of tenants.
func (a *admission) updateLargestTenant(tenant uint64, byteCount int64) {
	largest := a.largestTenant.Load()
	if (tenant-largest)%tenantSlotCount == 0 {
		if a.largestSlotCount.Add(1)%tenantSampleInterval == 0 {
			a.largestTenant.Store(tenant)
		}
	} else if byteCount > a.getLargestTenantBytes() {
		a.largestTenant.Store(tenant)
	}
}

func (a *admission) isLightTenant(request *wire.Request) bool {
	if largest := a.largestTenant.Load(); (request.TenantId-largest)%tenantSlotCount == 0 {
		return request.TenantId != largest
	}
	return heavyTenantFactor*a.tenants[request.TenantId%tenantSlotCount].byteCount.Load() < a.getLargestTenantBytes()
}

// admit returns a refusal, or nil.
func (s *Store) admit(request *wire.Request, now time.Duration) *wire.Response {
	a := &s.admission
	byteCount, requestCount := a.byteCount.Add(measureRequest(request)), a.requestCount.Add(1)
	index := request.TenantId % tenantSlotCount
	tenantBytes, tenantCount := a.tenants[index].byteCount.Add(measureRequest(request)), a.tenants[index].requestCount.Add(1)
	if !request.IsSheddable() {
		return nil
	}
	defer a.updateLargestTenant(request.TenantId, tenantBytes)
	byteLimit := cmp.Or(s.config.AdmissionBytes, defaultAdmissionBytes)
	isShedding := a.observeQueue(requestCount > int64(standingQueueLimit*len(s.workers)) || byteCount > byteLimit/2, now)
	if byteCount > byteLimit || (isShedding && tenantCount > lightTenantLimit && !a.isLightTenant(request)) {
		return &wire.Response{
			Code: wire.Code_CODE_OVERLOADED, Message: "the shard's node has more requests in progress than it can serve; retry with backoff",
		}
	}
	return a.rateLimiter.takeToken(request, now)
}

func (a *admission) sampleSaturation(workerCount int, now time.Duration) (isSaturated bool) {
	if a.requestCount.Load() >= int64(saturatedQueueLength*workerCount) {
		a.saturationScore = min(a.saturationScore+1, 2*saturationSampleCount-1)
	} else {
		a.saturationScore = max(a.saturationScore-1, 0)
	}
	return a.saturationScore >= saturationSampleCount || a.isShedding(now)
}

func (a *admission) isShedding(now time.Duration) bool {
	return now < time.Duration(a.sheddingUntil.Load())
}

func (a *admission) wasOverloaded(now time.Duration) bool {
	return a.sheddingUntil.Load() != 0 && a.isShedding(now-overloadReportTimeout)
}

// observeQueue reports whether a request that finds the queue in excess should be shed.
func (a *admission) observeQueue(isExcess bool, now time.Duration) bool {
	since := time.Duration(a.excessSince.Load())
	switch {
	case !isExcess:
		if since != 0 {
			a.excessSince.Store(0)
		}
		return false
	case a.isShedding(now) || (since != 0 && now-since > burstTimeout):
		a.sheddingUntil.Store(int64(now + recoveryTimeout))
		return true
	case since == 0:
		a.excessSince.Store(int64(now))
	}
	return false
}
