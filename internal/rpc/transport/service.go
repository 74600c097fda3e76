package transport

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

// ServiceName is the framing service that carries frames, in both directions.
const ServiceName = "peer"

var errNotServing = status.Error(codes.Unavailable, "this node is not serving its peers: it is starting or stopping")

// Service is the receiving side. It is separate from Transport because a node listens before it has
// an identity. The zero value is ready for use, and refuses all traffic until Attach.
type Service struct {
	wire.UnimplementedPeerServer
	transport atomic.Pointer[Transport]
}

// Register adds the service for calls to a server that was created with ServerOptions.
func (s *Service) Register(server grpc.ServiceRegistrar) { wire.RegisterPeerServer(server, s) }

// Attach passes the traffic of new RPCs and streams to transport's Handler.
func (s *Service) Attach(transport *Transport) { s.transport.Store(transport) }

func (s *Service) accept(ctx context.Context) (*Transport, keyspace.NodeID, error) {
	transport := s.transport.Load()
	if transport == nil || transport.ctx.Err() != nil {
		return nil, 0, errNotServing
	}
	from, err := transport.checkIdentity(ctx)
	return transport, from, err
}

// AcceptStream is the framing.Service for ServiceName.
func (s *Service) AcceptStream(ctx context.Context) (framing.Handler, error) {
	transport, from, err := s.accept(ctx)
	if err != nil {
		return nil, err
	}
	key := senderKey{to: from, isUrgent: len(metadata.ValueFromIncomingContext(ctx, urgentHeader)) > 0}
	return func(stream *framing.Stream) error {
		accepting := transport.offerStream(key, stream)
		if accepting == nil {
			return errNotServing
		}
		return accepting.receiveFrames(stream)
	}, nil
}

// Call implements wire.PeerServer.
func (s *Service) Call(ctx context.Context, request *wire.CallRequest) (*wire.CallResponse, error) {
	transport, from, err := s.accept(ctx)
	if err != nil {
		return nil, err
	}
	payload, err := transport.config.Handler.HandleCall(ctx, from, request.Payload)
	if err != nil {
		failure := wire.ErrorResponse(err)
		return &wire.CallResponse{Code: failure.Code, Message: failure.Message}, nil
	}
	return &wire.CallResponse{Payload: payload}, nil
}
