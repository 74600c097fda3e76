package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

func TestRevokedTokensLeaveTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenCount = maxTokensPerOwner
		catalog := &memoryCatalog{}
		createRevokedTokens(t, startAuthenticator(t, catalog), tokenCount)
		time.Sleep(time.Hour)
		require.Less(knownissue.ExpectFailure(t), len(catalog.items), tokenCount, "entries in the catalog, without an active token")
	})
}
