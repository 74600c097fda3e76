package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

// headerOverheadBytes is the memory of a header beside its name and value.
const headerOverheadBytes = 128

// failedCallBytes is what gRPC keeps of a call, beside its headers, until it has sent the error.
const failedCallBytes = 2 << 10

// admitUnanswered refuses a call of a client that does not read. A handler's error holds no reservation, and gRPC queues it without a limit.
// It does limit the refusals of a tap handle, by reading no more from the connection.
func admitUnanswered(ctx context.Context) error {
	caller, _ := peer.FromContext(ctx)
	if !connlimit.FindConnection(caller.LocalAddr).TryChargeUnanswered(failedCallBytes + getCallHeaders(ctx).byteCount) {
		return convertToGRPCError(wire.Errorf(wire.Code_CODE_OVERLOADED, "the connection has not read the responses to its earlier calls"))
	}
	return nil
}

// admitUnary serves a unary method as a stream of one message each way, which is the same on the wire. A unary handler
// would return before gRPC has sent its response, and nothing would then show that its call was canceled.
func admitUnary(config *Config, method grpc.MethodDesc, interceptor grpc.UnaryServerInterceptor) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		ctx, startedAt := stream.Context(), time.Now()
		memory, err := admitCall(ctx, config, admission.Requests)
		if err != nil {
			(&callTrace{}).finishGRPC(config.SlowLog, stream, method.MethodName, startedAt, err)
			return err
		}
		defer memory.release()
		response, err := method.Handler(service, kvclient.WithReservation(ctx, memory), func(request any) error {
			return receiveRequest(ctx, config, memory, request, nil)
		}, interceptor)
		memory.trace.finishGRPC(config.SlowLog, stream, method.MethodName, startedAt, err)
		if err != nil {
			return err
		}
		return sendResponse(stream, memory, response)
	}
}

// emptyPooledData has a capacity for which gRPC returns a buffer to its pool.
var emptyPooledData = make([]byte, 0, admission.SmallBytes)

// closingPool is closed when gRPC frees its one buffer.
type closingPool struct {
	mem.NopBufferPool
	freed chan struct{}
}

func (p closingPool) Put(*[]byte) { close(p.freed) }

// sendResponse returns once gRPC has sent response, or has dropped it with its call.
func sendResponse(stream grpc.ServerStream, memory *callMemory, response any) error {
	buffers, err := wire.Codec{}.Marshal(response)
	if err != nil {
		return err
	}
	memory.releaseExcess(int64(buffers.Len()))
	defer memory.watchDownload()()
	return sendBuffers(stream, buffers)
}

// queueBuffers closes freed once gRPC has sent buffers.
func queueBuffers(stream grpc.ServerStream, buffers mem.BufferSlice) (freed <-chan struct{}, err error) {
	pool := closingPool{freed: make(chan struct{})}
	return pool.freed, stream.SendMsg(append(buffers, mem.NewBuffer(&emptyPooledData, pool)))
}

func sendBuffers(stream grpc.ServerStream, buffers mem.BufferSlice) error {
	freed, err := queueBuffers(stream, buffers)
	if err != nil {
		return err
	}
	select {
	case <-freed:
		return nil
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
}

// admitStream is admitUnary for a streaming method, whose messages are small.
func admitStream(config *Config, description grpc.StreamDesc) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		memory, err := admitCall(stream.Context(), config, admission.OpenStreams)
		if err != nil {
			return err
		}
		defer memory.release()
		if err := memory.reserveBase(memory.baseBytes + windowBytes); err != nil {
			return convertToGRPCError(err)
		}
		return description.Handler(service, admittedStream{stream, kvclient.WithReservation(stream.Context(), memory), config, memory, &description})
	}
}

type admittedStream struct {
	grpc.ServerStream
	ctx         context.Context
	config      *Config
	memory      *callMemory
	description *grpc.StreamDesc
}

func (s admittedStream) Context() context.Context { return s.ctx }

func (s admittedStream) RecvMsg(request any) error {
	err := receiveRequest(s.Context(), s.config, s.memory, request, s.description)
	if s.memory.smallBytes = 0; err != nil || s.description.ClientStreams {
		return err
	}
	if err := getMessageReader(s.Context()).ReadMessageHeader(make([]byte, 1)); err == nil {
		return convertToGRPCError(wire.InvalidArgumentf("the call has a second request, expected one"))
	}
	return s.memory.reserveBase(s.memory.baseBytes - windowBytes) // The client can send no more.
}

// admitCall reserves a call's goroutine and headers, in class if its caller is known. Unless it fails, the caller releases the result.
func admitCall(ctx context.Context, config *Config, class admission.Class) (*callMemory, error) {
	if config.Authenticator == nil {
		return reserveCall(ctx, config, nil, class, 0)
	}
	canceled, cancel := context.WithCancel(context.WithoutCancel(ctx)) // A child of ctx would allocate its list of children.
	cancel()
	if principal, err := AuthorizeStream(canceled, config.Authenticator, auth.AccessAuthenticated); err == nil { // It has not asked the catalog.
		return reserveCall(ctx, config, principal, class, 0)
	}
	if method, _ := grpc.Method(ctx); findMethodAccess(method) == auth.AccessPublic {
		return reserveCall(ctx, config, nil, admission.Public, 0)
	}
	lookup, err := reserveCall(ctx, config, nil, admission.TokenLookups, windowBytes)
	if err != nil {
		return nil, err
	}
	defer lookup.release()
	principal, err := AuthorizeStream(ctx, config.Authenticator, auth.AccessAuthenticated)
	if err != nil {
		return nil, err
	}
	return reserveCall(ctx, config, principal, class, 0)
}

func reserveCall(ctx context.Context, config *Config, principal *auth.Principal, class admission.Class, byteCount int64) (*callMemory, error) {
	caller, _ := peer.FromContext(ctx)
	memory := newCallMemory(config.Account, connlimit.FindConnection(caller.LocalAddr), principal, "", class)
	if err := memory.reserveBase(admission.GoroutineBytes + getCallHeaders(ctx).byteCount + byteCount); err != nil {
		return nil, convertToGRPCError(err)
	}
	return memory, nil
}
