package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRequestFields is above the field count of every valid request. A transaction can have a full batch of both items and read keys.
	maxRequestFields = 3 * kvclient.MaxBatchLength
	// windowBytes is what a client can send to a call that does not read.
	windowBytes = 64 << 10
	// tenantField is the number of the tenant's name in every request, and requestPrefixBytes covers that field.
	tenantField, requestPrefixBytes = 1, 512
)

// messageReader is implemented by gRPC's server transport stream. RecvMsg, its public counterpart, reveals
// the length of a message only once all of it is in memory.
type messageReader interface {
	// ReadMessageHeader fills buffer with the stream's next bytes, whatever they are.
	ReadMessageHeader(buffer []byte) error
}

// requestReader is an io.Reader of a request's known length. Each call fills its buffer, and may cost a round trip.
type requestReader struct{ messageReader }

func (r requestReader) Read(buffer []byte) (int, error) {
	if err := r.ReadMessageHeader(buffer); err != nil {
		return 0, refuseIncompleteMessage(err)
	}
	return len(buffer), nil
}

func getMessageReader(ctx context.Context) messageReader {
	return grpc.ServerTransportStreamFromContext(ctx).(messageReader)
}

// receiveRequest replaces RecvMsg. stream is nil for a unary method.
func receiveRequest(ctx context.Context, config *Config, memory *callMemory, request any, stream *grpc.StreamDesc) error {
	reader := getMessageReader(ctx)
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
	if _, isWatch := request.(*pb.WatchRequest); isWatch {
		maxLength = maxWatchRequestBytes
	} else if stream != nil {
		maxLength = admission.SmallBytes
	}
	if length > maxLength {
		return convertToGRPCError(wire.Errorf(wire.Code_CODE_TOO_LARGE, "the request has %d bytes; the limit is %d", length, maxLength))
	}
	if length > admission.SmallBytes && config.Authenticator != nil { // No public method needs a large request.
		if _, err := AuthorizeStream(ctx, config.Authenticator, auth.AccessAuthenticated); err != nil {
			return err
		}
	}
	data, err := receiveMessage(ctx, memory, reader, length)
	if err != nil {
		return convertToGRPCError(err)
	}
	// An empty batch element has 2 bytes on the wire and over 100 in memory, so the length does not bound the decoded size.
	fieldCount := wire.CountFields(data)
	if fieldCount > maxRequestFields {
		return convertToGRPCError(wire.Errorf(wire.Code_CODE_TOO_LARGE,
			"the request has more than %d fields; the limit of a batch is %d", maxRequestFields, kvclient.MaxBatchLength))
	}
	_, isPublicAPI := request.(wire.Marshaler)
	if isPublicAPI && stream == nil {
		if err := memory.reserveGRPCRequest(findTenantName(data[:min(len(data), requestPrefixBytes)]), fieldCount); err != nil {
			return convertToGRPCError(err)
		}
	}
	if err := wire.DecodeMessage(data, request); err != nil {
		return convertToGRPCError(wire.InvalidArgumentf("the request is not a valid protobuf message: %v", err))
	}
	if isPublicAPI {
		if err := validateCall(ctx, request.(proto.Message)); err != nil {
			return convertToGRPCError(err)
		}
		name, _ := findRequestTenant(request)
		memory.trace.tenant = strings.Clone(name)
		memory.setTenant(memory.trace.tenant)
	}
	return nil
}

func receiveMessage(ctx context.Context, memory *callMemory, reader messageReader, length int64) ([]byte, error) {
	if length <= admission.SmallBytes {
		if err := memory.Reserve(length); err != nil {
			return nil, err
		}
		return readMessage(reader, length)
	}
	prefix, err := readMessage(reader, requestPrefixBytes)
	if err != nil {
		return nil, err
	}
	memory.setTenant(findTenantName(prefix))
	window := memory.account.Small.NewReservation(memory.owner.WithClass(admission.Overhead), memory.connection)
	defer window.Release()
	if !window.TryResize(windowBytes) {
		return nil, window.DescribeShortage(windowBytes)
	}
	return memory.receiveRequest(ctx, io.MultiReader(bytes.NewReader(prefix), requestReader{reader}), length, getCallTimeout(ctx))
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

func readMessage(reader messageReader, length int64) ([]byte, error) {
	data := make([]byte, length)
	_, err := requestReader{reader}.Read(data)
	return data, err
}

// refuseIncompleteMessage distinguishes a stream that its client ended early from one that timed out or failed.
func refuseIncompleteMessage(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return wire.InvalidArgumentf("the request is incomplete: %v", err)
	}
	return describeFailedTransfer(err)
}
