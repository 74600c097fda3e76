package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

var (
	floodingPut = &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 1}
	otherPut    = &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 2}
)

// intervalLoad describes one interval of a node whose fastest write takes a millisecond.
type intervalLoad struct {
	heavyCount, lightCount    int
	heavyResponse             *wire.Response
	largestBytes              int64
	lightLatency, syncLatency time.Duration
}

func makeFloodLoad() intervalLoad {
	return intervalLoad{heavyCount: 100, lightCount: 10, heavyResponse: &wire.Response{}, largestBytes: 1 << 20, lightLatency: 50 * time.Millisecond}
}

type fairQueueFixture struct {
	fairQueue
	started []*shard.Call
	codes   []wire.Code
}

func (f *fairQueueFixture) startCalls(calls []*shard.Call) { f.started = append(f.started, calls...) }

func (f *fairQueueFixture) runIntervals(count int, load intervalLoad) {
	for range count {
		for range load.heavyCount {
			f.recordSuccess(floodingPut, load.heavyResponse, false, time.Millisecond)
		}
		for range load.lightCount {
			f.recordSuccess(otherPut, &wire.Response{}, true, load.lightLatency)
		}
		f.startCalls(f.adjustWindow(load.largestBytes, load.syncLatency))
	}
}

func (f *fairQueueFixture) enqueuePuts(request *wire.Request, count int, deadline time.Duration) {
	var calls []*shard.Call
	respond := func(_ *shard.Call, response *wire.Response) { f.codes = append(f.codes, response.Code) }
	for range count {
		calls = append(calls, &shard.Call{Request: request, Deadline: deadline, Respond: respond})
	}
	f.enqueue(calls, f.startCalls)
}

const minWindowCallCount = minWindowBytes / requestOverheadBytes

func newFloodedQueue() *fairQueueFixture {
	f := &fairQueueFixture{}
	f.runIntervals(20, makeFloodLoad())
	return f
}

func TestFairQueueLimitsOnlyABacklogThatDelaysLightTenants(t *testing.T) {
	page := &wire.Response{Items: []*wire.Item{{Value: make([]byte, 1<<20)}}}
	for name, test := range map[string]struct {
		changeLoad func(*intervalLoad)
		isLimiting bool
	}{
		"flood and slow tenant":      {func(*intervalLoad) {}, true},
		"flood and fast tenant":      {func(l *intervalLoad) { l.lightLatency = 5 * time.Millisecond }, false},
		"flood alone":                {func(l *intervalLoad) { l.lightCount = 0 }, false},
		"high rate with backlog":     {func(l *intervalLoad) { l.heavyCount = 10_000 }, true},
		"high rate without backlog":  {func(l *intervalLoad) { l.heavyCount, l.largestBytes = 10_000, 256<<10 }, false},
		"high rate on a slow disk":   {func(l *intervalLoad) { l.heavyCount, l.syncLatency = 10_000, 30*time.Millisecond }, false},
		"minority of the throughput": {func(l *intervalLoad) { l.heavyCount = 5 }, false},
		"few requests, large pages":  {func(l *intervalLoad) { l.heavyCount, l.heavyResponse = 5, page }, true},
	} {
		f, load := &fairQueueFixture{}, makeFloodLoad()
		test.changeLoad(&load)
		f.runIntervals(backlogIntervalCount-1, load)
		require.False(t, f.isLimiting(), name)
		f.runIntervals(1, load)
		require.Equal(t, test.isLimiting, f.isLimiting(), name)
	}
}

func TestFairQueueAllowsForTheJitterOfDistantZones(t *testing.T) {
	f := &fairQueueFixture{}
	for range 10 {
		f.recordSuccess(floodingPut, &wire.Response{}, false, 20*time.Millisecond)
		f.recordSuccess(floodingPut, &wire.Response{}, false, 20*time.Millisecond)
		f.recordSuccess(otherPut, &wire.Response{}, true, 70*time.Millisecond)
		f.adjustWindow(1<<20, 0)
		require.False(t, f.isLimiting())
	}
}

func TestFairQueueServesUnequalBacklogsEqually(t *testing.T) {
	f := newFloodedQueue()
	f.enqueuePuts(floodingPut, 5000, time.Minute)
	f.enqueuePuts(otherPut, 500, time.Minute)
	counts := map[uint64]int{}
	for index := range 20 * minWindowCallCount {
		counts[f.started[index].Request.TenantId]++
		f.started[index].Finish(&wire.Response{})
	}
	require.Equal(t, map[uint64]int{1: 10 * minWindowCallCount, 2: 10 * minWindowCallCount}, counts)
}

func TestTwoFloodsAloneGetEqualThroughput(t *testing.T) {
	const largeCallCount, smallCallCount, intervalCount = 800, 200, 20
	f := &fairQueueFixture{}
	f.enqueuePuts(floodingPut, largeCallCount, time.Minute)
	f.enqueuePuts(otherPut, smallCallCount, time.Minute)
	counts := map[uint64]int{}
	for range intervalCount {
		clear(counts)
		// The node completes the started calls in order, and each caller sends its next put at once.
		for range largeCallCount + smallCallCount {
			call := f.started[0]
			f.started = f.started[1:]
			counts[call.Request.TenantId]++
			f.recordSuccess(call.Request, &wire.Response{}, false, time.Millisecond)
			call.Finish(&wire.Response{})
			f.enqueuePuts(call.Request, 1, time.Minute)
		}
		f.startCalls(f.adjustWindow(largeCallCount*measureRequest(floodingPut), 0))
	}
	require.InEpsilon(knownissue.ExpectFailure(t), counts[floodingPut.TenantId], counts[otherPut.TenantId], 0.5)
}

func TestFairQueueHoldsTheExcessUntilItsCauseEnds(t *testing.T) {
	const callCount = 100
	for name, changeLoad := range map[string]func(*intervalLoad){
		"light tenants are fast": func(l *intervalLoad) { l.lightLatency = time.Millisecond },
		"the rate falls":         func(l *intervalLoad) { l.heavyCount = 5 },
	} {
		f, load := newFloodedQueue(), makeFloodLoad()
		f.enqueuePuts(floodingPut, callCount, time.Minute)
		require.Len(t, f.started, minWindowCallCount)
		f.started[0].Finish(&wire.Response{})
		require.Len(t, f.started, minWindowCallCount+1)

		changeLoad(&load)
		f.runIntervals(30, load)
		require.Len(t, f.started, callCount, name)
		require.False(t, f.isLimiting(), name)
		for _, call := range f.started[1:] {
			call.Finish(&wire.Response{})
		}
		require.Equal(t, make([]wire.Code, callCount), f.codes)
		f.runIntervals(1, load)
		require.Empty(t, f.queues)
	}
}

func TestFairQueueRefusesAQueuedCallAtItsDeadline(t *testing.T) {
	f := newFloodedQueue()
	f.enqueuePuts(floodingPut, minWindowCallCount+1, time.Second)
	f.enqueuePuts(floodingPut, 1, time.Minute)
	f.refuseExpired(time.Second)
	require.Equal(t, []wire.Code{wire.Code_CODE_OVERLOADED}, f.codes)
	require.Len(t, f.started, minWindowCallCount)
	require.Len(t, f.queues[1].calls, 1)
	require.EqualValues(t, minWindowBytes, f.queues[1].activeBytes)
}

func TestAdmissionShedsOnlyADominantTenant(t *testing.T) {
	s := &Store{workers: make([]*worker, 1)}
	for range 4 * standingQueueLimit {
		require.Nil(t, s.admit(floodingPut, time.Second))
	}
	now := time.Second + burstTimeout + 1
	require.Equal(t, wire.Code_CODE_OVERLOADED, s.admit(floodingPut, now).GetCode())
	for range 10 * lightTenantLimit {
		require.Nil(t, s.admit(otherPut, now))
	}
	require.Nil(t, s.admit(&wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: floodingPut.TenantId + tenantSlotCount}, now))
}
