package restore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
)

func TestRetryOutlastsIsolatedErrorsOfALongTaskButNotAPermanentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := NewRun(Config{Target: loading.Target{Runtime: task.System{}}, RetryTimeout: jobRetryTimeout}, nil)
		runTask := func(duration time.Duration, failureCount int) error {
			return run.retry(context.Background(), func(attempt int) error {
				if time.Sleep(duration); attempt < failureCount {
					return errors.New("injected failure")
				}
				return nil
			})
		}
		require.NoError(t, runTask(2*jobRetryTimeout, 3))
		require.Empty(t, run.GetProgress().Warning)
		require.Error(t, runTask(2*jobRetryTimeout, 10))
		startedAt := time.Now()
		require.Error(t, runTask(0, 1000))
		require.InDelta(t, jobRetryTimeout, time.Since(startedAt), float64(maxRetryDelay))
	})
}
