package server

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/wire"
)

// headerFields pairs each HTTP header, as a metadata key, with the request field that replaces it.
var headerFields = []struct{ key, field string }{
	{"driftproof-after", "after"}, {"idempotency-key", "idempotency_key"}, {"if-match", "if_match"}, {"if-none-match", "if_absent"},
}

// validateCall refuses input that gRPC would drop, and whose loss would change what request means.
func validateCall(ctx context.Context, request proto.Message) error {
	for _, header := range headerFields {
		if len(metadata.ValueFromIncomingContext(ctx, header.key)) > 0 {
			return wire.InvalidArgumentf("metadata %s is not supported; set the request's field %s", header.key, header.field)
		}
	}
	if batch, isBatch := request.(interface{ GetWrites() []*pb.Write }); isBatch {
		for _, write := range batch.GetWrites() {
			if err := refuseUnknownFields(write); err != nil {
				return err
			}
		}
	}
	if batch, isAtomic := request.(*pb.WriteAtomicRequest); isAtomic {
		for index, item := range batch.Items {
			if err := refuseUnknownFields(item); err != nil {
				return err
			}
			if item.Value == nil && !item.Delete && !item.Check {
				return wire.InvalidArgumentf("items[%d] has no value; set value, which may be empty, or delete, or check", index)
			}
		}
	}
	return refuseUnknownFields(request)
}

func refuseUnknownFields(message proto.Message) error {
	unknown := message.ProtoReflect().GetUnknown()
	if len(unknown) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(unknown)
	return wire.InvalidArgumentf("%s has no field %d in this node's version of the API", proto.MessageName(message).Name(), number)
}
