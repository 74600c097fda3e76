package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestDelayedAttemptDoesNotUndoALaterNodeMode(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		drain := f.newOrigin()
		_, err := f.catalog.SetNodeMode(f.ctx, drain, 3, wire.NodeMode_NODE_MODE_DRAINED)
		require.NoError(f, err)
		_, err = f.catalog.SetNodeMode(f.ctx, f.newOrigin(), 3, wire.NodeMode_NODE_MODE_ACTIVE)
		require.NoError(f, err)
		f.takeOver()
		stored, err := f.catalog.SetNodeMode(f.ctx, drain, 3, wire.NodeMode_NODE_MODE_DRAINED)
		require.NoError(f, err)
		require.Equal(f, wire.NodeMode_NODE_MODE_ACTIVE, stored.Mode)
	})
}

func TestRebuildEndsOnlyTheReservationsInItsSpans(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		affected, err := f.changeReservation(0, reservationTTL, "")
		require.NoError(f, err)
		unaffected, err := f.changeReservation(0, reservationTTL, "")
		require.NoError(f, err)
		span := keyspace.TenantSpan(keyspace.TenantID(affected.Id))
		shards := []*wire.RebuiltShard{{Shard: &wire.Descriptor{StartKey: span.Start, EndKey: span.End}}}
		require.NoError(f, f.catalog.EndReservations(f.ctx, shards))
		require.NoError(f, f.catalog.AddTenants(f.ctx, shards))
		require.Len(f, shards[0].Fences, 1)
		_, err = f.changeReservation(affected.Id, 0, "affected")
		requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		_, err = f.changeReservation(unaffected.Id, 0, "unaffected")
		require.NoError(f, err)
	})
}
