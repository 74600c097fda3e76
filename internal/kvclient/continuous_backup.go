package kvclient

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// BackupConfig describes a continuous backup. A duration of 0 keeps the last one of that URL, or else selects the default.
type BackupConfig struct {
	// URL is s3://BUCKET/PREFIX or file:///PATH. The nodes' --object-store-file has the endpoint and the credentials.
	URL string
	// FlushInterval is the time between uploads of the changes: 10 s by default.
	FlushInterval time.Duration
	// Keep is how long a timestamp stays restorable: 48 hours by default.
	Keep time.Duration
	// MaxLag is how long cleanup waits for a backup that makes no progress: an hour by default.
	MaxLag time.Duration
	// DeletesOldVersions confirms a shorter Keep, which deletes the older part of the backup permanently. It is false in a status.
	DeletesOldVersions bool
}

// BackupState has the names that all interfaces use.
type BackupState string

// BackupWindow is an inclusive interval of restorable timestamps.
type BackupWindow struct{ From, Until hlc.Timestamp }

// BackupStatus describes the running backup, or the last one.
type BackupStatus struct {
	State BackupState
	BackupConfig
	// RestorableFrom and RestorableUntil bound the newest window, and are 0 before the first full backup is complete.
	RestorableFrom, RestorableUntil hlc.Timestamp
	// EarlierWindows are the last few before a gap, oldest first.
	EarlierWindows []BackupWindow
	// Lag is the age of RestorableUntil, or of the start while that is 0. It is 0 while the backup is stopped.
	Lag time.Duration
	// Error is the last failure of a step that is being retried, or empty.
	Error string
}

// DecodeBackupStatus accepts nil.
func DecodeBackupStatus(status *wire.BackupStatus) BackupStatus {
	settings := status.GetSettings()
	newest, earlier := status.SplitWindows()
	decoded := BackupStatus{
		State: BackupState(status.GetState().FormatName()), Lag: time.Duration(status.GetLagNs()), Error: status.GetError(),
		RestorableFrom: hlc.Timestamp(newest.GetFrom()), RestorableUntil: hlc.Timestamp(newest.GetUntil()),
		BackupConfig: BackupConfig{
			URL: settings.GetUrl(), FlushInterval: time.Duration(settings.GetFlushIntervalNs()),
			Keep: time.Duration(settings.GetKeepNs()), MaxLag: time.Duration(settings.GetMaxLagNs()),
		},
	}
	for _, window := range earlier {
		decoded.EarlierWindows = append(decoded.EarlierWindows, BackupWindow{hlc.Timestamp(window.From), hlc.Timestamp(window.Until)})
	}
	return decoded
}

// StartBackup starts the continuous backup, or changes its durations.
func (s *Session) StartBackup(ctx context.Context, config BackupConfig) (BackupStatus, error) {
	return s.changeBackup(ctx, &wire.ChangeBackupRequest{DeleteOldVersions: config.DeletesOldVersions, Settings: &wire.BackupSettings{
		Url: config.URL, FlushIntervalNs: int64(config.FlushInterval), KeepNs: int64(config.Keep), MaxLagNs: int64(config.MaxLag),
	}})
}

// StopBackup also succeeds if no backup is running.
func (s *Session) StopBackup(ctx context.Context) (BackupStatus, error) {
	return s.changeBackup(ctx, &wire.ChangeBackupRequest{})
}

func (s *Session) changeBackup(ctx context.Context, change *wire.ChangeBackupRequest) (BackupStatus, error) {
	response, err := s.changeCatalog(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ChangeBackup{ChangeBackup: change}})
	return DecodeBackupStatus(response.GetBackup()), err
}

// GetBackupStatus returns the state of the continuous backup.
func (s *Session) GetBackupStatus(ctx context.Context) (BackupStatus, error) {
	response, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_GetBackup{GetBackup: &wire.GetBackupRequest{}}})
	return DecodeBackupStatus(response.GetBackup()), err
}
