package catalog_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

const day = 24 * time.Hour

// requireInParallel requires that call succeeds for each index below count.
func (f *fixture) requireInParallel(count int, call func(index int) (any, error)) {
	errs := make([]error, count)
	task.RunParallel(task.System{}, count, 1024, func(index int) { _, errs[index] = call(index) })
	require.NoError(f, errors.Join(errs...))
}

func TestSnapshotLimitsAreSeparate(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	runWithFixture(t, func(f *fixture) {
		for id, limit := range map[uint64]int{f.createTenant("acme").Id: 1024, f.createTenant("other").Id: 1024, 0: 16384} {
			create := func(int) (any, error) { return f.createSnapshot(id, time.Hour, 0) }
			requireOneFree := func() {
				f.requireInParallel(1, create)
				_, err := create(0)
				requireCode(f, wire.Code_CODE_LIMIT_EXCEEDED, err)
				require.ErrorContains(f, err, fmt.Sprint("the limit is ", limit))
			}
			f.requireInParallel(limit-3, create)
			released, err := f.createSnapshot(id, time.Hour, 0)
			require.NoError(f, err)
			_, err = f.createSnapshot(id, 5*tick, 0)
			require.NoError(f, err)
			f.takeOver()
			requireOneFree()

			_, err = f.catalog.DeleteSnapshot(f.ctx, f.newOrigin(), &wire.DeleteSnapshotRequest{Id: released.Id})
			require.NoError(f, err)
			requireOneFree()
			f.advanceFor(7 * tick)
			requireOneFree()
		}
	})
}

func TestEveryTenantHoldsTwoSnapshotsForBilling(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	const tenantCount = 9000
	runWithFixture(t, func(f *fixture) {
		f.requireInParallel(tenantCount, func(index int) (any, error) { return f.catalog.CreateTenant(f.ctx, f.newOrigin(), fmt.Sprint(index)) })
		f.requireInParallel(2*tenantCount, func(index int) (any, error) { return f.createSnapshot(uint64(index/2+1), 2*retention, 0) })
		require.Len(f, f.advanceFor(retention+5*tick).Holds, tenantCount)
		require.Empty(f, f.advanceFor(retention).Holds, "more snapshots expire than one transaction deletes")
	})
}

func TestFullCatalogRefusesOnlyTheSnapshotsOfTenantsTokens(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		request := &wire.CreateSnapshotRequest{TenantId: f.createTenant("acme").Id, TtlMs: 60_000}
		f.spaceErr = wire.Errorf(wire.Code_CODE_DISK_FULL, "full")
		for isTenantToken, expected := range map[bool]wire.Code{true: wire.Code_CODE_DISK_FULL, false: wire.Code_CODE_OK} {
			origin := f.newOrigin()
			origin.IsTenantToken = isTenantToken
			_, err := f.catalog.CreateSnapshot(f.ctx, origin, request)
			require.Equal(f, expected, wire.CodeOf(err))
		}
	})
}

func TestTokenHoldsADeletedTenantForAtMostAWeek(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant := f.createTenant("acme")
		renew := func(ttl time.Duration) error {
			origin := f.newOrigin()
			origin.IsTenantToken = true
			_, err := f.catalog.CreateSnapshot(f.ctx, origin, &wire.CreateSnapshotRequest{
				TenantId: tenant.Id, TtlMs: ttl.Milliseconds(), At: tenant.CreatedAt,
			})
			return err
		}
		require.NoError(f, renew(7*day))
		time.Sleep(6 * day)
		f.deleteTenant(tenant.Id)
		require.NoError(f, renew(7*day-time.Minute))
		time.Sleep(6 * day)
		require.NoError(f, renew(day-time.Minute))
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, renew(day+time.Minute))

		_, err := f.createSnapshot(tenant.Id, 365*day, hlc.Timestamp(tenant.CreatedAt))
		require.NoError(f, err, "the limit is for tokens of the tenant")
		snapshots, _, err := f.catalog.ListSnapshots(f.ctx, catalog.Origin{}, 0)
		require.NoError(f, err)
		require.Len(f, snapshots, 4)
	})
}

func TestSnapshotLimitsBoundTheTotal(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	const limit = 100_000
	runWithFixture(t, func(f *fixture) {
		f.requireInParallel(limit+1, func(index int) (any, error) { return f.catalog.CreateTenant(f.ctx, f.newOrigin(), fmt.Sprint(index)) })
		released, err := f.createSnapshot(limit, time.Hour, 0)
		require.NoError(f, err)
		f.requireInParallel(limit-1, func(index int) (any, error) { return f.createSnapshot(uint64(index+1), time.Hour, 0) })
		_, err = f.createSnapshot(limit+1, time.Hour, 0)
		requireCode(f, wire.Code_CODE_LIMIT_EXCEEDED, err)
		_, err = f.catalog.DeleteSnapshot(f.ctx, f.newOrigin(), &wire.DeleteSnapshotRequest{Id: released.Id})
		require.NoError(f, err)
		for _, id := range []uint64{limit + 1, 1, 0} {
			_, err = f.createSnapshot(id, time.Hour, 0)
			require.NoError(f, err)
		}
		f.requireInParallel(15, func(int) (any, error) { return f.createSnapshot(2, time.Hour, 0) })
		_, err = f.createSnapshot(2, time.Hour, 0)
		require.ErrorContains(f, err, "at least 65536 in total; the limit is 16")
		require.Len(f, f.advanceFor(retention+5*tick).Holds, limit, "the safe point fits a transaction")
	})
}

func TestExactSnapshotsHaveATotalLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	const limit, tenantCount = 80_000, 9000
	runWithFixture(t, func(f *fixture) {
		f.requireInParallel(tenantCount, func(index int) (any, error) { return f.catalog.CreateTenant(f.ctx, f.newOrigin(), fmt.Sprint(index)) })
		first := f.createTenant("last").CreatedAt
		create := func(tenant uint64, index int) (*wire.Snapshot, error) {
			request := &wire.CreateSnapshotRequest{TenantId: tenant, TtlMs: day.Milliseconds(), At: first + uint64(index), Exact: true}
			return f.catalog.CreateSnapshot(f.ctx, f.newOrigin(), request)
		}
		f.requireInParallel(limit, func(index int) (any, error) { return create(uint64(index%tenantCount+1), index) })
		_, err := create(1, limit)
		requireCode(f, wire.Code_CODE_LIMIT_EXCEEDED, err)
		_, err = f.catalog.DeleteSnapshot(f.ctx, f.newOrigin(), &wire.DeleteSnapshotRequest{Id: 1})
		require.NoError(f, err)
		for _, tenant := range []uint64{1, 0} {
			_, err = create(tenant, limit)
			require.NoError(f, err)
		}
		safePoint := f.advanceFor(retention + 5*tick)
		require.Len(f, safePoint.ExactHolds, limit+1)
		require.Empty(f, safePoint.Holds)
	})
}

func TestTokenLoopOfSnapshotsStoresBoundedResults(t *testing.T) {
	const burst = 4096
	runWithFixture(t, func(f *fixture) {
		looping, other := f.createTenant("looping").Id, f.createTenant("other").Id
		newTokenOrigin := func() catalog.Origin {
			origin := f.newOrigin()
			origin.IsTenantToken = true
			return origin
		}
		createAndDelete := func(origin catalog.Origin, tenant uint64) error {
			snapshot, err := f.catalog.CreateSnapshot(f.ctx, origin, &wire.CreateSnapshotRequest{TenantId: tenant, TtlMs: 60_000})
			if err == nil {
				_, err = f.catalog.DeleteSnapshot(f.ctx, origin, &wire.DeleteSnapshotRequest{Id: snapshot.Id, TenantId: tenant})
			}
			return err
		}
		first, startedAt := newTokenOrigin(), time.Now()
		require.NoError(f, createAndDelete(first, looping))
		var acceptedCount atomic.Int64
		task.RunParallel(task.System{}, 2*burst, 512, func(int) {
			if err := createAndDelete(newTokenOrigin(), looping); wire.CodeOf(err) != wire.Code_CODE_OVERLOADED {
				assert.NoError(f, err)
				acceptedCount.Add(1)
			}
		})
		require.InDelta(f, burst, acceptedCount.Load(), 1+10*time.Since(startedAt).Seconds())
		require.NoError(f, createAndDelete(first, looping), "a repeat gets its first result")
		require.NoError(f, createAndDelete(f.newOrigin(), looping), "an administrator is not limited")
		require.NoError(f, createAndDelete(newTokenOrigin(), other))
		time.Sleep(time.Second)
		require.NoError(f, createAndDelete(newTokenOrigin(), looping))
	})
}
