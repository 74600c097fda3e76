package compatibility

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/tools/backup"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

// writingHook is a restore's output, which runs before the restore's first write.
type writingHook func()

func (hook writingHook) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("Writing the state")) {
		hook()
	}
	return len(line), nil
}

// Nodes of cluster version 4 ignore keeps_later_writes, so only the idempotency key stops the first command's writes.
func TestOvertakenRestoreIntoAnEarlierReleaseKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	ctx, key := t.Context(), []byte("key")
	source, sourceStore := startCluster(t, localcluster.Config{NodeCount: 1})
	tenant, err := sourceStore.CreateTenant(ctx, "acme")
	require.NoError(t, err)
	_, err = tenant.Put(ctx, key, []byte("backup"))
	require.NoError(t, err)
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	runOnBackup(t, binary, source, "backup", directory)
	opened, err := backup.Open(directory, 0)
	require.NoError(t, err)

	_, targetStore := startCluster(t, localcluster.Config{Binary: buildRelease(t, clusterversion.Extended), NodeCount: 1})
	overtake := func() {
		require.NoError(t, opened.Restore(ctx, newJob(t, targetStore, io.Discard)))
		tenant, err = targetStore.Tenant(ctx, "acme")
		require.NoError(t, err)
		_, err = tenant.Put(ctx, key, []byte("client"))
		require.NoError(t, err)
	}
	require.NoError(t, opened.Restore(ctx, newJob(t, targetStore, writingHook(overtake))))
	item, err := tenant.Get(ctx, key)
	require.NoError(t, err)
	require.Equal(t, "client", string(item.Value), "the first command overwrote later writes")
}

func newJob(t *testing.T, store *client.Client, output io.Writer) bulk.Job {
	job := bulk.Job{Cluster: store, Timeout: time.Minute, Progress: bulk.StartProgress(output, false)}
	t.Cleanup(job.Progress.Stop)
	return job
}
