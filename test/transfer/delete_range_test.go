package transfer

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func (f *fixture) postDeleteRange(body string) (status int, text string) {
	response, err := http.Post("http://"+f.Nodes[0].HTTPAddress+"/v1/tenants/acme/delete-range", "application/json", strings.NewReader(body))
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

func TestDeleteRangeThroughEveryInterface(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, localcluster.Config{}), t.Context()
	tenant, neighbour, grpc := f.createTenant("acme"), f.createTenant("other", "000001", "kept"), dialGRPC(t, f.Nodes[0])
	f.requireSuccess(makeRecords(20_000, 1), "import", "--tenant", "acme", "-")
	before := f.put(tenant, "z", "kept")
	_, err := tenant.SplitShard(ctx, []byte("004000"))
	require.NoError(t, err)
	decodeDeletion := func(text string) (deletion apijson.Deletion) {
		require.NoError(t, json.Unmarshal([]byte(text), &deletion), text)
		return deletion
	}

	// "MDA=" is the prefix "00".
	_, text := f.postDeleteRange(`{"prefix": "MDA="}`)
	first := decodeDeletion(text)
	f.store.Observe(first.Timestamp)
	f.put(tenant, "009999", "later")
	deletedCount := first.DeletedCount
	for page := first; page.NextPageToken != ""; deletedCount += page.DeletedCount {
		_, text = f.postDeleteRange(fmt.Sprintf(`{"prefix": "MDA=", "page_token": %q}`, page.NextPageToken))
		page = decodeDeletion(text)
		require.Equal(t, first.Timestamp, page.Timestamp)
	}
	require.Equal(t, 9_999, deletedCount)
	for body, expected := range map[string]string{
		`{}`:                             "needs a prefix, a start or an end",
		`{"prefix": "", "end": "eg=="}`:  "prefix is empty",
		`{"prefix": "MDE=", "at": "0"}`:  "at is 0",
		`{"prefix": "MDE=", "limit": 1}`: "limit",
		`{"prefix": "MDE=", "at": "9000000000000000000"}`:                        "future_timestamp",
		fmt.Sprintf(`{"prefix": "MDE=", "page_token": %q}`, first.NextPageToken): "page_token is damaged",
	} {
		status, text := f.postDeleteRange(body)
		require.Equal(t, http.StatusBadRequest, status, text)
		require.Contains(t, text, expected)
	}

	request := &pb.DeleteRangeRequest{Tenant: "acme", Start: []byte("010000"), End: []byte("011000")}
	response, err := grpc.DeleteRange(ctx, request)
	require.NoError(t, err)
	request.PageToken = response.NextPageToken
	response, err = grpc.DeleteRange(ctx, request)
	require.NoError(t, err)
	require.EqualValues(t, 1000, response.DeletedCount)
	require.Greater(t, response.SessionTimestamp, response.Timestamp)
	_, err = grpc.DeleteRange(ctx, &pb.DeleteRangeRequest{Tenant: "acme", Start: []byte("011000"), End: []byte{}})
	require.ErrorContains(t, err, "end is empty")

	deletion, err := tenant.DeleteRange(ctx, client.DeleteRangeQuery{End: []byte("016000"), At: before})
	require.NoError(t, err)
	require.Equal(t, client.Deletion{Timestamp: before, DeletedCount: 5000}, deletion)

	require.Contains(t, f.requireFailure("", "delete-range", "--tenant", "acme", "--start", "", "--end", "y"), "--start is empty")
	require.NoError(t, f.store.SetTenantLimit(ctx, tenant.Info().ID, 2000))
	require.Equal(t, 4000, decodeDeletion(f.requireSuccess("", "delete-range", "--tenant", "acme", "--prefix", "01", "-o", "json")).DeletedCount)
	require.NoError(t, f.store.SetTenantLimit(ctx, tenant.Info().ID, 0))

	require.Eventually(t, func() bool { _, err := tenant.Get(ctx, []byte("z")); return err == nil }, waitTimeout, pollInterval)
	require.Equal(t, map[string]string{"009999": "later", "z": "kept"}, f.readTenant(tenant))
	require.Len(t, f.readTenant(tenant, client.At(before)), 20_001)
	require.Len(t, f.readTenant(neighbour), 1)
}
