package security_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestTenantTokenImportsALargeFileAndDeletesARange(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("acme")
	writer, _ := f.createToken(client.RoleReadWrite, "acme")
	var records []byte
	for index := range 70_000 {
		records = fmt.Appendf(records, `{"key":"key/%05d","value":"v"}`+"\n", index)
	}
	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, records, 0o600))
	output := f.runCommand(writer.Token, "import", "--tenant", "acme", path)
	require.Contains(t, output, "With an admin token")
	require.Contains(t, output, "Imported 70000 records")
	require.Contains(t, f.runCommand(writer.Token, "delete-range", "--tenant", "acme", "--prefix", "key/0"), "Deleted 10000 keys")
}
