package client_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestScanAcrossLargePages(t *testing.T) {
	const keyCount, valueBytes = 10, 400 << 10
	store, tenant := createTenant("large-pages")
	defer store.Close()
	var expected []client.Item
	for index := range keyCount {
		key, value := fmt.Append(nil, index), bytes.Repeat([]byte{byte(index)}, valueBytes)
		timestamp, err := tenant.Put(t.Context(), key, value)
		require.NoError(t, err)
		expected = append(expected, client.Item{Key: key, Value: value, Timestamp: timestamp})
	}
	query := client.ScanQuery{Limit: 2}

	t.Run("stops after any item and restarts", func(t *testing.T) {
		scan := tenant.Scan(t.Context(), query)
		for itemCount := 1; itemCount <= keyCount+1; itemCount++ {
			var items []client.Item
			for item, err := range scan {
				require.NoError(t, err)
				if items = append(items, item); len(items) == itemCount {
					break
				}
			}
			require.Equal(t, expected[:min(itemCount, keyCount)], items)
		}
	})
	t.Run("reports cancellation at the end of the page", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var results []error
		for _, err := range tenant.Scan(ctx, query) {
			if results = append(results, err); len(results) == 2*query.Limit {
				cancel()
			}
		}
		require.Len(t, results, 2*query.Limit+1)
		require.ErrorIs(t, results[2*query.Limit], context.Canceled)
	})
	t.Run("omits later writes", func(t *testing.T) {
		var items []client.Item
		for item, err := range tenant.Scan(t.Context(), query) {
			require.NoError(t, err)
			items = append(items, item)
			_, err = tenant.Put(t.Context(), expected[keyCount-1].Key, []byte("later"))
			require.NoError(t, err)
		}
		require.Equal(t, expected, items)
	})
}
