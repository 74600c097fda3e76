package kvclient

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// renewalsPerHold is how often a watch replaces its snapshot within the duration of its hold.
	renewalsPerHold = 4
	// maxRenewalTimeout lets a renewal wait behind the watch's pages on a slow link.
	maxRenewalTimeout = 2 * time.Minute
)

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
	// keepsFirst is set until the first renewal if the first snapshot holds cursors of an earlier stream. It is then left to expire.
	keepsFirst bool
	err        error
}

// start holds timestamp, and continues the snapshot that the cursor names. A stream may have been reopened from a later cursor than its consumer has saved.
func (h *watchHold) start(ctx context.Context, timestamp hlc.Timestamp) error {
	snapshots, err := h.session.fetchSnapshots(ctx, h.tenant) // It also raises the session's timestamp to the present.
	if err != nil {
		return err
	}
	previous := h.findSnapshot(snapshots, func(s Snapshot, _ bool) bool { return s.ID == h.snapshotID })
	interval, now := h.duration/renewalsPerHold, h.session.Timestamp()
	lowest, firstInterval := timestamp, interval
	if previous.ID != 0 {
		lowest = min(previous.Timestamp, timestamp)
	}
	// The cursor has no times of delivery. A consumer that keeps up got each cursor at about its timestamp.
	computeHeld := func(delay time.Duration) hlc.Timestamp { return min(max(lowest, now.Add(delay-h.duration)), timestamp) }
	// One that lags may need the previous snapshot until it expires. Before its renewal is due, an equal one replaces it, so that few are left.
	// A snapshot that lasts much longer is that of a longer hold.
	computeUntilRenewal := func(s Snapshot) time.Duration { return s.ExpiresAt.Sub(now) - h.duration }
	isReplaceable := func(s Snapshot) bool { return computeUntilRenewal(s) > 0 && computeUntilRenewal(s) < 2*interval }
	held, replaced := computeHeld(0), previous
	if !isReplaceable(previous) { // An earlier start from the same cursor may have left a snapshot.
		replaced = h.findSnapshot(snapshots, func(s Snapshot, isWatchHold bool) bool {
			return isWatchHold && lowest <= s.Timestamp && s.Timestamp <= held && isReplaceable(s)
		})
	}
	if replaced.ID != 0 {
		held, firstInterval = min(replaced.Timestamp, timestamp), computeUntilRenewal(replaced)
	}
	h.renewAt = h.session.db.runtime.Now().Add(firstInterval)
	for index := range renewalsPerHold {
		h.pending = append(h.pending, computeHeld(firstInterval+time.Duration(index)*interval))
	}
	h.keepsFirst = held < timestamp
	h.snapshotID, err = h.replaceSnapshot(ctx, replaced.ID, held, h.duration+firstInterval)
	if wire.CodeOf(err) == wire.Code_CODE_BELOW_WATERMARK && held < timestamp { // The previous snapshot has just ended.
		h.snapshotID, err = h.replaceSnapshot(ctx, 0, timestamp, h.duration+firstInterval)
	}
	if wire.CodeOf(err) == wire.Code_CODE_TENANT_NOT_FOUND { // Only the event of its deletion remains.
		return nil
	}
	return err
}

// findSnapshot returns the zero value if none of the tenant's snapshots matches.
func (h *watchHold) findSnapshot(snapshots []*wire.Snapshot, matches func(snapshot Snapshot, isWatchHold bool) bool) Snapshot {
	for _, encoded := range snapshots {
		if snapshot := decodeSnapshot(encoded); snapshot.TenantID == h.tenant && matches(snapshot, encoded.IsWatchHold) {
			return snapshot
		}
	}
	return Snapshot{}
}

func (h *watchHold) replaceSnapshot(ctx context.Context, previousID uint64, timestamp hlc.Timestamp, ttl time.Duration) (id uint64, err error) {
	snapshot, err := h.session.createSnapshot(ctx, h.tenant, ttl, Explicit(timestamp), snapshotOptions{isWatchHold: true})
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
		if h.keepsFirst {
			previousID = 0
		}
		h.tasks.Go(func() { h.renew(ctx, previousID, held, timestamp, now) })
	}
	return h.snapshotID, h.err
}

func (h *watchHold) renew(ctx context.Context, previousID uint64, held, next hlc.Timestamp, startedAt time.Time) {
	ctx, cancel := h.session.db.runtime.WithTimeout(ctx, min(max(h.duration/renewalsPerHold, wire.DefaultTimeout), maxRenewalTimeout))
	defer cancel()
	id, err := h.replaceSnapshot(ctx, previousID, held, h.duration+h.duration/renewalsPerHold)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRenewing = false
	switch code := wire.CodeOf(err); {
	case err == nil:
		h.snapshotID, h.keepsFirst = id, false
		h.pending, h.renewAt = append(h.pending[1:], next), startedAt.Add(h.duration/renewalsPerHold)
	case code == wire.Code_CODE_BELOW_WATERMARK: // The snapshot has expired during a stall, which the watch may have survived.
		h.pending = append(h.pending[1:], next)
	case !isTransient(code) && code != wire.Code_CODE_TENANT_NOT_FOUND:
		h.err = err
	}
}
