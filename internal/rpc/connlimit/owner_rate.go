package connlimit

// A handshake's token is unknown until its CPU time is spent. An owner above its rate therefore has the first request of each
// connection delayed, which slows its clients and no others. Its turns are refunded even if that does not suffice,
// because peers and other owners wait in the same queue.

import (
	"maps"
	"sync"
	"time"
)

const (
	// ownerRateFactor is each owner's rate of handshakes, as a multiple of the anonymous rate.
	ownerRateFactor = 2
	// ownerBurst is for how long that rate can be saved. It covers a fleet of clients that connect at once.
	ownerBurst = 10 * time.Second
	// maxOwnerDelay is below the time after which a Go client dials again.
	maxOwnerDelay = 500 * time.Millisecond
)

// ownerRates is safe for concurrent use. Its zero value is valid.
type ownerRates struct {
	mutex sync.Mutex
	// dueAt is when each owner's rate covers its handshakes. A time in the past is equivalent to no entry.
	dueAt   map[any]time.Time
	sweptAt time.Time
}

// chargeHandshake returns the delay that keeps owner to one handshake in each interval, or maxOwnerDelay if that is less.
func (r *ownerRates) chargeHandshake(owner any, interval time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.dueAt == nil {
		r.dueAt = map[any]time.Time{}
	}
	if now.Sub(r.sweptAt) > ownerBurst {
		maps.DeleteFunc(r.dueAt, func(_ any, dueAt time.Time) bool { return dueAt.Before(now) })
		r.sweptAt = now
	}
	backlog := max(r.dueAt[owner].Sub(now), 0)
	if backlog > ownerBurst+maxOwnerDelay {
		return maxOwnerDelay
	}
	r.dueAt[owner] = now.Add(backlog + interval)
	return max(backlog-ownerBurst, 0)
}

// attributeHandshake moves an admitted handshake from the anonymous rate to that of owner, and returns the delay of its first request.
// A nil owner, which on a secured node is a peer, has no limit.
func (l *Limiter) attributeHandshake(owner any) (delay time.Duration) {
	l.handshakes.refundTurn()
	if owner == nil {
		return 0
	}
	return l.ownerRates.chargeHandshake(owner, l.handshakes.interval/ownerRateFactor)
}
