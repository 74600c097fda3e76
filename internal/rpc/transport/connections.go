package transport

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
)

var errClosed = errors.New("transport is closed")

// connection is a gRPC channel, which redials by itself while it is open.
type connection struct {
	*grpc.ClientConn
	address string
	// userCount and idleTimer are guarded by the pool's mutex. The timer runs only while userCount == 0.
	userCount int
	idleTimer *time.Timer
}

// connectionPool shares the connections of calls by address, and closes those that are unused.
type connectionPool struct {
	options     []grpc.DialOption
	idleTimeout time.Duration

	mutex sync.Mutex
	// connections is nil once the pool is closed.
	connections map[string]*connection
}

func newConnectionPool(options []grpc.DialOption, idleTimeout time.Duration) *connectionPool {
	return &connectionPool{options: options, idleTimeout: idleTimeout, connections: make(map[string]*connection)}
}

// acquire returns a connection without waiting for it to be dialed. The caller must release it.
func (p *connectionPool) acquire(address string) (*connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errClosed
	}
	acquired := p.connections[address]
	if acquired == nil {
		// The passthrough scheme resolves a host name at each dial; the dns scheme caches it for 30 s.
		client, err := grpc.NewClient("passthrough:///"+address, p.options...)
		if err != nil {
			return nil, fmt.Errorf("create connection to %q: %w", address, err)
		}
		acquired = &connection{ClientConn: client, address: address}
		acquired.idleTimer = time.AfterFunc(p.idleTimeout, func() { p.closeIfUnused(acquired) })
		p.connections[address] = acquired
	}
	acquired.userCount++
	acquired.idleTimer.Stop()
	return acquired, nil
}

func (p *connectionPool) release(released *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	released.userCount--
	if released.userCount == 0 && p.connections != nil {
		released.idleTimer.Reset(p.idleTimeout)
	}
}

func (p *connectionPool) closeIfUnused(candidate *connection) {
	p.mutex.Lock()
	isUnused := candidate.userCount == 0 && p.connections[candidate.address] == candidate
	if isUnused {
		delete(p.connections, candidate.address)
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
