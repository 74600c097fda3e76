package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

func runWithGuardedFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2)
		f.plan.ClusterVersion = wire.EncodeClusterVersion(clusterversion.State{Active: clusterversion.Guarded, Required: clusterversion.Guarded})
		f.takeOver()
		test(f)
	})
}

// beginChange returns the origin of a request whose first attempt is now.
func (f *fixture) beginChange() catalog.Origin {
	_, now, err := f.catalog.ResolveTenant(f.ctx, "any", 0, 0)
	require.NoError(f, err)
	origin := f.newOrigin()
	origin.After, origin.FirstAttempt = now, now
	return origin
}

func TestRefusedRestoreDoesNotStartLater(t *testing.T) {
	runWithGuardedFixture(t, func(f *fixture) {
		running, err := f.catalog.StartRestoreJob(f.ctx, f.beginChange(), &wire.RestoreOptions{VerifyOnly: true})
		require.NoError(f, err)
		rollback, options := f.beginChange(), &wire.RestoreOptions{InPlace: true}
		_, err = f.catalog.StartRestoreJob(f.ctx, rollback, options)
		requireCode(f, wire.Code_CODE_CONDITION_FAILED, err)
		running.State = wire.RestoreJobState_RESTORE_JOB_STATE_SUCCEEDED
		require.NoError(f, f.catalog.FinishRestoreJob(f.ctx, running))
		_, err = f.catalog.StartRestoreJob(f.ctx, rollback, options)
		requireCode(f, wire.Code_CODE_STALE_ATTEMPT, err)
	})
}

func TestLateChangeIsRefusedAfterTheRecordHasExpired(t *testing.T) {
	runWithGuardedFixture(t, func(f *fixture) {
		late := f.beginChange()
		require.NoError(f, f.setRetention(f.beginChange(), 2*retention))
		requireCode(f, wire.Code_CODE_STALE_ATTEMPT, f.setRetention(late, retention))
		f.advanceFor(12 * time.Minute)
		require.NoError(f, f.catalog.ExpireResults(f.ctx))
		requireCode(f, wire.Code_CODE_STALE_ATTEMPT, f.setRetention(late, retention))
		require.EqualValues(f, 2*retention, f.readSettings().RetentionNs)
	})
}

func TestExpiryKeepsARecordThatWasWrittenAfterItsScan(t *testing.T) {
	runWithGuardedFixture(t, func(f *fixture) {
		require.NoError(f, f.setRetention(f.beginChange(), retention))
		f.advanceFor(12 * time.Minute)
		late, next := f.beginChange(), f.beginChange()
		f.cluster.Intercept(func(_ context.Context, _ string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			response := execute()
			if request.Operation == wire.Operation_OPERATION_SCAN {
				require.NoError(f, f.setRetention(next, 2*retention))
			}
			return response, nil
		})
		require.NoError(f, f.catalog.ExpireResults(f.ctx))
		requireCode(f, wire.Code_CODE_STALE_ATTEMPT, f.setRetention(late, retention))
	})
}

func TestUnconfirmedChangeDoesNotLowerTheRetention(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		raiseRetention := func(raised time.Duration) error {
			change := &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(raised)}
			return f.catalog.ChangeSettings(f.ctx, f.newOrigin(), &wire.ChangeSettingsRequest{Change: change, KeepsOldVersions: true})
		}
		require.NoError(f, raiseRetention(48*time.Hour))
		requireCode(f, wire.Code_CODE_CONDITION_FAILED, raiseRetention(time.Hour))
		require.EqualValues(f, 48*time.Hour, f.readSettings().RetentionNs)
	})
}

// A node resolves a name when the request arrives.
func TestLateSettingDoesNotReachALaterTenant(t *testing.T) {
	runWithGuardedFixture(t, func(f *fixture) {
		late := f.beginChange()
		id := f.createTenant("acme").Id
		for _, request := range []*wire.ChangeSettingsRequest{
			{Change: &wire.ChangeSettingsRequest_Limits{Limits: &wire.LimitChange{TenantId: id, Rate: new(50.0)}}},
			{Change: &wire.ChangeSettingsRequest_TenantRetention{TenantRetention: &wire.TenantRetentionChange{TenantId: id, DeleteOldVersions: true}}},
		} {
			requireCode(f, wire.Code_CODE_STALE_ATTEMPT, f.catalog.ChangeSettings(f.ctx, late, request))
			require.NoError(f, f.catalog.ChangeSettings(f.ctx, f.beginChange(), request))
		}
	})
}

func TestConcurrentCreationsOfOneNameNeedNoRepeat(t *testing.T) {
	runWithGuardedFixture(t, func(f *fixture) {
		first, second, late := f.beginChange(), f.beginChange(), f.beginChange()
		_, err := f.catalog.CreateTenant(f.ctx, first, "acme")
		require.NoError(f, err)
		_, err = f.catalog.CreateTenant(f.ctx, second, "acme")
		requireCode(f, wire.Code_CODE_TENANT_EXISTS, err)
		// The result of an applied attempt may have expired by now.
		f.advanceFor(12 * time.Minute)
		_, err = f.catalog.CreateTenant(f.ctx, late, "acme")
		requireCode(f, wire.Code_CODE_STALE_ATTEMPT, err)
	})
}
