package transfer

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// scanWithCursor reads pages of one item. It returns the keys, with a minus before a deleted one, and the next cursor.
func scanWithCursor(ctx context.Context, tenant *client.Tenant, cursor string) (keys []string, next string, err error) {
	for query := (client.ScanQuery{WithCursor: true, Cursor: cursor, Limit: 1}); ; {
		page, err := tenant.ScanPage(ctx, query)
		for _, item := range page.Items {
			keys = append(keys, map[bool]string{true: "-"}[item.IsDeleted]+string(item.Key))
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			return keys, page.Cursor, err
		}
	}
}

// The consumer holds the value that the rollback has undone, so the scan must fail or correct it.
func TestScanSinceDetectsARollback(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{}), filepath.Join(t.TempDir(), "cursor")
	tenant := f.createTenant("acme", "key", "first", "other", "first")
	_, earlier, err := scanWithCursor(t.Context(), tenant, "")
	require.NoError(t, err)
	rollBack := f.copyDataDirectories()
	since := f.put(tenant, "key", "second")
	require.Contains(t, f.printToFile("scan", "-t", "acme", "--cursor-file", path), "second")
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	cursor := string(saved[:len(saved)-1])

	rollBack()
	f.requireSuccess("", "put", "-t", "acme", "later", "third")
	f.put(tenant, "latest", "third")
	_, next, err := scanWithCursor(t.Context(), tenant, cursor)
	require.ErrorIs(t, err, client.ErrHistoryChanged, "the scan omits the undone write")
	require.Empty(t, next)
	status, body := getHTTP(t, f.Nodes[0], "acme/keys?cursor=%s", cursor)
	require.Equal(t, http.StatusGone, status, body)
	require.Contains(t, body, "history_changed")
	service := dialGRPC(t, f.Nodes[1])
	_, err = service.Scan(t.Context(), &pb.ScanRequest{Tenant: "acme", Cursor: cursor})
	require.ErrorContains(t, err, "rolled back")
	require.Contains(t, f.requireFailure("", "scan", "-t", "acme", "--cursor-file", path, "--next-cursor-file", path), "history_changed")
	kept, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, saved, kept)

	_, err = service.Scan(t.Context(), &pb.ScanRequest{Tenant: "acme", Since: new(uint64(since))})
	require.ErrorContains(t, err, "unchecked_since")
	keys, _, err := scanWithCursor(t.Context(), tenant, earlier)
	require.NoError(t, err, "a cursor from before the copy continues the same history")
	require.Equal(t, []string{"later", "latest"}, keys)
}

func TestCursorContinuesOnEveryInterface(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{}), filepath.Join(t.TempDir(), "cursor")
	tenant := f.createTenant("acme", "a", "1", "b", "1", "c", "1")
	first, err := dialGRPC(t, f.Nodes[1]).Scan(t.Context(), &pb.ScanRequest{Tenant: "acme", WithCursor: true, KeysOnly: true})
	require.NoError(t, err)
	require.Len(t, first.Items, 3)

	f.delete(tenant, "a")
	f.put(tenant, "c", "2")
	keys, cursor, err := scanWithCursor(t.Context(), tenant, first.Cursor)
	require.NoError(t, err)
	require.Equal(t, []string{"-a", "c"}, keys)

	_, body := getHTTP(t, f.Nodes[0], "acme/keys?cursor=%s", cursor)
	var page struct {
		Items  []any
		Cursor string
	}
	require.NoError(t, json.Unmarshal([]byte(body), &page))
	require.Empty(t, page.Items)
	status, body := getHTTP(t, f.Nodes[0], "acme/keys?prefix=a&cursor=%s", cursor)
	require.Equal(t, http.StatusBadRequest, status, body)

	f.delete(tenant, "b")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+page.Cursor+"\r\n"), 0o600))
	require.Regexp(t, `^OPERATION.*\ndelete +b .*\n$`, f.printToFile("scan", "-t", "acme", "--cursor-file", path))
	require.Regexp(t, `^OPERATION.*\n$`, f.printToFile("scan", "-t", "acme", "--cursor-file", path))

	f.deleteTenant(tenant)
	f.createTenant("acme", "c", "2")
	require.Contains(t, f.requireFailure("", "scan", "-t", "acme", "--cursor-file", path, "--next-cursor-file", path), "history_changed")
	status, body = getHTTP(t, f.Nodes[0], "acme/keys?cursor=%s", cursor)
	require.Equal(t, http.StatusGone, status, body)
	files, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, files, 1)
}

// A consumer that crashes before it saves the next cursor has applied changes that its cursor does not cover.
func TestEarlierCursorReportsAKeyThatWasPutAndDeleted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1, GCInterval: 100 * time.Millisecond})
	tenant := f.createTenant("acme", "kept", "1", "absent", "1")
	f.delete(tenant, "absent")
	first, err := tenant.ScanPage(t.Context(), client.ScanQuery{WithCursor: true})
	require.NoError(t, err)
	require.Len(t, first.Items, 1)
	f.requireSuccess("", "snapshot", "create", "-t", "acme", "--exact", "--ttl", "1h", "--at", first.Timestamp.String())
	f.put(tenant, "parcel", "1")
	keys, _, err := scanWithCursor(t.Context(), tenant, first.Cursor)
	require.NoError(t, err)
	require.Equal(t, []string{"parcel"}, keys)

	f.delete(tenant, "parcel")
	keys, _, err = scanWithCursor(t.Context(), tenant, first.Cursor)
	require.NoError(t, err)
	require.Equal(t, []string{"-parcel"}, keys)

	// The exact snapshot does not keep the tombstone, so the scan must be refused before cleanup removes that.
	f.requireSuccess("", "cluster", "set-retention", "1s", "--delete-old-versions")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if keys, _, err = scanWithCursor(t.Context(), tenant, first.Cursor); err != nil {
			break
		}
		require.Equal(t, []string{"-parcel"}, keys)
		require.True(t, time.Now().Before(deadline), "the watermark passes the cursor")
	}
	require.ErrorIs(t, err, client.ErrBelowWatermark)
	_, err = tenant.ScanPage(t.Context(), client.ScanQuery{UncheckedSince: first.Timestamp})
	require.NoError(t, err, "the snapshot still permits a scan of the net changes")
}
