package catalog_test

import (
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
	for name, test := range map[string]struct {
		count   int
		issueID func(f *fixture) uint64
	}{
		// A creation also reads the name's history, which takes the fixture over a millisecond.
		"tenant": {500, func(f *fixture) uint64 {
			reserved, err := f.changeReservation(0, reservationTTL, "")
			require.NoError(f, err)
			return reserved.Id
		}},
		"snapshot": {500, func(f *fixture) uint64 {
			snapshot, err := f.createSnapshot(0, time.Minute, 0)
			require.NoError(f, err)
			return snapshot.Id
		}},
		"restore": {1, func(f *fixture) uint64 {
			job, err := f.catalog.StartRestoreJob(f.ctx, f.newOrigin(), &wire.RestoreOptions{})
			require.NoError(f, err)
			return job.Id
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
			issueIDs := func(count int) []uint64 {
				f := newFixture(t, 2)
				f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: clusterversion.Guarded, Required: clusterversion.Guarded})
				f.hasRestarted = true
				f.takeOver()
				ids := make([]uint64, count)
				var creations sync.WaitGroup
				for index := range ids {
					creations.Go(func() { ids[index] = test.issueID(f) })
				}
				creations.Wait()
				return ids
			}
			undoneIDs := issueIDs(test.count)
			time.Sleep(10 * time.Millisecond)
			require.Greater(t, issueIDs(1)[0], slices.Max(undoneIDs), name)
		})
	}
}
