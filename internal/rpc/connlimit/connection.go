package connlimit

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// idleHost owns a host's Unauthenticated connections before their first byte and after their handshake,
// so that a flood of them displaces no handshake from the same address.
type idleHost netip.Addr

// Connection is an accepted connection.
type Connection struct {
	*net.TCPConn
	limiter *Limiter

	// owner is nil after the connection's removal. limiter.mutex guards it, graceStart and the writes of class.
	owner      any
	graceStart time.Duration
	// class never decreases.
	class atomic.Int32
	// usedAt is when bytes last arrived or a request ended, or 0 before the first byte.
	usedAt atomic.Int64
	// receivedBytes is the sum of the counts that Read has returned.
	receivedBytes atomic.Int64
	// sentBytes is the sum of the counts that Write has returned.
	sentBytes atomic.Int64
	// isWriting is set during Write. unansweredBytes is the connection's part of Limiter.unansweredBytes.
	isWriting       atomic.Bool
	unansweredBytes atomic.Int64
	// requestCount is the number of requests in progress.
	requestCount atomic.Int32
	// isAwaitingTurn is set during AwaitHandshake.
	isAwaitingTurn atomic.Bool
	// hasHandshakeTurn is set from AwaitHandshake until the first authenticated request.
	hasHandshakeTurn atomic.Bool
	// isHandshakePending is set from AwaitHandshake until the caller sends data over TLS, or Abort. Close then records a failure.
	isHandshakePending atomic.Bool
	// aborted is closed by Abort.
	aborted   chan struct{}
	abortOnce sync.Once
}

// localAddress leads back to its connection. TLS, gRPC and net/http all pass it on to a handler.
type localAddress struct {
	net.Addr
	connection *Connection
}

// LocalAddr returns an address for FindConnection.
func (c *Connection) LocalAddr() net.Addr { return localAddress{c.TCPConn.LocalAddr(), c} }

// FindConnection returns the connection whose LocalAddr is address, or nil if no Limiter has accepted it.
func FindConnection(address net.Addr) *Connection {
	local, _ := address.(localAddress)
	return local.connection
}

// AwaitHandshake delays the key exchange of TLS to the rate limit. It does nothing on a nil connection.
func (c *Connection) AwaitHandshake() error {
	if c == nil {
		return nil
	}
	c.isAwaitingTurn.Store(true)
	defer c.isAwaitingTurn.Store(false)
	err := c.limiter.awaitHandshakeTurn(c.getHost(), c.aborted, c.setQueue)
	if err == nil && c.isClosedByCaller() { // Its key exchange would only delay the live waiters.
		c.limiter.handshakes.refundTurn()
		err = net.ErrClosed
	}
	c.hasHandshakeTurn.Store(err == nil)
	c.isHandshakePending.Store(err == nil)
	return err
}

// setQueue counts the connection toward an owner's queue, so that its waiters displace only each other, or with nil toward its host again.
func (c *Connection) setQueue(queue *handshakeLimiter) {
	var owner any = queue
	if queue == nil {
		owner = c.getHost()
	}
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if c.owner != nil && c.getClass() == Unauthenticated {
		c.limiter.removeConnection(c)
		c.limiter.addConnection(c, Unauthenticated, owner)
	}
}

func (c *Connection) recordHandshakeSuccess() {
	if c.isHandshakePending.Swap(false) {
		c.limiter.handshakes.clearFailures(c.getHost())
	}
}

// RecordCredentials follows each check of credentials. The host then counts as refused until BeginRequest, whatever
// refuses the request. It does nothing on a nil connection, or after an authorized request.
func (c *Connection) RecordCredentials() {
	if c != nil && c.hasHandshakeTurn.Load() {
		c.recordHandshakeSuccess()
		c.limiter.handshakes.recordHost(c.getHost(), Unauthenticated)
	}
}

// BeginRequest marks the connection as busy until EndRequest, and moves it up to class. owner is a comparable
// identity of the caller, or nil for its host. After an error, which means that class is full, the request has not begun.
// The first request waits if owner exceeds its rate of handshakes. Both methods do nothing on a nil connection.
func (c *Connection) BeginRequest(class Class, owner any) error {
	if c == nil {
		return nil
	}
	c.requestCount.Add(1)
	if c.getClass() >= class {
		return nil
	}
	var delay time.Duration
	if c.hasHandshakeTurn.Swap(false) {
		c.recordHandshakeSuccess()
		c.limiter.handshakes.recordHost(c.getHost(), class)
		delay = c.limiter.attributeHandshake(c.getHost(), owner)
	}
	if owner == nil {
		owner = c.getHost()
	}
	err := c.limiter.promoteConnection(c, class, owner)
	if err != nil {
		c.EndRequest()
	} else if delay > 0 {
		select {
		case <-time.After(delay):
		case <-c.aborted:
		}
	}
	return err
}

// EndRequest ends what BeginRequest began.
func (c *Connection) EndRequest() {
	if c != nil {
		c.RecordUse()
		c.requestCount.Add(-1)
		c.EndHandshake()
	}
}

// EndHandshake shortens the grace period of a connection that is still Unauthenticated. It does nothing on a nil connection.
func (c *Connection) EndHandshake() {
	if c == nil || c.getClass() != Unauthenticated {
		return
	}
	c.recordHandshakeSuccess()
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if host, isHost := c.owner.(netip.Addr); isHost && c.getClass() == Unauthenticated {
		c.limiter.removeConnection(c)
		c.limiter.addConnection(c, Unauthenticated, idleHost(host))
		c.graceStart = c.limiter.readClock()
	}
}

// RecordUse must be called by a reader that bypasses Read, whenever bytes arrive.
func (c *Connection) RecordUse() {
	if c.usedAt.Swap(int64(c.limiter.readClock())) != 0 {
		return
	}
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	if _, isIdle := c.owner.(idleHost); isIdle {
		c.limiter.removeConnection(c)
		c.limiter.addConnection(c, Unauthenticated, c.getHost())
	}
}

func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	if count > 0 {
		c.receivedBytes.Add(int64(count))
		c.RecordUse()
	}
	return count, err
}

// GetReceivedBytes returns how many bytes Read has returned, or 0 on a nil connection.
func (c *Connection) GetReceivedBytes() int64 {
	if c == nil {
		return 0
	}
	return c.receivedBytes.Load()
}

// Write sends buffer in parts, so that GetSentBytes shows the progress of a slow reader.
func (c *Connection) Write(buffer []byte) (count int, err error) {
	const maxPartBytes = 64 << 10
	c.isWriting.Store(true)
	for count < len(buffer) && err == nil {
		var partBytes int
		partBytes, err = c.TCPConn.Write(buffer[count:min(count+maxPartBytes, len(buffer))])
		count += partBytes
		c.sentBytes.Add(int64(partBytes))
	}
	c.isWriting.Store(false)
	c.releaseUnanswered()
	return count, err
}

// GetSentBytes returns how many bytes Write has sent, or 0 on a nil connection.
func (c *Connection) GetSentBytes() int64 {
	if c == nil {
		return 0
	}
	return c.sentBytes.Load()
}

// Close also releases the connection's part of the limit.
func (c *Connection) Close() error {
	err := c.TCPConn.Close()
	if c.isHandshakePending.Swap(false) {
		c.limiter.handshakes.recordFailure(c.getHost())
	}
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	c.limiter.removeConnection(c)
	return err
}

// Abort closes the socket, so that its server fails and calls Close. It does nothing on a nil connection.
func (c *Connection) Abort() {
	if c != nil {
		c.isHandshakePending.Store(false)
		_ = c.TCPConn.Close() // It fails only if the server has closed it too.
		c.abortOnce.Do(func() { close(c.aborted) })
	}
}

// getGraceEnd returns when an Unauthenticated connection may be evicted. It requires limiter.mutex.
// Protecting the waiters for a turn would hold every new connection, of peers too, in the kernel's accept queue beyond its timeout.
func (c *Connection) getGraceEnd() time.Duration {
	if _, isIdle := c.owner.(idleHost); isIdle || c.isAwaitingTurn.Load() {
		return c.graceStart + c.limiter.gracePeriod
	}
	return c.graceStart + c.limiter.handshakePeriod
}

func (c *Connection) getClass() Class { return Class(c.class.Load()) }

func (c *Connection) getUseTime() time.Duration { return time.Duration(c.usedAt.Load()) }

func (c *Connection) getHost() netip.Addr { return c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() }
