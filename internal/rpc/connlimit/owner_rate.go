package connlimit

// A handshake's token is unknown until its CPU time is spent. An owner above its rate therefore has the first request of each
// connection delayed, which slows its clients and no others. Its turns are refunded, because peers and other owners wait for those.
// That delay is bounded, so it holds only a small fleet to the rate. A host with the connections of only one owner
// therefore also waits before each handshake, in a queue of that owner.

import (
	"net/netip"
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
	// sharedHostLifetime is how long a host counts as shared after a connection of a second owner. That may have stayed open since.
	sharedHostLifetime = 24 * time.Hour
)

// hostOwner is the owner of a host's last authorized connection.
type hostOwner struct {
	owner                    any
	recordedAt, otherOwnerAt time.Time
}

// ownerQueues is safe for concurrent use. Its zero value is valid.
type ownerQueues struct {
	mutex  sync.Mutex
	hosts  map[netip.Addr]hostOwner
	queues map[any]*handshakeLimiter
}

func (q *ownerQueues) recordOwner(host netip.Addr, owner any) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hosts == nil || max(len(q.hosts), len(q.queues)) >= maxHostRecords {
		q.hosts, q.queues = map[netip.Addr]hostOwner{}, map[any]*handshakeLimiter{}
	}
	record := q.hosts[host]
	if record.owner != owner {
		record.otherOwnerAt = record.recordedAt
	}
	record.owner, record.recordedAt = owner, time.Now()
	q.hosts[host] = record
}

// findQueue returns that of the only owner of host, or nil. A new queue admits one handshake in each interval.
func (q *ownerQueues) findQueue(host netip.Addr, interval time.Duration) *handshakeLimiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	record := q.hosts[host]
	if record.owner == nil || time.Since(record.recordedAt) >= hostRecordLifetime || time.Since(record.otherOwnerAt) < sharedHostLifetime {
		return nil
	}
	if q.queues[record.owner] == nil {
		q.queues[record.owner] = newHandshakeQueue(interval, ownerBurst+maxOwnerDelay)
	}
	return q.queues[record.owner]
}

func (l *Limiter) getOwnerInterval() time.Duration { return l.handshakes.interval / ownerRateFactor }

// awaitHandshakeTurn is handshakeLimiter.awaitTurn, first in the queue of the host's owner. A peer's host has no owner, nor has one that was refused since.
// setQueue is called with that queue before the wait in it, and with nil afterwards.
func (l *Limiter) awaitHandshakeTurn(host netip.Addr, aborted <-chan struct{}, setQueue func(*handshakeLimiter)) error {
	if queue := l.ownerQueues.findQueue(host, l.getOwnerInterval()); queue != nil && !l.handshakes.isPeerOrRefused(host) {
		setQueue(queue)
		err := queue.awaitTurn(host, aborted)
		if setQueue(nil); err != nil {
			return err
		}
	}
	return l.handshakes.awaitTurn(host, aborted)
}

// attributeHandshake moves an admitted handshake of host from the anonymous rate to that of owner, and returns the delay of its first request.
// A nil owner, which on a secured node is a peer, has no limit.
func (l *Limiter) attributeHandshake(host netip.Addr, owner any) (delay time.Duration) {
	l.handshakes.refundTurn()
	l.ownerQueues.recordOwner(host, owner)
	if owner == nil {
		return 0
	}
	interval := l.getOwnerInterval()
	return min(l.ownerRates.TakeToken(owner, rate.Every(interval), max(int(ownerBurst/interval), 1), time.Now(), maxOwnerDelay), maxOwnerDelay)
}
