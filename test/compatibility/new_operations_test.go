package compatibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestNewOperationsOnAnEarlierReleaseNameTheUpgrade(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Extended-1), NodeCount: 1})
	tenant, err := store.CreateTenant(t.Context(), "acme")
	require.NoError(t, err)
	_, err = tenant.Transact(t.Context(), client.TransactionRequest{Items: []client.AtomicItem{client.PutItem([]byte("key"), nil)}})
	require.ErrorContains(t, err, "transactions need cluster version 4")
	_, err = store.GetTop(t.Context(), client.TopQuery{})
	require.ErrorContains(t, err, "diagnosis needs cluster version 4")
	for _, err = range tenant.Watch(t.Context(), client.WatchQuery{}) {
		if err != nil {
			break
		}
	}
	require.ErrorContains(t, err, "watches and cursors need cluster version 4")
}

func TestEarlierReleaseCreatesNoTokenThatItWouldMisread(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Extended-1), NodeCount: 1})
	for _, spec := range []client.TokenSpec{{Role: client.RoleMonitor, TTL: time.Hour}, {Role: client.RoleWriteAll}} {
		_, _, err := store.CreateToken(t.Context(), spec)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}
	tokens, err := store.ListTokens(t.Context())
	require.NoError(t, err)
	require.Len(t, tokens, 1, "only the administrator's token exists")
}

func TestEarlierReleaseTakesARateLimitAndRefusesAQuota(t *testing.T) {
	t.Parallel()
	_, store := startCluster(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Extended-1), NodeCount: 1})
	tenant, err := store.CreateTenant(t.Context(), "acme")
	require.NoError(t, err)
	require.NoError(t, store.SetTenantLimit(t.Context(), tenant.Info().ID, 100))
	require.ErrorIs(t, store.SetLimits(t.Context(), tenant.Info().ID, client.LimitChange{StoredBytes: new(uint64(1 << 20))}), client.ErrInvalidArgument)
}

func TestRollbackAcceptsTheBackupOfARestoreBeforeVersion4(t *testing.T) {
	t.Parallel()
	earlier, current, directory := buildRelease(t, clusterversion.Extended-1), clustertest.BuildBinary(t), t.TempDir()
	source, sourceStore := startCluster(t, localcluster.Config{Binary: earlier, NodeCount: 1})
	tenant, err := sourceStore.CreateTenant(t.Context(), "acme")
	require.NoError(t, err)
	runOnBackup(t, earlier, source, "backup", directory)
	targets := map[*localcluster.Cluster]*client.Client{}
	for _, binary := range []string{earlier, current} {
		target, store := startCluster(t, localcluster.Config{Binary: earlier, NodeCount: 1})
		runOnBackup(t, binary, target, "restore", directory)
		targets[target] = store
	}
	_, err = tenant.Put(t.Context(), []byte("key"), []byte("later"))
	require.NoError(t, err)
	runOnBackup(t, earlier, source, "backup", directory)
	for target, store := range targets {
		replaceBinaries(t, current, target.Nodes...)
		harness.WaitUntilServing(t, target)
		for _, arguments := range [][]string{{"cluster", "upgrade"}, {"restore", directory, "--tenant", "acme", "--in-place"}} {
			_, err := runCommand(t, current, addConnectionFlags(target, arguments...)...)
			require.NoError(t, err)
		}
		restored, err := store.Tenant(t.Context(), "acme")
		require.NoError(t, err)
		require.Len(t, scanTenant(t, restored), 1)
	}
}
