// Package batchconn is the client of the protocol in package batchwire. It carries concurrent calls to a node in batches.
//
// A lone call is sent at once, and only a busy connection waits for further ones.
// A call costs no timer and no goroutine. One watchdog for each
// stream expires calls and detects a node that has stopped responding.
package batchconn

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

// Config holds a Pool's settings. The zero value is valid.
type Config struct {
	// Dialer opens the streams. The pool replaces its OnReceive.
	Dialer framing.Dialer
	// GetClusterID, unless it is nil, returns the cluster that a new stream is for, or "" for any.
	GetClusterID func() string
	// Calls to LocalAddress go to Local without a socket, if Local is not nil.
	LocalAddress string
	Local        batchwire.SubmitFunction
}

// connectionKey separates large requests from small ones, which would otherwise wait behind them in the socket's buffer.
type connectionKey struct {
	address string
	isLarge bool
	// isSeparate is the result of needsSeparateConnection.
	isSeparate bool
}

type separateConnectionKey struct{}

// WithSeparateConnection gives the calls under the returned context a connection that they share only with each other.
// One tenant's responses arrive in order, so on a slow link they would otherwise wait behind the caller's large ones.
func WithSeparateConnection(ctx context.Context) context.Context {
	return context.WithValue(ctx, separateConnectionKey{}, true)
}

// Pool is a router.MultiCaller with one connection for each connectionKey. It is safe for concurrent use.
type Pool struct {
	config Config
	local  *localCaller
	// ctx is canceled by Close.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// connections is replaced under mutex and never modified, so that Call takes no shared lock.
	connections atomic.Pointer[map[connectionKey]*connection]
	mutex       sync.Mutex
}

var _ router.MultiCaller = (*Pool)(nil)

// NewPool returns a pool that connects on first use.
func NewPool(config Config) *Pool {
	pool := &Pool{config: config, local: newLocalCaller(config.Local)}
	pool.ctx, pool.cancel = context.WithCancel(context.Background())
	pool.connections.Store(&map[connectionKey]*connection{})
	return pool
}

// Call implements router.Caller. It overwrites request.Id.
func (p *Pool) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if p.isLocal(address) {
		if len(request.Value) > maxBatchBytes {
			router.GetLargeBatch(ctx).Decide(true)
		}
		return p.local.call(ctx, request)
	}
	size := request.SizeVT()
	if size > maxSentBytes || len(request.Steps) > maxSentSteps { // The node would end the stream, with the other calls on it.
		return wire.Refusef(wire.Code_CODE_TOO_LARGE,
			"the request has %d bytes and %d steps; the limits are %d and %d", size, len(request.Steps), maxSentBytes, maxSentSteps), nil
	}
	target, err := p.getConnection(ctx, address, request, size > maxBatchBytes/2)
	if err != nil {
		return nil, err
	}
	var response *wire.Response
	if size > maxBatchBytes {
		response, err = target.callWithReservation(ctx, request, size)
	} else {
		response, err = target.call(ctx, request)
	}
	if err != nil {
		return p.resolveCallError(err)
	}
	return response, nil
}

// AbortLocalCalls fails the calls to LocalAddress that are in progress, as the end of a connection does. Their requests may still be executed.
func (p *Pool) AbortLocalCalls() { p.local.abortCalls() }

func (p *Pool) isLocal(address string) bool {
	return p.config.Local != nil && address == p.config.LocalAddress && p.ctx.Err() == nil
}

func (p *Pool) getConnection(ctx context.Context, address string, request *wire.Request, isLarge bool) (*connection, error) {
	key := connectionKey{address: address, isLarge: isLarge, isSeparate: p.needsSeparateConnection(ctx, request)}
	target := (*p.connections.Load())[key]
	if target == nil {
		if target = p.addConnection(key); target == nil {
			return nil, fmt.Errorf("%w: %w", router.ErrNotSent, router.ErrClosed)
		}
	}
	return target, nil
}

// needsSeparateConnection is true under WithSeparateConnection, and for a node's own calls, which must not wait behind the tenants' data
// that the node forwards. A ping stays on the tenants' connection, because it probes that connection after a failed relay.
func (p *Pool) needsSeparateConnection(ctx context.Context, request *wire.Request) bool {
	isNodeCall := p.config.Local != nil && !request.IsRateLimited() && request.Operation != wire.Operation_OPERATION_PING
	return isNodeCall || ctx.Value(separateConnectionKey{}) != nil
}

// addConnection returns nil after Close.
func (p *Pool) addConnection(key connectionKey) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return nil
	}
	if existing := (*p.connections.Load())[key]; existing != nil {
		return existing
	}
	added := newConnection(key.address, p.config)
	p.updateConnections(func(connections map[connectionKey]*connection) { connections[key] = added })
	p.tasks.Go(func() {
		added.run(p.ctx)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.updateConnections(func(connections map[connectionKey]*connection) { delete(connections, key) })
	})
	return added
}

// updateConnections requires p.mutex.
func (p *Pool) updateConnections(update func(map[connectionKey]*connection)) {
	connections := maps.Clone(*p.connections.Load())
	update(connections)
	p.connections.Store(&connections)
}

// Close fails the outstanding calls and returns when all connections have ended.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.tasks.Wait()
}
