package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/apijson"
	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func formatUsageKey(index int) []byte { return fmt.Appendf(nil, "\x00%05d", index) }

// sumScan returns the number of keys, the key bytes and the value bytes.
func sumScan(t *testing.T, tenant *client.Tenant, at client.Timestamp) (totals [3]uint64) {
	t.Helper()
	for query := (client.ScanQuery{}); ; {
		page, err := tenant.ScanPage(t.Context(), query, client.At(at))
		require.NoError(t, err)
		for _, item := range page.Items {
			totals = [3]uint64{totals[0] + 1, totals[1] + uint64(len(item.Key)), totals[2] + uint64(len(item.Value))}
		}
		if query.PageToken = page.NextPageToken; query.PageToken == "" {
			return totals
		}
	}
}

func TestUsageEqualsTheTotalsOfAScan(t *testing.T) {
	t.Parallel()
	const keyCount = 12_000 // The last shard needs two pages.
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, Retention: harness.WaitTimeout * 10})
	ctx, db, node := t.Context(), connectClient(t, cluster), cluster.Nodes[0]
	tenant, err := db.CreateTenant(ctx, "acme")
	require.NoError(t, err)
	requireCLI(t, cluster, "tenant create empty")
	for start := 0; start < keyCount; start += 500 {
		writes := make([]client.Write, 500)
		for index := range writes {
			writes[index] = client.Write{Key: formatUsageKey(start + index), Value: make([]byte, index%50)}
		}
		writes[1].Value = make([]byte, 100_000)
		_, err := tenant.WriteBatch(ctx, writes)
		require.NoError(t, err)
	}
	first, err := tenant.GetUsage(ctx)
	require.NoError(t, err)
	require.EqualValues(t, keyCount, first.KeyCount)
	expected := sumScan(t, tenant, first.Timestamp)

	// Another client splits the shard, so that this one starts with stale routes.
	_, err = connectClient(t, cluster).OpenTenant(tenant.Info()).SplitShard(ctx, formatUsageKey(1000))
	require.NoError(t, err)
	earlier, err := tenant.GetUsage(ctx, client.At(first.Timestamp))
	require.NoError(t, err)
	require.Equal(t, expected, [3]uint64{earlier.KeyCount, earlier.KeyBytes, earlier.ValueBytes})
	_, err = tenant.Delete(ctx, formatUsageKey(1))
	require.NoError(t, err)
	_, err = tenant.Put(ctx, formatUsageKey(1001), []byte("shorter"))
	require.NoError(t, err)
	harness.RestartNodes(t, cluster, node)
	current, err := tenant.GetUsage(ctx)
	require.NoError(t, err)
	require.EqualValues(t, keyCount-1, current.KeyCount)
	require.Equal(t, sumScan(t, tenant, current.Timestamp), [3]uint64{current.KeyCount, current.KeyBytes, current.ValueBytes})

	harness.WaitUntil(t, "the tenant has a request rate", func() bool {
		usage, err := tenant.GetUsage(ctx)
		return err == nil && usage.RequestRate > 0
	})

	requireCLI(t, cluster, "tenant delete acme")
	requireCLI(t, cluster, "tenant create acme")
	require.Regexp(t, `acme +3 +0 +0 +0 `, requireCLI(t, cluster, "tenant usage acme"))
	require.Regexp(t, fmt.Sprintf(`acme +1 +%d +%d +%d .*\nempty +2 +0 +0 +0 `, expected[0], expected[1], expected[2]),
		requireCLI(t, cluster, fmt.Sprintf("tenant usage --at %d", first.Timestamp)))
	request := harness.Tenant{Name: "acme"}.MakeRequest(http.MethodGet, "/usage").AddParameter("at", first.Timestamp)
	document := harness.DecodeBody[apijson.Usage](t, request.RequireSuccess(t, node))
	document.RequestRate = first.RequestRate
	require.Equal(t, apijson.Usage(first), document)
	connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	response, err := pb.NewDriftproofClient(connection).GetUsage(ctx, &pb.GetUsageRequest{Tenant: "acme", At: new(uint64(first.Timestamp))})
	require.NoError(t, err)
	require.Equal(t, expected, [3]uint64{response.KeyCount, response.KeyBytes, response.ValueBytes})
}
