package security_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// requireSnapshotRefusal requests a snapshot through the Go client, gRPC and HTTP.
func (f *fixture) requireSnapshotRefusal(credentials clientauth.Credentials, tenant client.TenantInfo, ttl time.Duration, at client.Timestamp, expectedPattern string) {
	f.t.Helper()
	_, err := f.connect(credentials).OpenTenant(tenant).CreateSnapshot(f.ctx, ttl, client.At(at))
	require.Regexp(f.t, expectedPattern, err)
	_, err = pb.NewDriftproofClient(f.dial(credentials)).CreateSnapshot(f.ctx,
		&pb.CreateSnapshotRequest{Tenant: tenant.Name, Ttl: ttl.String(), At: new(uint64(at))})
	require.Regexp(f.t, expectedPattern, err)
	_, body := f.sendHTTP(f.Nodes[0], credentials, fmt.Sprintf(`POST /v1/tenants/%s/snapshots {"ttl":"%s","at":"%d"}`, tenant.Name, ttl, at))
	require.Regexp(f.t, expectedPattern, body)
}

func TestTokenManagesNoSnapshotOfAnotherIncarnation(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	first := f.createTenant("own")
	firstCredentials, _ := f.createToken(client.RoleReadOnly, "own")
	_, err := f.admin.DeleteTenant(f.ctx, "own", first.ID)
	require.NoError(t, err)
	second := f.createTenant("own")
	secondCredentials, _ := f.createToken(client.RoleReadOnly, "own")

	for _, test := range []struct {
		credentials clientauth.Credentials
		own, other  client.TenantInfo
	}{{secondCredentials, second, first}, {firstCredentials, first, second}} {
		f.requireSnapshotRefusal(test.credentials, test.own, time.Hour, test.other.CreatedAt, "tenant_not_found")

		held, err := f.admin.OpenTenant(test.other).CreateSnapshot(f.ctx, time.Hour, client.At(test.other.CreatedAt))
		require.NoError(t, err)
		tenant := f.connect(test.credentials).OpenTenant(test.own)
		require.ErrorIs(t, tenant.DeleteSnapshot(f.ctx, held.ID), client.ErrSnapshotNotFound)
		code, _ := f.sendHTTP(f.Nodes[0], test.credentials, fmt.Sprintf("DELETE %s/snapshots/%d", ownPath, held.ID))
		require.Equal(t, "snapshot_not_found", code)
		_, body := f.sendHTTP(f.Nodes[0], test.credentials, "GET "+ownPath+"/snapshots")
		require.JSONEq(t, `{"snapshots": []}`, body)

		own, err := tenant.CreateSnapshot(f.ctx, time.Hour, client.At(test.own.CreatedAt))
		require.NoError(t, err)
		listed, err := tenant.ListSnapshots(f.ctx)
		require.NoError(t, err)
		require.Equal(t, []client.Snapshot{own}, listed)
		require.NoError(t, tenant.DeleteSnapshot(f.ctx, own.ID))
		require.NoError(t, f.admin.OpenTenant(test.other).DeleteSnapshot(f.ctx, held.ID))
	}
}

func TestTokenExhaustsOnlyItsOwnSnapshots(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	own, other := f.createTenant("own"), f.createTenant("other")
	credentials, _ := f.createToken(client.RoleReadOnly, "own")
	otherCredentials, _ := f.createToken(client.RoleReadOnly, "other")
	f.requireSnapshotRefusal(credentials, own, 169*time.Hour, own.CreatedAt, "invalid_argument.*168h")
	tenant := f.connect(credentials).OpenTenant(own)
	var group errgroup.Group
	group.SetLimit(32)
	for range 1024 {
		group.Go(func() error {
			_, err := tenant.CreateSnapshot(f.ctx, 168*time.Hour)
			return err
		})
	}
	require.NoError(t, group.Wait())
	f.requireSnapshotRefusal(credentials, own, time.Hour, own.CreatedAt, "limit_exceeded.*the limit is 1024")

	_, err := f.connect(otherCredentials).OpenTenant(other).CreateSnapshot(f.ctx, time.Hour)
	require.NoError(t, err)
	_, err = f.admin.OpenTenant(own).CreateSnapshot(f.ctx, 169*time.Hour)
	require.NoError(t, err)
	_, err = f.admin.CreateSnapshot(f.ctx, time.Hour)
	require.NoError(t, err)
}

func TestCLIReleasesSnapshotOfDeletedTenant(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("own")
	credentials, _ := f.createToken(client.RoleReadOnly, "own")
	snapshot, err := f.connect(credentials).OpenTenant(tenant).CreateSnapshot(f.ctx, time.Hour)
	require.NoError(t, err)
	_, err = f.admin.DeleteTenant(f.ctx, "own", tenant.ID)
	require.NoError(t, err)

	idFlag := fmt.Sprint("--tenant-id=", tenant.ID)
	require.Contains(t, f.runCommand(credentials.Token, "snapshot", "list", "--tenant=own", idFlag), snapshot.Timestamp.String())
	successor, err := f.connect(credentials).OpenTenantID("own", f.createTenant("own").ID)
	require.NoError(t, err)
	require.ErrorIs(t, successor.DeleteSnapshot(f.ctx, snapshot.ID), client.ErrTenantNotFound)
	f.runCommand(credentials.Token, "snapshot", "delete", fmt.Sprint(snapshot.ID), "--tenant=own", idFlag)
	remaining, err := f.admin.ListSnapshots(f.ctx)
	require.NoError(t, err)
	require.Empty(t, remaining)
}
