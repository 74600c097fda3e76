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

const (
	// shardOutageDelay exceeds the time of a failover, and shardOutageResetTimeout that between two rounds of attempts.
	shardOutageDelay, shardOutageResetTimeout = 2 * time.Second, time.Second
)

type shortageCheckKey struct{}

// WithShortageCheck makes a request under the returned context fail early while isMemoryNeeded, if its shard is unavailable.
// Its retries would otherwise keep that memory from the requests to other shards. A write with an unresolved attempt continues.
func WithShortageCheck(ctx context.Context, isMemoryNeeded func() bool) context.Context {
	return context.WithValue(ctx, shortageCheckKey{}, isMemoryNeeded)
}

// getShortageCheck returns the function of WithShortageCheck, or nil.
func getShortageCheck(ctx context.Context) func() bool {
	isMemoryNeeded, _ := ctx.Value(shortageCheckKey{}).(func() bool)
	return isMemoryNeeded
}

// yieldsMemory follows a round of attempts in which no replica has served the request.
func (d *delivery) yieldsMemory(ctx context.Context) bool {
	isMemoryNeeded := getShortageCheck(ctx)
	return isMemoryNeeded != nil && d.router.shardOutages.recordFailure(d.request.ShardId, d.now, shardOutageResetTimeout) >= shardOutageDelay &&
		!d.isUnresolved && isMemoryNeeded()
}
