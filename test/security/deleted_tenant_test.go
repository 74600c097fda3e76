package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestTokenReadsItsTenantUntilDeletedAt(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	info := f.createTenant("own")
	credentials, _ := f.createToken(client.RoleReadWrite, "own")
	tenant := f.connect(credentials).OpenTenant(info)
	written, err := tenant.Put(f.ctx, []byte("last"), []byte("v"))
	require.NoError(t, err)
	deletedAt, err := f.admin.DeleteTenant(f.ctx, "own", info.ID)
	require.NoError(t, err)

	result, err := tenant.Get(f.ctx, []byte("last"), client.At(deletedAt-1))
	require.NoError(t, err)
	require.Equal(t, written, result.Version)
	_, err = tenant.Get(f.ctx, []byte("last"), client.At(deletedAt))
	require.ErrorIs(t, err, client.ErrTenantNotFound)
}
