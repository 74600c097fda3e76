package security_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestTokenOfAnotherIncarnationGetsTheCause(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	first := f.createTenant("own")
	firstCredentials, _ := f.createToken(client.RoleReadWrite, "own")
	firstClient := f.connect(firstCredentials)
	_, err := f.admin.DeleteTenant(f.ctx, "own", first.ID)
	require.NoError(t, err)
	f.createTenant("own")
	secondCredentials, _ := f.createToken(client.RoleReadWrite, "own")

	const deleted, created = "with ID 1, which was deleted", "with ID 2, which was created after timestamp"
	for _, request := range []string{"GET " + ownPath, "GET " + ownPath + "/keys/k", "GET " + ownPath + "/keys"} {
		_, body := f.sendHTTP(f.Nodes[0], firstCredentials, request)
		assert.Contains(t, body, deleted, request)
	}
	_, err = firstClient.Tenant(f.ctx, "own")
	assert.ErrorContains(t, err, deleted)
	_, err = firstClient.OpenTenant(first).Get(f.ctx, []byte("k"))
	assert.ErrorContains(t, err, deleted)

	_, body := f.sendHTTP(f.Nodes[0], firstCredentials, "PUT "+ownPath+"/keys/k v")
	assert.Contains(t, body, "the tenant with ID 1 has been deleted")

	_, body = f.sendHTTP(f.Nodes[0], secondCredentials, fmt.Sprintf("GET %s/keys/k?at=%d", ownPath, first.CreatedAt))
	assert.Contains(t, body, created)
	_, err = f.connect(secondCredentials).TenantAt(f.ctx, "own", first.CreatedAt)
	assert.ErrorContains(t, err, created)
}
