package operations

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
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
		query.PageToken = page.NextPageToken
		if query.PageToken == "" {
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
	successor, err := db.Tenant(ctx, "acme")
	require.NoError(t, err)
	require.NotEqual(t, tenant.Info().ID, successor.Info().ID)
	require.Regexp(t, fmt.Sprintf(`acme +%d +0 +0 +0 `, successor.Info().ID), requireCLI(t, cluster, "tenant usage acme"))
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

func TestUsageListCoversAllTenantsAtOneTimestamp(t *testing.T) {
	t.Parallel()
	const tenantCount = 1001 // The list needs two pages.
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, Retention: harness.WaitTimeout * 10})
	ctx, db, node := t.Context(), connectClient(t, cluster), cluster.Nodes[0]
	empty, err := db.ListUsage(ctx, "")
	require.NoError(t, err)
	require.Empty(t, empty.Tenants)
	expected := make([]string, tenantCount)
	var creations errgroup.Group
	creations.SetLimit(64)
	for index := range expected {
		expected[index] = fmt.Sprintf("t%04d %d", index, index)
		creations.Go(func() error {
			tenant, err := db.CreateTenant(ctx, fmt.Sprintf("t%04d", index))
			if err == nil {
				_, err = tenant.Put(ctx, []byte("key"), make([]byte, index))
			}
			return err
		})
	}
	require.NoError(t, creations.Wait())
	require.Len(t, regexp.MustCompile(`(?m)^t\d+ +\d+ +1 +3 `).FindAllString(requireCLI(t, cluster, "tenant usage"), -1), tenantCount)

	first, err := connectClient(t, cluster).ListUsage(ctx, "")
	require.NoError(t, err)
	requireCLI(t, cluster, "tenant delete t1000")
	requireCLI(t, cluster, "tenant create t1001")
	request := harness.Request{Method: http.MethodGet, Path: "/v1/usage"}.AddParameter("page_token", first.NextPageToken)
	second := harness.DecodeBody[apijson.UsagePage](t, request.RequireSuccess(t, node))
	require.Empty(t, second.NextPageToken)
	require.Len(t, second.Tenants, 1)
	var actual []string
	for _, usage := range append(first.Tenants, client.Usage(second.Tenants[0])) {
		require.Equal(t, first.Timestamp, usage.Timestamp)
		actual = append(actual, fmt.Sprint(usage.Name, " ", usage.ValueBytes))
	}
	require.Equal(t, expected, actual)

	connection, err := grpc.NewClient(node.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	response, err := pb.NewDriftproofClient(connection).ListUsage(ctx, &pb.ListUsageRequest{PageToken: first.NextPageToken})
	require.NoError(t, err)
	require.Len(t, response.Tenants, 1)
	require.Equal(t, expected[tenantCount-1], fmt.Sprint(response.Tenants[0].Name, " ", response.Tenants[0].ValueBytes))
	_, err = db.ListUsage(ctx, first.NextPageToken, client.At(first.Timestamp+1))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
