package kvclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// renewalsPerHold is how often a watch replaces its snapshot within the duration of its hold.
const renewalsPerHold = 4

// watchHold keeps an ordinary snapshot behind a watch, and leaves it to expire when the watch ends.
// A connection's buffers hide a consumer's stall, so the snapshot passes a cursor only a whole duration after its delivery.
type watchHold struct {
	session  *Session
	tenant   keyspace.TenantID
	duration time.Duration
	tasks    *task.Group

	mutex      sync.Mutex
	snapshotID uint64
	// pending has the timestamps for the next renewals, of which the first is due at renewAt.
	pending    []hlc.Timestamp
	renewAt    time.Time
	isRenewing bool
	err        error
}

// start replaces the snapshot that the cursor names, if any, by one at timestamp.
func (h *watchHold) start(ctx context.Context, timestamp hlc.Timestamp) (err error) {
	h.pending, h.renewAt = slices.Repeat([]hlc.Timestamp{timestamp}, renewalsPerHold), h.session.db.runtime.Now().Add(h.duration/renewalsPerHold)
	h.snapshotID, err = h.replaceSnapshot(ctx, h.snapshotID, timestamp)
	return err
}

func (h *watchHold) replaceSnapshot(ctx context.Context, previousID uint64, timestamp hlc.Timestamp) (id uint64, err error) {
	snapshot, err := h.session.createSnapshot(ctx, h.tenant, h.duration+h.duration/renewalsPerHold, Explicit(timestamp), false)
	if err != nil {
		return previousID, err
	}
	if previousID != 0 {
		_ = h.session.deleteSnapshot(ctx, h.tenant, previousID) // Otherwise it expires.
	}
	return snapshot.ID, nil
}

// advance takes the timestamp of a new cursor, and starts a renewal if one is due. An error is that of an earlier renewal, and is permanent.
func (h *watchHold) advance(ctx context.Context, timestamp hlc.Timestamp, now time.Time) (snapshotID uint64, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isRenewing && !now.Before(h.renewAt) {
		h.isRenewing = true
		previousID, held := h.snapshotID, h.pending[0]
		h.tasks.Go(func() { h.renew(ctx, previousID, held, timestamp, now) })
	}
	return h.snapshotID, h.err
}

func (h *watchHold) renew(ctx context.Context, previousID uint64, held, next hlc.Timestamp, startedAt time.Time) {
	ctx, cancel := h.session.db.runtime.WithTimeout(ctx, wire.DefaultTimeout)
	defer cancel()
	id, err := h.replaceSnapshot(ctx, previousID, held)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.snapshotID, h.isRenewing = id, false
	switch code := wire.CodeOf(err); {
	case err == nil:
		h.pending, h.renewAt = append(h.pending[1:], next), startedAt.Add(h.duration/renewalsPerHold)
	case code == wire.Code_CODE_BELOW_WATERMARK: // The snapshot has expired during a stall, which the watch may have survived.
		h.pending = append(h.pending[1:], next)
	case !isTransient(code) && code != wire.Code_CODE_TENANT_NOT_FOUND:
		h.err = err
	}
}
