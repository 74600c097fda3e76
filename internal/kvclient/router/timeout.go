package router

import (
	"context"
	"errors"
	"fmt"
	"time"
)

type timeoutKey struct{}

// namedTimeout is the duration that led to deadline.
type namedTimeout struct {
	duration time.Duration
	deadline time.Time
}

// WithTimeoutName lets the error of a request that reaches ctx's deadline name timeout, from which that deadline was computed.
func WithTimeoutName(ctx context.Context, timeout time.Duration) context.Context {
	deadline, _ := ctx.Deadline()
	return context.WithValue(ctx, timeoutKey{}, namedTimeout{timeout, deadline})
}

// describeEnding states no duration that it does not know: earlier requests of the caller's operation may have shared the deadline.
func (d *delivery) describeEnding(ctx context.Context) string {
	named, _ := ctx.Value(timeoutKey{}).(namedTimeout)
	switch deadline, hasDeadline := ctx.Deadline(); {
	case errors.Is(ctx.Err(), context.Canceled) || errors.Is(d.callError, ErrClosed):
		return "was canceled"
	case !hasDeadline:
		return fmt.Sprintf("timed out after %v", d.now.Sub(d.startedAt).Round(time.Millisecond))
	case deadline.Equal(named.deadline):
		return fmt.Sprintf("timed out after %v", named.duration.Round(time.Millisecond))
	default:
		return "timed out"
	}
}
