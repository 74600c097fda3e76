package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/kv"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxResponseMargin is the most by which an operation ends before its client's deadline.
	maxResponseMargin = 100 * time.Millisecond
	// maxRequestFields is above the field count of every valid request.
	maxRequestFields = 2 * kv.MaxBatchLength
)

// RegisterGRPC adds the public API, the health service and reflection to server, which must use wire.Codec.
func RegisterGRPC(server *grpc.Server, config Config) {
	description := pb.Driftproof_ServiceDesc
	description.Methods = slices.Clone(description.Methods)
	for index := range description.Methods {
		description.Methods[index].Handler = admitBeforeDecoding(description.Methods[index].Handler, config.Budget)
	}
	server.RegisterService(&description, &grpcService{config: &config})
	healthpb.RegisterHealthServer(server, &healthService{checkReady: config.CheckReady})
	reflection.Register(server)
}

// serveCall runs one call's operation and converts its error. The operation ends shortly before the
// client's deadline, so that the client learns the cause, and whether a write may have been applied.
func serveCall[T any](ctx context.Context, service *grpcService, after uint64,
	operation func(context.Context, *kv.Session) (*T, error),
) (*T, error) {
	timeout := defaultTimeout
	if deadline, ok := ctx.Deadline(); ok {
		remaining := time.Until(deadline)
		timeout = min(remaining-min(remaining/10, maxResponseMargin), maxTimeout)
	}
	response, err := runSession(ctx, service.config, timeout, hlc.Timestamp(after), operation)
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return response, nil
}

// generatedMessage is what wire.Codec requires of a message.
type generatedMessage interface {
	Reset()
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(data []byte) error
}

// validatedRequest counts a request's fields before it decodes them. An empty batch element has
// 2 bytes on the wire and over 100 in memory, so the message size limit does not bound memory.
type validatedRequest struct {
	generatedMessage
	memory *reservation
	// err is kept here because gRPC would report an error from UnmarshalVTUnsafe as internal.
	err error
}

func (r *validatedRequest) UnmarshalVTUnsafe(data []byte) error {
	if wire.CountFields(data) > maxRequestFields {
		r.err = wire.Errorf(wire.Code_CODE_TOO_LARGE,
			"the request has more than %d fields; the limit of a batch is %d", maxRequestFields, kv.MaxBatchLength)
	} else if err := r.memory.Reserve(callOverheadBytes + int64(len(data))); err != nil {
		r.err = err
	} else if err := r.generatedMessage.UnmarshalVTUnsafe(data); err != nil {
		r.err = wire.InvalidArgumentf("the request is not a valid protobuf message: %v", err)
	}
	return nil
}

// admitBeforeDecoding also counts the request and its results against budget, until gRPC takes over the response.
func admitBeforeDecoding(handler grpc.MethodHandler, budget *MemoryBudget) grpc.MethodHandler {
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		memory := &reservation{budget: budget}
		defer memory.release()
		return handler(service, kv.WithReservation(ctx, memory), func(message any) error {
			request := validatedRequest{generatedMessage: message.(generatedMessage), memory: memory}
			if err := decode(&request); err != nil {
				return err
			}
			if err := cmp.Or(request.err, validateCall(ctx, message.(proto.Message))); err != nil {
				return convertToGRPCError(err)
			}
			return nil
		}, interceptor)
	}
}
