package core

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
)

func TestBlockedEngineMetricsReturnTheLastSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sampler engineSampler
		var readCount atomic.Int64
		tasks, unblocked := newSupervisor(t.Context(), task.System{}), make(chan struct{})
		readSampleNumber := func() int64 {
			return sampler.readMetrics(task.System{}, tasks, func() *pebble.Metrics {
				metrics := &pebble.Metrics{}
				if metrics.Flush.Count = readCount.Add(1); metrics.Flush.Count == 2 {
					<-unblocked
				}
				return metrics
			}).Flush.Count
		}
		for range 4 {
			require.EqualValues(t, 1, readSampleNumber())
		}
		require.EqualValues(t, 2, readCount.Load())
		close(unblocked)
		synctest.Wait()
		require.EqualValues(t, 3, readSampleNumber())
	})
}
