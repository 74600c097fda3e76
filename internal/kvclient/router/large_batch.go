package router

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
)

// LargeValueBytes is the size above which a write waits for a node's memory before it is sent.
const LargeValueBytes = batchwire.MaxBatchBytes

// LargeBatch lets one node decide for all writes of a batch. Nodes that each admitted their own part would complete almost no batch under overload.
// Its first write waits for memory alone. The others follow once that is admitted, and precede the batches that have not started.
type LargeBatch struct {
	// Decided is set by Decide.
	Decided   task.Signal
	once      sync.Once
	isStarted atomic.Bool
}

type largeBatchKey struct{}

// WithLargeBatch makes the writes under the returned context part of batch.
func WithLargeBatch(ctx context.Context, batch *LargeBatch) context.Context {
	return context.WithValue(ctx, largeBatchKey{}, batch)
}

// GetLargeBatch returns the batch of ctx, or nil.
func GetLargeBatch(ctx context.Context) *LargeBatch {
	batch, _ := ctx.Value(largeBatchKey{}).(*LargeBatch)
	return batch
}

// Decide is called by the Caller once a write no longer waits for a node's memory, and by the batch when its first write has ended.
// Only the first call counts. b may be nil.
func (b *LargeBatch) Decide(isStarted bool) {
	if b != nil {
		b.once.Do(func() {
			b.isStarted.Store(isStarted)
			b.Decided.Set()
		})
	}
}

// IsStarted is false if b is nil.
func (b *LargeBatch) IsStarted() bool { return b != nil && b.isStarted.Load() }

// FindLeader returns the cached leader of key's shard, or 0.
func (r *Router) FindLeader(tenant keyspace.TenantID, key []byte) keyspace.NodeID {
	return keyspace.NodeID(r.cache.findRoute(tenant, key).GetLeaderNodeId())
}
