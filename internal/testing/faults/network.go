package faults

import (
	"cmp"
	"context"
	"path"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/rpc/framing"
)

// peerAddressHeader carries the calling node's advertised address. Outside clients do not send it.
const peerAddressHeader = "driftproof-peer-address"

// remoteEnd describes the other end of an exchange.
type remoteEnd struct {
	// address is empty for an outside client.
	address   string
	isInbound bool
}

func (r remoteEnd) isPeer() bool { return r.address != "" }

func identifyCaller(ctx context.Context) remoteEnd {
	return remoteEnd{address: strings.Join(metadata.ValueFromIncomingContext(ctx, peerAddressHeader), ","), isInbound: true}
}

// exchange is one unary RPC or one stream between this node and a peer or a client.
type exchange struct {
	injector *Injector
	remoteEnd
	// ctx is canceled when the exchange ends or the peer is blocked. A block breaks it permanently, so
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

// startExchange fails if remote is blocked or refused. The exchange is registered until its context is done.
func (i *Injector) startExchange(ctx context.Context, remote remoteEnd) (*exchange, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.blockedPeers[remote.address] {
		return nil, makeBlockedError(remote.address)
	}
	if remote.isInbound && i.refusesInbound {
		return nil, errInboundRefused
	}
	started := &exchange{injector: i, remoteEnd: remote}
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

// sleep waits for duration and for the end of a stall, or for the end of the exchange. It returns getError.
func (e *exchange) sleep(timer *time.Timer, duration time.Duration) error {
	if duration > 0 {
		timer.Reset(duration)
		select {
		case <-timer.C:
		case <-e.ctx.Done():
		}
	}
	return e.waitWhileStalled()
}

// runUnary applies the faults to the request and to the response of call.
func (i *Injector) runUnary(ctx context.Context, remote remoteEnd, call func(*exchange) error) error {
	started, err := i.startExchange(ctx, remote)
	if err != nil {
		return err
	}
	defer started.cancel(nil)
	getRequestDelay, getResponseDelay := started.drawSendDelay, started.getReceiveDelay
	if remote.isInbound {
		getRequestDelay, getResponseDelay = getResponseDelay, getRequestDelay
	}
	timer := time.NewTimer(0)
	if err := started.sleep(timer, getRequestDelay()); err != nil {
		return err
	}
	callError := call(started)
	if err := started.sleep(timer, getResponseDelay()); err != nil {
		return err
	}
	return callError
}

// DialOptions applies the network faults to the unary RPCs that this node sends to another node, and
// identifies this node to the other's ServeUnary. The target must end in the advertised address.
func (i *Injector) DialOptions(selfAddress string) []grpc.DialOption {
	interceptUnary := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		address := path.Base(connection.Target())
		if address == selfAddress {
			return invoke(ctx, method, request, response, connection, options...)
		}
		ctx = metadata.AppendToOutgoingContext(ctx, peerAddressHeader, selfAddress)
		return i.runUnary(ctx, remoteEnd{address: address}, func(started *exchange) error {
			return invoke(started.ctx, method, request, response, connection, options...)
		})
	}
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptUnary)}
}

// ServeUnary applies the network faults to the unary RPCs from clients, and from nodes that use DialOptions.
func (i *Injector) ServeUnary(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	err = i.runUnary(ctx, identifyCaller(ctx), func(started *exchange) (err error) {
		if message, isMessage := request.(proto.Message); isMessage {
			started.limitReceiveRate(proto.Size(message))
		}
		response, err = handle(started.ctx, request)
		return err
	})
	return response, err
}

// NewDialer is DialOptions for streams. It identifies this node to the other's WrapAccepted.
func (i *Injector) NewDialer(selfAddress string) framing.Dialer {
	return framing.Dialer{
		Headers: metadata.Pairs(peerAddressHeader, selfAddress),
		Wrap: func(ctx context.Context, address string, socket framing.Socket) (framing.Socket, error) {
			return i.wrapSocket(ctx, remoteEnd{address: address}, socket)
		},
	}
}

// WrapAccepted applies the network faults to a stream from a client, or from a node that uses NewDialer.
func (i *Injector) WrapAccepted(ctx context.Context, socket framing.Socket) (framing.Socket, error) {
	return i.wrapSocket(ctx, identifyCaller(ctx), socket)
}

func (i *Injector) wrapSocket(ctx context.Context, remote remoteEnd, socket framing.Socket) (framing.Socket, error) {
	started, err := i.startExchange(ctx, remote)
	if err != nil {
		return nil, err
	}
	// The wait withholds the handshake. Its dialer has probably timed out by the end of a stall, so the stream is refused.
	if remote.isInbound && i.inboundStall.isActive() {
		defer started.cancel(nil)
		return nil, cmp.Or(started.waitWhileStalled(), errInboundRefused)
	}
	return newDelayedSocket(started, socket), nil
}
