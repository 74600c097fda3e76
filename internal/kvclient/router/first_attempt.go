package router

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

type firstAttemptKey struct{}

// fixedFirstAttempt is the value of firstAttemptKey.
type fixedFirstAttempt struct {
	issued hlc.Timestamp
	// isFromCaller is set by WithCallerFirstAttempt.
	isFromCaller bool
}

// WithFirstAttempt fixes first_attempt for the writes with a request ID under the returned context, unless issued is 0. The cluster
// has issued that timestamp, before any process sent them. Such a write takes effect once, however late it is repeated:
// once the watermark has passed issued, its result may be gone, and it fails with CODE_OUTCOME_UNKNOWN (T11).
func WithFirstAttempt(ctx context.Context, issued hlc.Timestamp) context.Context {
	return context.WithValue(ctx, firstAttemptKey{}, fixedFirstAttempt{issued: issued})
}

// WithCallerFirstAttempt is WithFirstAttempt for one attempt of a caller that knows its other attempts.
// A write that the watermark has passed therefore fails with CODE_STALE_ATTEMPT and a current timestamp.
func WithCallerFirstAttempt(ctx context.Context, issued hlc.Timestamp) context.Context {
	return context.WithValue(ctx, firstAttemptKey{}, fixedFirstAttempt{issued: issued, isFromCaller: true})
}

// fixFirstAttempt applies WithFirstAttempt and WithCallerFirstAttempt.
func (d *delivery) fixFirstAttempt(ctx context.Context) {
	if d.fixedFirstAttempt, _ = ctx.Value(firstAttemptKey{}).(fixedFirstAttempt); d.fixedFirstAttempt.issued != 0 {
		d.request.FirstAttempt, d.request.After = uint64(d.fixedFirstAttempt.issued), max(d.request.After, uint64(d.fixedFirstAttempt.issued))
	}
}
