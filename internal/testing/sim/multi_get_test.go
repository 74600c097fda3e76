package sim

import (
	"context"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOversizedMultiGetIsRefusedBeforeItsValuesAreSent(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		put := client.Write(tenant, "large", Write{PaddingBytes: 100 << 10})
		var receivedBytes int
		client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			if request.Operation == wire.Operation_OPERATION_GET {
				receivedBytes += len(response.Value)
			}
			return true
		}
		keys := slices.Repeat([][]byte{[]byte("large")}, kvclient.MaxBatchLength)
		_, err := client.openTenant(tenant).MultiGet(context.Background(), keys, kvclient.ReadOptions{})
		require.Equal(c, wire.Code_CODE_TOO_LARGE, wire.CodeOf(err), err)
		require.Zero(c, receivedBytes)

		copy(keys[1:], slices.Repeat([][]byte{[]byte("key")}, kvclient.MaxBatchLength))
		results, err := client.openTenant(tenant).MultiGet(context.Background(), keys, kvclient.ReadOptions{})
		require.NoError(c, err)
		require.Equal(c, put.Digest, xxhash.Sum64(results[0].Value), "a value above its share of the limit")
	})
}
