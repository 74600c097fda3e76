package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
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
	require.True(knownissue.ExpectFailure(t), results[0].Found, "the multi-get shows b, and omits a, which was acknowledged before b began")
}
