package faults

import (
	"context"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/framing"
)

// peerAddressHeader carries the calling node's advertised address. Outside clients do not send it,
// so no network fault applies to them.
const peerAddressHeader = "driftproof-peer-address"

// exchange is one unary RPC or one stream between this node and a peer.
type exchange struct {
	injector *Injector
	address  string
	// ctx is canceled when the exchange ends or the peer is blocked. A block breaks it for good, so
	// no stream continues after a lost message.
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func makeBlockedError(address string) error {
	return status.Errorf(codes.Unavailable, "fault injection blocks traffic with %s", address)
}

// blockPeers replaces the blocked set. The caller holds i.mutex.
func (i *Injector) blockPeers(addresses []string) {
	i.blockedPeers = make(map[string]bool, len(addresses))
	for _, address := range addresses {
		i.blockedPeers[address] = true
	}
	for open := range i.exchanges {
		if i.blockedPeers[open.address] {
			open.cancel(makeBlockedError(open.address))
		}
	}
}

// startExchange fails if address is blocked. The exchange is registered until its context is done.
func (i *Injector) startExchange(ctx context.Context, address string) (*exchange, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.blockedPeers[address] {
		return nil, makeBlockedError(address)
	}
	started := &exchange{injector: i, address: address}
	started.ctx, started.cancel = context.WithCancelCause(ctx)
	i.exchanges[started] = struct{}{}
	context.AfterFunc(started.ctx, func() {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		delete(i.exchanges, started)
	})
	return started, nil
}

// getError returns nil while the exchange may carry messages, and a gRPC status afterwards.
func (e *exchange) getError() error {
	if e.ctx.Err() == nil {
		return nil
	}
	if cause := context.Cause(e.ctx); status.Code(cause) != codes.Unknown {
		return cause
	}
	return status.FromContextError(e.ctx.Err()).Err()
}

func (i *Injector) getReceiveDelay() time.Duration { return time.Duration(i.peerDelay.Load()) }

func (i *Injector) getSendDelay() time.Duration {
	return time.Duration(i.peerDelay.Load() + i.peerSendDelay.Load())
}

// sleep waits for duration or the end of the exchange, then returns getError.
func (e *exchange) sleep(timer *time.Timer, duration time.Duration) error {
	if duration > 0 {
		timer.Reset(duration)
		select {
		case <-timer.C:
		case <-e.ctx.Done():
		}
	}
	return e.getError()
}

// runUnary applies the faults to the request and to the response of call.
func (i *Injector) runUnary(ctx context.Context, address string, getRequestDelay, getResponseDelay func() time.Duration, call func(context.Context) error) error {
	started, err := i.startExchange(ctx, address)
	if err != nil {
		return err
	}
	defer started.cancel(nil)
	timer := time.NewTimer(0)
	if err := started.sleep(timer, getRequestDelay()); err != nil {
		return err
	}
	callError := call(started.ctx)
	if err := started.sleep(timer, getResponseDelay()); err != nil {
		return err
	}
	return callError
}

// DialOptions applies the network faults to the unary RPCs that this node sends to another node, and
// identifies this node to the other's ServerOptions. The target must end in the advertised address.
func (i *Injector) DialOptions(selfAddress string) []grpc.DialOption {
	interceptUnary := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		address := path.Base(connection.Target())
		if address == selfAddress {
			return invoke(ctx, method, request, response, connection, options...)
		}
		ctx = metadata.AppendToOutgoingContext(ctx, peerAddressHeader, selfAddress)
		return i.runUnary(ctx, address, i.getSendDelay, i.getReceiveDelay, func(ctx context.Context) error {
			return invoke(ctx, method, request, response, connection, options...)
		})
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptUnary)}
}

// ServerOptions applies the network faults to the unary RPCs from nodes that use DialOptions.
func (i *Injector) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(i.serveUnary)}
}

func (i *Injector) serveUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	addresses := metadata.ValueFromIncomingContext(ctx, peerAddressHeader)
	if len(addresses) == 0 {
		return handle(ctx, request)
	}
	err = i.runUnary(ctx, addresses[0], i.getReceiveDelay, i.getSendDelay, func(ctx context.Context) (err error) {
		response, err = handle(ctx, request)
		return err
	})
	return response, err
}

// NewDialer is DialOptions for streams. It identifies this node to the other's WrapAccepted.
func (i *Injector) NewDialer(selfAddress string) framing.Dialer {
	return framing.Dialer{
		Headers: metadata.Pairs(peerAddressHeader, selfAddress),
		Wrap:    i.wrapSocket,
	}
}

// WrapAccepted applies the network faults to a stream from a node that uses NewDialer.
func (i *Injector) WrapAccepted(ctx context.Context, socket framing.Socket) (framing.Socket, error) {
	addresses := metadata.ValueFromIncomingContext(ctx, peerAddressHeader)
	if len(addresses) == 0 {
		return socket, nil
	}
	return i.wrapSocket(ctx, addresses[0], socket)
}

func (i *Injector) wrapSocket(ctx context.Context, address string, socket framing.Socket) (framing.Socket, error) {
	started, err := i.startExchange(ctx, address)
	if err != nil {
		return nil, err
	}
	return newDelayedSocket(started, socket), nil
}
