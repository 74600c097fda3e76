package conformance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func testHTTPRepeatAfterRecreation(t *testing.T, api *httpClient) {
	// Each round leaves its tenant in every node's name cache, with a result for the idempotency key.
	for round := range 2 {
		path, id := api.createTenant(t, "repeated")
		query := ""
		if round > 0 {
			for range api.cluster.Nodes {
				api.send(t, "PUT", path+"/keys/k", "v", "Idempotency-Key", "once").requireError(t, 400, "invalid_argument", "needs tenant_id")
			}
			query = "?tenant_id=" + id
		}
		for range api.cluster.Nodes {
			written := api.send(t, "PUT", path+"/keys/k"+query, "v", "Idempotency-Key", "once").requireWrite(t)
			require.Equal(t, fmt.Sprintf(`"%d"`, written), api.send(t, "GET", path+"/keys/k", "").header.Get("ETag"))
		}
		api.send(t, "DELETE", path+"?id="+id, "").requireJSON(t, 200)
	}
}

func testHTTPDeletedTenantAtTimestamp(t *testing.T, api *httpClient) {
	path, id := api.createTenant(t, "billed")
	listed := api.send(t, "GET", "/v1/tenants", "")
	at := formatDecimal(listed.getTimestamp(t))
	deletedAt := api.send(t, "DELETE", path+"?id="+id, "").requireJSON(t, 200)["deleted_at"].(string)

	repeated := api.send(t, "GET", "/v1/tenants?at="+at, "", "Driftproof-After", deletedAt)
	require.Equal(t, listed.requireJSON(t, 200), repeated.requireJSON(t, 200))
	require.Equal(t, listed.getTimestamp(t), repeated.getTimestamp(t))
	api.send(t, "GET", "/v1/tenants?at=2200-01-01T00:00:00Z", "").requireError(t, 400, "future_timestamp", "")
	api.send(t, "GET", "/v1/tenants?at=yesterday", "").requireError(t, 400, "invalid_argument", "yesterday")

	api.send(t, "POST", path+"/snapshots", fmt.Sprintf(`{"ttl": "1m", "at": %q}`, deletedAt)).requireError(t, 404, "tenant_not_found", "")
	api.createTenant(t, "billed")
	snapshot := api.send(t, "POST", path+"/snapshots?tenant_id="+id, fmt.Sprintf(`{"ttl": "1m", "at": %q}`, at)).requireJSON(t, 201)
	require.Equal(t, id, snapshot["tenant_id"])
	api.send(t, "DELETE", "/v1/snapshots/"+snapshot["id"].(string), "").requireJSON(t, 200)
}
