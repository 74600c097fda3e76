package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// resultLifetime is how long a repeat of a request gets the first result. It is far longer than a client retries.
const resultLifetime = 10 * time.Minute

// Origin describes the client request behind a change or a read.
type Origin struct {
	// Request is the same in every attempt.
	Request keyspace.RequestID
	// After is the session timestamp. The change commits above it.
	After hlc.Timestamp
	// IsTenantToken limits the request to the tenant ID that it names.
	IsTenantToken bool
}

// ExpireResults deletes the results of requests that are resultLifetime older than the safe point,
// which no clock step can advance early.
func (c *Catalog) ExpireResults(ctx context.Context) error {
	safePoint, _, err := c.ReadSafePoint(ctx, 0)
	if err != nil {
		return err
	}
	items, err := c.scanPrefix(ctx, resultPrefix, 0)
	if err != nil {
		return err
	}
	oldestKept := hlc.Timestamp(safePoint.Timestamp).Add(-resultLifetime)
	items = slices.DeleteFunc(items, func(item *wire.Item) bool { return hlc.Timestamp(item.Timestamp) >= oldestKept })
	for chunk := range slices.Chunk(items, maxBatchUpdates) {
		_, err := c.submit(ctx, 0, func(t *transaction) error {
			for _, item := range chunk {
				t.delete(string(item.Key))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
