// Package bulk moves whole tenants through the Go client in constant memory. It implements export and
// import, and the snapshot holds, paged reads and ordered writes that package backup shares with them.
package bulk

import (
	"context"
	"errors"
	"time"

	"github.com/driftproof/driftproof/client"
)

const (
	minOverloadDelay = 10 * time.Millisecond
	maxOverloadDelay = time.Second
)

// Job is what all steps of one command share. It is safe for concurrent use.
type Job struct {
	Cluster *client.Client
	// Timeout bounds each request, retries included.
	Timeout  time.Duration
	Progress *Progress
}

// Call runs one request within the job's timeout. It repeats a request that an overloaded node did not apply.
func (j Job) Call(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, j.Timeout)
	defer cancel()
	for delay := minOverloadDelay; ; delay = min(2*delay, maxOverloadDelay) {
		err := request(ctx)
		if !errors.Is(err, client.ErrOverloaded) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(delay):
		}
	}
}

// Fetch is Job.Call for a request with a result.
func Fetch[T any](ctx context.Context, job Job, request func(context.Context) (T, error)) (result T, err error) {
	err = job.Call(ctx, func(ctx context.Context) (err error) {
		result, err = request(ctx)
		return err
	})
	return result, err
}
