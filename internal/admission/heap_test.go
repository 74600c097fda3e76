package admission

import (
	"math"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestOnlyASeriesOfLargeValuesWaitsForAFullHeap(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	const burstDuration = time.Second * keyspace.MaxValueBytes / minAdmittedBytesPerSecond
	fullHeapLimiter = rate.NewLimiter(fullHeapLimiter.Limit(), fullHeapLimiter.Burst())
	heapGate.delayedAt.Store(nil)
	synctest.Test(t, func(t *testing.T) {
		measureVirtualDelay := func(await func(int64), valueCount int) time.Duration {
			start := time.Now()
			for range valueCount {
				await(keyspace.MaxValueBytes)
			}
			return time.Since(start)
		}
		require.Zero(t, measureVirtualDelay(AwaitHeap, 4))
		time.Sleep(burstDuration)
		debug.SetMemoryLimit(1)
		require.Zero(t, measureVirtualDelay(AwaitHeap, 1))
		require.Zero(t, measureVirtualDelay(AwaitHeapUnderPressure, 4))
		require.InDelta(t, 1, measureVirtualDelay(AwaitHeap, minAdmittedBytesPerSecond/keyspace.MaxValueBytes).Seconds(), burstDuration.Seconds())
		require.Positive(t, measureVirtualDelay(AwaitHeapUnderPressure, 2))
		time.Sleep(pressureDuration)
		require.Zero(t, measureVirtualDelay(AwaitHeapUnderPressure, 4))
	})
}
