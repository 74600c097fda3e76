package store

import (
	"sync"
	"time"
)

const (
	// A part of a snapshot holds at least one whole value, and shares its link with other transfers, so no fixed timeout suits every link.
	maxTransferTimeout = 4 * time.Minute
	// maxExpiredTransfers bounds the expired transfers whose late part can extend the timeout.
	maxExpiredTransfers = 4 * maxSnapshotReceives
)

// transferTimeout is twice the duration of the slowest part, so it doubles after a part has exceeded it. It
// starts again once no part has been recorded for twice its duration. It is safe for concurrent use.
type transferTimeout struct {
	mutex               sync.Mutex
	extended, expiresAt time.Duration
}

// recordPart takes the duration of a part that has arrived or timed out.
func (t *transferTimeout) recordPart(duration, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now >= t.expiresAt {
		t.extended = 0
	}
	t.extended = max(t.extended, min(2*duration, maxTransferTimeout))
	t.expiresAt = now + 2*t.extended
}

func (t *transferTimeout) getDuration(minimum, now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now >= t.expiresAt {
		return minimum
	}
	return max(t.extended, minimum)
}

// computeWindowTimeout returns the time that a transfer may need for any progress while partCount parts are in flight.
// They share their link equally, so the oldest one arrives only with the others.
func computeWindowTimeout(partCount uint64) time.Duration {
	return time.Duration(min(partCount, maxWindowBytes/minWindowBytes)) * transferIdleTimeout
}

// expiredTransfer is a transfer that was aborted while it waited for a part.
type expiredTransfer struct {
	id     uint64
	usedAt time.Duration
}

// abortIdle abandons the transfers whose sender has gone silent.
func (r *snapshotReceiver) abortIdle(now time.Duration) {
	timeout := r.partTimeout.getDuration(transferIdleTimeout, now)
	r.abort(func(t *transfer) bool { // It runs under r.mutex.
		isExpired := now-t.usedAt > max(timeout, computeWindowTimeout(t.maxPartsInFlight))
		if isExpired {
			r.expired = append(r.expired[max(len(r.expired)+1-maxExpiredTransfers, 0):], expiredTransfer{t.id, t.usedAt})
		}
		return isExpired
	})
}

// recordLatePart extends the timeout if transfer id has expired, because its sender was slow and not silent.
func (r *snapshotReceiver) recordLatePart(id uint64, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, expired := range r.expired {
		if expired.id == id {
			r.partTimeout.recordPart(now-expired.usedAt, now)
		}
	}
}
