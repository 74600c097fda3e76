package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOnlyAnAdministratorChoosesItsMemoryOwner(t *testing.T) {
	require.Nil(t, (*Principal)(nil).GetMemoryOwner())
	require.Nil(t, nodePrincipal.GetMemoryOwner())
	for role, expected := range map[wire.TokenRole]*admission.Owner{
		wire.TokenRole_TOKEN_ROLE_ADMIN:      nil,
		wire.TokenRole_TOKEN_ROLE_MONITOR:    {TokenID: 1},
		wire.TokenRole_TOKEN_ROLE_READ_ALL:   {TokenID: 1},
		wire.TokenRole_TOKEN_ROLE_READ_WRITE: {TenantID: ownTenantID},
		wire.TokenRole_TOKEN_ROLE_READ_ONLY:  {TenantID: ownTenantID},
	} {
		require.Equal(t, expected, newTokenPrincipal(role).GetMemoryOwner(), "%v", role)
	}
}

func TestTokenOfADeletedTenantDoesNotCountTowardItsSuccessor(t *testing.T) {
	deleted, successor := newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_WRITE), newTokenPrincipal(wire.TokenRole_TOKEN_ROLE_READ_WRITE)
	successor.token.Tenant.Id++
	require.NotEqual(t, successor.GetMemoryOwner(), deleted.GetMemoryOwner())
	require.NotEqual(t, &admission.Owner{TenantName: successor.GetTenant().Name}, deleted.GetMemoryOwner())
}
