package router

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// largeCluster has one shard for each of its tenants, and serves a request only on the first replica of that shard.
type largeCluster struct {
	node  *Router
	mutex sync.Mutex
	// lookupBytes sums the answers to lookups, and lookupAddresses holds the nodes that gave them.
	lookupBytes     int
	lookupAddresses map[string]bool
}

func newLargeCluster(nodeCount, tenantCount uint64) (*largeCluster, *Router) {
	c := &largeCluster{node: New(Config{Runtime: task.System{}}), lookupAddresses: map[string]bool{}}
	directory := &wire.Directory{}
	for id := range nodeCount {
		directory.Nodes = append(directory.Nodes, &wire.Node{Id: id + 1, Address: fmt.Sprint("n", id+1)})
	}
	c.node.Learn(directory)
	for tenant := range keyspace.TenantID(tenantCount + 1) {
		c.placeShard(tenant, 1, 1)
	}
	return c, New(Config{Caller: c, Runtime: task.System{}, Seeds: []string{"n1"}})
}

func (c *largeCluster) placeShard(tenant keyspace.TenantID, generation, node uint64) {
	span := keyspace.TenantSpan(tenant)
	c.node.Learn(&wire.Directory{Routes: []*wire.Route{{LeaderNodeId: node, Term: generation, Shard: &wire.Descriptor{
		ShardId: uint64(tenant) + 1, Generation: generation, StartKey: span.Start, EndKey: span.End, Replicas: []*wire.Replica{{NodeId: node}},
	}}}})
}

func (c *largeCluster) Call(_ context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if request.Operation != wire.Operation_OPERATION_DIRECTORY {
		if address != fmt.Sprint("n", c.node.cache.findRoute(keyspace.TenantID(request.TenantId), nil).LeaderNodeId) {
			return nil, errRefused
		}
		return &wire.Response{}, nil
	}
	page, resumeKey := c.node.ExportDirectoryPage(keyspace.FullSpan().Intersect(keyspace.Span{Start: request.Key, End: request.EndKey}), int(request.Limit))
	if request.OmitOtherNodes {
		OmitOtherNodes(page)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lookupBytes, c.lookupAddresses[address] = c.lookupBytes+page.SizeVT(), true
	return &wire.Response{Value: wire.Marshal(page), ResumeKey: resumeKey}, nil
}

func TestRouterFetchesOnlyTheRoutesThatItUses(t *testing.T) {
	const usedCount = 100
	synctest.Test(t, func(t *testing.T) {
		cluster, router := newLargeCluster(600, 40_000)
		require.NoError(t, router.RefreshNodes(t.Context()))
		initialCount := len(router.Directory().Routes)
		require.Less(t, initialCount, 300)
		measureLookups := func() int {
			cluster.lookupBytes = 0
			for tenant := range uint64(usedCount) {
				require.NoError(t, router.Do(t.Context(), &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: tenant + 1, Key: []byte("key")}).Err())
			}
			return cluster.lookupBytes
		}
		require.Less(t, measureLookups(), 200*usedCount)
		require.LessOrEqual(t, len(router.Directory().Routes), initialCount+usedCount)
		require.LessOrEqual(t, len(cluster.lookupAddresses), 2, "the seed and one other node")
		require.Zero(t, measureLookups())

		time.Sleep(time.Minute)
		cluster.placeShard(7, 2, 2)
		require.Less(t, measureLookups(), 200, "one shard has left all nodes of its route")
	})
}

func TestSplitByShardLooksUpTheRoutesOfItsSpan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, router := newLargeCluster(3, 1023)
		require.NoError(t, router.RefreshNodes(t.Context()))
		for range 2 {
			cluster.lookupBytes = 0
			shardCount := 0
			for _, part := range router.SplitByShard(t.Context(), keyspace.FullSpan()) {
				if router.cache.findRoute(part.Start.Tenant(), nil) != nil {
					shardCount++
				}
			}
			require.Equal(t, 1024, shardCount)
		}
		require.Zero(t, cluster.lookupBytes)
	})
}
