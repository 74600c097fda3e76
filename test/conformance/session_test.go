package conformance

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
)

func TestRefusalsCarryTheTimestampThatTheyReveal(t *testing.T) {
	f, key := startAtomicFixture(t), []byte("k")
	const keyPath = "/v1/tenants/acme/keys/k"
	version := f.http.send(t, "PUT", keyPath, "v", "Idempotency-Key", "used").requireWrite(t)
	sendBatch := func(write string) uint64 {
		response := f.http.send(t, "POST", "/v1/tenants/acme/write-batch", `{"writes": [`+write+`]}`)
		require.Equal(t, response.getTimestamp(t), parseDecimal(t, response.requireJSON(t, 200)["timestamp"]))
		return response.getTimestamp(t)
	}
	_, putError := f.grpc.Put(t.Context(), &pb.PutRequest{Tenant: "acme", Key: key, Value: key, IfAbsent: true})
	_, deleteError := f.grpc.Delete(t.Context(), &pb.DeleteRequest{Tenant: "acme", Key: key, IdempotencyKey: "used"})
	commandMatch := regexp.MustCompile(`condition_failed: .*at timestamp (\d+)`).FindStringSubmatch(f.run(t, "", "put -t acme k v --if-absent").stderr)
	require.NotNil(t, commandMatch)
	for name, timestamp := range map[string]uint64{
		"HTTP condition":         f.http.send(t, "PUT", keyPath, "", "If-None-Match", "*").getTimestamp(t),
		"HTTP reuse":             f.http.send(t, "DELETE", keyPath, "", "Idempotency-Key", "used").getTimestamp(t),
		"HTTP batch condition":   sendBatch(`{"key": "aw==", "value": "", "if_absent": true}`),
		"HTTP batch reuse":       sendBatch(`{"key": "aw==", "value": "", "idempotency_key": "used"}`),
		"gRPC condition":         parseDecimal(t, requireStatus(t, putError, codes.FailedPrecondition, "condition_failed").Metadata["timestamp"]),
		"gRPC reuse":             parseDecimal(t, requireStatus(t, deleteError, codes.InvalidArgument, "invalid_argument").Metadata["timestamp"]),
		"gRPC batch condition":   invoke(t, f.grpc.WriteBatch, &pb.WriteBatchRequest{Tenant: "acme", Writes: []*pb.Write{{Key: key, Value: key, IfAbsent: true}}}).Timestamp,
		"command line condition": parseDecimal(t, commandMatch[1]),
	} {
		require.GreaterOrEqual(t, timestamp, version, name)
	}

	snapshot := f.http.send(t, "POST", "/v1/snapshots", `{"ttl": "1m"}`).getTimestamp(t)
	require.GreaterOrEqual(t, f.http.send(t, "GET", "/v1/snapshots", "").getTimestamp(t), snapshot)

	path, id := f.http.createTenant(t, "deleted")
	deletedAt := f.http.send(t, "DELETE", path+"?id="+id, "").getTimestamp(t)
	for _, method := range []string{"GET", "PUT"} {
		require.GreaterOrEqual(t, f.http.send(t, method, path+"/keys/k", "").getTimestamp(t), deletedAt, method)
	}
}
