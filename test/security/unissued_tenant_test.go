package security_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestAdminCannotWriteToAnUnissuedTenantID(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	unissued, key := f.createTenant("first"), []byte("inherited")
	unissued.ID++
	_, err := f.admin.OpenTenant(unissued).Put(f.ctx, key, []byte("value"))
	assert.ErrorIs(t, err, client.ErrTenantNotFound)

	second := f.createTenant("second")
	require.Equal(t, unissued.ID, second.ID)
	_, err = f.admin.OpenTenant(second).Get(f.ctx, key)
	require.ErrorIs(t, err, client.ErrKeyNotFound)
}

func TestAdminCannotWriteToATenantIDWithAnotherGroupRule(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	unissued := f.createTenant("first")
	unissued.ID = keyspace.MakeTenantID(uint64(unissued.ID), keyspace.GroupRule{Delimiter: '/', Depth: 1})
	_, err := f.admin.OpenTenant(unissued).Put(f.ctx, []byte("k"), []byte("value"))
	require.ErrorIs(t, err, client.ErrTenantNotFound)

	grouped, err := f.admin.CreateGroupedTenant(f.ctx, "grouped", "/", 1)
	require.NoError(t, err)
	for _, rule := range []keyspace.GroupRule{{}, {Delimiter: '/', Depth: 2}, {Delimiter: ':', Depth: 1}} {
		unissued.ID = keyspace.MakeTenantID(grouped.Info().ID.Sequence(), rule)
		_, err = f.admin.OpenTenant(unissued).Put(f.ctx, []byte("k"), []byte("value"))
		require.ErrorIs(t, err, client.ErrTenantNotFound, rule)
	}
	_, err = grouped.Put(f.ctx, []byte("k"), []byte("value"))
	require.NoError(t, err)
}

func TestAdminTokenRestoresATenantWithAGroupRule(t *testing.T) {
	t.Parallel()
	source, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant, err := source.admin.CreateGroupedTenant(source.ctx, "grouped", "/", 1)
	require.NoError(t, err)
	_, err = tenant.Put(source.ctx, []byte("g/k"), []byte("stored"))
	require.NoError(t, err)
	reader, _ := source.createToken(client.RoleReadAll, "")
	source.runCommand(reader.Token, "backup", directory)

	target := startFixture(t, localcluster.Config{NodeCount: 1})
	administrator, _ := target.createToken(client.RoleAdmin, "")
	target.runCommand(administrator.Token, "restore", directory)
	target.runCommand(administrator.Token, "restore", directory, "--tenant", "grouped", "--as", "copy")
	for _, name := range []string{"grouped", "copy"} {
		require.Contains(t, target.runCommand(administrator.Token, "get", "--tenant", name, "g/k"), "stored")
	}
}
