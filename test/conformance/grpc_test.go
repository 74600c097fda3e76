package conformance

import (
	"bytes"
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// dialGRPC connects as a third party would, with the standard codec.
func dialGRPC(t testing.TB, address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

// invoke fails the test unless the call succeeds.
func invoke[Request, Response any](t testing.TB, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) Response {
	t.Helper()
	response, err := method(t.Context(), request)
	require.NoError(t, err)
	return response
}

func requireStatus(t *testing.T, err error, code codes.Code, name string) *errdetails.ErrorInfo {
	t.Helper()
	converted := status.Convert(err)
	require.Equal(t, code, converted.Code(), converted.Message())
	require.Regexp(t, "^"+name+": .", converted.Message())
	require.Len(t, converted.Details(), 1)
	info := converted.Details()[0].(*errdetails.ErrorInfo)
	require.Equal(t, name, info.Reason)
	require.Equal(t, "driftproof", info.Domain)
	return info
}

func requireEqualMessage(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	require.True(t, proto.Equal(expected, actual), "expected %v, got %v", expected, actual)
}

func TestGRPC(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	connection := dialGRPC(t, cluster.Nodes[1].Address)
	api := pb.NewDriftproofClient(connection)
	t.Run("standard services", func(t *testing.T) { testGRPCStandardServices(t, connection) })
	t.Run("administration", func(t *testing.T) { testGRPCAdministration(t, api, cluster) })
	t.Run("data", func(t *testing.T) { testGRPCData(t, api) })
	t.Run("bad input", func(t *testing.T) { testGRPCBadInput(t, connection, &httpClient{cluster: cluster}) })
	t.Run("lost majority", func(t *testing.T) {
		invoke(t, api.CreateTenant, &pb.CreateTenantRequest{Name: "minority"})
		cluster.Nodes[0].Kill()
		cluster.Nodes[2].Kill()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := api.Get(ctx, &pb.GetRequest{Tenant: "minority", Key: []byte("k"), Consistency: pb.Consistency_CONSISTENCY_QUORUM})
		require.Equal(t, codes.Unavailable, status.Code(err), err)
		require.Regexp(t, "^(unavailable|ceiling_exhausted): ", status.Convert(err).Message())
	})
}

func testGRPCStandardServices(t *testing.T, connection *grpc.ClientConn) {
	for _, service := range []string{"", "driftproof.v1.Driftproof"} {
		health := invoke(t, healthpb.NewHealthClient(connection).Check, &healthpb.HealthCheckRequest{Service: service})
		require.Equal(t, healthpb.HealthCheckResponse_SERVING, health.Status)
	}
	stream, err := reflectionpb.NewServerReflectionClient(connection).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "driftproof.v1.Driftproof"},
	}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Len(t, response.GetFileDescriptorResponse().GetFileDescriptorProto(), 1, "the API imports no other file")
}

func testGRPCAdministration(t *testing.T, api pb.DriftproofClient, cluster *localcluster.Cluster) {
	tenant := invoke(t, api.CreateTenant, &pb.CreateTenantRequest{Name: "admin"})
	requireEqualMessage(t, tenant, invoke(t, api.GetTenant, &pb.GetTenantRequest{Name: "admin", Id: tenant.Id}))
	requireEqualMessage(t, &pb.ListTenantsResponse{Tenants: []*pb.Tenant{tenant}}, invoke(t, api.ListTenants, &pb.ListTenantsRequest{}))

	for name, id := range map[string]uint64{"admin": tenant.Id, "": 0} {
		snapshot := invoke(t, api.CreateSnapshot, &pb.CreateSnapshotRequest{Tenant: name, Ttl: "1h", At: &tenant.CreatedAt})
		require.Equal(t, tenant.CreatedAt, snapshot.Timestamp)
		require.Equal(t, id, snapshot.TenantId)
		require.Greater(t, snapshot.ExpiresAt, snapshot.Timestamp)
		requireEqualMessage(t, &pb.ListSnapshotsResponse{Snapshots: []*pb.Snapshot{snapshot}},
			invoke(t, api.ListSnapshots, &pb.ListSnapshotsRequest{Tenant: name}))
		invoke(t, api.DeleteSnapshot, &pb.DeleteSnapshotRequest{Tenant: name, Id: snapshot.Id})
	}
	exact := invoke(t, api.CreateSnapshot, &pb.CreateSnapshotRequest{Ttl: "1h", Exact: true})
	require.True(t, exact.Exact)
	invoke(t, api.DeleteSnapshot, &pb.DeleteSnapshotRequest{Id: exact.Id})
	bounds := invoke(t, api.GetWatermark, &pb.GetWatermarkRequest{Tenant: "admin"})
	require.LessOrEqual(t, bounds.Watermark, bounds.SafePoint)
	location := invoke(t, api.Locate, &pb.LocateRequest{Tenant: "admin", Key: []byte("k")})
	require.ElementsMatch(t, cluster.Endpoints(), location.Replicas)
	require.Contains(t, location.Replicas, location.Leader)
	clusterStatus := invoke(t, api.GetStatus, &pb.GetStatusRequest{})
	require.EqualValues(t, 4, clusterStatus.ShardCount)
	require.Len(t, clusterStatus.Nodes, 3)
	require.Equal(t, cluster.FindNode(clusterStatus.Nodes[0].Address).HTTPAddress, clusterStatus.Nodes[0].HttpAddress)

	require.Greater(t, invoke(t, api.DeleteTenant, &pb.DeleteTenantRequest{Name: "admin", Id: tenant.Id}).DeletedAt, tenant.CreatedAt)
	require.Empty(t, invoke(t, api.ListTenants, &pb.ListTenantsRequest{}).Tenants)
	requireEqualMessage(t, &pb.ListTenantsResponse{Tenants: []*pb.Tenant{tenant}},
		invoke(t, api.ListTenants, &pb.ListTenantsRequest{At: &tenant.CreatedAt}))
	snapshot := invoke(t, api.CreateSnapshot, &pb.CreateSnapshotRequest{Tenant: "admin", Ttl: "1h", At: &tenant.CreatedAt})
	require.Equal(t, tenant.Id, snapshot.TenantId)
	invoke(t, api.DeleteSnapshot, &pb.DeleteSnapshotRequest{Id: snapshot.Id})
}

func testGRPCData(t *testing.T, api pb.DriftproofClient) {
	const name = "data"
	tenant := invoke(t, api.CreateTenant, &pb.CreateTenantRequest{Name: name})
	key, other := []byte("\x00/\xff"), []byte("other")
	put := &pb.PutRequest{Tenant: name, TenantId: tenant.Id, Key: key, Value: []byte("one"), IfAbsent: true, IdempotencyKey: "a"}
	first := invoke(t, api.Put, put).Timestamp
	require.Equal(t, first, invoke(t, api.Put, put).Timestamp)
	after := first + 50<<18
	deleted := invoke(t, api.Delete, &pb.DeleteRequest{Tenant: name, Key: key, IfMatch: &first, After: after}).Timestamp
	require.Greater(t, deleted, after)

	requireEqualMessage(t, &pb.GetResponse{Timestamp: after, Value: []byte("one"), VersionTimestamp: first},
		invoke(t, api.Get, &pb.GetRequest{Tenant: name, Key: key, At: &after}))
	_, err := api.Get(t.Context(), &pb.GetRequest{Tenant: name, Key: key, After: deleted, Consistency: pb.Consistency_CONSISTENCY_QUORUM})
	require.Greater(t, parseDecimal(t, requireStatus(t, err, codes.NotFound, "key_not_found").Metadata["timestamp"]), deleted)

	history := invoke(t, api.History, &pb.HistoryRequest{Tenant: name, Key: key, Limit: 1})
	requireEqualMessage(t, &pb.Version{Timestamp: deleted, Deleted: true}, history.Items[0])
	requireEqualMessage(t, &pb.HistoryResponse{Timestamp: history.Timestamp, CompleteSince: tenant.CreatedAt, Items: []*pb.Version{{Timestamp: first, Value: []byte("one")}}},
		invoke(t, api.History, &pb.HistoryRequest{Tenant: name, Key: key, Limit: 1, PageToken: history.NextPageToken}))

	large := bytes.Repeat([]byte("0123456789abcdef"), maxValueBytes/16)
	batch := invoke(t, api.WriteBatch, &pb.WriteBatchRequest{Tenant: name, Writes: []*pb.Write{
		{Key: key, Value: []byte("two")}, {Key: key, Delete: true, IfMatch: &first}, {Key: other, Value: large, IfAbsent: true},
	}})
	require.Equal(t, "condition_failed", batch.Results[1].Code)
	require.Zero(t, batch.Results[1].Timestamp)
	require.Greater(t, batch.Timestamp, batch.Results[0].Timestamp, "the condition was evaluated after the put")
	require.GreaterOrEqual(t, batch.Timestamp, batch.Results[2].Timestamp)
	laterRead := invoke(t, api.MultiGet, &pb.MultiGetRequest{Tenant: name, Keys: [][]byte{key, other}})
	require.LessOrEqual(t, batch.Timestamp, laterRead.Timestamp, "a read without a session is at or above every timestamp that its shards issued")
	require.True(t, bytes.Equal(large, invoke(t, api.Get, &pb.GetRequest{Tenant: name, Key: other}).Value))
	requireEqualMessage(t, &pb.MultiGetResponse{Timestamp: first, Results: []*pb.GetResult{
		{Key: other}, {Key: key, Found: true, Value: []byte("one"), Timestamp: first},
	}}, invoke(t, api.MultiGet, &pb.MultiGetRequest{Tenant: name, Keys: [][]byte{other, key}, At: &first}))

	page := invoke(t, api.Scan, &pb.ScanRequest{Tenant: name, Limit: 1})
	require.Len(t, page.Items, 1)
	requireEqualMessage(t, &pb.Item{Key: key, Value: []byte("two"), Timestamp: batch.Results[0].Timestamp}, page.Items[0])
	require.Equal(t, other, invoke(t, api.Scan, &pb.ScanRequest{Tenant: name, Limit: 1, PageToken: page.NextPageToken}).Items[0].Key)
	requireEqualMessage(t, &pb.Item{Key: other, Timestamp: batch.Results[2].Timestamp},
		invoke(t, api.Scan, &pb.ScanRequest{Tenant: name, Reverse: true, KeysOnly: true}).Items[0])
	require.Len(t, invoke(t, api.Scan, &pb.ScanRequest{Tenant: name, End: other, Limit: math.MaxUint32}).Items, 1)

	batch = invoke(t, api.WriteBatch, &pb.WriteBatchRequest{Tenant: name, Writes: []*pb.Write{{Key: key, Delete: true}, {Key: other, Delete: true}}})
	require.Equal(t, max(batch.Results[0].Timestamp, batch.Results[1].Timestamp), batch.Timestamp)
}

func testGRPCBadInput(t *testing.T, connection *grpc.ClientConn, api *httpClient) {
	const name, invalid = "bad-input", "invalid_argument"
	path, _ := api.createTenant(t, name)
	api.send(t, "PUT", path+"/keys/k", "original", "Idempotency-Key", "used").requireWrite(t)
	before, key := dumpState(t, api, path), []byte("k")
	extendedWrite := &pb.Write{Key: key, Value: key}
	extendedWrite.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	for _, header := range []string{"idempotency-key", "if-match", "if-none-match", "driftproof-after"} {
		_, err := pb.NewDriftproofClient(connection).Put(metadata.AppendToOutgoingContext(t.Context(), header, "1"),
			&pb.PutRequest{Tenant: name, Key: key})
		assert.ErrorContains(t, err, "invalid_argument: metadata "+header)
	}
	for _, test := range []struct {
		method  string
		request proto.Message
		code    codes.Code
		name    string
	}{
		{"CreateTenant", &pb.CreateTenantRequest{}, codes.InvalidArgument, invalid},
		{"CreateTenant", &pb.CreateTenantRequest{Name: strings.Repeat("n", 1<<20)}, codes.InvalidArgument, invalid},
		{"CreateTenant", &pb.CreateTenantRequest{Name: name}, codes.AlreadyExists, "tenant_exists"},
		{"GetTenant", &pb.GetTenantRequest{Name: name, Id: 999}, codes.NotFound, "tenant_not_found"},
		{"DeleteTenant", &pb.DeleteTenantRequest{Name: name}, codes.InvalidArgument, invalid},
		{"Put", &pb.PutRequest{Key: key, Value: key}, codes.InvalidArgument, invalid},
		{"Put", &pb.PutRequest{Tenant: name, Value: key}, codes.InvalidArgument, invalid},
		{"Put", &pb.PutRequest{Tenant: name, TenantId: 999, Key: key, Value: key}, codes.NotFound, "tenant_not_found"},
		{"Put", &pb.PutRequest{Tenant: name, Key: make([]byte, maxKeyBytes+1), Value: key}, codes.InvalidArgument, "too_large"},
		{"Put", &pb.PutRequest{Tenant: name, Key: key, Value: make([]byte, maxValueBytes+1)}, codes.InvalidArgument, "too_large"},
		{"Put", &pb.PutRequest{Tenant: name, Key: key, IfMatch: new(uint64(0)), Value: key}, codes.FailedPrecondition, "condition_failed"},
		{"Put", &pb.PutRequest{Tenant: name, Key: key, IfMatch: new(uint64(1)), IfAbsent: true, Value: key}, codes.InvalidArgument, invalid},
		{"Put", &pb.PutRequest{Tenant: name, Key: key, After: math.MaxUint64, Value: key}, codes.OutOfRange, "future_timestamp"},
		{"Put", &pb.Tenant{Name: name, Deleting: true}, codes.InvalidArgument, invalid}, // Field 4 has another wire type.
		{"Put", &pb.PutRequest{Tenant: name, Key: key, IdempotencyKey: "used", Value: key}, codes.InvalidArgument, invalid},
		{"Put", &pb.PutRequest{Tenant: name, Key: key}, codes.InvalidArgument, invalid},
		{"WriteBatch", &pb.WriteBatchRequest{Tenant: name, Writes: []*pb.Write{{Key: key, Value: key}, {Key: key}}}, codes.InvalidArgument, invalid},
		{"Delete", &pb.DeleteRequest{Tenant: name, Key: key, IdempotencyKey: "used"}, codes.InvalidArgument, invalid},
		{"Delete", &pb.PutRequest{Tenant: name, Key: key, Value: key}, codes.InvalidArgument, invalid}, // Field 5 is unknown.
		{"WriteBatch", &pb.WriteBatchRequest{Tenant: name, Writes: []*pb.Write{extendedWrite}}, codes.InvalidArgument, invalid},
		{"Get", &pb.GetRequest{Tenant: name, Key: key, Consistency: 9}, codes.InvalidArgument, invalid},
		{"Get", &pb.GetRequest{Tenant: name, Key: key, At: new(uint64(math.MaxUint64))}, codes.OutOfRange, "future_timestamp"},
		{"MultiGet", &pb.MultiGetRequest{Tenant: name}, codes.InvalidArgument, invalid},
		{"MultiGet", &pb.MultiGetRequest{Tenant: name, Keys: slices.Repeat([][]byte{key}, 1001)}, codes.InvalidArgument, "too_large"},
		{"WriteBatch", &pb.WriteBatchRequest{Tenant: name, Writes: slices.Repeat([]*pb.Write{{Key: key, Value: key}}, 100000)}, codes.InvalidArgument, "too_large"},
		{"Scan", &pb.ScanRequest{Tenant: name, PageToken: "AAAA"}, codes.InvalidArgument, invalid},
		{"History", &pb.HistoryRequest{Tenant: name}, codes.InvalidArgument, invalid},
		{"CreateSnapshot", &pb.CreateSnapshotRequest{Tenant: name}, codes.InvalidArgument, invalid},
		{"CreateSnapshot", &pb.CreateSnapshotRequest{TenantId: 1, Ttl: "1m"}, codes.InvalidArgument, invalid},
		{"DeleteSnapshot", &pb.DeleteSnapshotRequest{Id: 999}, codes.NotFound, "snapshot_not_found"},
		{"Locate", &pb.LocateRequest{Tenant: "absent", Key: key}, codes.NotFound, "tenant_not_found"},
	} {
		t.Run(test.method, func(t *testing.T) {
			err := connection.Invoke(t.Context(), "/driftproof.v1.Driftproof/"+test.method, test.request, &pb.DeleteSnapshotResponse{})
			requireStatus(t, err, test.code, test.name)
		})
	}
	require.Equal(t, before, dumpState(t, api, path))
}
