// Package connlimit bounds the connections that a process accepts, on all of its listeners together.
//
// A connection starts as Unauthenticated, and its first authenticated request moves it to Client or
// Peer. Each class has its own limit, so none displaces another. A full class makes room by closing a
// connection of the owner that has the most. Refusing the new one instead would let whoever came first
// lock everyone else out. journal/decisions/connection-limits.md has the alternatives.
package connlimit

import (
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/ratelimit"
)

// Class selects the limit that a connection counts toward.
type Class int32

const (
	// Unauthenticated connections are in their handshake, or have made only requests that need no credentials.
	Unauthenticated Class = iota
	// Client connections have made an authenticated request.
	Client
	// Peer connections come from other nodes.
	Peer
	// ClassCount is the number of classes.
	ClassCount
)

func (c Class) String() string { return [ClassCount]string{"unauthenticated", "client", "peer"}[c] }

const (
	// acceptQueueLength is Linux's default length of the queue of connections that wait to be accepted.
	acceptQueueLength = 4096
	// maxAcceptQueueDelay is how long a connection waits in a full accept queue.
	maxAcceptQueueDelay = time.Second
	// minHandshakePeriod covers a TLS handshake over a long link or on a starved machine. With less, none completes under a flood.
	minHandshakePeriod = 250 * time.Millisecond
	// sampleCount is the number of an owner's connections among which the least recently used one is chosen.
	sampleCount = 32
)

// Stats describes one class.
type Stats struct {
	// OpenCount <= Limit.
	OpenCount, Limit           int
	EvictedCount, RefusedCount uint64
}

type connectionSet map[*Connection]struct{}

type classState struct {
	Stats
	// owners has no empty set.
	owners map[any]connectionSet
}

// Limiter is safe for concurrent use.
type Limiter struct {
	origin time.Time
	// gracePeriod protects a connection that was just accepted or used. With it, a full accept queue drains within maxAcceptQueueDelay.
	gracePeriod time.Duration
	// handshakePeriod replaces it from a connection's first byte until EndHandshake, except while it waits for a turn. handshakePeriod >= gracePeriod.
	handshakePeriod time.Duration
	handshakes      *handshakeLimiter
	ownerRates      ratelimit.Buckets[any]
	ownerQueues     ownerQueues
	// unansweredBytes is the sum of the charges of TryChargeUnanswered.
	unansweredBytes atomic.Int64

	mutex   sync.Mutex
	classes [ClassCount]classState
}

// New returns a limiter with a positive limit for each class.
func New(limits [ClassCount]int) *Limiter {
	l := &Limiter{origin: time.Now(), gracePeriod: maxAcceptQueueDelay * time.Duration(min(limits[Unauthenticated], acceptQueueLength)) / acceptQueueLength}
	l.handshakePeriod = max(l.gracePeriod, minHandshakePeriod)
	l.handshakes = newHandshakeLimiter(runtime.GOMAXPROCS(0))
	for class, limit := range limits {
		l.classes[class] = classState{Stats: Stats{Limit: limit}, owners: map[any]connectionSet{}}
	}
	return l
}

// GetStats returns the current counts of class.
func (l *Limiter) GetStats(class Class) Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.classes[class].Stats
}

func (l *Limiter) readClock() time.Duration { return time.Since(l.origin) }

// WrapListener returns a listener whose connections count toward the limits.
func (l *Limiter) WrapListener(tcpListener *net.TCPListener) net.Listener {
	return listener{tcpListener, l}
}

type listener struct {
	*net.TCPListener
	limiter *Limiter
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	accepted := &Connection{TCPConn: socket, limiter: l.limiter, aborted: make(chan struct{})}
	for delay := l.limiter.admitNew(accepted); delay > 0; delay = l.limiter.admitNew(accepted) {
		time.Sleep(min(delay, time.Millisecond)) // A handshake that completes makes room earlier.
	}
	return accepted, nil
}

// admitNew adds accepted to Unauthenticated and returns 0, or returns what is left of the grace period of the connection to evict.
func (l *Limiter) admitNew(accepted *Connection) (delay time.Duration) {
	var evicted *Connection
	defer func() { evicted.Abort() }()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	accepted.graceStart = l.readClock()
	// safeguard: fix-connection-limit
	if state := &l.classes[Unauthenticated]; state.OpenCount == state.Limit {
		// Activity does not count here, because it needs no credentials.
		oldest := findOldest(state.findLargestSet(nil), func(c *Connection) (time.Duration, bool) { return c.getGraceEnd(), true })
		delay = oldest.getGraceEnd() - accepted.graceStart
		if delay > 0 {
			return delay
		}
		evicted = l.evictConnection(oldest)
	}
	l.addConnection(accepted, Unauthenticated, idleHost(accepted.getHost()))
	return 0
}

// promoteConnection moves promoted to class, unless it is closed or has reached that class.
func (l *Limiter) promoteConnection(promoted *Connection, class Class, owner any) error {
	var evicted *Connection
	defer func() { evicted.Abort() }()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if promoted.owner == nil || promoted.getClass() >= class {
		return nil
	}
	if state := &l.classes[class]; state.OpenCount == state.Limit {
		own, idleBefore := state.owners[owner], l.readClock()-l.gracePeriod
		largest := state.findLargestSet(own)
		oldest := findOldest(largest, func(c *Connection) (time.Duration, bool) {
			return c.getUseTime(), c.requestCount.Load() == 0 && c.getUseTime() <= idleBefore
		})
		if oldest == nil && len(largest) <= len(own)+1 {
			state.RefusedCount++
			return fmt.Errorf("this node has reached its limit of %d %s connections, and the caller has %d of them", state.Limit, class, len(own))
		}
		if oldest == nil {
			oldest = findOldest(largest, func(c *Connection) (time.Duration, bool) { return c.getUseTime(), true })
		}
		evicted = l.evictConnection(oldest)
	}
	l.removeConnection(promoted)
	l.addConnection(promoted, class, owner)
	return nil
}

// findLargestSet returns the connections of the owner that has the most, and preferred in a tie.
func (s *classState) findLargestSet(preferred connectionSet) connectionSet {
	largest := preferred
	for _, connections := range s.owners {
		if len(connections) > len(largest) {
			largest = connections
		}
	}
	return largest
}

// findOldest returns the connection with the lowest time in a random sample of the eligible ones, or nil if there is none.
func findOldest(connections connectionSet, getTime func(*Connection) (at time.Duration, isEligible bool)) (oldest *Connection) {
	var oldestAt time.Duration
	sampledCount := 0
	for connection := range connections {
		at, isEligible := getTime(connection)
		if !isEligible {
			continue
		}
		if oldest == nil || at < oldestAt {
			oldest, oldestAt = connection, at
		}
		sampledCount++
		if sampledCount == sampleCount {
			break
		}
	}
	return oldest
}

// addConnection requires l.mutex.
func (l *Limiter) addConnection(added *Connection, class Class, owner any) {
	state := &l.classes[class]
	if state.owners[owner] == nil {
		state.owners[owner] = connectionSet{}
	}
	state.owners[owner][added] = struct{}{}
	state.OpenCount++
	added.owner = owner
	added.class.Store(int32(class))
}

// removeConnection does nothing if removed has already been removed. It requires l.mutex.
func (l *Limiter) removeConnection(removed *Connection) {
	if removed.owner == nil {
		return
	}
	state := &l.classes[removed.getClass()]
	delete(state.owners[removed.owner], removed)
	if len(state.owners[removed.owner]) == 0 {
		delete(state.owners, removed.owner)
	}
	state.OpenCount--
	removed.owner = nil
}

// evictConnection returns evicted, whose socket the caller closes once it has released l.mutex.
func (l *Limiter) evictConnection(evicted *Connection) *Connection {
	l.classes[evicted.getClass()].EvictedCount++
	l.removeConnection(evicted)
	return evicted
}
