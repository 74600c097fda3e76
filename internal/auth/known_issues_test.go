package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
)

func TestRevokedTokensLeaveTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenCount = maxTokensPerOwner
		catalog := &memoryCatalog{}
		a := startAuthenticator(t, catalog)
		for range tokenCount {
			_, creation := newCreation()
			created, err := a.createToken(t.Context(), creation)
			require.NoError(t, err)
			_, err = a.revokeToken(t.Context(), created.token.Id)
			require.NoError(t, err)
		}
		time.Sleep(time.Hour)
		require.Less(knownissue.ExpectFailure(t), len(a.table.listItems(0, tokenCount)), tokenCount, "entries in memory, without an active token")
	})
}
