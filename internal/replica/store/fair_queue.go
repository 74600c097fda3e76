package store

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A get or a write is slow if it takes this much longer than jitterFactor times the node's fastest recent write.
	slowReadDelay, slowWriteDelay = time.Millisecond, 6 * time.Millisecond
	// jitterFactor allows for the spread that distant zones or a slow disk cause without any flood.
	jitterFactor = 4
	// maxSlowFraction of the light tenants' requests may be slow in an interval.
	maxSlowFraction = 0.01
	minWindowBytes  = 16 << 10
	// A backlog is no longer a burst once backlogIntervalCount consecutive intervals have ended with it.
	backlogIntervalCount = 3
)

// fairQueue gives each tenant a queue and the same window of bytes in progress, so backlogged tenants get equal
// throughput and the others never wait. The window keeps a backlog here, out of the followers, the disk and the
// Go scheduler, where nothing can reorder it. See docs/load-control.md.
//
// The window halves while light tenants are slow, and otherwise grows by an eighth until nothing waits. By Little's
// law, a tenant with less than throughput × latency in progress has no backlog, so the window stays above that.
type fairQueue struct {
	// windowBytes is 0 while it is unlimited. Only adjustWindow changes it, under mutex.
	windowBytes atomic.Int64
	// fastestWrite is the least latency of a recent write, or 0.
	fastestWrite atomic.Int64
	// lightCount and slowCount <= lightCount count the light tenants' gets and writes in this interval.
	lightCount, slowCount atomic.Int64
	// requestBytes measures the requests that succeeded in this interval. heavyExcessBytes includes
	// their responses, and is the heavy tenants' part less that of the light ones.
	requestBytes, heavyExcessBytes atomic.Int64

	mutex sync.Mutex
	// queues holds the tenants with an unanswered call, and those that had one in this interval. ordered holds the same.
	queues  map[uint64]*tenantQueue
	ordered []*tenantQueue
	// backlogCount is the number of consecutive intervals that have ended with a backlog.
	backlogCount int
}

type tenantQueue struct {
	tenant uint64
	// calls is empty unless activeBytes >= windowBytes > 0.
	calls []*shard.Call
	// activeBytes measures the calls that have left the queue and are unanswered.
	activeBytes int64
	// hasWaited is set if a call had to wait in this interval.
	hasWaited bool
}

// takeCalls appends the calls that fit windowBytes to started.
func (q *tenantQueue) takeCalls(started []*shard.Call, windowBytes int64) []*shard.Call {
	for len(q.calls) > 0 && (windowBytes == 0 || q.activeBytes < windowBytes) {
		q.activeBytes += measureRequest(q.calls[0].Request)
		started = append(started, q.calls[0])
		q.calls[0], q.calls = nil, q.calls[1:]
	}
	q.hasWaited = q.hasWaited || len(q.calls) > 0
	return started
}

func (f *fairQueue) isLimiting() bool { return f.windowBytes.Load() > 0 }

// recordSuccess takes each request that was answered with CODE_OK.
func (f *fairQueue) recordSuccess(request *wire.Request, response *wire.Response, isLight bool, latency time.Duration) {
	fastest, delay := time.Duration(f.fastestWrite.Load()), slowReadDelay
	if request.IsWrite() {
		delay = slowWriteDelay
		if fastest == 0 || latency < fastest {
			f.fastestWrite.Store(int64(latency))
			fastest = latency
		}
	}
	if !request.IsSheddable() {
		return
	}
	byteCount := measureRequest(request)
	f.requestBytes.Add(byteCount)
	byteCount += int64(len(response.Value))
	if len(response.Items) > 0 {
		byteCount += int64(response.SizeVT())
	}
	if !isLight {
		f.heavyExcessBytes.Add(byteCount)
		return
	}
	f.heavyExcessBytes.Add(-byteCount)
	if request.IsWrite() || request.Operation == wire.Operation_OPERATION_GET {
		f.lightCount.Add(1)
		if latency > jitterFactor*fastest+delay {
			f.slowCount.Add(1)
		}
	}
}

// enqueue passes each of calls to start once its tenant's window has room for it.
func (f *fairQueue) enqueue(calls []*shard.Call, start func([]*shard.Call)) {
	respond := calls[0].Respond // The calls of one Submit share it.
	finish := func(call *shard.Call, response *wire.Response) {
		start(f.releaseCall(call))
		respond(call, response)
	}
	var started []*shard.Call
	f.mutex.Lock()
	for _, call := range calls {
		queue := f.getQueue(call.Request.TenantId)
		call.Respond, queue.calls = finish, append(queue.calls, call)
		started = queue.takeCalls(started, f.windowBytes.Load())
	}
	f.mutex.Unlock()
	start(started)
}

// getQueue requires f.mutex.
func (f *fairQueue) getQueue(tenant uint64) *tenantQueue {
	queue := f.queues[tenant]
	if queue == nil {
		if f.queues == nil {
			f.queues = map[uint64]*tenantQueue{}
		}
		queue = &tenantQueue{tenant: tenant}
		f.queues[tenant], f.ordered = queue, append(f.ordered, queue)
	}
	return queue
}

func (f *fairQueue) releaseCall(call *shard.Call) (started []*shard.Call) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queue := f.queues[call.Request.TenantId]
	queue.activeBytes -= measureRequest(call.Request)
	return queue.takeCalls(nil, f.windowBytes.Load())
}

// adjustWindow ends an interval. largestBytes is the most that one tenant has in progress, and syncLatency the duration of the latest sync.
func (f *fairQueue) adjustWindow(largestBytes int64, syncLatency time.Duration) (started []*shard.Call) {
	// The minimum doubles in about a minute unless a write confirms it.
	f.fastestWrite.Store(min(f.fastestWrite.Load()*1001/1000, math.MaxInt32))
	// A write may wait for the sync before its own.
	normalLatency := max(jitterFactor*time.Duration(f.fastestWrite.Load()), 2*syncLatency)
	areLightTenantsSlow := float64(f.slowCount.Swap(0)) > maxSlowFraction*float64(f.lightCount.Swap(0))
	requestBytes, heavyExcessBytes := f.requestBytes.Swap(0), f.heavyExcessBytes.Swap(0)

	f.mutex.Lock()
	defer f.mutex.Unlock()
	waitingCount := f.resetQueues()
	minBytes := max(int64(float64(requestBytes)*normalLatency.Seconds()/loadInterval.Seconds())/max(waitingCount, 1), minWindowBytes)
	f.backlogCount++
	if largestBytes <= minBytes {
		f.backlogCount = 0
	}
	window := f.windowBytes.Load()
	switch current := cmp.Or(window, largestBytes); {
	// Tenants with less than half of the throughput are not the cause of a delay.
	case areLightTenantsSlow && f.backlogCount >= backlogIntervalCount && heavyExcessBytes > 0 && current >= minBytes:
		window = max(current/2, minBytes)
	case waitingCount > 0:
		window += window / 8
	default:
		window = 0
	}
	f.windowBytes.Store(window)
	for _, queue := range f.ordered {
		started = queue.takeCalls(started, window)
	}
	return started
}

// resetQueues removes the unused queues, and counts those in which a call has waited. It requires f.mutex.
func (f *fairQueue) resetQueues() (waitingCount int64) {
	f.ordered = slices.DeleteFunc(f.ordered, func(queue *tenantQueue) bool {
		if queue.hasWaited {
			waitingCount++
		}
		queue.hasWaited = false
		if queue.activeBytes == 0 {
			delete(f.queues, queue.tenant)
		}
		return queue.activeBytes == 0
	})
	return waitingCount
}

// refuseExpired answers the queued calls whose deadline has passed.
func (f *fairQueue) refuseExpired(now time.Duration) {
	var expired []*shard.Call
	f.mutex.Lock()
	for _, queue := range f.ordered {
		queue.calls = slices.DeleteFunc(queue.calls, func(call *shard.Call) bool {
			if call.Deadline <= now {
				expired = append(expired, call)
				queue.activeBytes += measureRequest(call.Request)
			}
			return call.Deadline <= now
		})
	}
	f.mutex.Unlock()
	for _, call := range expired {
		call.Finish(wire.Refusef(wire.Code_CODE_OVERLOADED,
			"tenant %d exceeds its share of the node, and the request waited behind its others until the deadline", call.Request.TenantId))
	}
}
