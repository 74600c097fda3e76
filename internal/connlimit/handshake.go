package connlimit

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// handshakesPerCore is the rate, for each second, of handshakes that lead to no authenticated request. They take under a tenth of a core.
	handshakesPerCore = 64
	// handshakeBurst is for how long the rate can be saved.
	handshakeBurst = time.Second
	// maxHandshakeWait bounds the wait for a turn, which no deadline of the socket interrupts.
	maxHandshakeWait = 5 * time.Second
	// refusalLifetime is how long a refusal of its credentials makes a host share its turns.
	refusalLifetime = 5 * time.Minute
	// maxRefusedHosts bounds the memory of those refusals.
	maxRefusedHosts = 1 << 15
)

var errHandshakeRate = errors.New("the node has reached its rate limit for TLS handshakes")

// handshakeLimiter bounds the CPU time that callers without credentials can take. Hosts take turns. The turns of one host
// alternate between its oldest waiter, so that none starves, and its newest, whose client has not timed out yet.
// All hosts whose credentials were refused count as one. A fleet with a revoked token redials without end,
// and would otherwise make a round of turns longer than every other caller's timeout.
type handshakeLimiter struct {
	interval time.Duration

	mutex sync.Mutex
	// dueAt is when the rate covers all admitted handshakes.
	dueAt time.Time
	// turns has the values of queues, the next one first.
	turns  []*hostQueue
	queues map[netip.Addr]*hostQueue
	// refusedAt has each host whose credentials were refused after its last authenticated connection.
	refusedAt map[netip.Addr]time.Time
	// isScheduled is set while a call of admitWaiters is pending.
	isScheduled bool
}

type hostQueue struct {
	// host is the zero value for the refused hosts.
	host netip.Addr
	// waiters has the oldest first. Each is closed to admit its handshake.
	waiters      []chan struct{}
	isNewestNext bool
}

func newHandshakeLimiter(coreCount int) *handshakeLimiter {
	return &handshakeLimiter{interval: time.Second / time.Duration(handshakesPerCore*coreCount), queues: map[netip.Addr]*hostQueue{}}
}

// awaitTurn fails after maxHandshakeWait, or when aborted is closed.
func (l *handshakeLimiter) awaitTurn(host netip.Addr, aborted <-chan struct{}) error {
	admitted := make(chan struct{})
	l.mutex.Lock()
	if refusedAt, wasRefused := l.refusedAt[host]; wasRefused && time.Since(refusedAt) < refusalLifetime {
		host = netip.Addr{}
	}
	queue := l.queues[host]
	if queue == nil {
		queue = &hostQueue{host: host}
		l.queues[host], l.turns = queue, append(l.turns, queue)
	}
	queue.waiters = append(queue.waiters, admitted)
	l.admitWaiters()
	l.mutex.Unlock()
	select {
	case <-admitted:
		return nil
	case <-aborted:
	case <-time.After(maxHandshakeWait):
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(queue.waiters, admitted); index >= 0 {
		queue.waiters = slices.Delete(queue.waiters, index, index+1)
	}
	return errHandshakeRate
}

func (l *handshakeLimiter) recordRefusal(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refusedAt == nil || len(l.refusedAt) >= maxRefusedHosts {
		l.refusedAt = map[netip.Addr]time.Time{}
	}
	l.refusedAt[host] = time.Now()
}

func (l *handshakeLimiter) clearRefusal(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.refusedAt, host)
}

// refundTurn exempts an admitted handshake from the rate.
func (l *handshakeLimiter) refundTurn() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dueAt = l.dueAt.Add(-l.interval)
	l.admitWaiters()
}

// admitWaiters requires l.mutex.
func (l *handshakeLimiter) admitWaiters() {
	now := time.Now()
	if l.dueAt.Before(now) {
		l.dueAt = now
	}
	for len(l.turns) > 0 && l.dueAt.Sub(now) < handshakeBurst {
		queue := l.turns[0]
		l.turns = l.turns[1:]
		if queue.admitNext() {
			l.dueAt = l.dueAt.Add(l.interval)
		}
		if len(queue.waiters) > 0 {
			l.turns = append(l.turns, queue)
		} else {
			delete(l.queues, queue.host)
		}
	}
	if len(l.turns) > 0 && !l.isScheduled {
		l.isScheduled = true
		time.AfterFunc(l.interval, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.isScheduled = false
			l.admitWaiters()
		})
	}
}

// admitNext returns false if every waiter has left.
func (q *hostQueue) admitNext() bool {
	if len(q.waiters) == 0 {
		return false
	}
	index := 0
	if q.isNewestNext {
		index = len(q.waiters) - 1
	}
	close(q.waiters[index])
	q.waiters, q.isNewestNext = slices.Delete(q.waiters, index, index+1), !q.isNewestNext
	return true
}
