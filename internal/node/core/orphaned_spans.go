package core

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// orphanCheckInterval separates the checks of a node that has orphaned spans, and bounds the reads of each.
	orphanCheckInterval    = time.Second
	orphanCheckConcurrency = 16
)

// deleteServedOrphanedSpans deletes the keys that this node keeps without a replica, once a shard elsewhere serves them (S9).
func (c *incarnation) deleteServedOrphanedSpans(ctx context.Context) error {
	runtime := c.node.config.Runtime
	for runtime.WaitForTick(ctx, orphanCheckInterval) == nil {
		spans := c.store.ListOrphanedSpans()
		if len(spans) == 0 {
			continue
		}
		served := make([][]*wire.Descriptor, len(spans))
		task.RunParallel(runtime, len(spans), orphanCheckConcurrency, func(index int) {
			ctx, cancel := runtime.WithTimeout(ctx, orphanCheckInterval)
			defer cancel()
			// The keys of a shard that fails stay until a later check.
			_ = c.node.router.VisitShards(ctx, spans[index], &wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP}, func(response *wire.Response) {
				served[index] = append(served[index], response.Route.Shard)
			})
		})
		c.store.DeleteOrphanedSpans(slices.Concat(served...))
	}
	return nil
}
