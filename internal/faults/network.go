package faults

import (
	"context"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// peerAddressHeader carries the calling node's advertised address. Outside clients do not send it,
// so no network fault applies to them.
const peerAddressHeader = "driftproof-peer-address"

// exchange is one RPC, unary or streaming, between this node and a peer.
type exchange struct {
	injector *Injector
	address  string
	// ctx is canceled when the RPC ends or the peer is blocked. A block breaks the RPC for good, so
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

func (e *exchange) getDelay() time.Duration { return time.Duration(e.injector.peerDelay.Load()) }

// sleep waits for duration or the end of the exchange, then returns getError.
func (e *exchange) sleep(duration time.Duration) error {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-e.ctx.Done():
		}
	}
	return e.getError()
}

// runUnary applies the faults to the request and to the response of call.
func (i *Injector) runUnary(ctx context.Context, address string, call func(context.Context) error) error {
	started, err := i.startExchange(ctx, address)
	if err != nil {
		return err
	}
	defer started.cancel(nil)
	if err := started.sleep(started.getDelay()); err != nil {
		return err
	}
	callError := call(started.ctx)
	if err := started.sleep(started.getDelay()); err != nil {
		return err
	}
	return callError
}

// DialOptions applies the network faults to a connection that this node opens to another node, and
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
		return i.runUnary(ctx, address, func(ctx context.Context) error {
			return invoke(ctx, method, request, response, connection, options...)
		})
	}
	interceptStream := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		address := path.Base(connection.Target())
		if address == selfAddress {
			return open(ctx, description, connection, method, options...)
		}
		started, err := i.startExchange(metadata.AppendToOutgoingContext(ctx, peerAddressHeader, selfAddress), address)
		if err != nil {
			return nil, err
		}
		stream, err := open(started.ctx, description, connection, method, options...)
		if err != nil {
			started.cancel(nil)
			return nil, err
		}
		return &clientStream{stream, newDelayedStream(started, stream), !description.ServerStreams}, nil
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptUnary), grpc.WithChainStreamInterceptor(interceptStream)}
}

// ServerOptions applies the network faults to RPCs from nodes that use DialOptions.
func (i *Injector) ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(i.serveUnary), grpc.ChainStreamInterceptor(i.serveStream)}
}

func (i *Injector) serveUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	addresses := metadata.ValueFromIncomingContext(ctx, peerAddressHeader)
	if len(addresses) == 0 {
		return handle(ctx, request)
	}
	err = i.runUnary(ctx, addresses[0], func(ctx context.Context) (err error) {
		response, err = handle(ctx, request)
		return err
	})
	return response, err
}

func (i *Injector) serveStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	addresses := metadata.ValueFromIncomingContext(stream.Context(), peerAddressHeader)
	if len(addresses) == 0 {
		return handle(service, stream)
	}
	started, err := i.startExchange(stream.Context(), addresses[0])
	if err != nil {
		return err
	}
	defer started.cancel(nil)
	delayed := newDelayedStream(started, stream)
	// Only returning from here ends a server stream, and the handler may be blocked in RecvMsg.
	result := make(chan error, 1)
	go func() {
		err := handle(service, &serverStream{ServerStream: stream, delayed: delayed})
		delayed.flush()
		result <- err
	}()
	select {
	case err = <-result:
		return err
	case <-started.ctx.Done():
		if stream.Context().Err() != nil { // Not a block: RecvMsg fails by itself, and Server.Stop waits for the handler.
			return <-result
		}
		return started.getError()
	}
}

type clientStream struct {
	grpc.ClientStream
	delayed           *delayedStream
	hasSingleResponse bool
}

func (s *clientStream) SendMsg(message any) error { return s.delayed.send(message) }

func (s *clientStream) RecvMsg(message any) error {
	err := s.delayed.receive(message)
	if err != nil || s.hasSingleResponse {
		s.delayed.cancel(err)
	}
	return err
}

func (s *clientStream) CloseSend() error {
	s.delayed.flush()
	return s.ClientStream.CloseSend()
}

type serverStream struct {
	grpc.ServerStream
	delayed *delayedStream
}

func (s *serverStream) Context() context.Context  { return s.delayed.ctx }
func (s *serverStream) SendMsg(message any) error { return s.delayed.send(message) }
func (s *serverStream) RecvMsg(message any) error { return s.delayed.receive(message) }
