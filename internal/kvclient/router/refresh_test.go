package router

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestPeriodicRefreshSlowsWithTheClusterSize(t *testing.T) {
	for nodeCount, period := range map[int]time.Duration{6: 2 * time.Second, 600: 150 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			router, caller := newTestRouter(nil)
			directory := &wire.Directory{}
			for id := 1; id <= nodeCount; id++ {
				directory.Nodes = append(directory.Nodes, &wire.Node{Id: uint64(id), Address: fmt.Sprint("n", id)})
			}
			caller.directory = func(string) *wire.Directory { return directory }
			router.RefreshPeriodically(withTimeout(t, 30*period))
			require.Equal(t, nodeCount, router.CountNodes())
			require.InDelta(t, 35, caller.directoryCount, 5, "each wait is 75 to 100 percent of the period")
		})
	}
}

// pagingCaller serves the directory of node over a link that needs pageDuration for a page.
type pagingCaller struct {
	node         *Router
	pageDuration time.Duration
	pageCount    int
}

func (c *pagingCaller) Call(_ context.Context, _ string, request *wire.Request) (*wire.Response, error) {
	time.Sleep(min(c.pageDuration, request.GetTimeout()))
	if c.pageDuration > request.GetTimeout() {
		return nil, ErrExpired
	}
	c.pageCount++
	page, resumeKey := c.node.ExportDirectoryPage(keyspace.FullSpan().Intersect(keyspace.Span{Start: request.Key}), int(request.Limit))
	return &wire.Response{Value: wire.Marshal(page), ResumeKey: resumeKey}, nil
}

func TestLargeDirectoryArrivesInPagesOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := newTestRouter(nil)
		for index := range uint64(300) {
			node.Learn(makeDirectory(makeRoute(3+index, 2, fmt.Sprintf("%04096d", index), fmt.Sprintf("%04096d", index+1), 1, 1)))
		}
		caller := &pagingCaller{node: node, pageDuration: 3 * directoryTimeout}
		router := New(Config{Caller: caller, Runtime: task.System{}, Seeds: []string{"n1"}})
		require.NoError(t, router.Refresh(withTimeout(t, time.Minute)))
		require.Equal(t, 3, caller.pageCount)
		require.Equal(t, wire.Marshal(node.Directory()), wire.Marshal(router.Directory()))
	})
}

// removedNodeCaller refuses and counts the calls to removedAddress.
type removedNodeCaller struct {
	pagingCaller
	removedAddress string
	refusedCount   int
}

func (c *removedNodeCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	if address == c.removedAddress {
		c.refusedCount++
		return nil, errRefused
	}
	return c.pagingCaller.Call(ctx, address, request)
}

func TestClientStopsDialingARemovedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, _ := newTestRouter(nil)
		caller := &removedNodeCaller{pagingCaller: pagingCaller{node: node}, removedAddress: "n4"}
		client := New(Config{Caller: caller, Runtime: task.System{}, Seeds: []string{"n1"}})
		countRefusedCalls := func(duration time.Duration) int {
			caller.refusedCount = 0
			client.RefreshPeriodically(withTimeout(t, duration))
			synctest.Wait() // The last refresh ends.
			return caller.refusedCount
		}
		require.NoError(t, client.Refresh(withTimeout(t, time.Minute)))
		require.Equal(t, 4, client.CountNodes())
		node.Learn(&wire.Directory{RemovedNodeIds: []uint64{4}})
		require.Equal(t, 3, node.CountNodes())
		countRefusedCalls(time.Hour)
		require.Zero(t, countRefusedCalls(time.Minute), "calls to the node, an hour after its removal")
	})
}

func TestListOfShardsJoinsItsPagesAcrossAMerge(t *testing.T) {
	first, merged, last := makeRoute(2, 1, "", "b", 1, 1), makeRoute(3, 2, "b", "d", 1, 1), makeRoute(5, 1, "d", "", 1, 1)
	routes, pageCount := []*wire.Route{first, makeRoute(3, 1, "b", "c", 1, 1), makeRoute(4, 1, "c", "d", 1, 1), last}, 0
	router, _ := newTestRouter(func(_ string, request *wire.Request) (*wire.Response, error) {
		control := &wire.ControlRequest{}
		require.NoError(t, control.UnmarshalVT(request.Value))
		if pageCount++; pageCount == 3 {
			routes = []*wire.Route{first, merged, last}
		}
		var loads []*wire.ShardLoad
		for _, route := range routes {
			loads = append(loads, &wire.ShardLoad{SizeBytes: &route.Shard.ShardId})
		}
		control.GetListShards().LimitBytes = 1
		return wire.EncodeResult(control.GetListShards().SelectPage(makeDirectory(routes...), loads), nil), nil
	})
	list, err := router.ListShards(t.Context())
	require.NoError(t, err)
	require.Equal(t, 4, pageCount)
	require.Equal(t, wire.Marshal(makeDirectory(first, merged, last)), wire.Marshal(list.Directory))
	for index, route := range list.Directory.Routes {
		require.Equal(t, route.Shard.ShardId, list.ShardLoads[index].GetSizeBytes())
	}
}
