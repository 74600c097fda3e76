package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxResponseMargin is the most by which an operation ends before its client's deadline.
const maxResponseMargin = 100 * time.Millisecond

// RegisterGRPC adds the public API, the health service and reflection to server, which must use wire.Codec.
func RegisterGRPC(server *grpc.Server, config Config) {
	admitted := admittingServer{server, newCallAdmission(&config)}
	pb.RegisterDriftproofServer(admitted, &grpcService{config: &config})
	healthpb.RegisterHealthServer(admitted, &healthService{checkReady: config.CheckReady, closing: config.Closing})
	reflection.Register(admitted)
}

// admittingServer applies admission to every method that is registered through it.
type admittingServer struct {
	*grpc.Server
	admission *callAdmission
}

func (s admittingServer) RegisterService(original *grpc.ServiceDesc, service any) {
	description := *original
	description.Methods, description.Streams = slices.Clone(description.Methods), slices.Clone(description.Streams)
	for index, method := range description.Methods {
		description.Methods[index].Handler = s.admission.admitBeforeDecoding(method.Handler)
	}
	for index, stream := range description.Streams {
		description.Streams[index].Handler = s.admission.admitStream(stream)
	}
	s.Server.RegisterService(&description, service)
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
