package router

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

type firstAttemptKey struct{}

// WithFirstAttempt fixes first_attempt for the writes with a request ID under the returned context, unless issued is 0. The cluster
// has issued that timestamp, before any process sent them. Such a write takes effect once, however late it is repeated:
// once the watermark has passed issued, its result may be gone, and it fails with CODE_OUTCOME_UNKNOWN (T11).
func WithFirstAttempt(ctx context.Context, issued hlc.Timestamp) context.Context {
	return context.WithValue(ctx, firstAttemptKey{}, issued)
}

// fixFirstAttempt applies WithFirstAttempt.
func (d *delivery) fixFirstAttempt(ctx context.Context) {
	if issued, _ := ctx.Value(firstAttemptKey{}).(hlc.Timestamp); issued != 0 {
		d.request.FirstAttempt, d.request.After, d.isFirstAttemptFixed = uint64(issued), max(d.request.After, uint64(issued)), true
	}
}
