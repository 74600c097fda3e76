package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
)

func TestEveryWriteMethodStoresAnEmptyValue(t *testing.T) {
	f, key, empty := startAtomicFixture(t), []byte("p/1/a"), []byte{}
	for name, writeEmptyValue := range map[string]func(){
		"HTTP put": func() { f.http.send(t, "PUT", "/v1/tenants/acme/keys/p/1/a", "") },
		"HTTP write-batch": func() {
			f.http.send(t, "POST", "/v1/tenants/acme/write-batch", `{"writes":[{"key":"cC8xL2E=","value":""}]}`)
		},
		"HTTP write-atomic": func() { f.http.send(t, "POST", atomicPath, encodeItems(t, object{"key": key, "value": ""})) },
		"gRPC Put":          func() { invoke(t, f.grpc.Put, &pb.PutRequest{Tenant: "acme", Key: key, Value: empty}) },
		"gRPC WriteBatch": func() {
			invoke(t, f.grpc.WriteBatch, &pb.WriteBatchRequest{Tenant: "acme", Writes: []*pb.Write{{Key: key, Value: empty}}})
		},
		"gRPC WriteAtomic": func() {
			invoke(t, f.grpc.WriteAtomic, &pb.WriteAtomicRequest{Tenant: "acme", Items: []*pb.AtomicItem{{Key: key, Value: empty}}})
		},
		"Go Put": func() {
			_, err := f.tenant.Put(t.Context(), key, nil)
			require.NoError(t, err)
		},
		"Go WriteAtomic": func() {
			_, err := f.tenant.WriteAtomic(t.Context(), []client.AtomicItem{client.PutItem(key, nil)})
			require.NoError(t, err)
		},
		"CLI put":          func() { f.readText(t, "put -t acme p/1/a -") },
		"CLI write-atomic": func() { f.run(t, `{"key":"p/1/a","value":""}`, "write-atomic -t acme -").requireSuccess(t) },
	} {
		invoke(t, f.grpc.Put, &pb.PutRequest{Tenant: "acme", Key: key, Value: []byte("previous")})
		writeEmptyValue()
		require.Empty(t, invoke(t, f.grpc.Get, &pb.GetRequest{Tenant: "acme", Key: key}).Value, name)
	}
}
