package catalog_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func (f *fixture) setRetention(origin catalog.Origin, retention time.Duration) error {
	return f.catalog.ChangeSettings(f.ctx, origin, &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(retention)}})
}

func (f *fixture) setLimit(tenant uint64, rate float64) error {
	return f.catalog.ChangeSettings(f.ctx, f.newOrigin(), &wire.ChangeSettingsRequest{
		Change: &wire.ChangeSettingsRequest_Limit{Limit: &wire.TenantRate{TenantId: tenant, Rate: rate}},
	})
}

func (f *fixture) readSettings() *wire.Settings {
	settings, err := f.catalog.ReadSettings(f.ctx)
	require.NoError(f, err)
	return settings
}

func TestRestoredSettingAppliesOnlyUntilTheRestoreIsComplete(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		commitStep := func(step *wire.RestoreRequest) {
			step.RunId = []byte("run")
			_, err := f.catalog.Restore(f.ctx, 0, step)
			require.NoError(f, err)
		}
		restoreRetention := func() time.Duration {
			change := &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(time.Hour)}
			require.NoError(f, f.catalog.ChangeSettings(f.ctx, f.newOrigin(), &wire.ChangeSettingsRequest{Change: change, IsFromRestore: true}))
			return time.Duration(f.readSettings().RetentionNs)
		}
		commitStep(&wire.RestoreRequest{BackupTimestamp: uint64(f.now())})
		require.Equal(f, time.Hour, restoreRetention())
		commitStep(&wire.RestoreRequest{Step: 1, IsLast: true})
		require.NoError(f, f.setRetention(f.newOrigin(), 48*time.Hour))
		require.Equal(f, 48*time.Hour, restoreRetention(), "a delayed restore command lowered the retention")
	})
}

func TestRaisedRetentionPausesSafePoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		before := f.advanceFor(2 * retention).Timestamp
		require.NoError(f, f.setRetention(f.newOrigin(), 3*retention))
		f.takeOver() // Its Config has the initial retention.
		require.Equal(f, before, f.advanceFor(2*retention-3*tick).Timestamp)
		_, err := f.createSnapshot(0, time.Minute, hlc.Timestamp(before-1))
		requireCode(f, wire.Code_CODE_BELOW_WATERMARK, err)

		safePoint := hlc.Timestamp(f.advanceFor(retention).Timestamp)
		require.Greater(f, uint64(safePoint), before)
		require.GreaterOrEqual(f, f.now().Sub(safePoint), 3*retention)
	})
}

func TestLoweredRetentionAdvancesSafePoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.advanceFor(retention)
		require.NoError(f, f.setRetention(f.newOrigin(), 2*tick))
		safePoint := hlc.Timestamp(f.advanceFor(tick).Timestamp)
		require.GreaterOrEqual(f, f.now().Sub(safePoint), 2*tick)
		require.LessOrEqual(f, f.now().Sub(safePoint), 4*tick+catalogtest.MaxClockSkew)
	})
}

func TestDelayedChangeDoesNotUndoLaterOne(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		first := f.newOrigin()
		require.NoError(f, f.setRetention(first, time.Second))
		require.NoError(f, f.setRetention(f.newOrigin(), time.Hour))
		require.NoError(f, f.setRetention(first, time.Second))
		requireCode(f, wire.Code_CODE_INVALID_ARGUMENT, f.setRetention(f.newOrigin(), time.Millisecond))
		require.EqualValues(f, time.Hour, f.readSettings().RetentionNs)
	})
}

func TestLimitEndsWithItsTenant(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		first, second, third := f.createTenant("a").Id, f.createTenant("b").Id, f.createTenant("c").Id
		for _, tenant := range []uint64{third, first, second, second} {
			require.NoError(f, f.setLimit(tenant, 100))
		}
		for _, rate := range []float64{-1, 0.5, math.NaN(), math.Inf(1)} {
			requireCode(f, wire.Code_CODE_INVALID_ARGUMENT, f.setLimit(first, rate))
		}
		require.Len(f, f.readSettings().Limits, 3)
		require.NoError(f, f.setLimit(third, 0))
		f.deleteTenant(first)
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, f.setLimit(first, 100))
		limits := f.readSettings().Limits
		require.Len(f, limits, 1)
		require.Equal(f, second, limits[0].TenantId)
	})
}

func TestBalancingPauseNeedsItsClusterVersionAndOutlivesTheController(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		pause := &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_BalancingPaused{BalancingPaused: true}}
		require.ErrorContains(f, f.catalog.ChangeSettings(f.ctx, f.newOrigin(), pause), "needs cluster version 4")

		for _, node := range f.plan.CloneVT().Nodes {
			require.NoError(f, f.restartWithBuild(node, 4))
		}
		require.NoError(f, f.catalog.RequireVersion(f.ctx, 4))
		require.NoError(f, f.catalog.ActivateVersion(f.ctx, 4, map[uint64]bool{1: true, 2: true, 3: true}))
		require.NoError(f, f.catalog.ChangeSettings(f.ctx, f.newOrigin(), pause))
		f.takeOver()
		settings, err := f.catalog.ReadSettings(f.ctx)
		require.NoError(f, err)
		require.True(f, settings.BalancingPaused)
	})
}
