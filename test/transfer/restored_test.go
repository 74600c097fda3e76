package transfer

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestTimestampsFromBeforeARestoreAreRefused(t *testing.T) {
	t.Parallel()
	source, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	original := source.createTenant("acme", "deleted", "1")
	earlier := source.put(original, "kept", "1")
	source.delete(original, "deleted")
	summary := source.runBackup(directory)
	later := source.put(source.createTenant("lost"), "key", "1")
	f.requireSuccess("", "restore", directory)
	tenant, err := f.store.Tenant(t.Context(), "acme")
	require.NoError(t, err)
	restoredAt := f.store.SessionTimestamp()
	f.createTenant("lost", "other", "2")

	const cause = "precedes the end of this cluster's restore"
	for _, timestamp := range []client.Timestamp{earlier, summary.Timestamp, later, tenant.Info().CreatedAt - 1} {
		for _, arguments := range [][]string{
			{"export", "-t", "acme", uncheckedFlag, "--since"},
			{"export", "-t", "lost", uncheckedFlag, "--since"},
			{"export", "-t", "acme", "--at"},
			{"get", "kept", "-t", "acme", "--at"},
			{"snapshot", "create", "-t", "acme", "--ttl", "1h", "--at"},
		} {
			require.Contains(t, f.requireFailure("", append(arguments, timestamp.String())...), cause, arguments)
		}
		for _, path := range []string{"acme/keys?unchecked_since=%d", "acme/keys?at=%d", "acme/keys/kept?at=%d"} {
			status, body := getHTTP(t, f.Nodes[0], path, timestamp)
			require.Equal(t, http.StatusGone, status, body)
		}
		_, err = dialGRPC(t, f.Nodes[0]).Scan(t.Context(), &pb.ScanRequest{Tenant: "acme", UncheckedSince: new(uint64(timestamp))})
		require.ErrorContains(t, err, cause)
		_, err = tenant.ScanPage(t.Context(), client.ScanQuery{UncheckedSince: timestamp})
		require.ErrorIs(t, err, client.ErrBelowWatermark)
		_, _, err = readUntilResolved(tenant.Watch(t.Context(), client.WatchQuery{Since: timestamp}), 0)
		require.ErrorIs(t, err, client.ErrBelowWatermark, "a tenant's watch omits the deletes before the restore")
		_, _, err = readUntilResolved(f.store.Watch(t.Context(), client.WatchQuery{Since: timestamp}), 0)
		require.ErrorIs(t, err, client.ErrBelowWatermark, "a watch of all tenants omits the deletes before the restore")
		_, err = f.store.ListTenants(t.Context(), client.At(timestamp))
		require.ErrorIs(t, err, client.ErrBelowWatermark)
		_, err = f.store.CreateSnapshot(t.Context(), time.Hour, client.At(timestamp))
		require.ErrorIs(t, err, client.ErrBelowWatermark)
	}

	f.delete(tenant, "kept")
	require.Contains(t, f.requireSuccess("", "export", "-t", "acme", "--since", restoredAt.String(), uncheckedFlag), `{"key":"kept","deleted":true`)
	require.Contains(t, f.requireSuccess("", "export", "-t", "lost", "--since", restoredAt.String(), uncheckedFlag), `{"key":"other"`)
	_, err = f.store.TenantAt(t.Context(), "lost", restoredAt)
	require.ErrorIs(t, err, client.ErrTenantNotFound)
}

func TestHistoryOfARestoredTenantIsCompleteOnlySinceTheRestore(t *testing.T) {
	t.Parallel()
	source, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	lastWrite := source.put(source.createTenant("acme", "key", "1"), "key", "2")
	source.runBackup(directory)
	f.requireSuccess("", "restore", directory)
	f.requireSuccess("", "restore", directory, "-t", "acme", "--as", "copy")
	for _, name := range []string{"acme", "copy"} {
		tenant, err := f.store.Tenant(t.Context(), name)
		require.NoError(t, err)
		page, err := tenant.History(t.Context(), client.HistoryQuery{Key: []byte("key")})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.Greater(t, page.CompleteSince, lastWrite, name)
		require.Contains(t, f.requireSuccess("", "history", "key", "-t", name), "Complete since "+page.CompleteSince.String())
		_, err = tenant.Get(t.Context(), []byte("key"), client.At(page.CompleteSince))
		require.NoError(t, err, "a read at CompleteSince")
	}
}
