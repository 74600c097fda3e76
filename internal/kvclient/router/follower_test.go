package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestFollowerReadPrefersItsZoneAndElseSpreads(t *testing.T) {
	for zone, expected := range map[string][]string{"b": {"n2"}, "other": {"n1", "n2", "n3"}, "": {"n1", "n2", "n3"}} {
		router, caller := newTestRouter(playScript(wire.Code_CODE_OK))
		router.zone = zone
		router.Learn(&wire.Directory{Nodes: []*wire.Node{{Id: 2, Address: "n2", Zone: "b", StartCount: 1}}})
		for range 200 {
			router.Do(t.Context(), &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: uint64(testTenant), At: 1, AllowFollower: true})
		}
		require.Equal(t, expected, slices.Compact(slices.Sorted(slices.Values(caller.addresses))), zone)
		require.EqualValues(t, 1, router.cache.findRoute(testTenant, nil).LeaderNodeId, "a follower's answer does not change the leader hint")
	}
}

func TestRedirectedFollowerReadGoesToTheLeader(t *testing.T) {
	router, caller := newTestRouter(playScript(wire.Code_CODE_REDIRECT, wire.Code_CODE_OK))
	router.zone = "c"
	router.Learn(&wire.Directory{Nodes: []*wire.Node{{Id: 3, Address: "n3", Zone: "c", StartCount: 1}}})
	response := router.Do(t.Context(), &wire.Request{
		Operation: wire.Operation_OPERATION_GET, TenantId: uint64(testTenant), At: 1, AllowFollower: true,
	})
	require.NoError(t, response.Err())
	require.Equal(t, []string{"n3", "n1"}, caller.addresses)
}

func TestFollowerReadsAvoidAReplicaOnlyWhileItIsSlowerThanTheOthers(t *testing.T) {
	const latency = 60 * time.Millisecond
	router, _ := newTestRouter(playScript(wire.Code_CODE_OK))
	route, now := router.cache.findRoute(testTenant, nil), time.Now()
	listSelected := func(at time.Time) (nodes []keyspace.NodeID) {
		for range 200 {
			nodes = append(nodes, router.selectReplica(route, false, at))
		}
		return slices.Compact(slices.Sorted(slices.Values(nodes)))
	}
	recordSlowRead := func(node keyspace.NodeID) { router.followerReads.recordRead(node, now.Add(-latency), now) }
	recordSlowRead(2)
	require.Equal(t, []keyspace.NodeID{1, 2, 3}, listSelected(now))
	recordSlowRead(2)
	require.Equal(t, []keyspace.NodeID{1, 3}, listSelected(now))
	require.Equal(t, []keyspace.NodeID{1, 2, 3}, listSelected(now.Add(probeDelayFactor*latency)))
	recordSlowRead(3)
	recordSlowRead(3)
	require.Equal(t, []keyspace.NodeID{1, 2, 3}, listSelected(now))
}

func TestScansWithChecksumsOfOneShardGoToOneReplica(t *testing.T) {
	router, caller := newTestRouter(playScript(wire.Code_CODE_OK))
	for range 20 {
		request := &wire.Request{Operation: wire.Operation_OPERATION_SCAN, TenantId: uint64(testTenant), At: 1, AllowFollower: true, WithChecksums: true}
		require.NoError(t, router.Do(t.Context(), request).Err())
	}
	require.Len(t, slices.Compact(caller.addresses), 1)
}
