package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// TestEveryEndpointWithEveryCredential checks who must not see a tenant's usage.
func TestUsageCommandNeedsNoAdministrator(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("other")
	f.createTenant("own")
	owner, _ := f.createToken(client.RoleReadOnly, "own")
	require.Regexp(t, `own +2 +1 +1 +3 `, f.runCommand(owner.Token, "tenant", "usage", "own"))
	require.Regexp(t, `own +2 `, f.runCommand(owner.Token, "tenant", "usage", "own", "--at", "-0s"))
	billing, _ := f.createToken(client.RoleReadAll, "")
	require.Regexp(t, `other +1 +1 +1 +5 .*\nown +2 +1 +1 +3 `, f.runCommand(billing.Token, "tenant", "usage"))
}
