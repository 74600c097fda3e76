package transfer

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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

var watchClient = &http.Client{Timeout: harness.WaitTimeout}

func postWatch(node *localcluster.Node, path, body string) (*http.Response, error) {
	return watchClient.Post("http://"+node.HTTPAddress+"/v1/"+path, "application/json", strings.NewReader(body))
}

func openHTTPWatch(t *testing.T, node *localcluster.Node, path, body string) *harness.WatchStream {
	response, err := postWatch(node, path, body) //nolint:bodyclose // ReadHTTPWatch closes it.
	return harness.ReadHTTPWatch(t, response, err)
}

func requireWatchRefused(t *testing.T, node *localcluster.Node, path, body string, status int, message string) {
	response, err := postWatch(node, path, body)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, status, response.StatusCode, "%.200s", body)
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(text), message)
}

// readUntilResolved returns the other events as text, and the first cursor that has reached timestamp.
func readUntilResolved(events iter.Seq2[client.Event, error], timestamp client.Timestamp) (changes []string, cursor string, err error) {
	for event, err := range events {
		if err != nil || (event.Type == client.EventResolved && event.Timestamp >= timestamp) {
			return changes, event.Cursor, err
		}
		if event.Type != client.EventResolved {
			changes = append(changes, fmt.Sprintf("%s %s%s=%s", event.Type, event.TenantName, event.Key, event.Value))
		}
	}
	return changes, "", io.EOF
}

// startWatchCommand returns the command's events, and a function that interrupts it.
func (f *fixture) startWatchCommand(arguments ...string) (stream *harness.WatchStream, interrupt func()) {
	command := f.newCommand(append([]string{"watch", "--output", "json"}, arguments...)...)
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	return harness.ReadWatch(f.t, output), func() {
		require.NoError(f.t, command.Process.Signal(syscall.SIGINT))
		require.NoError(f.t, command.Wait())
	}
}

func TestWatchContinuesOnEveryInterface(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{}), filepath.Join(t.TempDir(), "cursor")
	tenant := f.createTenant("acme", "parcel/1", "first", "other", "first")
	stream := openHTTPWatch(t, f.Nodes[0], "tenants/acme/watch", `{"prefix": "cGFyY2VsLw==", "initial_scan": true, "progress_interval": "50ms"}`)
	require.Equal(t, "first", string(stream.SkipResolved().Value))
	written := f.put(tenant, "other", "second", "parcel/1", "")
	require.Equal(t, harness.WatchEvent{Type: "put", TenantID: 1, Key: []byte("parcel/1"), Value: []byte{}, Timestamp: written}, stream.SkipResolved())
	stream.RequireResolved(written)

	deleted := f.delete(tenant, "parcel/1")
	call, err := dialGRPC(t, f.Nodes[1]).Watch(t.Context(), &pb.WatchRequest{Tenant: "acme", Prefix: []byte("parcel/"), Cursor: &stream.Cursor, ProgressInterval: new("50ms")})
	require.NoError(t, err)
	var events []*pb.Event
	for len(events) < 3 || events[len(events)-1].Type != pb.EventType_EVENT_TYPE_RESOLVED || events[len(events)-1].Timestamp < uint64(deleted) {
		response, err := call.Recv()
		require.NoError(t, err)
		events = append(events, response.Events...)
	}
	require.Contains(t, fmt.Sprint(events), (&pb.Event{Type: pb.EventType_EVENT_TYPE_DELETE, TenantId: 1, Key: []byte("parcel/1"), Timestamp: uint64(deleted)}).String())

	f.put(tenant, "parcel/2", "a")
	written = f.put(tenant, "parcel/2", "b")
	changes, cursor, err := readUntilResolved(tenant.Watch(t.Context(), client.WatchQuery{Prefix: []byte("parcel/"), Cursor: events[len(events)-1].Cursor}), written)
	require.NoError(t, err)
	require.Equal(t, []string{"put parcel/2=a", "put parcel/2=b"}, changes)

	require.NoError(t, os.WriteFile(path, []byte(cursor+"\r\n"), 0o600))
	arguments := []string{"-t", "acme", "--prefix", "parcel/", "--cursor-file", path, "--keys-only", "--initial-scan", "--progress-interval", "50ms"}
	written = f.put(tenant, "parcel/3", "a")
	stream, interrupt := f.startWatchCommand(arguments...)
	require.Equal(t, harness.WatchEvent{Type: "put", TenantID: 1, Key: []byte("parcel/3"), Timestamp: written}, stream.SkipResolved())
	stream.RequireResolved(written)
	interrupt()
	require.NoError(t, os.WriteFile(path, []byte(stream.Cursor), 0o600))

	f.put(tenant, "parcel/4", "a")
	f.deleteTenant(tenant)
	f.createTenant("acme", "parcel/5", "a")
	require.Regexp(t, `^\d+\tput\tparcel/4\n\d+\ttenant_deleted\n$`, f.printToFile(append([]string{"watch"}, arguments...)...))
	files, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, files, 1)
}

func TestConsumersDivideAWatchOfAllTenants(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{ShardCount: 4}), filepath.Join(t.TempDir(), "cursor")
	var expected, actual []string
	for index := range 8 {
		f.createTenant(fmt.Sprint("tenant-", index), "key", fmt.Sprint(index))
		expected = append(expected, fmt.Sprint("put key=", index), fmt.Sprintf("tenant_created tenant-%d=", index), fmt.Sprintf("tenant_created tenant-%d=", index))
	}
	arguments := []string{"watch", "--all-tenants", "--initial-scan", "--cursor-file", path, "--partitions", "2"}
	paths := strings.Fields(f.requireSuccess("", arguments...))
	require.Equal(t, []string{path + ".1", path + ".2"}, paths)
	require.Contains(t, f.requireFailure("", arguments...), "exists")
	for _, path := range paths {
		cursor, err := os.ReadFile(path)
		require.NoError(t, err)
		changes, _, err := readUntilResolved(f.connect().Watch(t.Context(), client.WatchQuery{Cursor: string(cursor)}), 1)
		require.NoError(t, err)
		actual = append(actual, changes...)
	}
	require.ElementsMatch(t, expected, actual)

	cursor := openHTTPWatch(t, f.Nodes[0], "watch", "{}").Cursor
	cursors, err := client.PartitionCursor(cursor, 9)
	require.NoError(t, err)
	require.Len(t, cursors, 4)
	response, err := dialGRPC(t, f.Nodes[0]).PartitionCursor(t.Context(), &pb.PartitionCursorRequest{Cursor: cursor, Count: 9})
	require.NoError(t, err)
	require.Equal(t, cursors, response.Cursors)
	requireWatchRefused(t, f.Nodes[0], "watch/partitions", fmt.Sprintf(`{"cursor": %q, "count": 0}`, cursor), http.StatusBadRequest, "count is 0")
	requireWatchRefused(t, f.Nodes[0], "watch/partitions", fmt.Sprintf(`{"cursor": %q, "count": 9}`, cursor), http.StatusOK, strings.Join(cursors, `","`))
}

func TestMalformedWatchIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("acme")
	cursor := openHTTPWatch(t, f.Nodes[0], "tenants/acme/watch", "{}").Cursor
	for body, message := range map[string]string{
		`{"cursor": ""}`: "cursor is empty", `{"cursor": "abc"}`: "cursor is damaged", `{"key": ""}`: "key", `{"key": "YQ==", "prefix": "YQ=="}`: "key excludes",
		`{"start": "Yg==", "end": "YQ=="}`: "no key", `{"hold": "0s"}`: "hold is", `{"hold": "1ms"}`: "hold is", `{"max_delay": "1h"}`: "max_delay is",
		`{"progress_interval": 1}`: "progress_interval", `{"since": "9000000000000000000"}`: "future_timestamp", `{"limit": 1}`: "unknown field",
		fmt.Sprintf(`{"cursor": %q, "since": "1"}`, cursor): "cursor excludes", fmt.Sprintf(`{"cursor": %q, "prefix": "YQ=="}`, cursor): "cursor belongs to",
	} {
		requireWatchRefused(t, f.Nodes[0], "tenants/acme/watch", body, http.StatusBadRequest, message)
	}
	requireWatchRefused(t, f.Nodes[0], "watch", `{"prefix": "YQ=="}`, http.StatusBadRequest, "takes no key")
	requireWatchRefused(t, f.Nodes[0], "watch", fmt.Sprintf(`{"cursor": %q}`, cursor), http.StatusBadRequest, "cursor belongs to")
	requireWatchRefused(t, f.Nodes[0], "tenants/absent/watch", "{}", http.StatusNotFound, "tenant_not_found")
	requireWatchRefused(t, f.Nodes[0], "tenants/acme/watch?tenant_id=9", "{}", http.StatusNotFound, "tenant_not_found")
	for _, request := range []*pb.WatchRequest{{}, {Tenant: "acme", AllTenants: true}, {Tenant: "acme", Cursor: new(strings.Repeat("a", 500<<10))}} {
		call, err := dialGRPC(t, f.Nodes[0]).Watch(t.Context(), request)
		require.NoError(t, err)
		_, err = call.Recv()
		require.ErrorContains(t, err, "invalid_argument")
	}
}

func TestRollbackEndsARunningWatchAndItsCursor(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	tenant := f.createTenant("acme", "key", "first")
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	next, stop := iter.Pull2(tenant.Watch(ctx, client.WatchQuery{}))
	defer stop()
	earlier, err, _ := next()
	require.NoError(t, err)
	rollBack := f.copyDataDirectories()
	var event client.Event
	for written := f.put(tenant, "key", "undone"); event.Type != client.EventResolved || event.Timestamp < written; {
		event, err, _ = next()
		require.NoError(t, err, "a restart has ended the watch")
	}
	cursor := event.Cursor

	rollBack()
	written := f.put(tenant, "key", "third")
	for err == nil {
		event, err, _ = next()
		require.Empty(t, event.Key)
	}
	require.ErrorIs(t, err, client.ErrHistoryChanged)
	requireWatchRefused(t, f.Nodes[0], "tenants/acme/watch", fmt.Sprintf(`{"cursor": %q}`, cursor), http.StatusGone, "history_changed")
	changes, _, err := readUntilResolved(tenant.Watch(ctx, client.WatchQuery{Cursor: earlier.Cursor}), written)
	require.NoError(t, err)
	require.Equal(t, []string{"put key=third"}, changes)

	// Another cluster has the same tenant ID, as after a restore.
	other := startFixture(t, localcluster.Config{NodeCount: 1})
	other.createTenant("acme")
	requireWatchRefused(t, other.Nodes[0], "tenants/acme/watch", fmt.Sprintf(`{"cursor": %q}`, earlier.Cursor), http.StatusGone, "history_changed")
}

func TestWatchesDoNotDelayAStop(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{})
	node, tenant := f.Nodes[0], f.createTenant("acme")
	reading := openHTTPWatch(t, node, "tenants/acme/watch", `{"keys_only": true, "key": "YQ=="}`)
	openHTTPWatch(t, node, "tenants/acme/watch", "{}") // This consumer and the next do not read.
	stalled, err := dialGRPC(t, node).Watch(t.Context(), &pb.WatchRequest{Tenant: "acme"})
	require.NoError(t, err)
	_, err = stalled.Recv()
	require.NoError(t, err)
	call, err := dialGRPC(t, node).Watch(t.Context(), &pb.WatchRequest{Tenant: "acme", Key: []byte("a")})
	require.NoError(t, err)
	for range 24 {
		f.put(tenant, "large", strings.Repeat("v", 1<<20))
	}
	require.NoError(t, node.Stop())
	require.NotContains(t, node.ReadLogTail(), "stopping before every request has completed")
	require.Equal(t, "unavailable", reading.SkipResolved().Code)
	reading.RequireEnd()
	for err == nil {
		_, err = call.Recv()
	}
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.ErrorContains(t, err, "the node is stopping")

	written := f.put(tenant, "a", "")
	body := fmt.Sprintf(`{"key": "YQ==", "cursor": %q}`, reading.Cursor)
	require.Equal(t, written, openHTTPWatch(t, f.Nodes[1], "tenants/acme/watch", body).SkipResolved().Timestamp)
}

func TestCanceledWatchReportsItsContext(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	tenant := f.createTenant("acme")
	time.AfterFunc(100*time.Millisecond, cancel)
	_, _, err := readUntilResolved(tenant.Watch(ctx, client.WatchQuery{}), ^client.Timestamp(0))
	require.ErrorIs(t, err, context.Canceled)
}
