package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReverseScanWithStaleRoutesStartsAtTheLastShard(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		staleClients := []*Client{client.clone(), client.clone()}
		for _, key := range []string{"m", "t", "x"} {
			client.MustSplit(tenant.ID, key)
		}
		client.MustPut(tenant, "m")
		for index, read := range []Read{{}, {At: client.MustPut(tenant, "z").Timestamp, PageSize: 1}} {
			read.IsReverse = true
			var keys []string
			for _, page := range staleClients[index].Scan(tenant, "", "", read) {
				for _, item := range page.Items {
					keys = append(keys, item.Key)
				}
			}
			require.Equal(c, []string{"z", "m", "key"}, keys)
		}
	})
}
