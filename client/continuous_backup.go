package client

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient"
)

type (
	// BackupConfig has the URL of a continuous backup, and its FlushInterval, Keep and MaxLag.
	// A duration of 0 keeps the last one of that URL, or else selects the default.
	BackupConfig = kvclient.BackupConfig
	// BackupStatus has the State, BackupConfig, RestorableFrom, RestorableUntil, EarlierWindows, Lag and Error of the running backup, or of the last one.
	BackupStatus = kvclient.BackupStatus
	// BackupWindow is an inclusive interval of restorable timestamps, with the fields From and Until.
	BackupWindow = kvclient.BackupWindow
	// BackupState is one of the constants below.
	BackupState = kvclient.BackupState
)

const (
	// BackupStopped is also the state before the first start.
	BackupStopped BackupState = "stopped"
	// BackupStarting lasts until a timestamp after the start is restorable.
	BackupStarting BackupState = "starting"
	// BackupRunning means that RestorableUntil is recent.
	BackupRunning BackupState = "running"
	// BackupLagging means that the backup is more than two flush intervals and 10 s behind.
	BackupLagging BackupState = "lagging"
)

// StartBackup makes the nodes upload a full backup and then all changes, or changes the durations of the running backup.
// It fails with ErrConditionFailed if a node cannot use the store, if a backup to another URL is running,
// or if it lowers Keep without DeletesOldVersions.
func (c *Client) StartBackup(ctx context.Context, config BackupConfig) (BackupStatus, error) {
	status, err := c.session.StartBackup(ctx, config)
	return status, wrapError(ctx, err)
}

// GetBackupStatus returns the state of the continuous backup, and its restorable windows.
func (c *Client) GetBackupStatus(ctx context.Context) (BackupStatus, error) {
	status, err := c.session.GetBackupStatus(ctx)
	return status, wrapError(ctx, err)
}

// StopBackup ends the uploads and the pruning at once, and deletes nothing. It also succeeds if no backup is running.
func (c *Client) StopBackup(ctx context.Context) (BackupStatus, error) {
	status, err := c.session.StopBackup(ctx)
	return status, wrapError(ctx, err)
}
