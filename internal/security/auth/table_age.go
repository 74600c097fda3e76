package auth

// A group of nodes that is cut off cannot tell that from an outage of the catalog, so each node limits the age of its table.

import (
	"sync/atomic"
	"time"
)

// DefaultMaxTableAge is the default of Config.MaxTableAge.
const DefaultMaxTableAge = 10 * time.Minute

// tableAge tracks the last time at which a table had every committed entry. It is safe for concurrent use.
type tableAge struct {
	// completeAt is nil until the catalog, or a peer that knows such a time, has answered. It never decreases.
	completeAt atomic.Pointer[time.Time]
	// startedAt stands in for an unknown completeAt. It is not passed on, so that a restart renews no other node's table.
	startedAt time.Time
}

func (a *tableAge) recordCompleteAt(completeAt time.Time) {
	for known := a.completeAt.Load(); known == nil || known.Before(completeAt); known = a.completeAt.Load() {
		a.completeAt.CompareAndSwap(known, &completeAt)
	}
}

// getAge counts from startedAt if completeAt is unknown.
func (a *tableAge) getAge() time.Duration {
	if completeAt := a.completeAt.Load(); completeAt != nil {
		return time.Since(*completeAt)
	}
	return time.Since(a.startedAt)
}

// encodeAge returns wire.TokenSyncResponse.AgeNs.
func (a *tableAge) encodeAge() *int64 {
	if a.completeAt.Load() == nil {
		return nil
	}
	return new(int64(a.getAge()))
}
