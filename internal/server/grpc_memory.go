package server

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/rpc/connlimit"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRequestFields is above the field count of every valid request.
	maxRequestFields = 2 * kvclient.MaxBatchLength
	// readStepBytes bounds the part of a request that is in gRPC's buffers as well as in its own. Each step costs a round trip.
	readStepBytes = 8 << 20
	// tenantField is the number of the tenant's name in every request, and requestPrefixBytes covers that field.
	tenantField, requestPrefixBytes = 1, 512
)

// messageReader is implemented by gRPC's server transport stream. RecvMsg, its public counterpart, reveals
// the length of a message only once all of it is in memory.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// admitBeforeDecoding counts a call against the budget, from before its request is read until its response is sent.
func (a *callAdmission) admitBeforeDecoding(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, _ func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		budget, release, err := a.admitCall(ctx, a.config.Budget)
		if err != nil {
			return nil, err
		}
		defer release()
		backlog := a.backlog
		if budget == a.publicBudget {
			backlog = a.publicBacklog
		}
		if err := backlog.checkCapacity(ctx); err != nil {
			return nil, err
		}
		memory := newCallReservation(ctx, budget)
		response, err := handler(service, kvclient.WithReservation(ctx, memory), func(request any) error {
			return a.receiveRequest(ctx, memory, request, nil)
		}, interceptor)
		if message, isGenerated := response.(generatedMessage); err == nil && isGenerated && memory.largeBytes > 0 {
			if size := message.SizeVT(); !backlog.acceptsResponse(response, size) {
				return encodeLargeResponse(message, size, memory)
			}
		}
		defer memory.release()
		if err != nil {
			return nil, err
		}
		return backlog.encodeResponse(ctx, response)
	}
}

// admitStream is admitBeforeDecoding for a streaming method, whose messages are small.
func (a *callAdmission) admitStream(description grpc.StreamDesc) grpc.StreamHandler {
	return func(service any, stream grpc.ServerStream) error {
		budget, release, err := a.admitCall(stream.Context(), a.streamBudget)
		if err != nil {
			return err
		}
		defer release()
		if !budget.TryAcquireSmall(membudget.SmallBytes) {
			return convertToGRPCError(budget.DescribeShortage(membudget.SmallBytes))
		}
		releaseWindow := sync.OnceFunc(func() { budget.ReleaseSmall(membudget.SmallBytes) })
		defer releaseWindow()
		return description.Handler(service, admittedStream{stream, a, budget, &description, releaseWindow})
	}
}

type admittedStream struct {
	grpc.ServerStream
	admission   *callAdmission
	budget      *membudget.Budget
	description *grpc.StreamDesc
	// releaseWindow returns the memory of the flow-control window, once the client can send no more.
	releaseWindow func()
}

func (s admittedStream) RecvMsg(request any) error {
	memory := newCallReservation(s.Context(), s.budget)
	defer memory.release()
	if err := s.admission.receiveRequest(s.Context(), memory, request, s.description); err != nil || s.description.ClientStreams {
		return err
	}
	reader := grpc.ServerTransportStreamFromContext(s.Context()).(messageReader)
	if err := reader.ReadMessageHeader(make([]byte, 1)); err == nil {
		return convertToGRPCError(wire.InvalidArgumentf("the call has a second request, expected one"))
	}
	s.releaseWindow() // The client has closed its side, or the stream has failed.
	return nil
}

func newCallReservation(ctx context.Context, budget *membudget.Budget) *reservation {
	caller, _ := peer.FromContext(ctx)
	return &reservation{budget: budget, connection: connlimit.FindConnection(caller.LocalAddr)}
}

// receiveRequest replaces RecvMsg. stream is nil for a unary method.
func (a *callAdmission) receiveRequest(ctx context.Context, memory *reservation, request any, stream *grpc.StreamDesc) error {
	reader := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	header := make([]byte, 5) // A compression flag and a length.
	if err := reader.ReadMessageHeader(header); err != nil {
		if stream != nil && stream.ClientStreams && errors.Is(err, io.EOF) {
			return io.EOF
		}
		return convertToGRPCError(refuseIncompleteMessage(err))
	}
	if header[0] != 0 {
		return convertToGRPCError(wire.InvalidArgumentf("the request is compressed, expected an uncompressed message"))
	}
	length := int64(binary.BigEndian.Uint32(header[1:]))
	maxLength := int64(wire.MaxMessageBytes)
	if stream != nil {
		maxLength = membudget.SmallBytes
	}
	if length > maxLength {
		return convertToGRPCError(wire.Errorf(wire.Code_CODE_TOO_LARGE, "the request has %d bytes; the limit is %d", length, maxLength))
	}
	if length > membudget.SmallBytes && a.config.Authenticator != nil { // No public method needs a large request.
		principal, err := AuthorizeStream(ctx, a.config.Authenticator, auth.AccessAuthenticated)
		if err != nil {
			return err
		}
		memory.tenant, memory.isTenantFixed = principal.GetTenant().Name, principal.GetMemoryOwner() != nil
	}
	data, err := receiveMessage(ctx, memory, reader, length)
	if err != nil {
		return convertToGRPCError(err)
	}
	// An empty batch element has 2 bytes on the wire and over 100 in memory, so the length does not bound the decoded size.
	if wire.CountFields(data) > maxRequestFields {
		return convertToGRPCError(wire.Errorf(wire.Code_CODE_TOO_LARGE,
			"the request has more than %d fields; the limit of a batch is %d", maxRequestFields, kvclient.MaxBatchLength))
	}
	if err := wire.DecodeMessage(data, request); err != nil {
		return convertToGRPCError(wire.InvalidArgumentf("the request is not a valid protobuf message: %v", err))
	}
	if _, isPublicAPI := request.(generatedMessage); isPublicAPI {
		if err := validateCall(ctx, request.(proto.Message)); err != nil {
			return convertToGRPCError(err)
		}
	}
	return nil
}

func receiveMessage(ctx context.Context, memory *reservation, reader messageReader, length int64) ([]byte, error) {
	if err := memory.Reserve(min(length, membudget.SmallBytes)); err != nil {
		return nil, err
	}
	if length <= membudget.SmallBytes {
		return readMessage(reader, nil, int(length))
	}
	prefix, err := readMessage(reader, nil, requestPrefixBytes)
	if err != nil {
		return nil, err
	}
	if !memory.isTenantFixed {
		memory.tenant = findTenantName(prefix)
	}
	if memory.budget.IsTenantQueueFull(memory.tenant) { // A waiting call keeps the small bytes of its flow-control window.
		return nil, memory.budget.DescribeShortage(length)
	}
	aborted := make(chan struct{})
	return memory.receiveLargeRequest(ctx, length, membudget.LimitWait(getCallTimeout(ctx)), func() { close(aborted) }, func() ([]byte, error) {
		return readUntilAborted(reader, prefix, int(length), aborted)
	})
}

// readUntilAborted is readMessage for a call that can end without its connection, which may carry an exempt upload. The read ends with the call.
func readUntilAborted(reader messageReader, prefix []byte, length int, aborted <-chan struct{}) ([]byte, error) {
	var data []byte
	finished := make(chan error, 1)
	go func() {
		var err error
		data, err = readMessage(reader, prefix, length)
		finished <- err
	}()
	select {
	case err := <-finished:
		return data, err
	case <-aborted:
		return nil, describeFailedTransfer(errors.New("it was too slow while other requests waited for memory"))
	}
}

// findTenantName returns the first field of the request that starts with prefix, or "" if that is not its tenant.
func findTenantName(prefix []byte) string {
	field, kind, length := protowire.ConsumeTag(prefix)
	if field != tenantField || kind != protowire.BytesType {
		return ""
	}
	name, _ := protowire.ConsumeString(prefix[length:])
	return name
}

// readMessage returns length bytes, of which prefix has been read before.
func readMessage(reader messageReader, prefix []byte, length int) ([]byte, error) {
	data := make([]byte, length)
	for rest := data[copy(data, prefix):]; len(rest) > 0; {
		buffers, err := reader.Read(min(len(rest), readStepBytes))
		if err != nil {
			return nil, refuseIncompleteMessage(err)
		}
		rest = rest[buffers.CopyTo(rest):]
		buffers.Free()
	}
	return data, nil
}

// refuseIncompleteMessage distinguishes a stream that its client ended early from one that timed out or failed.
func refuseIncompleteMessage(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return wire.InvalidArgumentf("the request is incomplete: %v", err)
	}
	return describeFailedTransfer(err)
}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// encodeLargeResponse returns a buffer that keeps memory reserved until gRPC has sent it, which is after the handler has returned.
func encodeLargeResponse(message generatedMessage, size int, memory *reservation) (mem.BufferSlice, error) {
	data := make([]byte, size)
	if _, err := message.MarshalToSizedBufferVT(data); err != nil {
		memory.release()
		return nil, err
	}
	memory.releaseExcess(int64(size))
	// gRPC does not free the buffers of a connection that has failed.
	abort := func() {
		memory.connection.Abort()
		memory.release()
	}
	stopWatch := memory.watchDownload(int64(size), abort)
	timer := time.AfterFunc(transferTimeout, func() {
		stopWatch()
		abort()
	})
	return mem.BufferSlice{mem.NewBuffer(&data, notifyingPool{onPut: func() {
		stopWatch()
		timer.Stop()
		memory.release()
	}})}, nil
}

type notifyingPool struct {
	mem.NopBufferPool
	onPut func()
}

func (p notifyingPool) Put(*[]byte) { p.onPut() }
