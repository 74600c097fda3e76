package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestCallsUseTheConnectionsOfWithDialer(t *testing.T) {
	var dialCount atomic.Int64
	store, err := client.Connect(t.Context(), getEndpoints(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		dialCount.Add(1)
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return struct{ net.Conn }{connection}, err // Like a tunnel's connection, it has no descriptor.
	}))
	require.NoError(t, err)
	defer store.Close()
	tenant, err := store.CreateTenant(t.Context(), "dialer")
	require.NoError(t, err)
	_, err = tenant.Put(t.Context(), []byte("key"), []byte("value"))
	require.NoError(t, err)
	result, err := tenant.Get(t.Context(), []byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(result.Value))
	require.Positive(t, dialCount.Load())
}
