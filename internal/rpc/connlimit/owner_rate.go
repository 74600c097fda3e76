package connlimit

// A handshake's token is unknown until its CPU time is spent. An owner above its rate therefore has the first request of each
// connection delayed, which slows its clients and no others. Its turns are refunded even if that does not suffice,
// because peers and other owners wait in the same queue.

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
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
	// buckets is by owner. A full one is equivalent to no entry.
	buckets map[any]*rate.Limiter
	sweptAt time.Time
}

// chargeHandshake returns the delay that keeps owner to one handshake in each interval, or maxOwnerDelay if that is less.
func (r *ownerRates) chargeHandshake(owner any, interval time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.buckets == nil {
		r.buckets = map[any]*rate.Limiter{}
	}
	if now.Sub(r.sweptAt) > ownerBurst {
		maps.DeleteFunc(r.buckets, func(_ any, bucket *rate.Limiter) bool { return bucket.TokensAt(now) >= float64(bucket.Burst()) })
		r.sweptAt = now
	}
	if r.buckets[owner] == nil {
		r.buckets[owner] = newTokenBucket(interval, ownerBurst)
	}
	reservation := r.buckets[owner].ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay > maxOwnerDelay {
		reservation.CancelAt(now)
	}
	return min(delay, maxOwnerDelay)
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
