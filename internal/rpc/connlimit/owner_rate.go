package connlimit

// A handshake's token is unknown until its CPU time is spent. An owner above its rate therefore has the first request of each
// connection delayed, which slows its clients and no others. Its turns are refunded even if that does not suffice,
// because peers and other owners wait in the same queue.

import (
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

// attributeHandshake moves an admitted handshake from the anonymous rate to that of owner, and returns the delay of its first request.
// A nil owner, which on a secured node is a peer, has no limit.
func (l *Limiter) attributeHandshake(owner any) (delay time.Duration) {
	l.handshakes.refundTurn()
	if owner == nil {
		return 0
	}
	interval := l.handshakes.interval / ownerRateFactor
	return min(l.ownerRates.TakeToken(owner, rate.Every(interval), max(int(ownerBurst/interval), 1), time.Now(), maxOwnerDelay), maxOwnerDelay)
}
