package catalog_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func runAtVersion(t *testing.T, version clusterversion.Version, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2)
		f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: version, Required: version})
		f.takeOver()
		test(f)
	})
}

func (f *fixture) setTenantRetention(tenant uint64, retention time.Duration, isConfirmed bool) error {
	return f.catalog.ChangeSettings(f.ctx, f.newOrigin(), &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_TenantRetention{
		TenantRetention: &wire.TenantRetentionChange{TenantId: tenant, RetentionNs: int64(retention), DeleteOldVersions: isConfirmed},
	}})
}

func TestTenantRetentionDelaysOnlyItsTenant(t *testing.T) {
	const tenantRetention = 30 * retention
	runAtVersion(t, clusterversion.Extended, func(f *fixture) {
		f.advanceFor(retention)
		tenant := f.createTenant("acme")
		id := keyspace.TenantID(tenant.Id)
		require.NoError(f, f.setTenantRetention(tenant.Id, tenantRetention, false))
		require.EqualValues(f, tenant.CreatedAt, catalog.GetTenantSafePoint(f.advanceFor(tenantRetention), id))
		for range 100 {
			safePoint := f.advanceFor(3 * tick)
			lag := f.now().Sub(catalog.GetTenantSafePoint(safePoint, id))
			require.GreaterOrEqual(f, lag, tenantRetention)
			require.LessOrEqual(f, lag, tenantRetention+tenantRetention/16+catalogtest.MaxClockSkew+2*tick)
			require.LessOrEqual(f, f.now().Sub(hlc.Timestamp(safePoint.Timestamp)), retention+catalogtest.MaxClockSkew+2*tick)
		}
		held := catalog.GetTenantSafePoint(f.advanceFor(tick), id)
		f.clock.SetOffset(time.Hour)
		require.Less(f, catalog.GetTenantSafePoint(f.advanceFor(2*retention), id), held.Add(5*retention), "the clock step advanced the tenant's safe point")
	})
}

func TestLowerTenantRetentionNeedsAConfirmation(t *testing.T) {
	runAtVersion(t, clusterversion.Extended, func(f *fixture) {
		tenant := f.createTenant("acme")
		require.NoError(f, f.setTenantRetention(tenant.Id, 0, false))
		require.NoError(f, f.setTenantRetention(tenant.Id, time.Hour, false))
		for _, lower := range []time.Duration{time.Minute, 0} {
			requireCode(f, wire.Code_CODE_CONDITION_FAILED, f.setTenantRetention(tenant.Id, lower, false))
		}
		for _, invalid := range []time.Duration{-time.Hour, retention - 1, catalog.MaxRetention + 1} {
			requireCode(f, wire.Code_CODE_INVALID_ARGUMENT, f.setTenantRetention(tenant.Id, invalid, true))
		}
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, f.setTenantRetention(tenant.Id+1, time.Hour, false))
		require.Len(f, f.advanceFor(2*retention).RetentionHolds, 1)
		require.NoError(f, f.setTenantRetention(tenant.Id, 0, true))
		require.Empty(f, f.advanceFor(tick).RetentionHolds)
	})
}

func TestTenantRetentionsAreLimited(t *testing.T) {
	runAtVersion(t, clusterversion.Extended, func(f *fixture) {
		var last *wire.Tenant
		for index := range 1000 {
			last = f.createTenant(fmt.Sprint("tenant-", index))
			require.NoError(f, f.setTenantRetention(last.Id, time.Hour, false))
		}
		excess := f.createTenant("excess")
		requireCode(f, wire.Code_CODE_TOO_LARGE, f.setTenantRetention(excess.Id, time.Hour, false))
		require.Len(f, f.advanceFor(2*retention).RetentionHolds, 1000)
		f.deleteTenant(last.Id)
		f.advanceFor(tick)
		require.NoError(f, f.setTenantRetention(excess.Id, time.Hour, false))
	})
}

func TestTenantRetentionNeedsClusterVersion4(t *testing.T) {
	runAtVersion(t, clusterversion.Fenced, func(f *fixture) {
		require.ErrorContains(f, f.setTenantRetention(f.createTenant("acme").Id, time.Hour, false), "needs cluster version 4")
	})
}

func TestFullCatalogOnlyLowersARetention(t *testing.T) {
	runAtVersion(t, clusterversion.Extended, func(f *fixture) {
		tenant, other := f.createTenant("acme"), f.createTenant("other")
		require.NoError(f, f.setRetention(f.newOrigin(), time.Hour))
		require.NoError(f, f.setTenantRetention(tenant.Id, 3*time.Hour, false))
		f.spaceErr = wire.Errorf(wire.Code_CODE_DISK_FULL, "full")
		for _, increase := range []time.Duration{0, time.Hour} {
			requireCode(f, wire.Code_CODE_DISK_FULL, f.setRetention(f.newOrigin(), time.Hour+increase))
			requireCode(f, wire.Code_CODE_DISK_FULL, f.setTenantRetention(tenant.Id, 3*time.Hour+increase, true))
			requireCode(f, wire.Code_CODE_DISK_FULL, f.setTenantRetention(other.Id, increase, true))
		}
		require.NoError(f, f.setRetention(f.newOrigin(), time.Minute))
		require.NoError(f, f.setTenantRetention(tenant.Id, 2*time.Hour, true))
		require.NoError(f, f.setTenantRetention(tenant.Id, 0, true))
	})
}
