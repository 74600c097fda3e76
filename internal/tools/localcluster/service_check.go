package localcluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
)

// CheckTenantLifecycle uses the node's HTTP API to create a tenant, write a key, take a snapshot of all shards,
// scan at it as an export does, and delete the tenant. It repeats no request.
func (n *Node) CheckTenantLifecycle(ctx context.Context) (err error) {
	type result struct {
		ID, Timestamp string
		Items         []json.RawMessage
	}
	send := func(method, path, body string) (decoded result) {
		if err != nil {
			return decoded
		}
		var response []byte
		if response, err = n.sendRequest(ctx, method, "/v1/"+path, []byte(body)); err == nil {
			err = json.Unmarshal(response, &decoded)
		}
		return decoded
	}
	name := "check-" + strings.ToLower(rand.Text())
	tenant := send(http.MethodPost, "tenants", fmt.Sprintf(`{"name": %q}`, name))
	send(http.MethodPut, "tenants/"+name+"/keys/key", "value")
	snapshot := send(http.MethodPost, "snapshots", `{"ttl": "1s"}`)
	page := send(http.MethodGet, "tenants/"+name+"/keys?at="+snapshot.Timestamp, "")
	send(http.MethodDelete, "tenants/"+name+"?id="+tenant.ID, "")
	if err == nil && len(page.Items) != 1 {
		return fmt.Errorf("%s: tenant %s has %d keys at snapshot %s, expected 1", n.Name, name, len(page.Items), snapshot.Timestamp)
	}
	return err
}
