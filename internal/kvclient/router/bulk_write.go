package router

import (
	"cmp"
	"context"

	"github.com/driftproof/driftproof/internal/wire"
)

// DoBulkWrite is Do for OPERATION_BULK_WRITE, and may change request's key and steps. With CODE_OK, no attempt has
// applied a step beyond the response's item_count, unless the request has its own ID. So the caller may send those anew.
func (r *Router) DoBulkWrite(ctx context.Context, request *wire.Request) *wire.Response {
	request.ChecksFenceFirst = true
	delivery := r.startLeaderDelivery(ctx, request, classDeduplicated)
	defer delivery.close()
	var itemCount, unmatchedCount, skippedAt uint64
	var skippedIndexes []uint32
	for {
		response := delivery.run(ctx)
		delivery.restartSearch()
		if response.Code != wire.Code_CODE_OK {
			return response
		}
		request.Steps = request.Steps[response.ItemCount:]
		for _, index := range response.SkippedIndexes {
			skippedIndexes = append(skippedIndexes, uint32(itemCount)+index)
		}
		skippedAt = cmp.Or(skippedAt, response.SkippedAt)
		itemCount, unmatchedCount = itemCount+response.ItemCount, unmatchedCount+response.UnmatchedCount
		// An unresolved attempt may have preceded a split, and so have applied the steps of the next shard too.
		// safeguard: bulk-write-remainder
		if len(request.Steps) == 0 || !delivery.isUnresolved {
			response.ItemCount, response.UnmatchedCount, response.SkippedIndexes, response.SkippedAt = itemCount, unmatchedCount, skippedIndexes, skippedAt
			return response
		}
		request.Key, request.After = request.Steps[0].Key, max(request.After, response.Timestamp)
	}
}
