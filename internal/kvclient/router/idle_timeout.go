package router

import (
	"context"
	"time"
)

type idleTimeoutKey struct{}

// IdleTimeout ends a request Duration after its start or after the caller's last progress, whichever is later.
type IdleTimeout struct {
	Duration        time.Duration
	GetProgressTime func() time.Time
}

// WithIdleTimeout replaces wire.DefaultTimeout for each request under the returned context, unless that has a deadline.
// Unlike a repeat by the caller, a write that continues keeps its request ID, and so takes effect once.
func WithIdleTimeout(ctx context.Context, timeout IdleTimeout) context.Context {
	return context.WithValue(ctx, idleTimeoutKey{}, &timeout)
}

// GetIdleTimeout returns nil without WithIdleTimeout.
func GetIdleTimeout(ctx context.Context) *IdleTimeout {
	timeout, _ := ctx.Value(idleTimeoutKey{}).(*IdleTimeout)
	return timeout
}

// HasRecentProgress reports whether the caller's last progress is less than Duration before now. It is false for nil.
func (t *IdleTimeout) HasRecentProgress(now time.Time) bool {
	return t != nil && now.Sub(t.GetProgressTime()) < t.Duration
}

// extendDeadline applies WithIdleTimeout.
func (d *delivery) extendDeadline() {
	if d.idleTimeout == nil {
		return
	}
	if deadline := computeDeadline(d.idleTimeout.GetProgressTime(), d.idleTimeout.Duration); deadline.After(d.deadline) {
		d.deadline = deadline
	}
}
