package router

import (
	"sync"
	"time"
)

// A backlog above maxStandingLength that has not halved within maxBurstDuration is standing.
const maxStandingLength, maxBurstDuration = 2048, 3 * time.Second

// backlog measures the waiters of all suppressions of a router, and limits them once they are no longer a burst.
//
// No single suppression can detect that if the caller's concurrency is limited. Its calls collect in the queues that still let them wait,
// so the others empty and start anew, while the caller's own queue grows. A wait also costs more CPU time than an immediate refusal.
type backlog struct {
	mutex sync.Mutex
	// length is the sum of the last reported lengths, of which queueCount are above 0.
	length, queueCount int
	// peakLength is the largest length since burstStartedAt.
	peakLength     int
	burstStartedAt time.Time
	// limitedUntil is maxTurnWait after the backlog was last standing, or a queue was at its limit.
	limitedUntil time.Time
}

// queueLimit is the maximum number of waiters of one suppression, before the time until.
type queueLimit struct {
	length int
	until  time.Time
}

func (l queueLimit) isReached(length int, now time.Time) bool {
	return length >= l.length && now.Before(l.until)
}

// updateQueue replaces the previousLength of one queue by length, and returns its limit, which is an equal share of maxStandingLength.
func (b *backlog) updateQueue(previousLength, length int, now time.Time) queueLimit {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.length <= max(maxStandingLength, b.peakLength/2) {
		b.peakLength, b.burstStartedAt = 0, now
	}
	b.length, b.queueCount = b.length+length-previousLength, b.queueCount+min(length, 1)-min(previousLength, 1)
	b.peakLength = max(b.peakLength, b.length)
	limit := queueLimit{length: max(maxStandingLength/max(b.queueCount, 1), 1), until: b.limitedUntil}
	if now.Sub(b.burstStartedAt) > maxBurstDuration || limit.isReached(length, now) {
		b.limitedUntil = now.Add(maxTurnWait)
	}
	return limit
}
