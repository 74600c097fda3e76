package server

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// withAttempt takes a request's fields. idempotencyKey is empty for a write, which carries its own.
func withAttempt(ctx context.Context, firstAttempt *uint64, idempotencyKey string) context.Context {
	return kvclient.WithAttempt(ctx, kvclient.Attempt{FirstAttempt: decodeOptionalTimestamp(firstAttempt), IdempotencyKey: idempotencyKey})
}
