package security_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestRollbackKeepsTheTenantsToken(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path, url := filepath.Join(directory, "object-store.json"), "file://"+filepath.Join(directory, "fleet")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `{"directory": %q}`, directory), 0o600))
	f := startFixture(t, localcluster.Config{ExtraFlags: []string{"--object-store-file", path}})
	admin, info := f.admin, f.createTenant("acme")
	adminCredentials, _ := f.createToken(client.RoleAdmin, "")
	credentials, _ := f.createToken(client.RoleReadWrite, "acme")
	tenant, key := f.connect(credentials).OpenTenant(info), []byte("key")
	_, err := admin.StartBackup(t.Context(), client.BackupConfig{URL: url, FlushInterval: 200 * time.Millisecond})
	require.NoError(t, err)
	var timestamps []client.Timestamp
	for _, value := range []string{"unused", "http", "grpc", "last"} {
		timestamp, err := tenant.Put(t.Context(), key, []byte(value))
		require.NoError(t, err)
		timestamps = append(timestamps, timestamp)
		require.Eventually(t, func() bool {
			status, err := admin.GetBackupStatus(t.Context())
			return err == nil && status.RestorableUntil >= timestamp
		}, time.Minute, 20*time.Millisecond)
	}
	requireValue := func(expected string) {
		result, err := tenant.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, expected, string(result.Value))
	}

	_, body := f.sendDestructiveHTTP(f.Nodes[0], adminCredentials, fmt.Sprintf(`POST /v1/restores {"url":%q,"at":"%d","tenant":"acme","tenant_id":"%d","in_place":true}`, url, timestamps[1], info.ID))
	var document apijson.Restore
	for require.NoError(t, json.Unmarshal([]byte(body), &document)); document.State == "running"; time.Sleep(20 * time.Millisecond) {
		_, body = f.sendHTTP(f.Nodes[1], adminCredentials, fmt.Sprint("GET /v1/restores/", document.ID))
		require.NoError(t, json.Unmarshal([]byte(body), &document))
	}
	require.Equal(t, "succeeded", document.State, body)
	requireValue("http")

	service := pb.NewDriftproofClient(f.dial(adminCredentials))
	restore, err := service.StartRestore(t.Context(), &pb.StartRestoreRequest{Url: url, At: new(uint64(timestamps[2])), Tenant: "acme", InPlace: true, FirstAttempt: f.readFirstAttempt()})
	for ; err == nil && restore.State == "running"; time.Sleep(20 * time.Millisecond) {
		restore, err = service.GetRestore(t.Context(), &pb.GetRestoreRequest{Id: restore.Id})
	}
	require.NoError(t, err)
	require.Equal(t, "succeeded", restore.State, restore.FailureMessage)
	requireValue("grpc")
	list, err := service.ListRestores(t.Context(), &pb.ListRestoresRequest{})
	require.NoError(t, err)
	require.Len(t, list.Restores, 2)
}
