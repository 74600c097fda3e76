package server

import (
	"cmp"
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/wire"
)

// headerFields pairs each HTTP header, as a metadata key, with the request field that replaces it.
var headerFields = []struct{ key, field string }{
	{"driftproof-after", "after"}, {"driftproof-first-attempt", "first_attempt"},
	{"idempotency-key", "idempotency_key"}, {"if-match", "if_match"}, {"if-none-match", "if_absent"},
}

// callHeaders is what a call needs of its metadata. Package metadata would copy or search the whole map for each question.
type callHeaders struct {
	// byteCount is the metadata's memory.
	byteCount int64
	// misplacedError is not nil if the call has one of headerFields.
	misplacedError error
}

type callHeadersKey struct{}

// attachCallHeaders returns ctx with the summary of headers, for getCallHeaders.
func attachCallHeaders(ctx context.Context, headers metadata.MD) context.Context {
	summary := &callHeaders{}
	for name, values := range headers {
		for _, value := range values {
			summary.byteCount += int64(headerOverheadBytes + len(name) + len(value))
		}
	}
	for _, header := range headerFields {
		if len(headers[header.key]) > 0 {
			summary.misplacedError = wire.InvalidArgumentf("metadata %s is not supported; set the request's field %s", header.key, header.field)
			break
		}
	}
	return context.WithValue(ctx, callHeadersKey{}, summary)
}

func getCallHeaders(ctx context.Context) *callHeaders {
	return ctx.Value(callHeadersKey{}).(*callHeaders)
}

// validateCall refuses input that gRPC would drop, and whose loss would change what request means.
func validateCall(ctx context.Context, request proto.Message) error {
	if err := getCallHeaders(ctx).misplacedError; err != nil {
		return err
	}
	switch batch := request.(type) {
	case *pb.WriteBatchRequest:
		return cmp.Or(refuseUnknownFields(batch.Writes...), refuseUnknownFields(request))
	case *pb.WriteAtomicRequest:
		return cmp.Or(refuseUnknownFields(batch.Items...), refuseUnknownFields(request))
	case *pb.TransactRequest:
		return cmp.Or(refuseUnknownFields(batch.Items...), refuseUnknownFields(batch.ReadRanges...), refuseUnknownFields(request))
	}
	return refuseUnknownFields(request)
}

const emptyValueHint = "to send an empty value, generate the client from this release's driftproof.proto"

var errUnsetValue = wire.InvalidArgumentf("value is not set; %s", emptyValueHint)

func requireValues(writes []*pb.Write) error {
	for index, write := range writes {
		if write.Value == nil && !write.Delete {
			return wire.InvalidArgumentf("writes[%d] has neither value nor delete; %s", index, emptyValueHint)
		}
		if write.Value != nil && len(write.Value) == 0 && write.Delete { // Package kv refuses a longer value.
			return wire.InvalidArgumentf("writes[%d] has both an empty value and delete", index)
		}
	}
	return nil
}

func refuseUnknownFields[Message proto.Message](messages ...Message) error {
	for _, message := range messages {
		if unknown := message.ProtoReflect().GetUnknown(); len(unknown) > 0 {
			number, _, _ := protowire.ConsumeTag(unknown)
			return wire.InvalidArgumentf("%s has no field %d in this node's version of the API", proto.MessageName(message).Name(), number)
		}
	}
	return nil
}
