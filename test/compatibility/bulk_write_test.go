package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestImportAndRangeDeletionWorkWithoutBulkWrites(t *testing.T) {
	t.Parallel()
	cluster, store := startCluster(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Extended-1), NodeCount: 1})
	tenant, err := store.CreateTenant(t.Context(), "acme")
	require.NoError(t, err)
	var records []byte
	for index := range 1000 {
		records = fmt.Appendf(records, `{"key":"%03d","value":"v"}`+"\n", index)
	}
	current, path := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, records, 0o600))
	_, err = runCommand(t, current, addConnectionFlags(cluster, "import", "--tenant", "acme", path)...)
	require.NoError(t, err)
	deletion := readJSON[apijson.Deletion](t, current, addConnectionFlags(cluster, "delete-range", "--tenant", "acme", "--start", "300")...)
	require.Equal(t, 700, deletion.DeletedCount)
	require.Len(t, scanTenant(t, tenant), 300)
}
