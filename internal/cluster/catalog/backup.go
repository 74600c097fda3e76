package catalog

// The record of the continuous backup is part of the root, so that every commit refreshes the controller's copy of it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// ErrBackupChanged means that the backup was stopped or started again after its record was read.
var ErrBackupChanged = errors.New("the backup's settings have changed")

var errBackupDuringRestore = wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
	"the cluster has an incomplete restore, so its data is partial; if the restore was interrupted, repeat its command")

// maxOwnUntilCount bounds the root. A manifest that arrives after so many later rounds have failed stops the backup until its next start.
const maxOwnUntilCount = 32

// resumeMargin is the time for the first upload after an outage of the store, with the delay of its retry.
const resumeMargin = 5 * time.Second

// GetBackup returns the record as of the last commit, or nil. The caller must not modify it.
func (c *Catalog) GetBackup() *wire.BackupRecord { return c.backup.Load() }

// SuspendBackupHold lets the safe point pass the backup's hold while isSuspended is set.
func (c *Catalog) SuspendBackupHold(isSuspended bool) { c.isBackupHoldSuspended.Store(isSuspended) }

// BackupDelay is how far the backup's hold has kept the safe point behind the retention.
type BackupDelay struct{ Duration, Retention time.Duration }

// GetBackupDelay returns that of the last advance of the safe point, or nil before the first.
func (c *Catalog) GetBackupDelay() *BackupDelay { return c.backupDelay.Load() }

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
// The backup continues from storedUntil, the timestamp of the round of the store's newest manifest.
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
			if t.root.IsRestoring() {
				return errBackupDuringRestore
			}
			if record.GetSettings().GetUrl() != settings.Url {
				record = &wire.BackupRecord{Version: record.GetVersion()}
			}
			record.FlushedUntil = min(record.FlushedUntil, storedUntil)
			t.addOwnUntil(record, storedUntil)
			if !record.IsRunning {
				record.StartedAt, record.HoldRunningNs = uint64(t.readAt), t.root.RunningNs
				record.Hold = min(record.StartedAt, cmp.Or(record.FlushedUntil, record.StartedAt), cmp.Or(record.Hold, record.StartedAt))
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
	// FollowsRestore is set if the cluster has been restored, so that CheckAfterRestore may refuse an earlier timestamp.
	FollowsRestore bool
}

// BeginBackupRound returns a fresh timestamp of the catalog, which must be that of the round's manifests (P5).
// With movesHold, the backup needs no version before that.
func (c *Catalog) BeginBackupRound(ctx context.Context, version uint64, movesHold bool) (BackupRound, error) {
	var round BackupRound
	err := c.updateBackup(ctx, version, func(t *transaction, record *wire.BackupRecord) error {
		if t.root.IsRestoring() {
			return errBackupDuringRestore
		}
		round = BackupRound{Until: t.readAt, RunningNs: t.root.RunningNs, LastTenantID: t.root.LastTenantId, FollowsRestore: t.root.Restore != nil}
		t.addOwnUntil(record, uint64(round.Until))
		if movesHold {
			record.Hold, record.HoldRunningNs = uint64(round.Until), round.RunningNs
		}
		return nil
	})
	if err != nil {
		return BackupRound{}, err
	}
	return round, nil
}

func (t *transaction) addOwnUntil(record *wire.BackupRecord, until uint64) {
	// A controller of an earlier version would not record its rounds.
	if t.root.ClusterVersion.GetState().Active >= clusterversion.Guarded {
		if len(record.OwnUntils) == 0 && record.Settings != nil {
			record.RecordedSince = uint64(t.readAt)
		}
		untils := append(slices.DeleteFunc(slices.Clone(record.OwnUntils), func(other uint64) bool { return other == until }), until)
		record.OwnUntils = untils[max(len(untils)-maxOwnUntilCount, 0):]
	}
}

// HoldSelector returns the successor of the backup's hold, for which max_lag starts again, or 0 if the hold is to stay.
// isExpiring is set once max_lag has passed, after which the hold lasts for one more round.
type HoldSelector func(hold hlc.Timestamp, isExpiring bool) hlc.Timestamp

// RecordBackupProgress follows a durable manifest of the round with timestamp until.
// It refuses a manifest that a copy of this cluster has written, or this cluster before a rollback of its disks.
func (c *Catalog) RecordBackupProgress(ctx context.Context, version uint64, windows []*wire.BackupWindow, until hlc.Timestamp, selectHold HoldSelector) error {
	return c.updateBackup(ctx, version, func(t *transaction, record *wire.BackupRecord) error {
		// safeguard: P5-own-history
		if uint64(until) > record.FlushedUntil && uint64(until) >= record.RecordedSince && len(record.OwnUntils) > 0 && !slices.Contains(record.OwnUntils, uint64(until)) {
			return fmt.Errorf("the store has manifests up to timestamp %d from another history of this cluster: a clone, or this one before a rollback of its disks; "+
				"start the backup with another prefix, or repeat 'driftproof backup start' once no clone uses this one", until)
		}
		record.OwnUntils = slices.DeleteFunc(slices.Clone(record.OwnUntils), func(other uint64) bool { return other < uint64(until) })
		record.Windows, record.FlushedUntil = windows, max(record.FlushedUntil, uint64(until))
		isExpiring := t.root.RunningNs-record.HoldRunningNs > record.Settings.MaxLagNs
		if hold := selectHold(hlc.Timestamp(record.Hold), isExpiring); hold != 0 {
			record.Hold, record.HoldRunningNs = uint64(hold), t.root.RunningNs
		}
		return nil
	})
}

// updateBackup requires that update changes nothing if it fails.
func (c *Catalog) updateBackup(ctx context.Context, version uint64, update func(*transaction, *wire.BackupRecord) error) error {
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		if t.root.Backup.GetVersion() != version {
			return ErrBackupChanged
		}
		err := update(t, t.root.Backup)
		t.isDirty = t.isDirty || err == nil
		return err
	})
	return err
}

// limitToBackup lowers a target of the safe point to the versions that the backup has yet to upload (P3).
func (t *transaction) limitToBackup(target hlc.Timestamp) hlc.Timestamp {
	record := t.root.Backup
	// An outage may begin a flush interval after the last progress.
	timeoutNs := record.GetSettings().GetMaxLagNs() + record.GetSettings().GetFlushIntervalNs() + int64(resumeMargin)
	// safeguard: P3-max-lag, P3-low-disk
	if !record.GetIsRunning() || t.root.RunningNs-record.HoldRunningNs > timeoutNs || t.catalog.isBackupHoldSuspended.Load() {
		return target
	}
	// safeguard: P3-hold
	return min(target, hlc.Timestamp(record.Hold))
}
