package catalog_test

import (
	"fmt"
	"slices"
	"sync"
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

// Both catalogs start from the same state, as a cluster does after a rollback of all disks.
func TestIDsOfABurstAreNotIssuedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
		issueIDs := func(count int) (tenantIDs, snapshotIDs []uint64, restoreID uint64) {
			f := newFixture(t, 2)
			f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: clusterversion.Guarded, Required: clusterversion.Guarded})
			f.hasRestarted = true
			f.takeOver()
			job, err := f.catalog.StartRestoreJob(f.ctx, f.newOrigin(), &wire.RestoreOptions{})
			require.NoError(t, err)
			tenantIDs, snapshotIDs = make([]uint64, count), make([]uint64, 2*count)
			var creations sync.WaitGroup
			for index := range tenantIDs {
				creations.Go(func() { tenantIDs[index] = f.createTenant(fmt.Sprint("tenant-", index)).Id })
			}
			creations.Wait()
			for index := range snapshotIDs {
				snapshot, err := f.createSnapshot(0, time.Minute, 0)
				require.NoError(t, err)
				snapshotIDs[index] = snapshot.Id
			}
			return tenantIDs, snapshotIDs, job.Id
		}
		undoneTenantIDs, undoneSnapshotIDs, undoneRestoreID := issueIDs(300)
		time.Sleep(10 * time.Millisecond)
		tenantIDs, snapshotIDs, restoreID := issueIDs(1)
		require.Greater(t, tenantIDs[0], slices.Max(undoneTenantIDs))
		require.Greater(t, snapshotIDs[0], slices.Max(undoneSnapshotIDs))
		require.Greater(t, restoreID, undoneRestoreID)
	})
}
