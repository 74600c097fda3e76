package transfer

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

func (f *fixture) putRetention(name, body string) (status int, text string) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPut, "http://"+f.Nodes[0].HTTPAddress+"/v1/tenants/"+name+"/retention", strings.NewReader(body))
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

func (f *fixture) readCatalogTimestamp() client.Timestamp {
	return harness.Request{Method: http.MethodGet, Path: "/v1/tenants"}.RequireSuccess(f.t, f.Nodes[0]).Timestamp
}

func TestTenantRetentionIsSetThroughEachInterface(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	id, api := f.createTenant("acme").Info().ID, dialGRPC(t, f.Nodes[0])
	f.createTenant("other")
	code, body := f.putRetention("acme", `{"retention":"48h"}`)
	require.Equal(t, http.StatusOK, code, body)
	require.JSONEq(t, `{"name":"acme","id":"1","retention":"48h0m0s"}`, body)
	for request, expected := range map[string]string{
		`{}`: "expected a duration", `{"retention":"2d"}`: "expected a duration", `{"retention":"1s"}`: "cannot be below the cluster's", `{"retention":"24h"}`: "delete_old_versions",
	} {
		_, body = f.putRetention("acme", request)
		require.Contains(t, body, expected, request)
	}
	code, _ = f.putRetention("absent", `{"retention":"48h"}`)
	require.Equal(t, http.StatusNotFound, code)

	_, err := api.SetRetention(t.Context(), &pb.SetRetentionRequest{Tenant: "acme", Retention: "24h"})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = api.SetRetention(t.Context(), &pb.SetRetentionRequest{Tenant: "acme", Retention: "24h", DeleteOldVersions: true, FirstAttempt: new(uint64(f.readCatalogTimestamp()))})
	require.NoError(t, err)
	_, body = getHTTP(t, f.Nodes[0], "acme/retention")
	require.JSONEq(t, `{"name":"acme","id":"1","retention":"24h0m0s"}`, body)

	require.NoError(t, f.store.SetTenantRetention(t.Context(), id, client.RetentionChange{Retention: 72 * time.Hour}))
	require.JSONEq(t, `{"retentions":[{"name":"acme","id":"1","retention":"72h0m0s"}]}`, f.requireSuccess("", "tenant", "retentions", "-o", "json"))
	require.Contains(t, f.requireFailure("", "tenant", "set-retention", "acme", "0s"), "--delete-old-versions")
	f.requireSuccess("", "tenant", "set-retention", "acme", "0s", "--delete-old-versions")
	retention, err := api.GetRetention(t.Context(), &pb.GetRetentionRequest{Tenant: "acme"})
	require.NoError(t, err)
	require.Equal(t, "0s", retention.Retention)
}

func TestTenantRetentionKeepsThePastExportable(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fastCleanup)
	tenant, other := f.createTenant("acme"), f.createTenant("other")
	f.requireSuccess("", "tenant", "set-retention", "acme", "1h")
	first := f.put(tenant, "key", "1")
	exported := f.requireSuccess("", "export", "--tenant", "acme", "--at", first.String())
	second := f.put(tenant, "key", "2")
	f.delete(tenant, "key")
	passed := f.put(other, "key", "1")
	f.waitForWatermark(other, passed)
	require.Eventually(t, func() bool {
		_, err := f.store.ListTenants(t.Context(), client.At(passed))
		return errors.Is(err, client.ErrBelowWatermark)
	}, waitTimeout, pollInterval, "the tenant's retention holds the catalog")

	require.Equal(t, exported, f.requireSuccess("", "export", "--tenant", "acme", "--at", first.String()))
	require.Contains(t, f.requireSuccess("", "export", "--tenant", "acme", "--since", first.String(), uncheckedFlag, "--at", second.String()), `"value":"2"`)
	_, body := getHTTP(t, f.Nodes[0], "acme/keys/key?at=%d", first)
	require.Equal(t, "1", body)
	require.Eventually(t, func() bool {
		var document struct{ Watermark client.Timestamp }
		output, _, err := f.runCommand("", "cluster", "status", "-o", "json")
		return err == nil && json.Unmarshal([]byte(output), &document) == nil && document.Watermark > passed
	}, waitTimeout, pollInterval, "the status reports the tenant's watermark as the cluster's")
}

func TestBackupsKeepATenantRetention(t *testing.T) {
	t.Parallel()
	f, url, config := startBackedUpFixture(t)
	directory, tenant := t.TempDir(), f.createTenant("acme")
	f.createTenant("other")
	require.NoError(t, f.store.SetTenantRetention(t.Context(), tenant.Info().ID, client.RetentionChange{Retention: time.Hour}))
	f.waitUntilRestorable(f.put(tenant, "key", "1"))
	f.runBackup(directory)
	config.NodeCount = 1
	for _, source := range []string{directory, url} {
		target := startFixture(t, config)
		target.requireSuccess("", "restore", source)
		target.requireSuccess("", "restore", source, "--tenant", "acme", "--as", "copy")
		copied, err := target.store.Tenant(t.Context(), "copy")
		require.NoError(t, err)
		require.Equal(t, map[client.TenantID]time.Duration{tenant.Info().ID: time.Hour, copied.Info().ID: time.Hour}, target.readSettings().TenantRetentions, source)
	}
}
