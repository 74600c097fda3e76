package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func (s *backupScenario) requireKeep(expected time.Duration) {
	status, err := s.client.session.GetBackupStatus(context.Background())
	require.NoError(s, err)
	require.Equal(s, expected, status.Keep)
}

// The slow start has no first attempt, as that of an earlier client, so only the merge in its transaction protects the other.
func TestSlowBackupStartRetainsAConcurrentKeep(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{Keep: time.Hour})
		c.ObjectStore.Latency = 200 * time.Millisecond
		slowStart := task.NewGroup(&c.driver)
		slowStart.Go(func() {
			change := &wire.ChangeBackupRequest{Settings: &wire.BackupSettings{Url: backupURL, FlushIntervalNs: int64(time.Second)}}
			_, err := s.client.router.Control(context.Background(), &wire.ControlRequest{Operation: &wire.ControlRequest_ChangeBackup{ChangeBackup: change}})
			require.NoError(c, err)
		})
		c.Sleep(50 * time.Millisecond)
		c.ObjectStore.Latency = 0
		require.NoError(c, c.NewClient().StartBackup(kvclient.BackupConfig{Keep: 168 * time.Hour}))
		slowStart.Wait()
		s.requireKeep(168 * time.Hour)
	})
}

func TestLowerKeepNeedsAConfirmation(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		s := startBackupScenario(c, kvclient.BackupConfig{Keep: 2 * time.Hour})
		require.Equal(c, wire.Code_CODE_CONDITION_FAILED, wire.CodeOf(s.client.StartBackup(kvclient.BackupConfig{Keep: time.Hour})))
		s.requireKeep(2 * time.Hour)
		require.NoError(c, s.client.StartBackup(kvclient.BackupConfig{Keep: time.Hour, DeletesOldVersions: true}))
		s.requireKeep(time.Hour)
	})
}
