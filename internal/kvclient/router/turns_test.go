package router

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// A queueingNode serves 1,000 requests a second.
	serviceTime, roundTrip = time.Millisecond, 2 * time.Millisecond
	nodeQueueLength        = 50
)

// queueingNode serves requests in order, and sheds those beyond nodeQueueLength.
type queueingNode struct {
	mutex sync.Mutex
	// idleAt is when it will have served its queue.
	idleAt                    time.Time
	queueLength, refusalCount int
	// speedup, unless it is 0, multiplies the rate.
	speedup     time.Duration
	isLargeRead bool
	// redirect, unless it is nil, may return the answer of node 1 in place of an execution.
	redirect func(*wire.Request) *wire.Route
}

func (n *queueingNode) Call(_ context.Context, address string, request *wire.Request) (*wire.Response, error) {
	time.Sleep(roundTrip)
	if request.Operation == wire.Operation_OPERATION_DIRECTORY {
		return nil, errRefused
	}
	if address != "n1" {
		return &wire.Response{}, nil
	}
	if n.redirect != nil {
		if route := n.redirect(request); route != nil {
			return &wire.Response{Code: redirect, Route: route}, nil
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.queueLength == nodeQueueLength {
		n.refusalCount++
		return &wire.Response{Code: overloaded, Message: "full", IsShed: true, IsLargeRead: n.isLargeRead}, nil
	}
	delay := max(time.Until(n.idleAt), 0) + serviceTime/max(n.speedup, 1)
	n.queueLength, n.idleAt = n.queueLength+1, time.Now().Add(delay)
	n.mutex.Unlock()
	time.Sleep(delay)
	n.mutex.Lock()
	n.queueLength--
	return &wire.Response{}, nil
}

func newQueueingRouter(stall time.Duration) (*Router, *queueingNode) {
	router, _ := newTestRouter(nil)
	node := &queueingNode{idleAt: time.Now().Add(stall)}
	router.caller = node
	return router, node
}

// openLoop sends puts at their scheduled times, and sums their results.
type openLoop struct {
	calls                      sync.WaitGroup
	mutex                      sync.Mutex
	successCount, failureCount int
	maxLatency                 time.Duration
}

func startOpenLoop(t *testing.T, router *Router, rate int, duration time.Duration) *openLoop {
	loop := &openLoop{}
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
		loop.calls.Go(func() {
			startedAt := time.Now()
			response := router.Do(t.Context(), newRequest(put, "key"))
			loop.mutex.Lock()
			defer loop.mutex.Unlock()
			if loop.maxLatency = max(loop.maxLatency, time.Since(startedAt)); response.Code == ok {
				loop.successCount++
			} else {
				assert.EqualError(t, response.Err(), "overloaded: full")
				loop.failureCount++
			}
		})
	}
	return loop
}

// finishLoops waits for the calls, and for the task that served their waits.
func finishLoops(loops ...*openLoop) {
	for _, loop := range loops {
		loop.calls.Wait()
	}
	time.Sleep(2 * turnInterval)
}

func TestStallOrBurstCostsOnlyLatency(t *testing.T) {
	for name, test := range map[string]struct {
		stall, duration time.Duration
		rate            int
	}{
		"stall":        {1500 * time.Millisecond, 5 * time.Second, 700},
		"burst":        {0, 500 * time.Millisecond, 4000},
		"small excess": {0, 4 * time.Second, 1300},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T) {
				router, node := newQueueingRouter(test.stall)
				loop := startOpenLoop(t, router, test.rate, test.duration)
				finishLoops(loop)
				require.Zero(t, loop.failureCount)
				require.Positive(t, node.refusalCount)
				require.Less(t, node.refusalCount, loop.successCount/5)
			})
		})
	}
}

func TestSustainedOverloadIsShedQuicklyAndLeavesNoBacklog(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, node := newQueueingRouter(0)
		onset := startOpenLoop(t, router, 3000, 4*time.Second)
		sustained := startOpenLoop(t, router, 3000, 4*time.Second)
		time.Sleep(2 * sheddingTurnWait)
		after := startOpenLoop(t, router, 100, 3*time.Second)
		finishLoops(onset, sustained, after)
		require.Less(t, onset.maxLatency, maxTurnWait+100*time.Millisecond)
		require.Greater(t, onset.successCount+sustained.successCount, 7900)
		require.Less(t, node.refusalCount, 8000/5)
		require.Less(t, sustained.maxLatency, 150*time.Millisecond)
		require.Zero(t, after.failureCount)
		require.Less(t, after.maxLatency, 150*time.Millisecond)

		burst := startOpenLoop(t, router, 4000, 500*time.Millisecond)
		finishLoops(burst)
		require.Zero(t, burst.failureCount, "a later burst waits again")
	})
}

func TestWaitingRequestsFollowTheirKeys(t *testing.T) {
	for name, route := range map[string]*wire.Route{"new leader": makeRoute(2, 1, "", "", 2, 2), "split": makeRoute(3, 2, "k", "", 2, 1)} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T) {
				router, node := newQueueingRouter(3 * time.Second)
				movedAt := time.Now().Add(time.Second)
				node.redirect = func(*wire.Request) *wire.Route {
					if time.Now().Before(movedAt) {
						return nil
					}
					return route
				}
				loop := startOpenLoop(t, router, 2000, 2*time.Second)
				finishLoops(loop)
				require.Zero(t, loop.failureCount)
			})
		})
	}
}

func TestShedRequestWaitsForHalfOfItsTimeoutWithFewAttempts(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{1050 * time.Millisecond: 500 * time.Millisecond, time.Minute: maxTurnWait} {
		runWithFakeTime(t, func(t *testing.T) {
			router, caller := newTestRouter(playScript(&wire.Response{Code: overloaded, Message: "full", IsShed: true}))
			startedAt := time.Now()
			require.EqualError(t, router.Do(withTimeout(t, timeout), newRequest(put, "key")).Err(), "overloaded: full")
			require.InDelta(t, expected, time.Since(startedAt), float64(turnInterval))
			require.Less(t, len(caller.requests), 12)
			finishLoops()
		})
	}
}

func TestShedTimestampReadWaitsButAPrepareDoesNot(t *testing.T) {
	for operation, expected := range map[wire.Operation]wire.Code{wire.Operation_OPERATION_READ_TIMESTAMP: ok, wire.Operation_OPERATION_PREPARE: overloaded} {
		runWithFakeTime(t, func(t *testing.T) {
			router, _ := newTestRouter(playScript(&wire.Response{Code: overloaded, IsShed: true}, &wire.Response{}))
			require.Equal(t, expected, router.Do(t.Context(), newRequest(operation, "key")).Code)
			finishLoops()
		})
	}
}

func TestShedRequestEndsWithItsContextOrAShortageOfMemory(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, _ := newTestRouter(playScript(&wire.Response{Code: overloaded, Message: "full", IsShed: true}))
		startedAt := time.Now()
		require.Equal(t, overloaded, router.Do(WithShortageCheck(t.Context(), func() bool { return true }), newRequest(put, "key")).Code)
		require.Zero(t, time.Since(startedAt))

		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(110*time.Millisecond, cancel)
		require.Equal(t, overloaded, router.Do(ctx, newRequest(put, "key")).Code)
		require.Equal(t, 110*time.Millisecond, time.Since(startedAt))
		finishLoops()
	})
}

// Their waits are shorter than maxTurnWait, so only the duration of the queue shows the overload.
func TestCallersThatRetryAtOnceArePaced(t *testing.T) {
	const callerCount, duration = 1000, maxQueueDuration + 2*time.Second
	runWithFakeTime(t, func(t *testing.T) {
		router, _ := newQueueingRouter(0)
		var callers sync.WaitGroup
		var successCount, callCount atomic.Int64
		end, maxCallCount := time.Now().Add(duration), int64(callerCount*duration/sheddingTurnWait)
		for range callerCount {
			callers.Go(func() {
				for time.Now().Before(end) && callCount.Add(1) < maxCallCount {
					if router.Do(t.Context(), newRequest(get, "key")).Code == ok {
						successCount.Add(1)
					}
				}
			})
		}
		callers.Wait()
		finishLoops()
		require.Less(t, callCount.Load(), maxCallCount)
		require.Greater(t, successCount.Load(), int64(6900))
		require.Greater(t, callCount.Load(), 2*successCount.Load(), "the excess is shed")
	})
}

func TestSuppressionsInOneSlotAreIndependent(t *testing.T) {
	var b backpressure
	now := time.Unix(100, 0)
	requests := []*wire.Request{{ShardId: 2, TenantId: 7}, {ShardId: 2, TenantId: 7 + uint64(len(b.slots))}}
	for _, request := range requests {
		b.recordResponse(request, testRefusal, now, func() time.Time { return now })
	}
	for _, request := range requests {
		require.Equal(t, request.TenantId, b.check(request, now).tenant)
	}
	require.Nil(t, b.check(requests[0], now.Add(minSuppressionPeriod)))
	require.Empty(t, *b.getSlot(requests[0]).Load())
}
