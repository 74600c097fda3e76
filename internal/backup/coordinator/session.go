package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRecordedWindowCount bounds the catalog's root.
	maxRecordedWindowCount = 8
	// A round that has uploaded an object writes a partial manifest after the flush interval, within these bounds.
	minPartialInterval, maxPartialInterval = time.Second, 10 * time.Second
)

// session continues the store's newest manifest, until it finds that another one is the newest. It is for one task.
type session struct {
	*Coordinator
	version  uint64
	settings *wire.BackupSettings
	// keyID is that of every object of the backup.
	keyID uint64
	// latest is durable, and has number 0 in an empty store.
	latest *archive.Manifest
	// full is nil unless the full backup of latest is being uploaded.
	full *fullUpload
	// The objects before manifest prunedBefore are deleted, or being deleted until stopPruning is called.
	prunedBefore uint64
	stopPruning  func()
}

// readLatest returns an empty manifest for an empty store. It refuses the backup of another cluster, which pruning would destroy.
func (c *Coordinator) readLatest(ctx context.Context, target *archive.Archive) (*archive.Manifest, error) {
	latest, err := target.ReadLatest(ctx)
	if errors.Is(err, archive.ErrNoBackup) {
		return &archive.Manifest{Manifest: &wire.Manifest{ClusterId: c.Catalog.ClusterID()}}, nil
	}
	// safeguard: P4-own-cluster
	if err == nil && latest.ClusterId != c.Catalog.ClusterID() {
		return nil, fmt.Errorf("the location holds the backup of another cluster, %.64q; choose another prefix", latest.ClusterId)
	}
	return latest, err
}

// retryInStore is retry with an archive that has the present credentials.
func (s *session) retryInStore(ctx context.Context, current step, attempt func(context.Context, *archive.Archive) error) error {
	return s.retry(ctx, current, newTimeout(), func(ctx context.Context) error {
		target, err := s.openTarget()
		if err != nil {
			return err
		}
		return attempt(ctx, target)
	})
}

func (s *session) openTarget() (*archive.Archive, error) {
	target, err := s.OpenArchive(s.settings.Url)
	if err == nil && target.Key.GetID() != s.keyID {
		return nil, archive.DescribeWrongKey(s.keyID, target.Key)
	}
	return target, err
}

// run returns only with an error.
func (s *session) run(ctx context.Context) error {
	s.stopPruning = func() {}
	defer func() {
		s.stopFullUpload()
		s.stopPruning()
	}()
	err := s.retry(ctx, stepChanges, newTimeout(), func(ctx context.Context) error {
		target, err := s.OpenArchive(s.settings.Url)
		if err == nil {
			s.keyID = target.Key.GetID()
			s.latest, err = s.readLatest(ctx, target)
		}
		return err
	})
	if err == nil {
		err = s.recordProgress(ctx, func(hlc.Timestamp, bool) hlc.Timestamp { return 0 })
	}
	// An empty store may be a mount point without its mount, and a backup into it would fill this node's disk and survive nothing.
	if err == nil {
		// safeguard: P1-same-store
		err = s.latest.CheckReach(s.Catalog.GetBackup().GetFlushedUntil())
	}
	for err == nil {
		dueAt := s.Runtime.Now().Add(time.Duration(s.settings.FlushIntervalNs))
		if err = s.runRound(ctx, dueAt); err == nil {
			err = s.waitForRound(ctx, dueAt)
		}
	}
	return err
}

// waitForRound returns early once the full backup needs a manifest, which lists its sections or makes it restorable.
func (s *session) waitForRound(ctx context.Context, dueAt time.Time) error {
	remaining := max(dueAt.Sub(s.Runtime.Now()), 0)
	if s.full == nil {
		return s.Runtime.Sleep(ctx, remaining)
	}
	waiting, cancel := s.Runtime.WithTimeout(ctx, remaining)
	defer cancel()
	s.full.waitForManifest(waiting, s.Runtime, func() bool { return false })
	return ctx.Err()
}

// runRound takes the time at which the next round is due.
func (s *session) runRound(ctx context.Context, dueAt time.Time) error {
	// safeguard: P1-history
	err := s.uploadChanges(ctx, s.latest.Positions, dueAt)
	if isHistoryLost(err) && s.latest.Number > 0 {
		s.Logger.Warn("the continuous backup has a gap, and starts a full backup", "since", hlc.Timestamp(s.latest.Until).String(), "cause", err)
		s.stopFullUpload()
		err = s.uploadChanges(ctx, nil, dueAt)
	}
	return err
}

// uploadChanges continues positions up to a fresh timestamp, and writes the manifests. Without any, it only collects the shards' evidence at that timestamp.
func (s *session) uploadChanges(ctx context.Context, positions []*wire.SpanPosition, dueAt time.Time) error {
	round := &roundResult{isAfterGap: len(positions) == 0}
	var err error
	// safeguard: P3-hold-after-manifest
	if round.BackupRound, err = s.Catalog.BeginBackupRound(ctx, s.version, round.isAfterGap); err != nil {
		return err
	}
	if previous := hlc.Timestamp(s.latest.GetRoundTimestamp()); round.Until <= previous {
		return fmt.Errorf("the backup reaches timestamp %s, which the cluster has not reached", archive.FormatTimestamp(previous))
	}
	// The moments within a restore have partial data, and its refusal of them makes a gap.
	if round.FollowsRestore && !round.isAfterGap {
		if err := s.Catalog.CheckAfterRestore(ctx, hlc.Timestamp(s.latest.Until)); err != nil {
			return err
		}
	}
	if round.isAfterGap {
		positions = listAllSpans(&wire.Evidence{Timestamp: uint64(round.Until)})
	}
	upload := &changeUpload{
		number: s.latest.Number + 1, until: round.Until, dueAt: dueAt,
		allowsPartial: !round.isAfterGap && s.Catalog.GetClusterVersion().Active >= clusterversion.Guarded,
	}
	s.startChangeUpload(ctx, upload, positions)
	defer upload.stop()
	for upload.allowsPartial {
		partialAt := s.Runtime.Now().Add(min(max(time.Duration(s.settings.FlushIntervalNs), minPartialInterval), maxPartialInterval))
		if upload.waitForManifest(ctx, s.Runtime, func() bool { return !s.Runtime.Now().Before(partialAt) && upload.getPendingBytes() > 0 }) || ctx.Err() != nil {
			break
		}
		if err := s.commitProgress(ctx, round, upload); err != nil || !round.isPartial {
			return err
		}
	}
	if err := cmp.Or(upload.finished.Wait(ctx), ctx.Err()); err != nil {
		return err
	}
	if upload.err != nil {
		return upload.err
	}
	return s.commitProgress(ctx, round, upload)
}

// commitProgress writes a manifest with what the uploads have added to the previous one.
func (s *session) commitProgress(ctx context.Context, round *roundResult, upload *changeUpload) error {
	previous := s.latest
	round.changes, round.positions, round.isPartial = upload.takeProgress()
	if s.full != nil {
		round.full, round.missingSpans = s.full.takeProgress()
	} else {
		round.full, round.missingSpans = nil, previous.MissingSpans
	}
	if err := s.writeManifest(ctx, makeSuccessor(previous, round, time.Duration(s.settings.KeepNs))); err != nil {
		return err
	}
	err := s.recordProgress(ctx, func(hold hlc.Timestamp, isExpiring bool) hlc.Timestamp {
		return selectHold(previous.Positions, round.positions, hold, isExpiring)
	})
	if err != nil {
		return err
	}
	if !round.isPartial {
		s.recordResult(stepChanges, nil)
	}
	s.startBackgroundWork(ctx)
	return nil
}

func (s *session) writeManifest(ctx context.Context, next *wire.Manifest) error {
	return s.retryInStore(ctx, stepChanges, func(ctx context.Context, target *archive.Archive) (err error) {
		// Otherwise the status would show a window that somebody has deleted, and a paused controller could write below the pruned numbers.
		if s.latest.Number > 0 {
			_, err = objectstore.ReadRange(ctx, target.Store, archive.MakeManifestName(s.latest.Number), 0, 1)
		}
		var written *archive.Manifest
		if err == nil {
			written, err = target.WriteManifest(ctx, next)
		}
		// The next session continues the manifest that has taken the number, if that is from one of this cluster's rounds.
		if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
			return finalError{fmt.Errorf("manifest %d is not the newest: %w", s.latest.Number, err)}
		}
		if errors.Is(err, archive.ErrTooLarge) { // A later round may write partial manifests, or find a gap.
			return finalError{err}
		}
		if err == nil {
			s.latest = written
		}
		return err
	})
}

func (s *session) recordProgress(ctx context.Context, selectHold catalog.HoldSelector) error {
	var windows []*wire.BackupWindow
	for _, window := range archive.ListWindows(s.latest.Manifest) {
		windows = append(windows, &wire.BackupWindow{From: uint64(window.From), Until: uint64(window.Until)})
	}
	return s.Catalog.RecordBackupProgress(ctx, s.version, windows[max(len(windows)-maxRecordedWindowCount, 0):], hlc.Timestamp(s.latest.GetRoundTimestamp()), selectHold)
}

// startBackgroundWork follows recordProgress, so the status shows no window that is being pruned.
func (s *session) startBackgroundWork(ctx context.Context) {
	if s.latest.Generations[len(s.latest.Generations)-1].CompleteNumber == s.latest.Number {
		s.Logger.Info("a full backup is complete", "restorable_from", hlc.Timestamp(s.latest.Until).String())
	}
	switch {
	case len(s.latest.MissingSpans) == 0 && s.full != nil:
		s.stopFullUpload()
	case s.full != nil:
		s.full.base.Store(s.latest.Manifest)
	case len(s.latest.MissingSpans) > 0:
		s.full = s.startFullUpload(ctx)
	}
	if latest := s.latest; latest.Generations[0].FirstNumber != s.prunedBefore {
		s.stopPruning()
		s.prunedBefore = latest.Generations[0].FirstNumber
		s.stopPruning = s.startTask(ctx, func(ctx context.Context) {
			err := s.retryInStore(ctx, stepPruning, func(ctx context.Context, target *archive.Archive) error {
				return target.Prune(ctx, s.Runtime, latest, func() { s.recordResult(stepPruning, nil) })
			})
			if err == nil {
				s.recordResult(stepPruning, nil)
			}
		})
	}
}

func (s *session) stopFullUpload() {
	if s.full != nil {
		s.full.stop()
		s.full = nil
		s.recordResult(stepFull, nil)
	}
}

// isHistoryLost reports whether the shards no longer have the versions that follow a position.
func isHistoryLost(err error) bool {
	cause, isCoded := errors.AsType[*wire.Error](err)
	return isCoded && (cause.Code == wire.Code_CODE_BELOW_WATERMARK || cause.Code == wire.Code_CODE_HISTORY_CHANGED)
}

// roundResult is what a manifest adds to its predecessor.
type roundResult struct {
	catalog.BackupRound
	isAfterGap, isPartial   bool
	changes, full           []*wire.Section
	positions, missingSpans []*wire.SpanPosition
}
