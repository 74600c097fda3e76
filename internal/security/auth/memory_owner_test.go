package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestOnlyAReaderOfAllTenantsChoosesItsMemoryOwner(t *testing.T) {
	require.Nil(t, (*Principal)(nil).GetMemoryOwner())
	require.Nil(t, nodePrincipal.GetMemoryOwner())
	for role, expected := range map[wire.TokenRole]*uint64{
		wire.TokenRole_TOKEN_ROLE_ADMIN:      nil,
		wire.TokenRole_TOKEN_ROLE_MONITOR:    new(uint64(0)),
		wire.TokenRole_TOKEN_ROLE_READ_ALL:   nil,
		wire.TokenRole_TOKEN_ROLE_READ_WRITE: new(uint64(ownTenantID)),
		wire.TokenRole_TOKEN_ROLE_READ_ONLY:  new(uint64(ownTenantID)),
	} {
		require.Equal(t, expected, newTokenPrincipal(role).GetMemoryOwner(), "%v", role)
	}
}
