package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const schedulerCapacity = 256 << 20

func newPut(tenantID, shardID uint64) *wire.Request {
	return &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: tenantID, ShardId: shardID}
}

// countAdmissions adds up to maxCount requests, until one is refused.
func countAdmissions(s *Scheduler[int], request *wire.Request, maxCount int, now time.Duration) (count int) {
	for count < maxCount && s.Admit(0, request, now, time.Hour) != Refused {
		count++
	}
	return count
}

const overloadedAt = time.Second + BurstTimeout + 1

func TestSchedulerAbsorbsABurstThenRefusesOnlyItsTenant(t *testing.T) {
	s, heavy := NewScheduler[int](schedulerCapacity, 1), newPut(1, 1)
	const burstLength = 3 * standingQueueLength / 2
	require.Equal(t, burstLength, countAdmissions(s, heavy, burstLength, time.Second))
	require.False(t, s.WasOverloaded(0))
	require.Zero(t, countAdmissions(s, heavy, 1, overloadedAt))
	require.True(t, s.WasOverloaded(overloadedAt))
	require.Equal(t, 100, countAdmissions(s, newPut(2, 1), 100, overloadedAt))
	require.Equal(t, burstLength, countAdmissions(s, newPut(0, 1), burstLength, overloadedAt), "the catalog is exempt")
	require.Equal(t, minRequestCount, countAdmissions(s, newPut(3, 1), 100, overloadedAt))
	for range burstLength {
		s.Finish(newPut(0, 1), &wire.Response{}, time.Second, time.Millisecond)
		s.Finish(heavy, &wire.Response{}, time.Second, time.Millisecond)
	}
	require.Equal(t, 100, countAdmissions(s, heavy, 100, overloadedAt))
}

func TestBurstOfOneTenantLeavesMemoryToOthers(t *testing.T) {
	s, put := NewScheduler[int](90<<20, 1), newPut(1, 1)
	put.Value = make([]byte, 1<<20-requestOverheadBytes)
	require.Equal(t, 80, countAdmissions(s, put, 1000, time.Second))
	put.TenantId++
	require.Equal(t, 8, countAdmissions(s, put, 1000, time.Second))
	put.TenantId++
	require.Equal(t, 2, countAdmissions(s, put, 1000, time.Second))
}

func TestShardWithoutAMajorityLeavesRoomToOtherShards(t *testing.T) {
	s := NewScheduler[int](schedulerCapacity, 1)
	for tenantID := range uint64(1000) {
		countAdmissions(s, newPut(tenantID+1, 1), 10, time.Second)
	}
	require.Zero(t, countAdmissions(s, newPut(1, 1), 1, overloadedAt))
	require.Equal(t, 1000, countAdmissions(s, newPut(1, 2), 1000, overloadedAt))
}

func TestSchedulerAllocatesNothingForARequest(t *testing.T) {
	s, put, response := NewScheduler[int](schedulerCapacity, 1), newPut(1, 1), &wire.Response{}
	require.Less(t, testing.AllocsPerRun(10, func() {
		for put.TenantId = 1; put.TenantId < 9000; put.TenantId++ {
			s.Admit(0, put, time.Second, time.Hour)
			s.Finish(put, response, time.Second, time.Millisecond)
		}
		s.EndInterval(time.Second, 0)
	}), 10.0, "allocations for 9,000 requests and an interval")
}

func BenchmarkScheduler(b *testing.B) {
	s, put, response := NewScheduler[int](schedulerCapacity, 1), newPut(1, 1), &wire.Response{}
	for index := uint64(0); b.Loop(); index++ {
		put.TenantId = 1 + index*7919%9000
		s.Admit(0, put, time.Second, time.Hour)
		s.Finish(put, response, time.Second, time.Millisecond)
		if index%5000 == 0 {
			s.EndInterval(time.Second, 0)
		}
	}
}

// nodeModel executes one request at a time, in the order of their starts. Each is answered commitLatency later, and its caller then sends the next.
type nodeModel struct {
	*Scheduler[*modelCall]
	serviceTime, commitLatency, syncLatency time.Duration
	// extraLatency is added for the tenants with one caller.
	extraLatency time.Duration
	// byteTime is added to serviceTime for each byte of a value.
	byteTime time.Duration

	// A request of the last tenant arrives in each arrivalInterval, unless that is 0. It needs other calls in progress.
	arrivalInterval time.Duration

	now, idleAt, arrivedAt time.Duration
	refusedCount           int
	// running ascends by answeredAt.
	running []*modelCall
	// latencies has those of the last run, by tenant ID less 1.
	latencies [][]time.Duration
}

type modelCall struct {
	request            *wire.Request
	response           *wire.Response
	sentAt, answeredAt time.Duration
	isAlone            bool
	// isArrival is set for a call of an open loop, which is not repeated.
	isArrival bool
}

// newNodeModel returns a node for 50,000 requests a second, whose fastest write has taken its commit latency.
func newNodeModel(commitLatency time.Duration) *nodeModel {
	m := &nodeModel{Scheduler: NewScheduler[*modelCall](schedulerCapacity, 4), serviceTime: 20 * time.Microsecond, commitLatency: commitLatency}
	m.window.fastestWrite = commitLatency
	return m
}

func (m *nodeModel) addTenants(callerCounts ...int) *nodeModel {
	for _, callerCount := range callerCounts {
		m.latencies = append(m.latencies, nil)
		for range callerCount {
			m.send(&modelCall{request: newPut(uint64(len(m.latencies)), 1), response: &wire.Response{}, isAlone: callerCount == 1})
		}
	}
	return m
}

func (m *nodeModel) send(call *modelCall) {
	switch call.sentAt = m.now; m.Admit(call, call.request, m.now, m.now+time.Minute) {
	case Started:
		m.start(call)
	case Refused:
		m.refusedCount++
	case Queued:
	}
}

func (m *nodeModel) start(calls ...*modelCall) {
	for _, call := range calls {
		m.idleAt = max(m.idleAt, m.now) + m.serviceTime + m.byteTime*time.Duration(len(call.request.Value)+len(call.response.Value))
		call.answeredAt, m.running = m.idleAt+m.commitLatency, append(m.running, call)
	}
}

func (m *nodeModel) run(duration time.Duration) *nodeModel {
	clear(m.latencies)
	for range duration / Interval {
		end := m.now + Interval
		for len(m.running) > 0 && m.running[0].answeredAt <= end {
			call := m.running[0]
			m.now, m.running = call.answeredAt, m.running[1:]
			for ; m.arrivalInterval > 0 && m.arrivedAt < m.now; m.arrivedAt += m.arrivalInterval {
				m.send(&modelCall{request: newPut(uint64(len(m.latencies)), 1), response: &wire.Response{}, isArrival: true})
			}
			latency, latencies := m.now-call.sentAt, &m.latencies[call.request.TenantId-1]
			if call.isAlone {
				latency += m.extraLatency
			}
			*latencies = append(*latencies, latency)
			m.start(m.Finish(call.request, call.response, m.now, latency)...)
			if !call.isArrival {
				m.send(call)
			}
		}
		m.now = end
		started, _ := m.EndInterval(m.now, m.syncLatency)
		m.start(started...)
	}
	return m
}

// measure returns the requests that each tenant has completed in two seconds, after two that let the window settle.
func (m *nodeModel) measure() (counts []int, totalCount int) {
	for _, latencies := range m.run(2 * time.Second).run(2 * time.Second).latencies {
		counts, totalCount = append(counts, len(latencies)), totalCount+len(latencies)
	}
	return counts, totalCount
}

func TestFloodsLeaveASmallTenantItsLatency(t *testing.T) {
	for _, floods := range [][]int{{4096}, {4096, 2000, 2000, 2000}, {1000, 1000}, {4000, 800}} {
		m := newNodeModel(time.Millisecond).addTenants(1).addTenants(floods...)
		_, totalCount := m.measure()
		require.Less(t, slices.Max(m.latencies[0]), 20*time.Millisecond, "beside %d callers", floods)
		require.Greater(t, totalCount, 95_000, "beside %d callers", floods)
	}
}

// addLargeFlood adds a tenant whose puts or gets each take the node 8 ms.
func (m *nodeModel) addLargeFlood(operation wire.Operation, callerCount int) *nodeModel {
	m.latencies, m.byteTime = append(m.latencies, nil), 2*time.Nanosecond
	request, response := newPut(uint64(len(m.latencies)), 1), &wire.Response{}
	if request.Operation = operation; request.IsWrite() {
		request.Value = make([]byte, keyspace.MaxValueBytes)
	} else {
		response.Value = make([]byte, keyspace.MaxValueBytes)
	}
	for range callerCount {
		m.send(&modelCall{request: request, response: response})
	}
	return m
}

func TestFloodOfLargeValuesDelaysFewRequestsOfOthers(t *testing.T) {
	for _, operation := range []wire.Operation{wire.Operation_OPERATION_PUT, wire.Operation_OPERATION_GET} {
		m := newNodeModel(time.Millisecond).addTenants(1).addLargeFlood(operation, 32)
		counts, _ := m.run(4 * time.Second).measure()
		slices.Sort(m.latencies[0])
		require.Less(t, m.latencies[0][counts[0]*99/100], 2*time.Millisecond, "p99 beside %s", operation)
		require.GreaterOrEqual(t, counts[1], 2, "%s in two seconds", operation)

		counts, _ = newNodeModel(time.Millisecond).addLargeFlood(operation, 32).measure()
		require.Greater(t, counts[0], 230, "%s of a tenant alone", operation)
	}
}

func TestOneLargeValueDelaysNoRequestOfItsTenant(t *testing.T) {
	s, large := NewScheduler[int](schedulerCapacity, 1), newPut(1, 1)
	s.window.limitBytes, large.Value = minWindowBytes, make([]byte, keyspace.MaxValueBytes)
	for range 2 {
		require.Equal(t, Started, s.Admit(0, large, 1, time.Hour))
		s.Finish(large, &wire.Response{}, 1, time.Millisecond)
	}
	require.Equal(t, Queued, s.Admit(0, newPut(1, 1), 1, time.Hour))
}

func TestTwoFloodsAloneGetEqualThroughput(t *testing.T) {
	for _, floods := range [][]int{{800, 200}, {5000, 500}} {
		counts, totalCount := newNodeModel(time.Millisecond).addTenants(floods...).measure()
		require.InEpsilon(t, counts[0], counts[1], 0.25, "with %d callers", floods)
		require.Greater(t, totalCount, 95_000)
	}
}

func TestWindowLimitsOnlyAQueueThatDelaysOthers(t *testing.T) {
	withSlowTenants := func(m *nodeModel, count int) *nodeModel {
		m.extraLatency = 50 * time.Millisecond
		return m.addTenants(slices.Repeat([]int{1}, count)...)
	}
	slowDisk := newNodeModel(time.Millisecond)
	slowDisk.syncLatency = 30 * time.Millisecond
	pages := withSlowTenants(newNodeModel(time.Millisecond), 600).addTenants(400)
	for _, call := range pages.running[600:] {
		call.response = &wire.Response{Items: []*wire.Item{{Value: make([]byte, 1<<20)}}}
	}
	for name, test := range map[string]struct {
		node       *nodeModel
		isLimiting bool
	}{
		"flood and slow tenant":      {newNodeModel(time.Millisecond).addTenants(1000, 1), true},
		"flood and fast tenant":      {newNodeModel(time.Millisecond).addTenants(400, 1), false},
		"flood alone":                {newNodeModel(time.Millisecond).addTenants(4000), false},
		"equal floods":               {newNodeModel(time.Millisecond).addTenants(1000, 900, 800, 700), false},
		"high rate without backlog":  {withSlowTenants(newNodeModel(time.Millisecond), 1).addTenants(150), false},
		"high rate on a slow disk":   {slowDisk.addTenants(2000, 1), false},
		"distant zones":              {withSlowTenants(newNodeModel(20*time.Millisecond), 1).addTenants(1000), false},
		"minority of the throughput": {withSlowTenants(newNodeModel(time.Millisecond), 600).addTenants(400), false},
		"few requests, large pages":  {pages, true},
	} {
		require.Zero(t, test.node.run((queuedIntervalCount-1)*Interval).window.limitBytes, name)
		require.Equal(t, test.isLimiting, test.node.run(Interval).window.limitBytes > 0, name)
	}
}

func TestWindowEndsWithItsCause(t *testing.T) {
	m := newNodeModel(time.Millisecond).addTenants(2000, 1).run(time.Second)
	require.NotEmpty(t, m.tenants[m.indexes[1]].queue)
	m.serviceTime = 2 * time.Microsecond
	require.Zero(t, m.run(3*time.Second).window.limitBytes)
	require.Len(t, m.running, 2001)
	for _, call := range m.running {
		m.Finish(call.request, call.response, m.now, time.Millisecond)
	}
	m.EndInterval(m.now, 0)
	require.Empty(t, m.tenants)
	require.Zero(t, m.total)
	require.Zero(t, m.sharedLoad)
}

func TestQueuedCallExpiresAtItsDeadline(t *testing.T) {
	s, put := NewScheduler[int](schedulerCapacity, 1), newPut(1, 1)
	s.window.limitBytes = 8 * requestOverheadBytes
	require.Equal(t, 8, countAdmissions(s, put, 8, 1))
	for call, deadline := range []time.Duration{time.Minute, time.Second, time.Minute} {
		require.Equal(t, Queued, s.Admit(call, put, 1, deadline))
	}
	started, expired := s.EndInterval(time.Second, 0)
	require.Equal(t, []int{1}, expired)
	started = append(started, s.Finish(put, wire.Refusef(wire.Code_CODE_OVERLOADED, "expired"), time.Second, time.Second)...)
	require.Equal(t, []int{0}, started)
	require.Equal(t, []int{2}, s.Finish(put, &wire.Response{}, time.Second, time.Second))
}

func TestPreparesOfOneTenantLeaveMemoryToOthers(t *testing.T) {
	s := NewScheduler[int](90<<20, 1)
	prepare := &wire.Request{Operation: wire.Operation_OPERATION_PREPARE, TenantId: 1, Steps: []*wire.TransactionStep{{Value: make([]byte, 1<<20-requestOverheadBytes)}}}
	require.Equal(t, 80, countAdmissions(s, prepare, 1000, time.Second))
	require.Equal(t, 1, countAdmissions(s, newPut(2, 1), 1, time.Second))
	for _, operation := range []wire.Operation{wire.Operation_OPERATION_ADMIT, wire.Operation_OPERATION_DECIDE, wire.Operation_OPERATION_RESOLVE} {
		require.Equal(t, 1, countAdmissions(s, &wire.Request{Operation: operation, TenantId: 1}, 1, time.Second), "%s releases locks", operation)
	}
}

func TestPrepareWaitsBehindNoWriteOfItsTenant(t *testing.T) {
	s := NewScheduler[int](schedulerCapacity, 1)
	s.window.limitBytes = requestOverheadBytes
	require.Equal(t, Started, s.Admit(0, newPut(1, 1), time.Second, time.Hour))
	require.Equal(t, Queued, s.Admit(0, newPut(1, 1), time.Second, time.Hour))
	require.Equal(t, Started, s.Admit(0, &wire.Request{Operation: wire.Operation_OPERATION_PREPARE, TenantId: 1}, time.Second, time.Hour))
}
