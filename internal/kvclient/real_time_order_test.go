package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// journal/bugs/multi-key-linearizability.md has the cause.
func TestMultiGetKeepsTheRealTimeOrderOfUnrelatedWrites(t *testing.T) {
	cluster := newFakeCluster()
	session := cluster.newSession()
	info := createTenant(t, session, "acme")
	slow := cluster.splitShard(info.ID, "b")
	fast := cluster.findShard(info.ID, "a")
	fast.clock += 1000
	cluster.intercept = func(request *wire.Request) *wire.Response {
		if request.Operation == wire.Operation_OPERATION_GET {
			cluster.intercept = nil
			cluster.executeWrite(fast, &wire.Request{TenantId: uint64(info.ID), Key: []byte("a")})
			cluster.executeWrite(slow, &wire.Request{TenantId: uint64(info.ID), Key: []byte("b")})
		}
		return nil
	}
	results, err := cluster.newSession().PinTenant(info).MultiGet(t.Context(), [][]byte{[]byte("a"), []byte("b")}, ReadOptions{})
	require.NoError(t, err)
	require.True(t, results[1].Found)
	require.True(t, results[0].Found, "the multi-get shows b, and omits a, which was acknowledged before b began")
}

func TestMultiGetReadsOnlyChangedKeysAgain(t *testing.T) {
	const timestampRead, get = wire.Operation_OPERATION_READ_TIMESTAMP, wire.Operation_OPERATION_GET
	for name, test := range map[string]struct {
		isSplit, isChanged           bool
		timestampReadCount, getCount int
	}{
		"one shard": {isChanged: true, timestampReadCount: 1, getCount: 2},
		"unchanged": {isSplit: true, timestampReadCount: 4, getCount: 2},
		"changed":   {isSplit: true, isChanged: true, timestampReadCount: 8, getCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster()
			info := createTenant(t, cluster.newSession(), "acme")
			if test.isSplit {
				cluster.splitShard(info.ID, "b")
			}
			counts := map[wire.Operation]int{}
			cluster.intercept = func(request *wire.Request) *wire.Response {
				shard := cluster.findShard(info.ID, string(request.Key))
				if counts[request.Operation]++; test.isChanged && request.Operation == get && counts[get] == 2 {
					shard.clock = max(shard.clock, request.At)
					cluster.executeWrite(shard, request)
				}
				return nil
			}
			results, err := cluster.newSession().PinTenant(info).MultiGet(t.Context(), [][]byte{[]byte("a"), []byte("b")}, ReadOptions{})
			require.NoError(t, err)
			require.Equal(t, map[wire.Operation]int{timestampRead: test.timestampReadCount, get: test.getCount}, counts)
			require.Equal(t, test.isSplit && test.isChanged, results[0].Found || results[1].Found)
			require.Equal(t, results[0].Timestamp, results[1].Timestamp)
		})
	}
}
