package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// requestOverheadBytes approximates the memory of a request in progress beyond its key and value.
	requestOverheadBytes = 1 << 10
	// standingQueueLength is the number of requests that keeps a worker busy with full batches.
	standingQueueLength = 2048
	// BurstTimeout is how long a queue above that length is a burst, and not overload.
	BurstTimeout = 250 * time.Millisecond
	// An overload lasts until recoveryTimeout after the last excess.
	recoveryTimeout = 500 * time.Millisecond
	// In a burst a tenant may hold burstFactor times the free memory.
	burstFactor = 8
	// minRequestCount is the number of requests in progress that a tenant may have on an overloaded node.
	minRequestCount = 4
	// A shard takes at most the capacity divided by shardShareDivisor from the other shards. Without a majority it keeps its requests for seconds.
	shardShareDivisor = 4
	shardSlotCount    = 256
)

// Verdict is what becomes of a request.
type Verdict uint8

const (
	// Started requests run at once.
	Started Verdict = iota
	// Queued requests are returned by a later Finish or EndInterval.
	Queued
	// Refused requests are not counted, and get no Finish.
	Refused
)

// Scheduler applies the rule of the package to the requests that a node executes, and queues a tenant's excess requests while they delay
// the others. Call is the caller's handle of a request. It takes the time from its caller, and is safe for concurrent use.
//
// A request's load is its bytes, or more if it is small, so that a standing queue of small requests has half of the capacity.
type Scheduler[Call any] struct {
	capacity, minLoad int64

	mutex sync.Mutex
	total usage
	// tenants has those with a request in progress or in this interval. indexes maps their IDs to their positions.
	tenants []tenantState[Call]
	indexes map[uint64]int
	// shardLoads is by the shard's ID modulo its length. sharedLoad is the sum of its elements, each up to its share.
	shardLoads [shardSlotCount]int64
	sharedLoad int64
	// excessSince is when the total load rose above half of the capacity, or 0.
	excessSince, overloadedUntil time.Duration
	window                       window
	trial                        trial
}

// usage measures requests in progress, including queued ones.
type usage struct{ count, bytes, load int64 }

func (u *usage) add(added usage, sign int64) {
	u.count, u.bytes, u.load = u.count+sign*added.count, u.bytes+sign*added.bytes, u.load+sign*added.load
}

type tenantState[Call any] struct {
	id uint64
	usage
	// queue is empty while the window admits the tenant. startedCount and startedBytes omit it.
	queue                      []queuedCall[Call]
	startedCount, startedBytes int64
	// resultBytes is the largest debt from one of its results, and falls with the debt. Each started request is expected to add that much.
	resultBytes int64
	// sample covers the time until sampledAt.
	sample    tenantSample
	sampledAt time.Duration
}

type queuedCall[Call any] struct {
	call      Call
	byteCount int64
	deadline  time.Duration
}

// NewScheduler returns a scheduler for workerCount workers, whose requests in progress may take capacity bytes.
func NewScheduler[Call any](capacity int64, workerCount int) *Scheduler[Call] {
	queueLength := int64(standingQueueLength * max(workerCount, 1))
	return &Scheduler[Call]{capacity: capacity, minLoad: capacity / (2 * queueLength), indexes: map[uint64]int{}, trial: trial{backlogLength: queueLength}}
}

func (s *Scheduler[Call]) measureRequest(request *wire.Request) usage {
	byteCount := int64(requestOverheadBytes + len(request.Key) + request.MeasurePayload())
	return usage{count: 1, bytes: byteCount, load: max(byteCount, s.minLoad)}
}

// Admit starts every request that is not sheddable.
func (s *Scheduler[Call]) Admit(call Call, request *wire.Request, now, deadline time.Duration) Verdict {
	added := s.measureRequest(request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tenant := s.openTenant(request.TenantId)
	tenant.advanceSample(now)
	s.addUsage(tenant, request.ShardId, added, 1)
	if request.IsSheddable() {
		if !s.hasRoom(tenant, request.ShardId, now) {
			s.addUsage(tenant, request.ShardId, added, -1)
			return Refused
		}
		if !s.window.admits(tenant.getExpectedBytes(), tenant.sample.debtBytes) && request.Operation.GetProperties().Cost == wire.CostTenant {
			tenant.queue = append(tenant.queue, queuedCall[Call]{call, added.bytes, deadline})
			return Queued
		}
	}
	tenant.start(added.bytes)
	return Started
}

// Finish ends a started request, latency after its admission. It returns the calls to start in its place.
func (s *Scheduler[Call]) Finish(request *wire.Request, response *wire.Response, now, latency time.Duration) (started []Call) {
	finished := s.measureRequest(request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tenant := s.openTenant(request.TenantId)
	tenant.advanceSample(now)
	s.addUsage(tenant, request.ShardId, finished, -1)
	tenant.startedCount, tenant.startedBytes = tenant.startedCount-1, tenant.startedBytes-finished.bytes
	if response.Code == wire.Code_CODE_OK {
		tenant.resultBytes = max(tenant.resultBytes, s.window.recordSuccess(&tenant.sample, request, finished.bytes, response, latency))
	}
	return s.startQueued(tenant, nil)
}

// EndInterval is called once in each Interval. syncLatency is that of the latest sync. It returns the queued
// calls to start, and those whose deadline has passed. Both count as started until their Finish.
func (s *Scheduler[Call]) EndInterval(now, syncLatency time.Duration) (started, expired []Call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range s.tenants {
		s.tenants[index].advanceSample(now)
	}
	s.trial.endInterval(s.total.count, s.window.limitBytes > 0)
	s.window.adjust(s.yieldSamples, syncLatency, s.trial.floorBytes)
	clear(s.indexes)
	keptCount := 0
	for index := range s.tenants {
		tenant := &s.tenants[index]
		if debtBytes := s.window.repayDebt(tenant.sample.debtBytes); tenant.count > 0 || debtBytes > 0 {
			tenant.resultBytes = min(tenant.resultBytes, tenant.sample.debtBytes)
			tenant.sample = tenantSample{peakBytes: tenant.getExpectedBytes(), debtBytes: debtBytes}
			expired = tenant.takeExpired(expired, now)
			started = s.startQueued(tenant, started)
			s.tenants[keptCount], s.indexes[tenant.id] = *tenant, keptCount
			keptCount++
		}
	}
	clear(s.tenants[keptCount:])
	s.tenants = s.tenants[:keptCount]
	return started, expired
}

// CountRequests returns the number of requests in progress.
func (s *Scheduler[Call]) CountRequests() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.total.count
}

// WasOverloaded reports whether the node has been overloaded at any time after since.
func (s *Scheduler[Call]) WasOverloaded(since time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.overloadedUntil > max(since, 0)
}

// The methods below require s.mutex.

func (s *Scheduler[Call]) yieldSamples(yield func(*tenantSample) bool) {
	for index := range s.tenants {
		if !yield(&s.tenants[index].sample) {
			return
		}
	}
}

// openTenant returns a pointer that is valid until its next call.
func (s *Scheduler[Call]) openTenant(id uint64) *tenantState[Call] {
	index, isOpen := s.indexes[id]
	if !isOpen {
		index = len(s.tenants)
		s.tenants, s.indexes[id] = append(s.tenants, tenantState[Call]{id: id}), index
	}
	return &s.tenants[index]
}

func (s *Scheduler[Call]) addUsage(tenant *tenantState[Call], shardID uint64, added usage, sign int64) {
	s.total.add(added, sign)
	tenant.add(added, sign)
	shardLoad, shardShare := &s.shardLoads[shardID%shardSlotCount], s.capacity/shardShareDivisor
	s.sharedLoad += min(*shardLoad+sign*added.load, shardShare) - min(*shardLoad, shardShare)
	*shardLoad += sign * added.load
}

// hasRoom is the rule of the package, for a request that is counted already.
func (s *Scheduler[Call]) hasRoom(tenant *tenantState[Call], shardID uint64, now time.Duration) bool {
	isOverloaded, freeBytes := s.observeLoad(now), s.capacity-s.total.bytes
	if tenant.count <= minRequestCount {
		return freeBytes >= 0
	}
	freeLoad := s.capacity - s.sharedLoad - max(s.shardLoads[shardID%shardSlotCount]-s.capacity/shardShareDivisor, 0)
	return tenant.bytes <= burstFactor*freeBytes && (!isOverloaded || tenant.load <= freeLoad)
}

func (s *Scheduler[Call]) observeLoad(now time.Duration) (isOverloaded bool) {
	switch {
	case s.total.load <= s.capacity/2:
		s.excessSince = 0
	case now < s.overloadedUntil || (s.excessSince != 0 && now-s.excessSince > BurstTimeout):
		s.overloadedUntil = now + recoveryTimeout
		return true
	case s.excessSince == 0:
		s.excessSince = now
	}
	return false
}

func (s *Scheduler[Call]) startQueued(tenant *tenantState[Call], started []Call) []Call {
	for len(tenant.queue) > 0 && s.window.admits(tenant.getExpectedBytes(), tenant.sample.debtBytes) {
		tenant.start(tenant.queue[0].byteCount)
		started = append(started, tenant.queue[0].call)
		tenant.queue[0], tenant.queue = queuedCall[Call]{}, tenant.queue[1:]
	}
	return started
}

func (t *tenantState[Call]) advanceSample(now time.Duration) {
	if now > t.sampledAt {
		t.sample.byteMicroseconds += (t.bytes + t.sample.debtBytes) * (now.Microseconds() - t.sampledAt.Microseconds())
		t.sampledAt = now
	}
}

func (t *tenantState[Call]) getExpectedBytes() int64 {
	return t.startedBytes + t.startedCount*t.resultBytes
}

func (t *tenantState[Call]) start(byteCount int64) {
	t.startedCount, t.startedBytes = t.startedCount+1, t.startedBytes+byteCount
	t.sample.peakBytes = max(t.sample.peakBytes, t.getExpectedBytes())
}

func (t *tenantState[Call]) takeExpired(expired []Call, now time.Duration) []Call {
	t.queue = slices.DeleteFunc(t.queue, func(queued queuedCall[Call]) bool {
		if queued.deadline <= now {
			expired = append(expired, queued.call)
			t.start(queued.byteCount)
		}
		return queued.deadline <= now
	})
	return expired
}
