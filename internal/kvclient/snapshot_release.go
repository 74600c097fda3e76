package kvclient

// A snapshot whose creation has an unknown outcome may exist, although no caller has its ID. It would stop cleanup
// for its whole TTL. A background task therefore repeats the creation, which returns the first result, and deletes that.

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	firstReleaseDelay = time.Second
	// releaseTimeout is below the time for which the catalog keeps the result of a request.
	releaseTimeout = 5 * time.Minute
	// maxReleaseCount bounds the background tasks. Further snapshots expire by their TTL.
	maxReleaseCount = 1024
)

// startRelease deletes the snapshot that creation may have made. It keeps creation, which has a request_id.
func (db *DB) startRelease(creation *wire.ControlRequest, ttl time.Duration) {
	if db.releaseCount.Add(1) > maxReleaseCount {
		db.releaseCount.Add(-1)
		return
	}
	db.runtime.Go(func() {
		defer db.releaseCount.Add(-1)
		ctx, cancel := db.runtime.WithTimeout(context.Background(), min(ttl, releaseTimeout))
		defer cancel()
		for delay := firstReleaseDelay; !db.router.IsClosed() && db.runtime.Sleep(ctx, delay) == nil; delay += delay / 2 {
			switch wire.CodeOf(db.releaseSnapshot(ctx, creation)) {
			case wire.Code_CODE_OK, wire.Code_CODE_SNAPSHOT_NOT_FOUND, wire.Code_CODE_TENANT_NOT_FOUND, wire.Code_CODE_BELOW_WATERMARK:
				return
			}
		}
	})
}

func (db *DB) releaseSnapshot(ctx context.Context, creation *wire.ControlRequest) error {
	ctx, cancel := db.runtime.WithTimeout(ctx, wire.DefaultTimeout)
	defer cancel()
	response, err := db.router.Control(ctx, creation)
	if err != nil {
		return err
	}
	return db.NewSession(0).deleteSnapshot(ctx, keyspace.TenantID(response.Snapshot.GetTenantId()), response.Snapshot.GetId())
}
