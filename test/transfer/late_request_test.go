package transfer

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

// A request that is sent again unchanged is the same to a node as one that was delayed.

func TestLateRangeDeletionSparesLaterPuts(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("acme", "a/new", "1")
	deletion := harness.Tenant{Name: "acme"}.MakeRequest(http.MethodPost, "/delete-range")
	deletion.Body = `{"prefix": "YS8="}`
	page := harness.DecodeBody[apijson.Deletion](t, deletion.RequireSuccess(t, f.Nodes[0]))
	_, err := dialGRPC(t, f.Nodes[0]).DeleteRange(t.Context(), &pb.DeleteRangeRequest{Tenant: "acme", Prefix: []byte("a/")})
	require.NoError(t, err)
	require.Len(t, f.readTenant(tenant), 1, "a first page without at deleted a key")

	deletion.Body = fmt.Sprintf(`{"prefix": "YS8=", "page_token": %q}`, page.NextPageToken)
	deletion.RequireSuccess(t, f.Nodes[0])
	require.Empty(t, f.readTenant(tenant))
}

func TestDestructiveRequestNamesItsFirstAttempt(t *testing.T) {
	t.Parallel()
	f, url, _ := startBackedUpFixture(t)
	node, writtenAt := f.Nodes[0], f.put(f.createTenant("acme"), "key", "1")
	f.waitUntilRestorable(writtenAt)
	for _, request := range []harness.Request{
		{Method: http.MethodPost, Path: "/v1/restores", Body: fmt.Sprintf(`{"url": %q, "tenant": "acme", "at": "%d", "in_place": true}`, url, writtenAt)},
		{Method: http.MethodPut, Path: "/v1/tenants/acme/retention", Body: `{"retention": "0s", "delete_old_versions": true}`},
		{Method: http.MethodPut, Path: "/v1/backup", Body: fmt.Sprintf(`{"url": %q, "keep": "1h", "delete_old_versions": true}`, url)},
		{Method: http.MethodDelete, Path: "/v1/backup"},
	} {
		refusal := request.SendWithRetry(t.Context(), node)
		require.Equal(t, "stale_attempt", refusal.Code, "%s: %s", request.Path, refusal)
		request.FirstAttempt, request.IdempotencyKey = refusal.Timestamp, "once"
		for range 2 {
			response := request.SendWithRetry(t.Context(), node)
			require.Contains(t, []int{http.StatusOK, http.StatusAccepted}, response.Status, "%s: %s", request.Path, response)
		}
		request.IdempotencyKey = ""
		request.RequireCode(t, node, "stale_attempt")
	}
	restores, err := f.store.ListRestores(t.Context())
	require.NoError(t, err)
	require.Len(t, restores, 1)

	api := dialGRPC(t, node)
	_, err = api.StartRestore(t.Context(), &pb.StartRestoreRequest{Url: url, Tenant: "acme", InPlace: true})
	require.ErrorContains(t, err, "stale_attempt")
	_, err = api.StopBackup(t.Context(), &pb.StopBackupRequest{FirstAttempt: new(uint64(writtenAt))})
	require.ErrorContains(t, err, "stale_attempt")
}

func TestRepeatedTenantDeletionReturnsTheFirstResult(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	deletion := harness.Request{Method: http.MethodDelete, Path: "/v1/tenants/acme", IdempotencyKey: "once"}.AddParameter("id", f.createTenant("acme").Info().ID)
	require.Equal(t, deletion.RequireSuccess(t, f.Nodes[0]).Body, deletion.RequireSuccess(t, f.Nodes[0]).Body)
}

func TestRepeatWithAFirstAttemptReturnsTheFirstResult(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant := f.createTenant("acme")
	_, err := tenant.SplitShard(t.Context(), []byte("m"))
	require.NoError(t, err)
	transaction := harness.Tenant{Name: "acme"}.MakeRequest(http.MethodPost, "/transactions")
	transaction.Body, transaction.IdempotencyKey = `{"items": [{"key": "YQ==", "add": "1"}, {"key": "eg==", "add": "1"}]}`, "once"
	for _, write := range []harness.Request{harness.Tenant{Name: "acme"}.MakePut("a", "1"), transaction} {
		write.FirstAttempt = f.put(tenant, "a", "0")
		first := write.RequireSuccess(t, f.Nodes[0])
		f.put(tenant, "a", "7")
		require.Equal(t, first.Body, write.RequireSuccess(t, f.Nodes[0]).Body)
		require.Equal(t, "7", f.readTenant(tenant)["a"])
	}
}

func TestWriteIsRefusedOnceCleanupHasPassedItsFirstAttempt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fastCleanup)
	tenant, api := f.createTenant("acme"), dialGRPC(t, f.Nodes[0])
	put := harness.Tenant{Name: "acme"}.MakePut("key", "packed")
	put.FirstAttempt = f.put(tenant, "key", "created")
	f.waitForWatermark(tenant, put.FirstAttempt)
	refusal := put.SendWithRetry(t.Context(), f.Nodes[0])
	require.Equal(t, "stale_attempt", refusal.Code)
	require.Greater(t, refusal.Timestamp, put.FirstAttempt)

	firstAttempt := new(uint64(put.FirstAttempt))
	_, err := api.Put(t.Context(), &pb.PutRequest{Tenant: "acme", Key: []byte("key"), Value: []byte("packed"), IdempotencyKey: "once", FirstAttempt: firstAttempt})
	require.ErrorContains(t, err, "stale_attempt")
	_, err = tenant.SplitShard(t.Context(), []byte("m"))
	require.NoError(t, err)
	items := []*pb.AtomicItem{{Key: []byte("key"), Value: []byte("packed")}, {Key: []byte("other"), Value: []byte("packed")}}
	_, err = api.Transact(t.Context(), &pb.TransactRequest{Tenant: "acme", Items: items, IdempotencyKey: "once", FirstAttempt: firstAttempt})
	require.ErrorContains(t, err, "stale_attempt")
	require.Equal(t, map[string]string{"key": "created"}, f.readTenant(tenant))
}

// The Python and Node.js clients rely on this to replace that first attempt after a lost response.
func TestFirstAttemptOfZeroIsRefusedBeforeAnyCleanup(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	tenant, api := f.createTenant("acme"), dialGRPC(t, f.Nodes[0])
	_, err := tenant.SplitShard(t.Context(), []byte("m"))
	require.NoError(t, err)
	_, err = api.Put(t.Context(), &pb.PutRequest{Tenant: "acme", Key: []byte("a"), Value: []byte("1"), IdempotencyKey: "once", FirstAttempt: new(uint64)})
	require.ErrorContains(t, err, "stale_attempt")
	items := []*pb.AtomicItem{{Key: []byte("a"), Value: []byte("1")}, {Key: []byte("z"), Value: []byte("1")}}
	for count := range items {
		_, err = api.Transact(t.Context(), &pb.TransactRequest{Tenant: "acme", Items: items[:count+1], IdempotencyKey: "once", FirstAttempt: new(uint64)})
		require.ErrorContains(t, err, "stale_attempt")
	}
	require.Empty(t, f.readTenant(tenant))
}

func TestRepeatWithoutAFirstAttemptIsNotAppliedAfterTheRetention(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fastCleanup)
	tenant, put := f.createTenant("acme"), harness.Tenant{Name: "acme"}.MakePut("key", "packed")
	require.NotEmpty(t, put.IdempotencyKey)
	put.RequireSuccess(t, f.Nodes[0])
	f.waitForWatermark(tenant, f.put(tenant, "key", "delivered"))
	put.SendWithRetry(t.Context(), f.Nodes[0])
	require.Equal(knownissue.ExpectFailure(t), "delivered", f.readTenant(tenant)["key"])
}

func TestChangeReturnsAFirstAttemptForTheNextChange(t *testing.T) {
	t.Parallel()
	f, url, _ := startBackedUpFixture(t)
	timestamp := f.put(f.createTenant("acme"), "key", "1")
	for _, request := range []harness.Request{
		{Method: http.MethodPatch, Path: "/v1/tenants/acme/limits", Body: `{"operations_per_second": 50}`},
		{Method: http.MethodPut, Path: "/v1/tenants/acme/retention", Body: `{"retention": "48h"}`},
		{Method: http.MethodPut, Path: "/v1/backup", Body: fmt.Sprintf(`{"url": %q}`, url)},
	} {
		for index := range 3 {
			request.FirstAttempt, request.IdempotencyKey = timestamp, fmt.Sprint(index)
			timestamp = request.RequireSuccess(t, f.Nodes[0]).Timestamp
			require.Greater(t, timestamp, request.FirstAttempt, request.Path)
		}
	}
}

func TestLateChangeWithoutAFirstAttemptUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	id := f.createTenant("acme").Info().ID
	late := harness.Request{Method: http.MethodPatch, Path: "/v1/tenants/acme/limits", Body: `{"operations_per_second": 50}`}
	require.NoError(t, f.store.SetTenantLimit(t.Context(), id, 7000))
	late.SendWithRetry(t.Context(), f.Nodes[0])
	settings, err := f.store.GetSettings(t.Context())
	require.NoError(t, err)
	require.EqualValues(knownissue.ExpectFailure(t), 7000, settings.TenantLimits[id])
}

// Meanwhile the node reads the cancellations of abandoned requests.
func TestResumedNodeDelaysTheRequestsInItsSockets(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("acme", "key", "0")
	node := f.Nodes[0]
	require.NoError(t, node.Pause())
	// The signal stops the threads one by one, and the last of them could still read the request.
	require.NoError(t, unix.Waitid(unix.P_PID, node.PID(), nil, unix.WSTOPPED|unix.WNOWAIT, nil))
	resumeAt := time.Now().Add(2 * time.Second)
	time.AfterFunc(time.Until(resumeAt), func() { _ = node.Resume() }) // After an error, the request times out.
	harness.Tenant{Name: "acme"}.MakePut("key", "1").RequireSuccess(t, node)
	require.GreaterOrEqual(t, time.Since(resumeAt), 250*time.Millisecond)
}
