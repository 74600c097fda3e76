package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestItemsAndScansKeepNoBufferOfTheCaller(t *testing.T) {
	store, err := client.Connect(t.Context(), getEndpoints())
	require.NoError(t, err)
	defer store.Close()
	tenant, err := store.CreateGroupedTenant(t.Context(), "buffers", "/", 1)
	require.NoError(t, err)
	buffer := []byte("a/1")
	item := client.PutItem(buffer, buffer)
	scan := tenant.Scan(t.Context(), client.ScanQuery{Prefix: buffer[:2], Start: buffer})
	copy(buffer, "b/2")

	timestamp, err := tenant.WriteAtomic(t.Context(), []client.AtomicItem{item})
	require.NoError(t, err)
	var items []client.Item
	for item, err := range scan {
		require.NoError(t, err)
		items = append(items, item)
	}
	require.Equal(t, []client.Item{{Key: []byte("a/1"), Value: []byte("a/1"), Timestamp: timestamp}}, items)
}
