package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	throttleInterval = 100 * time.Millisecond
	// A get or a write is slow if it takes this much longer than jitterFactor times the node's fastest recent write.
	slowReadDelay, slowWriteDelay = time.Millisecond, 6 * time.Millisecond
	// jitterFactor allows for the spread that distant zones or a slow disk cause without any flood.
	jitterFactor = 4
	// maxSlowFraction of the other tenants' requests may be slow in an interval.
	maxSlowFraction = 0.01
	minWindowBytes  = 16 << 10
	// A node is flooded only once floodIntervalCount consecutive intervals have ended with floodBytes in progress.
	floodBytes, floodIntervalCount = 128 << 10, 3
	// Dominant tenants below both rates, in bytes a second, are large but no flood: one core serves that much, so
	// a delay has another cause. A smaller window would only queue their requests (journal/large-values.md).
	floodRequestRate, floodResponseRate = 16 << 20, 128 << 20
	// Values below minCountedValueBytes do not count toward floodResponseRate, since their requests reach floodRequestRate first.
	minCountedValueBytes = requestOverheadBytes * floodResponseRate / floodRequestRate
	// minThrottledShare of the node's load is left to the dominant tenants, however slow the others are.
	minThrottledShare = 0.5
)

// throttle keeps a flood or a bulk load from delaying other tenants.
//
// A fair queue cannot reach the delay in the followers, in syncs that wait behind flushes, or in the Go
// scheduler. So the throttle watches the result. While the node is flooded and other tenants' requests
// are slow, it halves the bytes that the dominant tenants may have in progress, and otherwise it raises
// them by an eighth. The excess waits and is not refused. A tenant that is alone is never delayed.
type throttle struct {
	sample tenantSample
	// dominantTenants does not change while windowBytes is positive.
	dominantTenants atomic.Pointer[[]keyspace.TenantID]
	// windowBytes is 0 while nothing is throttled. Only adjust changes it, under mutex.
	windowBytes atomic.Int64
	// fastestWrite is the least latency of a recent write, or 0.
	fastestWrite atomic.Int64
	// otherCount and slowCount <= otherCount count the other tenants' requests in this interval.
	otherCount, slowCount atomic.Int64
	// responseBytes counts the pages and large values that the dominant tenants have read in this interval.
	responseBytes atomic.Int64

	mutex sync.Mutex
	// queue is empty unless activeBytes >= windowBytes > 0.
	queue []*shard.Call
	// activeBytes measures the calls that have left queue and are unanswered.
	activeBytes int64
	// hasQueued is set if a call had to wait in this interval.
	hasQueued bool
	// busyIntervalCount counts toward floodIntervalCount.
	busyIntervalCount int
	// sampledBytes is sample.byteCount at the start of this interval.
	sampledBytes int64
}

func (t *throttle) getDominantTenants() []keyspace.TenantID {
	if tenants := t.dominantTenants.Load(); tenants != nil {
		return *tenants
	}
	return nil
}

func (t *throttle) isDominant(request *wire.Request) bool {
	return slices.Contains(t.getDominantTenants(), keyspace.TenantID(request.TenantId))
}

// isOtherTenant reports whether some tenants are dominant, and that of request is not among them.
func (t *throttle) isOtherTenant(request *wire.Request) bool {
	return t.getDominantTenants() != nil && !t.isDominant(request)
}

func (t *throttle) appliesTo(request *wire.Request) bool {
	return t.windowBytes.Load() > 0 && t.isDominant(request) && request.IsSheddable()
}

// observe records the latency of an answered get or write.
func (t *throttle) observe(request *wire.Request, latency time.Duration) {
	fastest, delay := time.Duration(t.fastestWrite.Load()), slowReadDelay
	if request.Operation != wire.Operation_OPERATION_GET {
		if delay = slowWriteDelay; fastest == 0 || latency < fastest {
			t.fastestWrite.Store(int64(latency))
			fastest = latency
		}
	}
	if t.isOtherTenant(request) && request.IsSheddable() {
		t.otherCount.Add(1)
		if latency > jitterFactor*fastest+delay {
			t.slowCount.Add(1)
		}
	}
}

// countResponse records the size of a page or a large value.
func (t *throttle) countResponse(request *wire.Request, response *wire.Response) {
	if (len(response.Items) > 0 || len(response.Value) >= minCountedValueBytes) && t.isDominant(request) {
		t.responseBytes.Add(int64(response.SizeVT()))
	}
}

// enqueue adds calls to the queue, and passes each to start once the window has room for it.
func (t *throttle) enqueue(calls []*shard.Call, start func([]*shard.Call)) {
	respond := calls[0].Respond // The calls of one Submit share it.
	finish := func(call *shard.Call, response *wire.Response) {
		t.update(start, func() { t.activeBytes -= measureRequest(call.Request) })
		respond(call, response)
	}
	for _, call := range calls {
		call.Respond = finish
	}
	t.update(start, func() { t.queue = append(t.queue, calls...) })
}

// update runs change under the mutex, and then starts the calls that fit the window.
func (t *throttle) update(start func([]*shard.Call), change func()) {
	t.mutex.Lock()
	change()
	window, count := t.windowBytes.Load(), 0
	for ; count < len(t.queue) && (window == 0 || t.activeBytes < window); count++ {
		t.activeBytes += measureRequest(t.queue[count].Request)
	}
	started := slices.Clone(t.queue[:count])
	clear(t.queue[:count])
	t.queue = t.queue[count:]
	t.hasQueued = t.hasQueued || len(t.queue) > 0
	t.mutex.Unlock()
	if count > 0 {
		start(started)
	}
}

// adjust ends an interval. admittedBytes measures all of the node's requests in progress.
func (t *throttle) adjust(admittedBytes int64, start func([]*shard.Call)) {
	// The minimum doubles in about a minute unless a write confirms it.
	t.fastestWrite.Store(min(t.fastestWrite.Load()*1001/1000, math.MaxInt32))
	areOthersSlow := float64(t.slowCount.Swap(0)) > maxSlowFraction*float64(t.otherCount.Swap(0))
	t.update(start, func() {
		if t.busyIntervalCount++; admittedBytes < floodBytes {
			t.busyIntervalCount = 0
		}
		share, sampledBytes := t.sample.getShare(t.getDominantTenants()...), t.sample.byteCount.Load()
		requestRate := share * float64(sampledBytes-t.sampledBytes) / throttleInterval.Seconds()
		responseRate := float64(t.responseBytes.Swap(0)) / throttleInterval.Seconds()
		t.sampledBytes = sampledBytes
		isFlooded := t.busyIntervalCount >= floodIntervalCount && (requestRate >= floodRequestRate || responseRate >= floodResponseRate)
		switch window := t.windowBytes.Load(); {
		case isFlooded && areOthersSlow && share >= minThrottledShare:
			if window == 0 {
				window = admittedBytes
			}
			t.windowBytes.Store(max(window/2, minWindowBytes))
		case t.hasQueued:
			t.windowBytes.Store(window + window/8)
		default:
			t.windowBytes.Store(0)
			t.dominantTenants.Store(new(t.sample.findDominantTenants()))
		}
		t.hasQueued = false
	})
}

// refuseExpired answers the queued calls whose deadline has passed.
func (t *throttle) refuseExpired(now time.Duration) {
	var expired []*shard.Call
	t.mutex.Lock()
	t.queue = slices.DeleteFunc(t.queue, func(call *shard.Call) bool {
		if call.Deadline <= now {
			expired = append(expired, call)
			t.activeBytes += measureRequest(call.Request)
		}
		return call.Deadline <= now
	})
	t.mutex.Unlock()
	for _, call := range expired {
		call.Finish(wire.Refusef(wire.Code_CODE_OVERLOADED, "tenant %d makes most of the node's load, and the request waited behind its others until the deadline", call.Request.TenantId))
	}
}

// reactToLoad tells the engine whether requests queue, and ends an interval of the throttle.
func (s *Store) reactToLoad() {
	now := s.config.Clock.Read().Monotonic
	s.config.Engine.SetSaturated(s.admission.sampleSaturation(len(s.workers), now))
	s.throttle.refuseExpired(now)
	s.throttle.adjust(s.admission.byteCount.Load(), s.startCalls)
}
