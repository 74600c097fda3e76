package catalog_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSafePointKeepsRetentionOnTheSlowestShard(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.advanceFor(retention)
		for range 30 {
			// The catalog's timestamps are ahead of the clocks, as after a failover.
			f.cluster.Update(func(shards []*catalogtest.Shard) { shards[0].HighWater = f.now().Add(3 * time.Second) })
			lag := f.now().Add(tick).Sub(hlc.Timestamp(f.advanceFor(tick).Timestamp))
			require.GreaterOrEqual(f, lag, retention+catalogtest.MaxClockSkew-10*time.Millisecond)
			require.LessOrEqual(f, lag, retention+catalogtest.MaxClockSkew+2*tick)
		}
	})
}

func TestForwardClockStepSweepsNothingEarly(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		snapshot, err := f.createSnapshot(0, time.Minute, 0)
		require.NoError(f, err)
		f.advanceFor(5 * tick)
		f.clock.SetOffset(time.Hour)
		require.Zero(f, f.advanceFor(retention-6*tick).Timestamp, "the clock step advanced the safe point")
		require.Equal(f, snapshot.Timestamp, f.advanceFor(time.Minute-retention).Timestamp)
		require.Greater(f, f.advanceFor(3*tick).Timestamp, snapshot.Timestamp)
	})
}

func TestWritesDuringABackwardClockStepKeepRetention(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.advanceFor(retention - 2*tick)
		f.clock.SetOffset(-retention)
		written := f.now()
		f.advanceFor(tick)
		f.clock.SetOffset(0)
		require.LessOrEqual(f, hlc.Timestamp(f.advanceFor(retention-2*tick).Timestamp), written.Add(tick))
	})
}

func TestDowntimeIsNotRunningTime(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.advanceFor(2 * tick)
		time.Sleep(time.Hour)
		require.Zero(f, f.advanceFor(tick).Timestamp, "a pause of the controller")
		time.Sleep(time.Hour)
		f.takeOver()
		require.Zero(f, f.advanceFor(tick).Timestamp, "an outage between controllers")
	})
}

func TestSafePointAdvancesAcrossFrequentTakeovers(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var safePoint *wire.SafePoint
		for range retention / tick {
			deposed := f.catalog
			f.takeOver()
			safePoint = f.advanceFor(2 * tick)
			_, err := deposed.AdvanceSafePoint(f.ctx, hlc.Max)
			require.Error(f, err, "two controllers would count the same time")
		}
		require.InDelta(f, retention+tick, f.now().Sub(hlc.Timestamp(safePoint.Timestamp)), float64(2*tick))
	})
}

func TestFreshSnapshotIsAboveEveryShardAndTheCatalog(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant := f.createTenant("acme")
		for _, id := range []uint64{0, tenant.Id} {
			for _, index := range []int{0, 2, 3} {
				time.Sleep(time.Second)
				acknowledged := f.now().Add(700 * time.Millisecond)
				f.cluster.Update(func(shards []*catalogtest.Shard) { shards[index].HighWater = acknowledged })
				snapshot, err := f.createSnapshot(id, time.Hour, 0)
				require.NoError(f, err)
				require.GreaterOrEqual(f, hlc.Timestamp(snapshot.Timestamp), acknowledged, "T9")
			}
		}
	})
}

func TestTenantSnapshotHoldsOnlyItsTenantAndOutlivesIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant, other := f.createTenant("acme"), f.createTenant("other")
		origin, request := f.newOrigin(), &wire.CreateSnapshotRequest{TenantId: tenant.Id, TtlMs: time.Hour.Milliseconds()}
		snapshot, err := f.catalog.CreateSnapshot(f.ctx, origin, request)
		require.NoError(f, err)
		held := hlc.Timestamp(snapshot.Timestamp)
		require.Greater(f, f.advanceFor(2*retention).Timestamp, snapshot.Timestamp)

		later, err := f.createSnapshot(tenant.Id, time.Hour, held+1)
		require.NoError(f, err, "the hold permits this timestamp")
		for _, id := range []uint64{0, other.Id} {
			_, err = f.createSnapshot(id, time.Hour, held+2)
			requireCode(f, wire.Code_CODE_BELOW_WATERMARK, err)
		}
		f.deleteTenant(tenant.Id)
		require.Equal(f, held, catalog.GetTenantSafePoint(f.advanceFor(tick), keyspace.TenantID(tenant.Id)))
		repeated, err := f.catalog.CreateSnapshot(f.ctx, origin, request)
		require.NoError(f, err)
		require.Equal(f, snapshot.Id, repeated.Id)

		deletion, origin := &wire.DeleteSnapshotRequest{Id: snapshot.Id, TenantId: tenant.Id}, f.newOrigin()
		for range 2 {
			_, err = f.catalog.DeleteSnapshot(f.ctx, origin, deletion)
			require.NoError(f, err)
		}
		for _, refused := range []*wire.DeleteSnapshotRequest{deletion, {Id: later.Id, TenantId: other.Id}} {
			_, err = f.catalog.DeleteSnapshot(f.ctx, f.newOrigin(), refused)
			requireCode(f, wire.Code_CODE_SNAPSHOT_NOT_FOUND, err)
		}
		require.Equal(f, held+1, catalog.GetTenantSafePoint(f.advanceFor(tick), keyspace.TenantID(tenant.Id)))
	})
}

func TestSnapshotHoldsOnlyTheRequestedTenant(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		predecessor := f.createTenant("acme")
		deletedAt := f.deleteTenant(predecessor.Id)
		successor := f.createTenant("acme")
		for _, at := range []hlc.Timestamp{deletedAt - 1, deletedAt} {
			_, err := f.createSnapshot(successor.Id, time.Hour, at)
			requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		}
		_, err := f.createSnapshot(predecessor.Id, time.Hour, deletedAt-1)
		require.NoError(f, err)
		safePoint := f.advanceFor(2 * retention)
		require.Equal(f, deletedAt-1, catalog.GetTenantSafePoint(safePoint, keyspace.TenantID(predecessor.Id)))
		require.Len(f, safePoint.Holds, 1)
	})
}

func TestInvalidSnapshotsAreRefused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant := f.createTenant("acme")
		for _, id := range []uint64{0, tenant.Id} {
			_, err := f.createSnapshot(id, time.Hour, f.now().Add(time.Hour))
			requireCode(f, wire.Code_CODE_FUTURE_TIMESTAMP, err)
			_, err = f.createSnapshot(id, 0, 0)
			requireCode(f, wire.Code_CODE_INVALID_ARGUMENT, err)
		}
		_, err := f.createSnapshot(tenant.Id+1, time.Hour, 0)
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		snapshots, _, err := f.catalog.ListSnapshots(f.ctx, catalog.Origin{}, 0)
		require.NoError(f, err)
		require.Empty(f, snapshots)
	})
}

// Each round requests a snapshot at the safe point itself while the safe point advances.
func TestSnapshotDoesNotRaceWithTheSafePoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		safePoint := f.advanceFor(2 * retention)
		f.loseMessages(1)
		acceptedCount := 0
		for round := range 100 {
			var group sync.WaitGroup
			var snapshot *wire.Snapshot
			var err error
			at := hlc.Timestamp(safePoint.Timestamp)
			group.Go(func() {
				time.Sleep(tick + time.Duration(round%9-4)*time.Millisecond)
				snapshot, err = f.createSnapshot(0, time.Hour, at)
			})
			safePoint = f.advanceFor(tick)
			group.Wait()
			if err != nil {
				requireCode(f, wire.Code_CODE_BELOW_WATERMARK, err)
				continue
			}
			acceptedCount++
			require.Equal(f, snapshot.Timestamp, safePoint.Timestamp, "G1")
			_, err = f.catalog.DeleteSnapshot(f.ctx, f.newOrigin(), &wire.DeleteSnapshotRequest{Id: snapshot.Id})
			require.NoError(f, err)
		}
		require.InDelta(f, 50, acceptedCount, 45, "both orders must occur")
	})
}

func TestSnapshotThatRacesWithARecreationHoldsNoSuccessor(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		tenant, at := f.createTenant("acme"), f.now().Add(500*time.Millisecond)
		f.cluster.Intercept(func(_ context.Context, _ string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			if request.At == uint64(at) {
				f.cluster.Intercept(nil)
				f.deleteTenant(tenant.Id)
				require.Less(f, f.createTenant("acme").CreatedAt, request.At)
			}
			return execute(), nil
		})
		_, err := f.createSnapshot(tenant.Id, time.Hour, at)
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
	})
}

func TestLoweredRetentionFindsARecentSampleAmongFew(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		setRetention := func(retention time.Duration) {
			change := &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(retention)}}
			require.NoError(f, f.catalog.ChangeSettings(f.ctx, f.newOrigin(), change))
		}
		setRetention(catalog.MaxRetention)
		require.Zero(f, f.advanceFor(20*time.Minute).Timestamp)
		response := f.cluster.NewRouter().Do(f.ctx, &wire.Request{Operation: wire.Operation_OPERATION_GET, Key: []byte(keyspace.RetentionSamplesKey)})
		require.NoError(f, response.Err())
		require.Less(f, response.SizeVT(), 4<<10, "the record has a sample for each advance")
		for _, lowered := range []time.Duration{15 * time.Minute, 3 * time.Minute, 10 * time.Second} {
			setRetention(lowered)
			safePoint := hlc.Timestamp(f.advanceFor(tick).Timestamp)
			lag := f.now().Sub(safePoint) - catalogtest.MaxClockSkew
			require.GreaterOrEqual(f, lag, lowered)
			require.LessOrEqual(f, lag, lowered+lowered/15+2*tick)
		}
	})
}
