package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	tokenReloadInterval = 2 * time.Second
	tokenRetryInterval  = 50 * time.Millisecond
)

var errTokenChanged = errors.New("the connection was closed because the token file has changed")

// rotatingPool is a router.Caller that follows a token file. A node authenticates a connection
// once, so a new token needs a new pool. The router retries the calls that were in progress.
type rotatingPool struct {
	openPool func(clientauth.Credentials) *batchconn.Pool
	// clearRoutes follows each change, because a node clips its routes to the tenant of the token.
	clearRoutes func()
	// current is replaced under mutex, and never once isClosed is set.
	current  atomic.Pointer[authenticatedPool]
	mutex    sync.Mutex
	isClosed bool
}

type authenticatedPool struct {
	*batchconn.Pool
	credentials clientauth.Credentials
}

func newRotatingPool(credentials clientauth.Credentials, openPool func(clientauth.Credentials) *batchconn.Pool, clearRoutes func()) *rotatingPool {
	p := &rotatingPool{openPool: openPool, clearRoutes: clearRoutes}
	p.current.Store(&authenticatedPool{openPool(credentials), credentials})
	return p
}

func (p *rotatingPool) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	used := p.current.Load()
	response, err := used.Call(ctx, address, request)
	return p.checkRotation(ctx, used, request, response, err)
}

// CallAll implements router.MultiCaller.
func (p *rotatingPool) CallAll(ctx context.Context, gets []router.AddressedRequest, finish router.FinishFunction) {
	used := p.current.Load()
	var refusals sync.WaitGroup
	defer refusals.Wait()
	finishCall := func(index int, response *wire.Response, err error) {
		response, err = p.checkRotation(ctx, used, gets[index].Request, response, err)
		finish(index, response, err)
	}
	used.CallAll(ctx, gets, func(index int, response *wire.Response, err error) {
		if response.GetCode() == wire.Code_CODE_UNAUTHENTICATED { // It may wait for the token file.
			refusals.Go(func() { finishCall(index, response, err) })
		} else {
			finishCall(index, response, err)
		}
	})
}

// checkRotation takes the results of a call on used, and replaces those that a new token has outdated.
func (p *rotatingPool) checkRotation(ctx context.Context, used *authenticatedPool, request *wire.Request, response *wire.Response, err error) (*wire.Response, error) {
	isRefused := response.GetCode() == wire.Code_CODE_UNAUTHENTICATED
	if isRefused {
		if err := p.awaitValidTokenFile(ctx); err != nil {
			response.Message += fmt.Sprintf(", and the token file cannot replace it: %v", err)
		}
	}
	switch {
	case p.current.Load() == used:
	case isRefused || errors.Is(err, router.ErrNotSent):
		return nil, fmt.Errorf("%w: %w", router.ErrNotSent, errTokenChanged)
	case err != nil || response.Route != nil || request.Operation == wire.Operation_OPERATION_DIRECTORY:
		return nil, errTokenChanged
	}
	return response, err
}

// reloadToken keeps the present token if the file is unreadable or malformed.
func (p *rotatingPool) reloadToken() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.current.Load()
	credentials, err := previous.credentials.ReloadToken()
	if err == nil && credentials.Token != previous.credentials.Token && !p.isClosed {
		p.current.Store(&authenticatedPool{p.openPool(credentials), credentials})
		previous.Close()
		p.clearRoutes()
	}
	return err
}

// awaitValidTokenFile retries reloadToken for tokenReloadInterval, because a file is empty or missing while it is rewritten.
func (p *rotatingPool) awaitValidTokenFile(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tokenReloadInterval)
	defer cancel()
	for {
		if err := p.reloadToken(); err == nil || (task.System{}).Sleep(ctx, tokenRetryInterval) != nil {
			return err
		}
	}
}

func (p *rotatingPool) watchTokenFile(ctx context.Context) {
	for (task.System{}).Sleep(ctx, tokenReloadInterval) == nil {
		_ = p.reloadToken() // Call reports the error once the present token is refused.
	}
}

func (p *rotatingPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.current.Load().Close()
}
