package connlimit

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerCore is the rate, for each second, of handshakes that lead to no authenticated request. They take under a tenth of a core.
	handshakesPerCore = 64
	// handshakeBurst is for how long the rate can be saved.
	handshakeBurst = time.Second
	// maxHandshakeWait bounds the wait for a turn, which no deadline of the socket interrupts.
	maxHandshakeWait = 5 * time.Second
	// hostRecordLifetime is how long a hostRecord applies, unless it is a peer's.
	hostRecordLifetime = 5 * time.Minute
	// maxHostRecords bounds the memory of those records.
	maxHostRecords = 1 << 15
	// failedHandshakeThreshold consecutive failures make a host count as refused. A single one may be a valid caller's timeout.
	failedHandshakeThreshold = 2
)

var errHandshakeRate = errors.New("the node has reached its rate limit for TLS handshakes")

// handshakeLimiter bounds the CPU time that callers without credentials can take. Hosts take turns. The turns of one host
// alternate between its oldest waiter, so that none starves, and its newest, whose client has not timed out yet.
// All hosts whose credentials were refused, or whose handshakes fail, count as one. A fleet with a revoked token or an outdated CA redials without end,
// and would otherwise make a round of turns longer than every other caller's timeout. The hosts of each Class have their own round,
// and the classes alternate, so no number of other hosts delays one that has authenticated as a peer.
// Every second turn of a class goes to the last of its hosts that has had neither a turn nor a failure. After a restart, nothing is known of
// such a fleet, and a later caller would otherwise wait for all of it.
type handshakeLimiter struct {
	interval time.Duration
	tokens   *rate.Limiter

	mutex sync.Mutex
	// turns has the values of queues, by the class of their hosts, the next one first.
	turns     [ClassCount][]*hostQueue
	lastClass Class
	// isNewHostNext alternates with each turn of a class.
	isNewHostNext [ClassCount]bool
	queues        map[netip.Addr]*hostQueue
	hosts         map[netip.Addr]hostRecord
	failures      map[netip.Addr]handshakeFailures
	// isScheduled is set while a call of admitWaiters is pending.
	isScheduled bool
}

// hostRecord is the result of a host's last connection with credentials.
type hostRecord struct {
	// class is Unauthenticated if they were refused. Peer is permanent.
	class      Class
	recordedAt time.Time
}

// handshakeFailures counts a host's admitted handshakes that have failed since its last successful one.
type handshakeFailures struct {
	count        int
	lastFailedAt time.Time
}

func (f handshakeFailures) getRecentCount() int {
	if time.Since(f.lastFailedAt) >= hostRecordLifetime {
		return 0
	}
	return f.count
}

type hostQueue struct {
	// host is the zero value for the refused hosts.
	host netip.Addr
	// waiters has the oldest first. Each is closed to admit its handshake.
	waiters      []chan struct{}
	isNewestNext bool
	// isNew is set until the first turn of a host without a recent failure.
	isNew bool
}

func newHandshakeLimiter(coreCount int) *handshakeLimiter {
	return newHandshakeQueue(time.Second/time.Duration(handshakesPerCore*coreCount), handshakeBurst)
}

// newHandshakeQueue takes the arguments of newTokenBucket.
func newHandshakeQueue(interval, burst time.Duration) *handshakeLimiter {
	return &handshakeLimiter{
		interval: interval, tokens: newTokenBucket(interval, burst), queues: map[netip.Addr]*hostQueue{}, hosts: map[netip.Addr]hostRecord{},
		failures: map[netip.Addr]handshakeFailures{},
	}
}

// newTokenBucket admits one event in each interval, and saves those of burst.
func newTokenBucket(interval, burst time.Duration) *rate.Limiter {
	return rate.NewLimiter(rate.Every(interval), max(int(burst/interval), 1))
}

// classifyHost requires l.mutex.
func (l *handshakeLimiter) classifyHost(host netip.Addr) (class Class, isRefused bool) {
	record, isKnown := l.hosts[host]
	switch {
	case record.class == Peer:
		return Peer, false
	case l.failures[host].getRecentCount() >= failedHandshakeThreshold:
		return Unauthenticated, true
	case isKnown && time.Since(record.recordedAt) < hostRecordLifetime:
		return record.class, record.class == Unauthenticated
	}
	return Unauthenticated, false
}

// awaitTurn fails after maxHandshakeWait, or when aborted is closed.
func (l *handshakeLimiter) awaitTurn(host netip.Addr, aborted <-chan struct{}) error {
	admitted := make(chan struct{})
	l.mutex.Lock()
	class, isRefused := l.classifyHost(host)
	if isRefused {
		host = netip.Addr{}
	}
	queue := l.queues[host]
	if queue == nil {
		queue = &hostQueue{host: host, isNew: host.IsValid() && l.failures[host].getRecentCount() == 0}
		l.queues[host], l.turns[class] = queue, append(l.turns[class], queue)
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

func (l *handshakeLimiter) recordHost(host netip.Addr, class Class) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.hosts) >= maxHostRecords {
		clear(l.hosts)
	}
	if l.hosts[host].class != Peer {
		l.hosts[host] = hostRecord{class: class, recordedAt: time.Now()}
	}
}

func (l *handshakeLimiter) isPeerOrRefused(host netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	class, isRefused := l.classifyHost(host)
	return class == Peer || isRefused
}

func (l *handshakeLimiter) recordFailure(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.failures) >= maxHostRecords {
		clear(l.failures)
	}
	l.failures[host] = handshakeFailures{count: l.failures[host].getRecentCount() + 1, lastFailedAt: time.Now()}
}

func (l *handshakeLimiter) clearFailures(host netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.failures, host)
}

// refundTurn exempts an admitted handshake from the rate.
func (l *handshakeLimiter) refundTurn() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tokens.ReserveN(time.Now(), -1)
	l.admitWaiters()
}

// admitWaiters requires l.mutex.
func (l *handshakeLimiter) admitWaiters() {
	for len(l.queues) > 0 && l.tokens.Tokens() >= 1 {
		l.lastClass = (l.lastClass + 1) % ClassCount
		class := l.lastClass
		if len(l.turns[class]) == 0 {
			continue
		}
		queue := l.takeTurn(class)
		if queue.admitNext() {
			l.tokens.Reserve()
		}
		if len(queue.waiters) > 0 {
			l.turns[class] = append(l.turns[class], queue)
		} else {
			delete(l.queues, queue.host)
		}
	}
	if len(l.queues) > 0 && !l.isScheduled {
		l.isScheduled = true
		time.AfterFunc(l.interval, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.isScheduled = false
			l.admitWaiters()
		})
	}
}

// takeTurn removes the next queue from the turns of class. It requires l.mutex.
func (l *handshakeLimiter) takeTurn(class Class) *hostQueue {
	turns, next := l.turns[class], 0
	if l.isNewHostNext[class] = !l.isNewHostNext[class]; l.isNewHostNext[class] {
		for next = len(turns) - 1; next > 0 && !turns[next].isNew; {
			next--
		}
	}
	queue := turns[next]
	queue.isNew, l.turns[class] = false, slices.Delete(turns, next, next+1)
	return queue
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
