package conformance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
)

func TestRecreatedTenants(t *testing.T) {
	f := startAtomicFixture(t)
	t.Run("snapshot", f.testSnapshotAcrossRecreation)
	t.Run("repeat", f.testRepeatAfterDeletion)
	t.Run("repeat by name", f.testRepeatByName)
	t.Run("page token", f.testCLIPageTokenAfterDeletion)
}

func (f atomicFixture) testSnapshotAcrossRecreation(t *testing.T) {
	path, firstID := f.http.createTenant(t, "held")
	at := f.http.send(t, "PUT", path+"/keys/k", "v").requireWrite(t)
	f.http.send(t, "DELETE", path+"?id="+firstID, "").requireJSON(t, 200)
	_, secondID := f.http.createTenant(t, "held")

	body := fmt.Sprintf(`{"ttl": "1h", "at": "%d"}`, at)
	f.http.send(t, "POST", path+"/snapshots?tenant_id="+secondID, body).requireError(t, 404, "tenant_not_found", "")
	_, err := f.grpc.CreateSnapshot(t.Context(), &pb.CreateSnapshotRequest{Tenant: "held", TenantId: parseDecimal(t, secondID), Ttl: "1h", At: &at})
	requireStatus(t, err, codes.NotFound, "tenant_not_found")
	store, err := client.Connect(t.Context(), f.http.cluster.Endpoints())
	require.NoError(t, err)
	defer store.Close()
	second, err := store.Tenant(t.Context(), "held")
	require.NoError(t, err)
	_, err = second.CreateSnapshot(t.Context(), time.Hour, client.At(client.Timestamp(at)))
	require.ErrorIs(t, err, client.ErrTenantNotFound)

	for _, query := range []string{"", "?tenant_id=" + firstID} {
		require.Equal(t, firstID, f.http.send(t, "POST", path+"/snapshots"+query, body).requireJSON(t, 201)["tenant_id"])
	}
	require.Equal(t, firstID, f.readJSON(t, "snapshot create --tenant held --at", formatDecimal(at))["tenant_id"])
	require.Empty(t, f.http.send(t, "GET", path+"/snapshots", "").requireJSON(t, 200).getList(t, "snapshots"))
}

func (f atomicFixture) testRepeatAfterDeletion(t *testing.T) {
	const path, creation = "/v1/tenants/deleted", `{"name": "deleted", "group_delimiter": "/", "group_depth": 1}`
	id := f.http.send(t, "POST", "/v1/tenants", creation).requireJSON(t, 201)["id"].(string)
	pin, flags := "?tenant_id="+id, " --tenant deleted --tenant-id "+id
	// Each write returns its timestamp. The batch starts with a write that has no result to repeat.
	writes := map[string]func() any{
		"put": func() any {
			return f.http.send(t, "PUT", path+"/keys/a"+pin, "v", "Idempotency-Key", "i").requireWrite(t)
		},
		"write-batch": func() any {
			body := `{"writes": [{"key": "Yg==", "value": ""}, {"key": "Yg==", "delete": true, "idempotency_key": "i"}]}`
			return parseDecimal(t, f.http.send(t, "POST", path+"/write-batch"+pin, body).requireJSON(t, 200).getList(t, "results")[1]["timestamp"])
		},
		"write-atomic": func() any {
			body := encodeItems(t, object{"key": []byte("g/a"), "value": ""})
			return f.http.send(t, "POST", path+"/write-atomic"+pin, body, "Idempotency-Key", "i").requireWrite(t)
		},
		"gRPC": func() any {
			return invoke(t, f.grpc.Delete, &pb.DeleteRequest{Tenant: "deleted", TenantId: parseDecimal(t, id), Key: []byte("c"), IdempotencyKey: "i"}).Timestamp
		},
		"CLI put": func() any { return f.readText(t, "put d v --idempotency-key i"+flags) },
		"CLI write-atomic": func() any {
			return f.run(t, `{"key": "h/a", "value": "v"}`, "write-atomic - --idempotency-key i"+flags).requireSuccess(t)
		},
	}
	results := map[string]any{}
	for name, write := range writes {
		results[name] = write()
	}
	requireFirstResults := func() {
		for name, write := range writes {
			for range f.http.cluster.Nodes {
				require.Equal(t, results[name], write(), name)
			}
		}
		f.http.send(t, "PUT", path+"/keys/a"+pin, "v", "Idempotency-Key", "new").requireError(t, 404, "tenant_not_found", "")
	}
	f.http.send(t, "DELETE", path+"?id="+id, "").requireJSON(t, 200)
	requireFirstResults()
	f.http.send(t, "POST", "/v1/tenants", creation).requireJSON(t, 201)
	for range f.http.cluster.Nodes {
		f.http.send(t, "GET", path+"/keys/a", "").requireError(t, 404, "key_not_found", "")
	}
	requireFirstResults()

	// An ID that never had the name takes no write, whether another name has it or it is issued later.
	otherPath, otherID := f.http.createTenant(t, "other")
	for _, wrongID := range []string{otherID, formatDecimal(parseDecimal(t, otherID) + 1)} {
		f.http.send(t, "PUT", path+"/keys/a?tenant_id="+wrongID, "v", "Idempotency-Key", "i").requireError(t, 404, "tenant_not_found", "")
		f.http.send(t, "POST", path+"/write-batch?tenant_id="+wrongID, `{"writes": [{"key": "YQ==", "value": "", "idempotency_key": "i"}]}`).
			requireError(t, 404, "tenant_not_found", "")
	}
	laterPath, _ := f.http.createTenant(t, "later")
	for _, emptyPath := range []string{path, otherPath, laterPath} {
		require.Empty(t, f.http.readPages(t, emptyPath+"/keys?limit=10"))
	}
}

func (f atomicFixture) testRepeatByName(t *testing.T) {
	const path, creation = "/v1/tenants/reused", `{"name": "reused", "group_delimiter": "/", "group_depth": 1}`
	const batch = `{"writes": [{"key": "Zy9h", "delete": true, "idempotency_key": "batch"}]}`
	firstID := f.http.send(t, "POST", "/v1/tenants", creation).requireJSON(t, 201)["id"].(string)
	for range f.http.cluster.Nodes {
		f.http.send(t, "DELETE", path+"/keys/g/a", "", "Idempotency-Key", "i").requireWrite(t)
	}
	f.readText(t, "delete g/a --tenant reused --idempotency-key i")
	f.http.send(t, "DELETE", path+"?id="+firstID, "").requireJSON(t, 200)
	secondID := f.http.send(t, "POST", "/v1/tenants", creation).requireJSON(t, 201)["id"].(string)
	f.readText(t, "put g/a acknowledged --tenant reused")

	message := "needs tenant_id: pass " + secondID + " for a new write"
	for range f.http.cluster.Nodes {
		f.http.send(t, "DELETE", path+"/keys/g/a", "", "Idempotency-Key", "i").requireError(t, 400, "invalid_argument", message)
	}
	f.http.send(t, "POST", path+"/write-batch", batch).requireError(t, 400, "invalid_argument", message)
	f.http.send(t, "POST", path+"/write-atomic", encodeItems(t, object{"key": []byte("g/a"), "delete": true}), "Idempotency-Key", "i").
		requireError(t, 400, "invalid_argument", message)
	_, err := f.grpc.Delete(t.Context(), &pb.DeleteRequest{Tenant: "reused", Key: []byte("g/a"), IdempotencyKey: "i"})
	requireStatus(t, err, codes.InvalidArgument, "invalid_argument")
	for _, line := range []string{"delete g/a", "write-atomic -"} {
		result := f.run(t, `{"key": "g/a", "delete": true}`, line+" --tenant reused --idempotency-key i")
		require.Contains(t, result.stderr, "needs --tenant-id: pass "+secondID)
	}
	require.Contains(t, f.run(t, "", "get g/a --tenant reused").requireSuccess(t), "acknowledged")

	f.http.send(t, "PUT", path+"/keys/b", "no idempotency key").requireWrite(t)
	f.http.send(t, "PUT", path+"/keys/b?tenant_id="+secondID, "v", "Idempotency-Key", "i").requireWrite(t)
}

func (f atomicFixture) testCLIPageTokenAfterDeletion(t *testing.T) {
	path, id := f.http.createTenant(t, "paged")
	for _, key := range []string{"a", "a", "b"} {
		f.http.send(t, "PUT", path+"/keys/"+key, "v").requireWrite(t)
	}
	tokens := map[string]string{}
	for _, line := range []string{"scan -t paged", "history a -t paged"} {
		tokens[line] = f.readJSON(t, line+" --limit 1")["next_page_token"].(string)
	}
	requireSecondPages := func() {
		for line, token := range tokens {
			require.Len(t, f.readJSON(t, line+" --page-token", token).getList(t, "items"), 1, line)
		}
	}
	f.http.send(t, "DELETE", path+"?id="+id, "").requireJSON(t, 200)
	requireSecondPages()
	f.http.createTenant(t, "paged")
	requireSecondPages()
}
