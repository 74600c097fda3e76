package kvclient

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestMultiGetAboveTheRateLimitContinuesWhileItProgresses(t *testing.T) {
	keys := make([][]byte, 300)
	for index := range keys {
		keys[index] = fmt.Append(nil, index)
	}
	for _, test := range []struct {
		limiter     *rate.Limiter
		expected    wire.Code
		maxDuration time.Duration
	}{
		{rate.NewLimiter(100, 100), wire.Code_CODE_OK, 4 * time.Second},
		{rate.NewLimiter(0, 100), wire.Code_CODE_OVERLOADED, 3 * time.Second},
		{rate.NewLimiter(0, 0), wire.Code_CODE_OVERLOADED, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, tenant := newTenant(t)
			putValue(t, tenant, "299", "last")
			cluster.intercept = func(request *wire.Request) *wire.Response {
				if request.Operation == wire.Operation_OPERATION_GET && !test.limiter.Allow() {
					return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "the tenant is over its rate limit", IsOverLimit: true}
				}
				return nil
			}
			startedAt := time.Now()
			results, err := tenant.MultiGet(t.Context(), keys, ReadOptions{})
			requireCode(t, test.expected, err)
			require.LessOrEqual(t, time.Since(startedAt), test.maxDuration)
			if err == nil {
				require.Equal(t, "last", string(results[299].Value))
			}
		})
	}
}

func TestMultiGetRepeatsKeyChecksThatTheRateLimitRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, limiter := newFakeCluster(), rate.NewLimiter(1, 2)
		info := createTenant(t, cluster.newSession(), "acme")
		cluster.splitShard(info.ID, "b")
		cluster.intercept = func(request *wire.Request) *wire.Response {
			if request.IsRateLimited() && !limiter.Allow() {
				return &wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: "the tenant is over its rate limit", IsOverLimit: true}
			}
			return nil
		}
		startedAt := time.Now()
		_, err := cluster.newSession().PinTenant(info).MultiGet(t.Context(), [][]byte{[]byte("a"), []byte("b")}, ReadOptions{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startedAt), 2*time.Second, "two gets use the burst, and two checks follow")
	})
}
