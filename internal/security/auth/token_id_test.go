package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/wire"
)

func newGuardedFixture(catalog *memoryCatalog) *expiryFixture {
	f := newExpiryFixture(catalog)
	f.config.VersionGate = makeVersionGate(clusterversion.Guarded)
	return f
}

// Both catalogs start from the same state, as a cluster does after a rollback of all disks.
func TestIDOfAnUndoneTokenRevokesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		undone, err := newGuardedFixture(&memoryCatalog{}).createWithTTL(t, 0)
		require.NoError(t, err)
		f := newGuardedFixture(&memoryCatalog{})
		created, err := f.createWithTTL(t, 0)
		require.NoError(t, err)
		for _, id := range []uint64{undone.token.Id, 1} {
			_, err = f.revokeToken(t.Context(), id)
			require.ErrorContains(t, err, "no token has ID")
		}
		require.False(t, created.isRevoked())
		_, err = f.revokeToken(t.Context(), created.token.Id)
		require.NoError(t, err)
		require.True(t, created.isRevoked())
	})
}

func TestTokensOfBothIDFormsAreListedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &memoryCatalog{}
		earlier, err := newExpiryFixture(catalog).createWithTTL(t, 0)
		require.NoError(t, err)
		f := newGuardedFixture(catalog)
		expiring, err := f.createWithTTL(t, time.Minute)
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		expectedIDs := []uint64{earlier.token.Id}
		for range 2 {
			created, err := f.createWithTTL(t, 0)
			require.NoError(t, err)
			expectedIDs = append(expectedIDs, created.token.Id)
		}
		require.True(t, expiring.isRevoked())
		page := &wire.ListTokensRequest{Limit: 1}
		for _, expectedID := range expectedIDs {
			listed, err := f.ListTokens(t.Context(), page)
			require.NoError(t, err)
			require.Equal(t, expectedID, listed.Tokens[0].Id)
			page.AfterId = expectedID
		}
		require.IsIncreasing(t, expectedIDs)
	})
}
