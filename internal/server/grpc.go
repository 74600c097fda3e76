package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/tap"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxResponseMargin is the most by which an operation ends before its client's deadline.
const maxResponseMargin = 100 * time.Millisecond

// NewGRPCServer returns a server with the public API, the health service and reflection. options must select wire.Codec, and have
// no unary interceptor, which admitUnary would bypass. It authorizes the services that are added later too. A handler finds its caller with auth.GetPrincipal.
func NewGRPCServer(config Config, options ...grpc.ServerOption) *grpc.Server {
	unary, streams := []grpc.UnaryServerInterceptor{countUnaryCall}, []grpc.StreamServerInterceptor{countStreamCall}
	if config.Authenticator != nil {
		guard := grpcGuard{config.Authenticator}
		unary, streams = slices.Insert(unary, 0, guard.serveUnary), slices.Insert(streams, 0, guard.serveStream)
	}
	options = append(options, grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
		ctx = attachCallHeaders(ctx, info.Header)
		if err := admitUnanswered(ctx); err != nil || config.Authenticator == nil {
			return ctx, err
		}
		return checkMethod(ctx, info)
	}))
	// gRPC counts a call until it has sent the status, so this bounds the errors behind a slow reader. Admission refuses calls well below it.
	options = append(options, grpc.MaxConcurrentStreams(config.Account.GetMaxCallCount()))
	if config.InjectFaults != nil {
		unary = append(unary, config.InjectFaults)
	}
	interceptor := chainInterceptors(unary)
	server := grpc.NewServer(append(options, grpc.UnaryInterceptor(interceptor), grpc.ChainStreamInterceptor(streams...))...)
	admitted := admittingServer{server, &config, interceptor}
	pb.RegisterDriftproofServer(admitted, &grpcService{config: &config})
	healthpb.RegisterHealthServer(admitted, &healthService{checkReady: config.CheckReady, closing: config.Closing})
	reflection.Register(admitted)
	return server
}

// admittingServer applies admission to every method that is registered through it.
type admittingServer struct {
	*grpc.Server
	config      *Config
	interceptor grpc.UnaryServerInterceptor
}

func (s admittingServer) RegisterService(original *grpc.ServiceDesc, service any) {
	description := *original
	description.Methods, description.Streams = nil, slices.Clone(description.Streams)
	for index, stream := range description.Streams {
		description.Streams[index].Handler = admitStream(s.config, stream)
	}
	for _, method := range original.Methods {
		interceptor := s.interceptor
		if isAdminMethod(original.ServiceName, method.MethodName) {
			interceptor = chainInterceptors([]grpc.UnaryServerInterceptor{s.config.logAdminCall, interceptor})
		}
		description.Streams = append(description.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: admitUnary(s.config, method, interceptor)})
	}
	if original.ServiceName == pb.Driftproof_ServiceDesc.ServiceName {
		for index, method := range description.Streams {
			description.Streams[index].Handler = countCalls(s.config.Responses, method)
		}
	}
	s.Server.RegisterService(&description, service)
}

// chainInterceptors takes at least one. The first is the outermost.
func chainInterceptors(interceptors []grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	if len(interceptors) == 1 {
		return interceptors[0]
	}
	inner := chainInterceptors(interceptors[1:])
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		return interceptors[0](ctx, request, info, func(ctx context.Context, request any) (any, error) { return inner(ctx, request, info, handle) })
	}
}

// getCallTimeout ends shortly before the client's deadline, so that the client learns the cause, and whether a write may have been applied.
func getCallTimeout(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return wire.DefaultTimeout
	}
	remaining := time.Until(deadline)
	return min(remaining-min(remaining/10, maxResponseMargin), maxTimeout)
}

// serveCall runs one call's operation and converts its error.
func serveCall[T any](ctx context.Context, service *grpcService, after uint64,
	operation func(context.Context, *kvclient.Session) (*T, error),
) (*T, error) {
	response, err := runSession(ctx, service.config, getCallTimeout(ctx), hlc.Timestamp(after), operation)
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return response, nil
}
