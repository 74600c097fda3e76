package restore

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, 2 * time.Second
	// maxCountedAttemptDuration keeps the work of a long task, between two isolated errors, from counting as an outage.
	maxCountedAttemptDuration = time.Minute
	// The timeout of a request to the store doubles only in the planning. A task keeps minReadTimeout, because another node can run it.
	minReadTimeout, maxReadTimeout = 30 * time.Second, 2 * time.Minute
)

// retryTransient repeats step after transient errors, for timeout from the first. step receives the error of the previous attempt.
func retryTransient(ctx context.Context, runtime task.Runtime, timeout time.Duration, step func(previous error) error) error {
	err := step(nil)
	// A shard also refuses writes as full while it replaces a full replica.
	for backoff := task.NewBackoff(minRetryDelay, maxRetryDelay); timeout > 0 && (wire.IsTransient(err) || wire.CodeOf(err) == wire.Code_CODE_DISK_FULL); backoff.Double() {
		failedAt := runtime.Now()
		if runtime.Sleep(ctx, backoff.Get()) != nil {
			break
		}
		err = step(err)
		timeout -= min(runtime.Now().Sub(failedAt), maxCountedAttemptDuration)
	}
	return err
}

// retry is retryTransient for RetryTimeout, and shows the last error as the progress's warning.
func (r *Run) retry(ctx context.Context, step func(attempt int) error) error {
	attempt := -1
	err := retryTransient(ctx, r.config.Runtime, r.config.RetryTimeout, func(previous error) error {
		if attempt++; previous != nil {
			r.updateProgress(func(progress *wire.RestoreProgress) { progress.Warning = formatError(previous) })
		}
		return step(attempt)
	})
	if err == nil && attempt > 0 {
		r.updateProgress(func(progress *wire.RestoreProgress) { progress.Warning = "" })
	}
	return err
}

// addReadTimeout returns a function that makes the next attempt of read. Their timeouts double from minReadTimeout to maxTimeout.
func addReadTimeout(ctx context.Context, runtime task.Runtime, maxTimeout time.Duration, read func(context.Context) error) func() error {
	timeout := task.NewBackoff(minReadTimeout, maxTimeout)
	return func() error {
		ctx, cancel := runtime.WithTimeout(ctx, timeout.Get())
		defer cancel()
		timeout.Double()
		return read(ctx)
	}
}
