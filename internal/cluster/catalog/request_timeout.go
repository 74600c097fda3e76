package catalog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// RequestTimeout is the timeout of the requests to the catalog's shard that have no deadline. It starts
// at wire.DefaultTimeout and doubles each time that it expires, or a slower shard would never commit.
type RequestTimeout struct {
	// nanoseconds is 0 until the first expiry, and at most wire.MaxAttemptTimeout.
	nanoseconds atomic.Int64
}

func (c *Catalog) sendRequest(ctx context.Context, request *wire.Request) *wire.Response {
	runtime, state := c.config.Runtime, c.config.RequestTimeout
	if _, hasDeadline := ctx.Deadline(); hasDeadline || state == nil {
		return c.config.Router.Do(ctx, request)
	}
	timeout, startedAt := max(time.Duration(state.nanoseconds.Load()), wire.DefaultTimeout), runtime.Now()
	ctx, cancel := runtime.WithTimeout(ctx, timeout)
	defer cancel()
	response := c.config.Router.Do(ctx, request)
	// The router returns shortly before the deadline.
	if response.Code != wire.Code_CODE_OK && runtime.Now().Sub(startedAt) > timeout/2 {
		state.nanoseconds.Store(int64(min(2*timeout, wire.MaxAttemptTimeout)))
	}
	return response
}
