// Package ratelimit keeps a token bucket for each of any number of keys.
package ratelimit

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Buckets is safe for concurrent use. Its zero value is valid.
type Buckets[Key comparable] struct {
	mutex sync.Mutex
	// limiters loses the full ones, which equal a new one, whenever it has doubled since it had keptCount.
	limiters  map[Key]*rate.Limiter
	keptCount int
}

// TakeToken returns how long after now key's bucket has a token. It takes none if that exceeds maxDelay. limit and burst apply to a new bucket.
func (b *Buckets[Key]) TakeToken(key Key, limit rate.Limit, burst int, now time.Time, maxDelay time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.limiters == nil {
		b.limiters = map[Key]*rate.Limiter{}
	}
	if len(b.limiters) > 2*b.keptCount {
		maps.DeleteFunc(b.limiters, func(_ Key, limiter *rate.Limiter) bool { return limiter.TokensAt(now) >= float64(limiter.Burst()) })
		b.keptCount = len(b.limiters)
	}
	if b.limiters[key] == nil {
		b.limiters[key] = rate.NewLimiter(limit, burst)
	}
	reservation := b.limiters[key].ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay > maxDelay {
		reservation.CancelAt(now)
	}
	return delay
}
