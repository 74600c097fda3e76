package catalog_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

// Both catalogs start from the same state, as a cluster does after a rollback to disks from before its upgrade.
func TestRepeatedUpgradeIssuesOtherIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
		upgradeAndCreateTenant := func() uint64 {
			f := newFixture(t, 2)
			f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: clusterversion.Fenced, Required: clusterversion.Fenced})
			f.hasRestarted = true
			f.takeOver()
			hasStored := map[uint64]bool{}
			for _, node := range f.plan.Nodes {
				hasStored[node.Id] = true
			}
			require.NoError(t, f.catalog.ActivateVersion(f.ctx, clusterversion.Extended, hasStored))
			tenant, err := f.catalog.CreateTenant(f.ctx, f.newOrigin(), "acme")
			require.NoError(t, err)
			return tenant.Id
		}
		undoneID := upgradeAndCreateTenant()
		time.Sleep(time.Second)
		require.Greater(t, upgradeAndCreateTenant(), undoneID)
	})
}
