package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/kv"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxResponseMargin is the most by which an operation ends before its client's deadline.
const maxResponseMargin = 100 * time.Millisecond

// RegisterGRPC adds the public API, the health service and reflection to server, which must use wire.Codec.
func RegisterGRPC(server *grpc.Server, config Config) {
	server.RegisterService(addAdmission(pb.Driftproof_ServiceDesc, &config), &grpcService{config: &config})
	server.RegisterService(addAdmission(healthpb.Health_ServiceDesc, &config), &healthService{checkReady: config.CheckReady})
	reflection.Register(server)
}

func addAdmission(description grpc.ServiceDesc, config *Config) *grpc.ServiceDesc {
	description.Methods, description.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		description.Methods[index].Handler = admitBeforeDecoding(method.Handler, config)
	}
	for index, stream := range description.Streams {
		description.Streams[index].Handler = admitStream(stream.Handler, config)
	}
	return &description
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
	operation func(context.Context, *kv.Session) (*T, error),
) (*T, error) {
	response, err := runSession(ctx, service.config, getCallTimeout(ctx), hlc.Timestamp(after), operation)
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return response, nil
}
