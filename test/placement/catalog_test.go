package placement

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func sendHTTP(ctx context.Context, node *localcluster.Node, method, tenant, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+node.HTTPAddress+"/v1/tenants/"+tenant+"/keys/http", strings.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, text)
	}
	return string(text), err
}

func TestKnownTenantIsServedWithoutTheCatalog(t *testing.T) {
	f := startFixture(t, 6, 4)
	shards, nodes := f.listShards(), f.getStatus().Nodes
	// Tenant 1 lies at the middle of the key space. Its shard keeps a majority and the catalog loses its own.
	tenant := f.createTenant("acme")
	location, err := tenant.Locate(t.Context(), []byte("key"))
	require.NoError(t, err)
	var failedNodes []*localcluster.Node
	for _, id := range shards[0].ReplicaNodeIDs {
		if node := f.cluster.FindNode(nodes[id-1].Address); !slices.Contains(location.Replicas, node.Address) {
			failedNodes = append(failedNodes, node)
		}
	}
	for _, id := range shards[0].ReplicaNodeIDs {
		if node := f.cluster.FindNode(nodes[id-1].Address); len(failedNodes) < 3 && !slices.Contains(failedNodes, node) {
			failedNodes = append(failedNodes, node)
		}
	}
	survivors := slices.DeleteFunc(slices.Clone(f.cluster.Nodes), func(node *localcluster.Node) bool { return slices.Contains(failedNodes, node) })
	// Only this node has the name in its cache.
	_, err = sendHTTP(t.Context(), survivors[0], http.MethodPut, "acme", "before")
	require.NoError(t, err)
	// The check waits until every replica has applied the tenant's creation.
	_, err = f.client.CheckReplicas(t.Context(), waitTimeout)
	require.NoError(t, err)
	for _, node := range failedNodes {
		node.Kill()
	}
	stopAndCheck := f.startWriters(2, tenant)
	_, err = f.client.CreateTenant(t.Context(), "other")
	require.Error(t, err, "the catalog has no majority")
	for _, node := range survivors {
		_, err := sendHTTP(t.Context(), node, http.MethodPut, "acme", node.Name)
		require.NoError(t, err)
		value, err := sendHTTP(t.Context(), node, http.MethodGet, "acme", "")
		require.NoError(t, err)
		require.Equal(t, node.Name, value)
	}
	cold, err := client.Connect(t.Context(), []string{survivors[0].Address})
	require.NoError(t, err)
	defer cold.Close()
	_, err = cold.OpenTenant(tenant.Info()).Put(t.Context(), []byte("key"), []byte("value"))
	require.NoError(t, err)
	stopAndCheck()
	require.NoError(t, survivors[0].Stop())
}

func TestColdClientsDoNotOverloadTheCatalog(t *testing.T) {
	const clientCount, concurrency = 2000, 200
	f := startFixture(t, 3, 256)
	tenants := f.createTenants(20)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	startedAt := time.Now()
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range clientCount {
		group.Go(func() error {
			cold, err := client.Connect(ctx, f.cluster.Endpoints())
			if err != nil {
				return err
			}
			defer cold.Close()
			tenant, err := cold.Tenant(ctx, tenants[index%len(tenants)].Info().Name)
			if err == nil {
				_, err = tenant.Put(ctx, fmt.Append(nil, index), []byte("value"))
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d cold clients took %v", clientCount, time.Since(startedAt))
	// The count includes the shards that balancing is handing over, and the summary does not.
	require.NotContains(t, f.getStatus().Health.Summary, "unavailable")
	f.waitUntil("no shard is unavailable", func() bool { return f.getStatus().UnavailableShardCount == 0 })
}
