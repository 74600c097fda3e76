package server

import (
	"context"

	"google.golang.org/grpc"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

var eventTypes = map[kvclient.EventType]pb.EventType{
	kvclient.EventPut: pb.EventType_EVENT_TYPE_PUT, kvclient.EventDelete: pb.EventType_EVENT_TYPE_DELETE, kvclient.EventResolved: pb.EventType_EVENT_TYPE_RESOLVED,
	kvclient.EventTenantCreated: pb.EventType_EVENT_TYPE_TENANT_CREATED, kvclient.EventTenantDeleted: pb.EventType_EVENT_TYPE_TENANT_DELETED,
}

// authorizeWatch completes the check of a stream, which precedes its request.
func authorizeWatch(ctx context.Context, request *pb.WatchRequest) error {
	access := auth.AccessRead
	if request.AllTenants {
		access = auth.AccessReadAll
	}
	if principal := auth.GetPrincipal(ctx); principal != nil {
		return principal.Authorize(access, request.Tenant, keyspace.TenantID(request.TenantId))
	}
	return nil
}

func decodeWatchRequest(request *pb.WatchRequest) (*watchRequest, error) {
	switch {
	case request.AllTenants != (request.Tenant == "") || (request.AllTenants && request.TenantId != 0):
		return nil, wire.InvalidArgumentf("a watch needs either tenant or all_tenants, which excludes tenant_id")
	case request.Cursor != nil && *request.Cursor == "":
		return nil, wire.InvalidArgumentf("cursor is empty; give it a value or leave it unset")
	}
	watch := &watchRequest{tenant: request.Tenant, tenantID: keyspace.TenantID(request.TenantId), after: hlc.Timestamp(request.After), query: kvclient.WatchQuery{
		Key: request.Key, Prefix: request.Prefix, Start: request.Start, End: request.End, Since: decodeOptionalTimestamp(request.Since).Encode(),
		Cursor: request.GetCursor(), WithInitialScan: request.InitialScan, IsKeysOnly: request.KeysOnly,
	}}
	return watch, watch.parseDurations(request.MaxDelay, request.ProgressInterval, request.Hold)
}

func (s *grpcService) Watch(request *pb.WatchRequest, stream grpc.ServerStreamingServer[pb.WatchResponse]) error {
	ctx := stream.Context()
	if err := authorizeWatch(ctx, request); err != nil {
		return convertToGRPCError(err)
	}
	watch, err := decodeWatchRequest(request)
	if err == nil {
		memory := kvclient.GetReservation(ctx).(*callMemory)
		messages := newMessageStream(stream)
		err = serveWatch(ctx, s.config, memory, watch, messages)
		messages.awaitQueuedMessage(memory, s.config.Closing)
	}
	if err != nil {
		return convertToGRPCError(err)
	}
	return nil
}

func (s *messageStream) sendEvents(events []kvclient.Event) error {
	response, byteCount := &pb.WatchResponse{}, 0
	for index, event := range events {
		encoded := &pb.Event{
			Type: eventTypes[event.Type], TenantId: uint64(event.TenantID), TenantName: event.TenantName,
			Key: event.Key, Value: event.Value, Timestamp: uint64(event.Timestamp), Cursor: event.Cursor, ExpiresAt: uint64(event.ExpiresAt), Expired: event.IsExpired,
		}
		if response.Events, byteCount = append(response.Events, encoded), byteCount+encoded.SizeVT(); byteCount >= watchChunkBytes || index == len(events)-1 {
			if err := s.sendMessage(response); err != nil {
				return err
			}
			response.Events, byteCount = response.Events[:0], 0
		}
	}
	return nil
}

func (s *grpcService) PartitionCursor(_ context.Context, request *pb.PartitionCursorRequest) (*pb.PartitionCursorResponse, error) {
	cursors, err := kvclient.PartitionCursor(request.Cursor, decodeLimit(request.Count))
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return &pb.PartitionCursorResponse{Cursors: cursors}, nil
}
