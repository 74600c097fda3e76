package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

var (
	floodingPut = &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 1}
	otherPut    = &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 2}
)

// throttleFixture is a throttle whose samples are nine tenths of one tenant.
type throttleFixture struct {
	throttle
	started []*shard.Call
	codes   []wire.Code
	// requestRate is the admitted bytes a second.
	requestRate float64
}

func newThrottleFixture() *throttleFixture {
	f := &throttleFixture{requestRate: 2 * floodRequestRate}
	f.sample.record(1, tenantSampleBytes*tenantSampleCount*9/10)
	f.sample.record(2, tenantSampleBytes*tenantSampleCount/10)
	f.observe(floodingPut, time.Millisecond)
	return f
}

func (f *throttleFixture) start(calls []*shard.Call) { f.started = append(f.started, calls...) }

func (f *throttleFixture) runIntervals(count int, admittedBytes int64, request *wire.Request, latency time.Duration) {
	for range count {
		f.sample.byteCount.Add(int64(f.requestRate * throttleInterval.Seconds()))
		f.observe(request, latency)
		f.adjust(admittedBytes, f.start)
	}
}

func (f *throttleFixture) enqueuePuts(count int, deadline time.Duration) {
	var calls []*shard.Call
	respond := func(_ *shard.Call, response *wire.Response) { f.codes = append(f.codes, response.Code) }
	for range count {
		calls = append(calls, &shard.Call{Request: floodingPut, Deadline: deadline, Respond: respond})
	}
	f.enqueue(calls, f.start)
}

func TestThrottleNeedsAFloodAndAnotherTenantThatIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		admittedBytes int64
		request       *wire.Request
		latency       time.Duration
		isThrottled   bool
	}{
		"flood and slow tenant":     {1 << 20, otherPut, 50 * time.Millisecond, true},
		"flood and fast tenant":     {1 << 20, otherPut, 5 * time.Millisecond, false},
		"flood alone":               {1 << 20, floodingPut, 50 * time.Millisecond, false},
		"slow tenant without flood": {floodBytes - 1, otherPut, 50 * time.Millisecond, false},
	} {
		f := newThrottleFixture()
		f.runIntervals(10, test.admittedBytes, test.request, test.latency)
		require.Equal(t, test.isThrottled, f.appliesTo(floodingPut), name)
		require.False(t, f.appliesTo(otherPut), name)
	}
}

func TestThrottleNeedsTheRequestRateOrResponseRateOfAFlood(t *testing.T) {
	value := make([]byte, 1<<20)
	for name, test := range map[string]struct {
		request       *wire.Request
		response      *wire.Response
		responseCount int
		isThrottled   bool
	}{
		"few large values":        {floodingPut, &wire.Response{Value: value}, 5, false},
		"many large values":       {floodingPut, &wire.Response{Value: value}, 20, true},
		"many pages":              {floodingPut, &wire.Response{Items: []*wire.Item{{Value: value}}}, 20, true},
		"pages of another tenant": {otherPut, &wire.Response{Items: []*wire.Item{{Value: value}}}, 20, false},
	} {
		f := newThrottleFixture()
		f.requestRate = floodRequestRate * 3 / 4
		for range 10 {
			for range test.responseCount {
				f.countResponse(test.request, test.response)
			}
			f.runIntervals(1, 1<<20, otherPut, 50*time.Millisecond)
		}
		require.Equal(t, test.isThrottled, f.appliesTo(floodingPut), name)
	}
}

func TestThrottleEndsOnceTheRateFallsThoughTheOthersStaySlow(t *testing.T) {
	const callCount = 100
	f := newThrottleFixture()
	f.runIntervals(20, 1<<20, otherPut, 50*time.Millisecond)
	f.enqueuePuts(callCount, time.Minute)
	f.requestRate = floodRequestRate / 2
	f.runIntervals(30, 1<<20, otherPut, 50*time.Millisecond)
	require.Len(t, f.started, callCount)
	require.False(t, f.appliesTo(floodingPut))
}

func TestThrottleAllowsForTheJitterOfDistantZones(t *testing.T) {
	f := newThrottleFixture()
	f.fastestWrite.Store(int64(20 * time.Millisecond))
	f.runIntervals(10, 1<<20, otherPut, 70*time.Millisecond)
	require.False(t, f.appliesTo(floodingPut))
}

func TestThrottleHoldsTheExcessUntilTheOthersAreFast(t *testing.T) {
	const callCount, windowCount = 100, minWindowBytes / requestOverheadBytes
	f := newThrottleFixture()
	f.runIntervals(20, 1<<20, otherPut, 50*time.Millisecond)
	f.enqueuePuts(callCount, time.Minute)
	require.Len(t, f.started, windowCount)
	f.started[0].Finish(&wire.Response{})
	require.Len(t, f.started, windowCount+1)

	f.runIntervals(30, 1<<20, otherPut, time.Millisecond)
	require.Len(t, f.started, callCount)
	require.False(t, f.appliesTo(floodingPut))
	for _, call := range f.started[1:] {
		call.Finish(&wire.Response{})
	}
	require.Equal(t, make([]wire.Code, callCount), f.codes)
	require.Zero(t, f.activeBytes)
}

func TestThrottleRefusesAQueuedCallAtItsDeadline(t *testing.T) {
	const windowCount = minWindowBytes / requestOverheadBytes
	f := newThrottleFixture()
	f.runIntervals(20, 1<<20, otherPut, 50*time.Millisecond)
	f.enqueuePuts(windowCount+1, time.Second)
	f.enqueuePuts(1, time.Minute)
	f.refuseExpired(time.Second)
	require.Equal(t, []wire.Code{wire.Code_CODE_OVERLOADED}, f.codes)
	require.Len(t, f.started, windowCount)
	require.Len(t, f.queue, 1)
	require.EqualValues(t, minWindowBytes, f.activeBytes)
}

func TestEvenLoadHasNoDominantTenant(t *testing.T) {
	var sample tenantSample
	require.Nil(t, sample.findDominantTenants())
	for index := range 10 * tenantSampleCount {
		sample.record(keyspace.TenantID(1+index%16), tenantSampleBytes)
	}
	require.Nil(t, sample.findDominantTenants())
	sample.record(20, tenantSampleBytes*tenantSampleCount*2/5)
	sample.record(21, tenantSampleBytes*tenantSampleCount*2/5)
	require.ElementsMatch(t, []keyspace.TenantID{20, 21}, sample.findDominantTenants())
}

func TestAdmissionShedsOnlyADominantTenant(t *testing.T) {
	s := &Store{workers: make([]*worker, 1)}
	for range 4 * tenantSampleCount * tenantSampleBytes / requestOverheadBytes {
		require.Nil(t, s.admit(floodingPut, time.Second))
	}
	s.throttle.adjust(0, nil)
	now := time.Second + burstTimeout + 1
	require.Equal(t, wire.Code_CODE_OVERLOADED, s.admit(floodingPut, now).GetCode())
	for range 10 * lightTenantLimit {
		require.Nil(t, s.admit(otherPut, now))
	}
}
