package security_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// TestEveryEndpointWithEveryCredential checks what the role must not do.
func TestReadAllTokenExportsAndBacksUpEveryTenant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	credentials, _ := f.createToken(client.RoleReadAll, "")
	deleted := f.createTenant("deleted")
	f.createTenant("kept")
	billing := f.connect(credentials)
	snapshot, err := billing.CreateSnapshot(f.ctx, time.Hour)
	require.NoError(t, err)
	_, err = f.admin.DeleteTenant(f.ctx, deleted.Name, deleted.ID)
	require.NoError(t, err)

	tenants, err := billing.ListTenants(f.ctx, client.At(snapshot.Timestamp))
	require.NoError(t, err)
	require.Len(t, tenants, 2)
	at := fmt.Sprintf("%d", snapshot.Timestamp)
	for _, tenant := range tenants {
		require.Contains(t, f.runCommand(credentials.Token, "export", "--tenant", tenant.Name, "--at", at), fmt.Sprintf(`"value":%q`, tenant.Name))
		_, body := f.sendHTTP(f.Nodes[0], credentials, "GET /v1/tenants/"+tenant.Name+"/keys/k?at="+at)
		require.Equal(t, tenant.Name, body)
	}
	require.Contains(t, f.runCommand(credentials.Token, "export-all", t.TempDir(), "--at", at), "Exported 2 tenants")
	f.runCommand(credentials.Token, "export-all", t.TempDir(), "--at", at)
	require.NoError(t, billing.DeleteSnapshot(f.ctx, snapshot.ID))

	directory := filepath.Join(t.TempDir(), "backup")
	f.runCommand(credentials.Token, "backup", directory)
	f.createTenant("added")
	f.runCommand(credentials.Token, "backup", directory)
	restored := startFixture(t, localcluster.Config{NodeCount: 1})
	administrator, _ := restored.createToken(client.RoleAdmin, "")
	restored.runCommand(administrator.Token, "restore", directory)
	for _, name := range []string{"kept", "added"} {
		require.Contains(t, restored.runCommand(administrator.Token, "get", "--tenant", name, "k"), name)
	}
}

func TestReadAllTokenSharesSnapshotsOnlyWithItsRole(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("own")
	administrator, _ := f.createToken(client.RoleAdmin, "")
	owner, _ := f.createToken(client.RoleReadOnly, "own")
	billing, _ := f.createToken(client.RoleReadAll, "")
	rotated, _ := f.createToken(client.RoleReadAll, "")
	for _, test := range []struct{ creator, refused, permitted clientauth.Credentials }{
		{administrator, billing, administrator}, {administrator, owner, administrator},
		{owner, billing, owner}, {billing, owner, rotated}, {billing, owner, administrator},
	} {
		viaClient, err := f.connect(test.creator).OpenTenant(tenant).CreateSnapshot(f.ctx, time.Hour)
		require.NoError(t, err)
		viaGRPC, err := pb.NewDriftproofClient(f.dial(test.creator)).CreateSnapshot(f.ctx, &pb.CreateSnapshotRequest{Tenant: "own", Ttl: "1h"})
		require.NoError(t, err)
		for _, id := range []uint64{viaClient.ID, viaGRPC.Id} {
			require.ErrorIs(t, f.connect(test.refused).OpenTenant(tenant).DeleteSnapshot(f.ctx, id),
				client.ErrPermissionDenied, "released by another role")
			code, _ := f.sendHTTP(f.Nodes[0], test.refused, fmt.Sprintf("DELETE %s/snapshots/%d", ownPath, id))
			require.Equal(t, "permission_denied", code)
			require.NoError(t, f.connect(test.permitted).OpenTenant(tenant).DeleteSnapshot(f.ctx, id))
		}
	}
}
