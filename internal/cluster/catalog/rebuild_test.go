package catalog_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRebuiltShardLearnsOfTenantsWithKeyGroups(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		deleted, err := f.catalog.CreateGroupedTenant(f.ctx, f.newOrigin(), "deleted", "/", 2)
		require.NoError(f, err)
		f.deleteTenant(deleted.Id)
		aborted, err := f.catalog.ChangeReservation(f.ctx, f.newOrigin(), &wire.TenantReservationRequest{SourceTenantId: deleted.Id})
		require.NoError(f, err)
		f.completeDeletions()
		_, err = f.catalog.CreateGroupedTenant(f.ctx, f.newOrigin(), "live", ":", 1)
		require.NoError(f, err)

		shard := &wire.RebuiltShard{Shard: &wire.Descriptor{StartKey: keyspace.FullSpan().Start}}
		require.NoError(f, f.catalog.AddTenants(f.ctx, []*wire.RebuiltShard{shard}))
		require.Len(f, shard.Fences, 2)
		require.Equal(f, []uint64{deleted.Id, aborted.Id}, []uint64{shard.Fences[0].TenantId, shard.Fences[1].TenantId})
		require.Equal(f, []string{"live"}, shard.TenantNames)
	})
}

func TestRebuiltShardLearnsOfTenantsAboveTheIDFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2)
		f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: clusterversion.Extended, Required: clusterversion.Extended})
		f.takeOver()
		var deletedIDs []uint64
		for _, name := range []string{"before", "after"} {
			deleted, err := f.catalog.CreateTenant(f.ctx, f.newOrigin(), name)
			require.NoError(f, err)
			f.deleteTenant(deleted.Id)
			f.completeDeletions()
			deletedIDs = append(deletedIDs, deleted.Id)
			_, err = f.catalog.CreateTenant(f.ctx, f.newOrigin(), name)
			require.NoError(f, err)
			f.hasRestarted = true
			f.takeOver()
		}
		require.GreaterOrEqual(f, deletedIDs[1], uint64(wire.MinIDFloor), "the first ID after a restart")

		shard := &wire.RebuiltShard{Shard: &wire.Descriptor{StartKey: keyspace.FullSpan().Start}}
		require.NoError(f, f.catalog.AddTenants(f.ctx, []*wire.RebuiltShard{shard}))
		require.Len(f, shard.Fences, 2)
		require.Equal(f, deletedIDs, []uint64{shard.Fences[0].TenantId, shard.Fences[1].TenantId})
		require.Equal(f, []string{"before", "after"}, shard.TenantNames)
	})
}
