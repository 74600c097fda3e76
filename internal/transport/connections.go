package transport

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
)

var errClosed = errors.New("transport is closed")

type connectionKey struct {
	address string
	class   trafficClass
}

// connection is a gRPC channel, which redials by itself while it is open.
type connection struct {
	*grpc.ClientConn
	key connectionKey
	// userCount and idleTimer are guarded by the pool's mutex. The timer runs only while userCount == 0.
	userCount int
	idleTimer *time.Timer
}

// connectionPool shares connections by address and class, and closes those that nobody uses.
type connectionPool struct {
	options     []grpc.DialOption
	idleTimeout time.Duration

	mutex sync.Mutex
	// connections is nil once the pool is closed.
	connections map[connectionKey]*connection
}

func newConnectionPool(options []grpc.DialOption, idleTimeout time.Duration) *connectionPool {
	return &connectionPool{options: options, idleTimeout: idleTimeout, connections: make(map[connectionKey]*connection)}
}

// acquire returns a connection without waiting for it to be dialed. The caller must release it.
func (p *connectionPool) acquire(key connectionKey) (*connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errClosed
	}
	acquired := p.connections[key]
	if acquired == nil {
		// The passthrough scheme resolves a host name at each dial; the dns scheme caches it for 30 s.
		client, err := grpc.NewClient("passthrough:///"+key.address, p.options...)
		if err != nil {
			return nil, fmt.Errorf("create connection to %q: %w", key.address, err)
		}
		acquired = &connection{ClientConn: client, key: key}
		acquired.idleTimer = time.AfterFunc(p.idleTimeout, func() { p.closeIfUnused(acquired) })
		p.connections[key] = acquired
	}
	acquired.userCount++
	acquired.idleTimer.Stop()
	return acquired, nil
}

func (p *connectionPool) release(released *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if released.userCount--; released.userCount == 0 && p.connections != nil {
		released.idleTimer.Reset(p.idleTimeout)
	}
}

func (p *connectionPool) closeIfUnused(candidate *connection) {
	p.mutex.Lock()
	isUnused := candidate.userCount == 0 && p.connections[candidate.key] == candidate
	if isUnused {
		delete(p.connections, candidate.key)
	}
	p.mutex.Unlock()
	if isUnused {
		_ = candidate.Close()
	}
}

func (p *connectionPool) close() {
	p.mutex.Lock()
	connections := p.connections
	p.connections = nil
	p.mutex.Unlock()
	for _, open := range connections {
		open.idleTimer.Stop()
		_ = open.Close()
	}
}
