package router

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	put         = wire.Operation_OPERATION_PUT
	get         = wire.Operation_OPERATION_GET
	transaction = wire.Operation_OPERATION_TRANSACTION

	ok          = wire.Code_CODE_OK
	unknown     = wire.Code_CODE_OUTCOME_UNKNOWN
	unavailable = wire.Code_CODE_UNAVAILABLE
	redirect    = wire.Code_CODE_REDIRECT
	overloaded  = wire.Code_CODE_OVERLOADED
	stale       = wire.Code_CODE_STALE_ATTEMPT
)

// runWithFakeTime runs test on synctest's clock, and then lets a background refresh end.
func runWithFakeTime(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		test(t)
		synctest.Wait()
	})
}

func TestOutcomeOfEachSequenceOfAttempts(t *testing.T) {
	for name, test := range map[string]struct {
		operation wire.Operation
		script    []any
		expected  wire.Code
	}{
		"write succeeds after an unresolved attempt": {put, []any{errReset, ok}, ok},
		"write survives a step-down":                 {put, []any{unknown, redirect, ok}, ok},
		"failed condition is definitive":             {put, []any{errReset, wire.Code_CODE_CONDITION_FAILED}, wire.Code_CODE_CONDITION_FAILED},
		"fence is definitive":                        {put, []any{errReset, wire.Code_CODE_TENANT_NOT_FOUND}, wire.Code_CODE_TENANT_NOT_FOUND},
		"overload is not retried":                    {put, []any{overloaded, ok}, overloaded},
		"overload before the resolving attempt":      {put, []any{errReset, overloaded, ok}, ok},
		"overload after an unresolved attempt":       {put, []any{errReset, overloaded}, unknown},
		"full disk after an unresolved attempt":      {put, []any{unknown, wire.Code_CODE_DISK_FULL}, unknown},
		"timeout after an unresolved attempt":        {put, []any{errReset, errRefused}, unknown},
		"timeout with nothing sent":                  {put, []any{errRefused}, unavailable},
		"timeout with no leader":                     {put, []any{redirect}, unavailable},
		"timeout names the most informative refusal": {put, []any{wire.Code_CODE_CLOCK_SKEW, unavailable, redirect}, wire.Code_CODE_CLOCK_SKEW},
		"clock skew is retried":                      {put, []any{wire.Code_CODE_CLOCK_SKEW, ok}, ok},
		"stale attempt with nothing unresolved":      {put, []any{stale, ok}, ok},
		"stale attempt after an unresolved attempt":  {put, []any{errReset, stale, ok}, unknown},
		"repeated stale attempts stay internal":      {put, []any{stale}, unavailable},
		"transaction is not repeated":                {transaction, []any{errReset, ok}, unknown},
		"transaction is not repeated on a step-down": {transaction, []any{unknown, ok}, unknown},
		"transaction is retried if not sent":         {transaction, []any{errRefused, redirect, ok}, ok},
		"read is retried":                            {get, []any{errReset, unknown, ok}, ok},
		"read has no unknown outcome":                {get, []any{errReset, unknown}, unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T) {
				router, _ := newTestRouter(playScript(test.script...))
				require.Equal(t, test.expected, router.Do(context.Background(), newRequest(test.operation, "k")).Code)
			})
		})
	}
}

func TestCancellationIsUnknownOnlyAfterAnAttempt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	router, caller := newTestRouter(func(string, *wire.Request) (*wire.Response, error) {
		cancel()
		return nil, context.Canceled
	})
	require.Equal(t, unknown, router.Do(ctx, newRequest(put, "k")).Code)
	require.Equal(t, unavailable, router.Do(ctx, newRequest(put, "k")).Code)
	require.Len(t, caller.requests, 1)
}

func TestAttemptsShareTheirIdentity(t *testing.T) {
	router, caller := newTestRouter(playScript(errRefused, &wire.Response{Code: stale, Timestamp: 900}, errReset, redirect, ok))
	request := newRequest(put, "k")
	request.After = 500
	require.Equal(t, ok, router.Do(t.Context(), request).Code)
	var flags []bool
	var firstAttempts []uint64
	for _, sent := range caller.requests {
		require.Len(t, sent.RequestId, 16)
		require.Equal(t, caller.requests[0].RequestId, sent.RequestId)
		flags, firstAttempts = append(flags, sent.IsFirstAttempt), append(firstAttempts, sent.FirstAttempt)
	}
	require.Equal(t, []bool{true, true, true, false, false}, flags)
	require.Equal(t, []uint64{500, 500, 900, 900, 900}, firstAttempts)
	require.Equal(t, caller.addresses[1], caller.addresses[2], "a stale attempt returns to the same node")

	router.Do(t.Context(), request)
	require.NotEqual(t, caller.requests[0].RequestId, caller.requests[5].RequestId, "a reused Request is a new write")
	request.RequestId = bytes.Repeat([]byte{7}, 16)
	router.Do(t.Context(), request)
	require.Equal(t, request.RequestId, caller.requests[6].RequestId)
	require.False(t, caller.requests[6].IsFirstAttempt)
}

func TestFirstAttemptFollowsObservedTimestamps(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		observed := hlc.FromTime(time.Now().Add(-24 * time.Hour)) // The client's wall clock is a day ahead.
		router, caller := newTestRouter(playScript(&wire.Response{Timestamp: uint64(observed)}))
		router.Do(t.Context(), newRequest(put, "k"))
		time.Sleep(100 * time.Second)
		router.Do(t.Context(), newRequest(put, "k"))
		require.Zero(t, caller.requests[0].FirstAttempt)
		require.EqualValues(t, observed.Add(88*time.Second), caller.requests[1].FirstAttempt)
	})
}

func TestWriteSurvivesAnEstimateThatIsInTheFuture(t *testing.T) {
	const future = wire.Code_CODE_FUTURE_TIMESTAMP
	router, caller := newTestRouter(playScript(&wire.Response{Timestamp: uint64(hlc.FromTime(time.Now()))}, future, ok, future))
	for _, expected := range []wire.Code{ok, ok, future} {
		require.Equal(t, expected, router.Do(t.Context(), newRequest(put, "k")).Code)
	}
	require.Len(t, caller.requests, 4)
	require.NotZero(t, caller.requests[1].FirstAttempt)
	require.Zero(t, caller.requests[2].FirstAttempt)
}

func TestNodeTimeoutEndsBeforeTheDeadline(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, caller := newTestRouter(func(_ string, request *wire.Request) (*wire.Response, error) {
			time.Sleep(time.Duration(request.TimeoutMs+20) * time.Millisecond)
			return wire.Refusef(wire.Code_CODE_CEILING_EXHAUSTED, "renewal is stalled"), nil
		})
		ctx := withTimeout(t, time.Second)
		response := router.Do(ctx, newRequest(put, "k"))
		require.NoError(t, ctx.Err())
		require.Equal(t, wire.Code_CODE_CEILING_EXHAUSTED, response.Code)
		require.Contains(t, response.Message, "renewal is stalled")
		require.Len(t, caller.requests, 1)
	})
}

func TestLeaderIsFoundAndRemembered(t *testing.T) {
	for name, test := range map[string]struct {
		script   []any
		expected []string
	}{
		"by a redirect":            {[]any{&wire.Response{Code: redirect, Route: makeRoute(2, 1, "", "", 3, 2)}, ok}, []string{"n1", "n3", "n3"}},
		"on a new replica":         {[]any{&wire.Response{Code: redirect, Route: makeRoute(2, 1, "", "", 4, 2)}, ok}, []string{"n1", "n4", "n4"}},
		"by trying each replica":   {[]any{errRefused, redirect, ok}, []string{"n1", "n2", "n3", "n3"}},
		"despite an obsolete hint": {[]any{errRefused, &wire.Response{Code: redirect, Route: makeRoute(2, 1, "", "", 1, 1)}, ok}, []string{"n1", "n2", "n3", "n3"}},
	} {
		t.Run(name, func(t *testing.T) {
			router, caller := newTestRouter(playScript(test.script...))
			for range 2 {
				require.Equal(t, ok, router.Do(t.Context(), newRequest(get, "k")).Code)
			}
			require.Equal(t, test.expected, caller.addresses)
		})
	}
}

func TestFailoverIsPolledByOneRequest(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		const requestCount = 200
		electedAt := time.Now().Add(time.Second)
		router, caller := newTestRouter(func(address string, _ *wire.Request) (*wire.Response, error) {
			if address == "n2" && !time.Now().Before(electedAt) {
				return &wire.Response{}, nil
			}
			return &wire.Response{Code: redirect}, nil
		})
		var callers sync.WaitGroup
		for range requestCount {
			callers.Go(func() { assert.Equal(t, ok, router.Do(t.Context(), newRequest(put, "k")).Code) })
		}
		callers.Wait()
		require.LessOrEqual(t, time.Since(electedAt), maxBackoff*3/2)
		t.Logf("%d attempts, finished %v after the election", len(caller.requests), time.Since(electedAt))
		require.Less(t, len(caller.requests), requestCount*40)
	})
}

func TestColdCacheAsksNodesUntilOneKnowsTheShard(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		caller := &fakeCaller{handle: playScript(ok), directory: func(address string) *wire.Directory {
			if address == "n4" {
				return makeDirectory(makeRoute(2, 1, "", "", 1, 1))
			}
			return makeDirectory()
		}}
		router := New(Config{Caller: caller, Runtime: task.System{}, Seeds: []string{"n1"}})
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() { assert.Equal(t, ok, router.Do(t.Context(), newRequest(get, "k")).Code) })
		}
		callers.Wait()
		require.LessOrEqual(t, caller.directoryCount, 5)
	})
}

func TestAnotherClusterIsRefused(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, caller := newTestRouter(playScript(ok))
		other := makeDirectory(makeRoute(9, 9, "", "", 2, 9))
		other.ClusterId = "other"
		caller.directory = func(string) *wire.Directory { return other }
		require.ErrorContains(t, router.Refresh(t.Context()), `cluster ID is "other", expected "cluster"`)
		router.Learn(other)
		require.EqualValues(t, 2, router.cache.findRoute(testTenant, nil).Shard.ShardId)
	})
}

func TestControlOutcomeDependsOnWhetherItChangesState(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, caller := newTestRouter(playScript(errReset, unavailable))
		_, err := router.Control(t.Context(), &wire.ControlRequest{Operation: &wire.ControlRequest_CreateTenant{CreateTenant: &wire.CreateTenantRequest{}}})
		require.Equal(t, unknown, wire.CodeOf(err))
		sent := &wire.ControlRequest{}
		require.NoError(t, sent.UnmarshalVT(caller.requests[0].Value))
		require.Len(t, sent.RequestId, 16)
		require.Equal(t, caller.requests[0].Value, caller.requests[1].Value)

		router, _ = newTestRouter(playScript(errReset, unavailable))
		_, err = router.Control(t.Context(), &wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: &wire.GetStatusRequest{}}})
		require.Equal(t, unavailable, wire.CodeOf(err))
	})
}

func TestRefusalThatBindsNoEarlierAttemptLeavesTheOutcomeUnknown(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, _ := newTestRouter(playScript(errReset, wire.Code_CODE_TENANT_NOT_FOUND))
		require.Equal(t, unknown, router.DoOnAnyNode(t.Context(), &wire.Request{Operation: wire.Operation_OPERATION_TOKEN}).Code)

		router, _ = newTestRouter(playScript(errReset, wire.Code_CODE_CONDITION_FAILED))
		_, err := router.Control(t.Context(), &wire.ControlRequest{Operation: &wire.ControlRequest_Upgrade{Upgrade: &wire.UpgradeRequest{}}})
		require.Equal(t, unknown, wire.CodeOf(err))
	})
}

func TestDoOnNodeStaysOnItsNode(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, caller := newTestRouter(playScript(errRefused, &wire.Response{Code: redirect, Route: makeRoute(2, 1, "", "", 1, 2)}))
		require.Equal(t, unavailable, router.DoOnNode(t.Context(), 3, newRequest(wire.Operation_OPERATION_CHECKSUM, "")).Code)
		require.Equal(t, []string{"n3", "n3"}, caller.addresses)
	})
}

func TestFreshTimestampCoversShardsThatTheCacheLacks(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		routes := []*wire.Route{makeRoute(2, 2, "", "g", 1, 1), makeRoute(3, 2, "g", "p", 1, 1), makeRoute(4, 2, "p", "", 1, 1)}
		timestamps := []uint64{10, 30, 20}
		router, caller := newTestRouter(func(_ string, request *wire.Request) (*wire.Response, error) {
			index := slices.IndexFunc(routes, func(route *wire.Route) bool { return route.Shard.Span().Contains(testTenant, request.Key) })
			return &wire.Response{Timestamp: timestamps[index], Route: routes[index]}, nil
		})
		caller.directory = func(string) *wire.Directory { return makeDirectory(routes...) }
		for _, test := range []struct {
			start, end string
			expected   hlc.Timestamp
		}{{"", "", 30}, {"a", "g", 10}, {"a", "g\x00", 30}, {"p", "", 20}} {
			fresh, err := router.ReadFreshTimestamp(t.Context(), keyspace.UserSpan(testTenant, []byte(test.start), []byte(test.end)), 0)
			require.NoError(t, err)
			require.Equal(t, test.expected, fresh)
		}
		caller.handle = playScript(ok)
		_, err := router.ReadFreshTimestamp(t.Context(), keyspace.TenantSpan(testTenant), 0)
		require.ErrorContains(t, err, "no route")
	})
}

func TestChangeOfTheLoggingWithoutAResponseHasAnUnknownOutcome(t *testing.T) {
	for expected, diagnosis := range map[wire.Code]*wire.DiagnosisRequest{
		wire.Code_CODE_OUTCOME_UNKNOWN: {Operation: &wire.DiagnosisRequest_SetLogging{SetLogging: &wire.Logging{Level: "debug"}}},
		unavailable:                    {Operation: &wire.DiagnosisRequest_GetLogging{GetLogging: &wire.Logging{}}},
	} {
		runWithFakeTime(t, func(t *testing.T) {
			router, _ := newTestRouter(playScript(errReset))
			request := newRequest(wire.Operation_OPERATION_DIAGNOSE, "")
			request.Value = wire.Marshal(diagnosis)
			require.Equal(t, expected, router.DoOnNode(t.Context(), 3, request).Code)
			require.Equal(t, expected, router.DoOnAnyNode(t.Context(), request).Code)
		})
	}
}
