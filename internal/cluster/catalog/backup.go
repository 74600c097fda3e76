package catalog

// The record of the continuous backup is part of the root, so that every commit refreshes the controller's copy of it.

import (
	"cmp"
	"context"
	"errors"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// ErrBackupChanged means that the backup was stopped or started again after its record was read.
var ErrBackupChanged = errors.New("the backup's settings have changed")

// GetBackup returns the record as of the last commit, or nil. The caller must not modify it.
func (c *Catalog) GetBackup() *wire.BackupRecord { return c.backup.Load() }

// SuspendBackupHold lets the safe point pass the backup's hold while isSuspended is set.
func (c *Catalog) SuspendBackupHold(isSuspended bool) { c.isBackupHoldSuspended.Store(isSuspended) }

// CheckBackupStart reports why no backup to url can start. record may be nil.
func CheckBackupStart(record *wire.BackupRecord, active clusterversion.Version, url string) error {
	if active < clusterversion.Extended {
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "a continuous backup needs cluster version %d, but version %d is active: run 'driftproof cluster upgrade'",
			clusterversion.Extended, active)
	}
	if record.GetIsRunning() && record.Settings.Url != url {
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "a backup to %s is running; stop it first", record.Settings.Url)
	}
	return nil
}

// BackupStart returns the complete settings of a start, given the record in its transaction, which may be nil.
// The backup continues from storedUntil, the end of the store's newest manifest.
type BackupStart func(*wire.BackupRecord) (settings *wire.BackupSettings, storedUntil uint64, err error)

// ChangeBackup starts the backup, or stops it if start is nil. It applies the request once.
func (c *Catalog) ChangeBackup(ctx context.Context, origin Origin, start BackupStart) error {
	resultKey := makeResultKey(resultChangeBackup, origin.Request)
	_, err := c.submit(ctx, origin.After, func(t *transaction) error {
		if t.getItem(resultKey) != nil {
			return nil
		}
		if err := t.admitChange(origin, subjectBackup); err != nil {
			return err
		}
		record := t.root.Backup.CloneVT()
		switch {
		case start != nil:
			settings, storedUntil, err := start(record)
			if err != nil {
				return err
			}
			if err := CheckBackupStart(record, t.root.ClusterVersion.GetState().Active, settings.Url); err != nil {
				return err
			}
			if record.GetSettings().GetUrl() != settings.Url {
				record = &wire.BackupRecord{Version: record.GetVersion()}
			}
			record.FlushedUntil = min(record.FlushedUntil, storedUntil)
			if !record.IsRunning {
				record.StartedAt, record.HoldRunningNs = uint64(t.readAt), t.root.RunningNs
				record.Hold = min(record.StartedAt, cmp.Or(record.FlushedUntil, record.StartedAt))
			}
			record.Version, record.IsRunning, record.Settings = record.Version+1, true, settings
		case record != nil:
			record.Version, record.IsRunning = record.Version+1, false
		}
		t.root.Backup = record
		t.putResult(resultKey, &wire.ResultRecord{})
		return nil
	}, resultKey, subjectBackup.makeKey())
	return err
}

// BackupRound is the catalog's state at the timestamp that ends a round of uploads.
type BackupRound struct {
	Until        hlc.Timestamp
	RunningNs    int64
	LastTenantID uint64
}

// BeginBackupRound returns a fresh timestamp of the catalog. With movesHold, the backup needs no version before that.
func (c *Catalog) BeginBackupRound(ctx context.Context, version uint64, movesHold bool) (BackupRound, error) {
	var round BackupRound
	err := c.updateBackup(ctx, version, func(t *transaction, record *wire.BackupRecord) {
		round = BackupRound{Until: t.readAt, RunningNs: t.root.RunningNs, LastTenantID: t.root.LastTenantId}
		if movesHold {
			record.Hold, record.HoldRunningNs = uint64(round.Until), round.RunningNs
		}
	})
	if err != nil {
		return BackupRound{}, err
	}
	return round, nil
}

// RecordBackupProgress follows a durable manifest that ends at until. runningNs is that of its round, or 0 if the hold is to stay.
func (c *Catalog) RecordBackupProgress(ctx context.Context, version uint64, windows []*wire.BackupWindow, until hlc.Timestamp, runningNs int64) error {
	return c.updateBackup(ctx, version, func(_ *transaction, record *wire.BackupRecord) {
		if record.Windows, record.FlushedUntil = windows, max(record.FlushedUntil, uint64(until)); runningNs != 0 {
			record.Hold, record.HoldRunningNs = uint64(until), runningNs
		}
	})
}

func (c *Catalog) updateBackup(ctx context.Context, version uint64, update func(*transaction, *wire.BackupRecord)) error {
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		if t.root.Backup.GetVersion() != version {
			return ErrBackupChanged
		}
		update(t, t.root.Backup)
		t.isDirty = true
		return nil
	})
	return err
}

// limitToBackup lowers a target of the safe point to the versions that the backup has yet to upload (P3).
func (t *transaction) limitToBackup(target hlc.Timestamp) hlc.Timestamp {
	record := t.root.Backup
	// safeguard: P3-max-lag, P3-low-disk
	if !record.GetIsRunning() || t.root.RunningNs-record.HoldRunningNs > record.Settings.MaxLagNs || t.catalog.isBackupHoldSuspended.Load() {
		return target
	}
	// safeguard: P3-hold
	return min(target, hlc.Timestamp(record.Hold))
}
