//go:build linux && !race

package knownissues_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

func TestRollbackBesideABackupStaysWithinMemory(t *testing.T) {
	skipUnlessHeavy(t)
	const batchCount, batchLength, valueBytes = 1000, 200, 1000
	directory := t.TempDir()
	storeFile, url := filepath.Join(directory, "store.json"), "file://"+filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(storeFile, fmt.Appendf(nil, `{"directory": %q}`, directory), 0o600))
	f := startFixture(t, localcluster.Config{NodeCount: 1, ShardCount: 4, ExtraFlags: []string{"--object-store-file", storeFile}})
	ctx := makeContext(t, 5*time.Minute)
	overwriteKeys := func() (writtenAt client.Timestamp) {
		for batchIndex := range batchCount {
			var writes []client.Write
			for index := range batchLength {
				writes = append(writes, client.Write{Key: fmt.Append(nil, batchIndex, "/", index), Value: makeRandomBytes(valueBytes)})
			}
			_, err := f.tenant.WriteBatch(ctx, writes)
			require.NoError(t, err)
		}
		writtenAt, err := f.tenant.Put(ctx, []byte("last"), nil)
		require.NoError(t, err)
		return writtenAt
	}
	_, err := f.admin.StartBackup(ctx, client.BackupConfig{URL: url, FlushInterval: time.Second})
	require.NoError(t, err)
	writtenAt := overwriteKeys()
	overwriteKeys()
	require.Eventually(t, func() bool {
		status, err := f.admin.GetBackupStatus(ctx)
		return err == nil && status.RestorableUntil >= writtenAt
	}, harness.WaitTimeout, harness.PollInterval)

	rollback, err := f.admin.StartRestore(ctx, client.RestoreOptions{URL: url, At: writtenAt, Tenant: "acme", IsInPlace: true})
	require.NoError(t, err)
	_, err = f.admin.WaitForRestore(ctx, rollback.ID, nil)
	require.NoError(t, err)
	require.LessOrEqual(knownissue.ExpectFailure(t), f.readPeakMiB(), maxResidentMiB)
}
