package router

import (
	"context"
	"time"
)

// retryCheckDelay keeps a redirect from invoking a retry check.
const retryCheckDelay = 200 * time.Millisecond

type retryCheckKey struct{}

// WithRetryCheck makes a slow request under the returned context call isObsolete between its attempts, and fail as at
// its deadline if that is true. A write with an unresolved attempt continues, since only its shard can tell its outcome.
func WithRetryCheck(ctx context.Context, isObsolete func(elapsed time.Duration) bool) context.Context {
	return context.WithValue(ctx, retryCheckKey{}, isObsolete)
}

func (d *delivery) isObsolete(ctx context.Context) bool {
	if d.now.Sub(d.startedAt) < retryCheckDelay || (d.isUnresolved && d.class != classReadOnly) {
		return false
	}
	isObsolete, _ := ctx.Value(retryCheckKey{}).(func(time.Duration) bool)
	return isObsolete != nil && isObsolete(d.now.Sub(d.startedAt))
}
