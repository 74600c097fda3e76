package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

const reservationTTL = 20 * time.Second

func (f *fixture) changeReservation(id uint64, ttl time.Duration, name string) (*wire.Tenant, error) {
	return f.catalog.ChangeReservation(f.ctx, f.newOrigin(), &wire.TenantReservationRequest{TenantId: id, TtlMs: ttl.Milliseconds(), Name: name})
}

// completeDeletions takes a reservation through expiry, commit and announcement.
func (f *fixture) completeDeletions() {
	for range 3 {
		require.NoError(f, f.catalog.ResumeDeletions(f.ctx))
	}
}

func TestRenewedReservationIsPublishedOnce(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		reserved, err := f.changeReservation(0, reservationTTL, "")
		require.NoError(f, err)
		require.Greater(f, f.createTenant("taken").Id, reserved.Id)
		for range 3 {
			f.advanceFor(reservationTTL / 2)
			f.takeOver()
			f.completeDeletions()
			_, err = f.changeReservation(reserved.Id, reservationTTL, "")
			require.NoError(f, err)
		}
		_, err = f.changeReservation(reserved.Id, 0, "taken")
		requireCode(f, wire.Code_CODE_TENANT_EXISTS, err)

		origin := f.newOrigin()
		for range 2 {
			published, err := f.catalog.ChangeReservation(f.ctx, origin, &wire.TenantReservationRequest{TenantId: reserved.Id, Name: "acme"})
			require.NoError(f, err)
			require.Equal(f, published.CreatedAt, f.resolveTenant("acme", 0).CreatedAt)
		}
		for _, ttl := range []time.Duration{reservationTTL, 0} { // A delayed renewal, and a delayed abort.
			_, err = f.changeReservation(reserved.Id, ttl, "")
			requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
		}
		f.advanceFor(2 * reservationTTL)
		f.completeDeletions()
		require.Equal(f, reserved.Id, f.resolveTenant("acme", 0).Id)
		require.Empty(f, f.listFences(reserved.Id))
	})
}

func TestEndedReservationIsDeletedAndNeverPublished(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for _, isAborted := range []bool{false, true} {
			reserved, err := f.changeReservation(0, reservationTTL, "")
			require.NoError(f, err)
			if isAborted {
				_, err = f.changeReservation(reserved.Id, 0, "")
				require.NoError(f, err)
			} else {
				f.advanceFor(2 * reservationTTL)
			}
			for range 3 {
				require.NoError(f, f.catalog.ResumeDeletions(f.ctx))
				_, err = f.changeReservation(reserved.Id, 0, "acme")
				requireCode(f, wire.Code_CODE_TENANT_NOT_FOUND, err)
			}
			require.NotZero(f, f.listFences(reserved.Id)[0].DeletedAt)
		}
	})
}

func TestPublicationReportsWhetherItHasSetTheLimit(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		// The request is repeated after the operator has removed the limit.
		requirePublication := func(name string, rate float64, expectsLimit bool) {
			reserved, err := f.changeReservation(0, reservationTTL, "")
			require.NoError(f, err)
			origin, request := f.newOrigin(), &wire.TenantReservationRequest{TenantId: reserved.Id, Name: name, RateLimit: rate}
			for _, isRepeat := range []bool{false, true} {
				published, err := f.catalog.ChangeReservation(f.ctx, origin, request)
				require.NoError(f, err)
				require.Equal(f, expectsLimit, published.HasRestoredLimit, name)
				require.Equal(f, expectsLimit && !isRepeat, len(f.readSettings().Limits) == 1, name)
				require.NoError(f, f.setLimit(reserved.Id, 0))
			}
		}
		requirePublication("before-upgrade", 100, false)
		for _, node := range f.plan.CloneVT().Nodes {
			require.NoError(f, f.restartWithBuild(node, 3))
		}
		require.NoError(f, f.catalog.ActivateVersion(f.ctx, 3, map[uint64]bool{1: true, 2: true, 3: true}))
		requirePublication("valid-limit", 100, true)
		requirePublication("invalid-limit", -1, false)
	})
}
