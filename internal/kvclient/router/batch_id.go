package router

import (
	"context"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/wire"
)

// minLargeValueBytes is below the value of every write that waits for a node's memory.
const minLargeValueBytes = 128 << 10

type batchIDKey struct{}

var lastBatchID atomic.Uint64

// WithNewBatchID marks the requests under the returned context as the writes of one batch, which a node admits together.
func WithNewBatchID(ctx context.Context) context.Context {
	return context.WithValue(ctx, batchIDKey{}, lastBatchID.Add(1))
}

// GetBatchID returns 0 for a small request, and without WithNewBatchID.
func GetBatchID(ctx context.Context, request *wire.Request) uint64 {
	if len(request.Value) < minLargeValueBytes {
		return 0
	}
	id, _ := ctx.Value(batchIDKey{}).(uint64)
	return id
}
