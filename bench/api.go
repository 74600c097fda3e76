package main

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

const snapshotTTL = time.Hour

// api is one public interface. A call that the interface lacks returns errors.ErrUnsupported.
// A timestamp argument of 0 means none.
type api interface {
	createTenant(ctx context.Context, name string) (client.TenantID, error)
	deleteTenant(ctx context.Context, name string, id client.TenantID) error
	countTenants(ctx context.Context) (int, error)
	put(ctx context.Context, tenant, key string, value []byte, ifMatch client.Timestamp) (client.Timestamp, error)
	delete(ctx context.Context, tenant, key string) (client.Timestamp, error)
	get(ctx context.Context, tenant, key string, at client.Timestamp) ([]byte, error)
	// writeBatch and multiGet return an item for each key. A write that failed has timestamp 0.
	writeBatch(ctx context.Context, tenant string, items []apijson.Item) ([]apijson.Item, error)
	multiGet(ctx context.Context, tenant string, keys [][]byte) ([]apijson.Item, error)
	// scan returns the first page, and readHistory a page with the newest version.
	scan(ctx context.Context, tenant, start string, limit int) ([]apijson.Item, error)
	readHistory(ctx context.Context, tenant, key string) ([]apijson.Item, error)
	createSnapshot(ctx context.Context, tenant string) (apijson.Snapshot, error)
	deleteSnapshot(ctx context.Context, tenant string, id uint64) error
	getWatermark(ctx context.Context, tenant string) (apijson.Watermark, error)
	listReplicas(ctx context.Context, tenant, key string) ([]string, error)
	countNodes(ctx context.Context) (int, error)
}

func convertAll[From, To any](sources []From, convert func(From) To) []To {
	converted := make([]To, len(sources))
	for index, source := range sources {
		converted[index] = convert(source)
	}
	return converted
}
