package client_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestIdleClientOutlivesAllNodesThatItKnew(t *testing.T) {
	const timeout, pollInterval = time.Minute, 50 * time.Millisecond
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, ShardCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*timeout)
	defer cancel()
	originalAddresses := cluster.Endpoints()
	var hasDialedAddedNode atomic.Bool
	idle, err := client.Connect(ctx, originalAddresses, client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if !slices.Contains(originalAddresses, address) {
			hasDialedAddedNode.Store(true)
		}
		return (&net.Dialer{}).DialContext(ctx, "tcp", address)
	}))
	require.NoError(t, err)
	defer idle.Close()
	tenant, err := idle.CreateTenant(ctx, "acme")
	require.NoError(t, err)
	_, err = tenant.Put(ctx, []byte("key"), []byte("value"))
	require.NoError(t, err)

	for range originalAddresses {
		_, err := cluster.AddNode(ctx)
		require.NoError(t, err)
	}
	require.Eventually(t, hasDialedAddedNode.Load, timeout, pollInterval, "the client learns of a node without making a call")
	operator, err := client.Connect(ctx, cluster.Endpoints())
	require.NoError(t, err)
	defer operator.Close()
	for index := range originalAddresses {
		require.Eventually(t, func() bool {
			progress, err := operator.SetNodeMode(ctx, uint64(index+1), client.NodeDecommissioned)
			return err == nil && progress.IsComplete
		}, timeout, pollInterval)
	}
	for _, address := range originalAddresses {
		cluster.FindNode(address).Kill()
	}
	result, err := tenant.Get(ctx, []byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(result.Value))
}
