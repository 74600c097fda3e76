package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxRecordedWindowCount bounds the catalog's root.
const maxRecordedWindowCount = 8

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
		err = s.recordProgress(ctx, 0)
	}
	// An empty store may be a mount point without its mount, and a backup into it would fill this node's disk and survive nothing.
	if err == nil {
		// safeguard: P1-same-store
		err = s.latest.CheckReach(s.Catalog.GetBackup().GetFlushedUntil())
	}
	for err == nil {
		startedAt := s.Runtime.Now()
		if err = s.runRound(ctx); err == nil {
			s.recordResult(stepChanges, nil)
			s.startBackgroundWork(ctx)
			err = s.waitForRound(ctx, startedAt.Add(time.Duration(s.settings.FlushIntervalNs)))
		}
	}
	return err
}

// waitForRound returns early once the full backup is uploaded, which the next manifest makes restorable.
func (s *session) waitForRound(ctx context.Context, dueAt time.Time) error {
	remaining := max(dueAt.Sub(s.Runtime.Now()), 0)
	if s.full == nil {
		return s.Runtime.Sleep(ctx, remaining)
	}
	waiting, cancel := s.Runtime.WithTimeout(ctx, remaining)
	defer cancel()
	_ = s.full.finished.Wait(waiting)
	return ctx.Err()
}

func (s *session) runRound(ctx context.Context) error {
	// safeguard: P1-history
	round, err := s.uploadChanges(ctx, s.latest.Positions)
	if isHistoryLost(err) && s.latest.Number > 0 {
		s.Logger.Warn("the continuous backup has a gap, and starts a full backup", "since", hlc.Timestamp(s.latest.Until).String(), "cause", err)
		s.stopFullUpload()
		round, err = s.uploadChanges(ctx, nil)
	}
	if err != nil {
		return err
	}
	if s.full != nil {
		round.full, round.missingSpans = s.full.takeProgress()
	} else {
		round.missingSpans = s.latest.MissingSpans
	}
	if err := s.writeManifest(ctx, makeSuccessor(s.latest, round, time.Duration(s.settings.KeepNs))); err != nil {
		return err
	}
	return s.recordProgress(ctx, round.RunningNs)
}

// uploadChanges continues positions up to a fresh timestamp. Without any, it only collects the shards' evidence at that timestamp.
func (s *session) uploadChanges(ctx context.Context, positions []*wire.SpanPosition) (*roundResult, error) {
	round := &roundResult{isAfterGap: len(positions) == 0}
	var err error
	// safeguard: P3-hold-after-manifest
	if round.BackupRound, err = s.Catalog.BeginBackupRound(ctx, s.version, round.isAfterGap); err != nil {
		return nil, err
	}
	if uint64(round.Until) <= s.latest.Until {
		return nil, fmt.Errorf("the backup reaches timestamp %s, which the cluster has not reached", archive.FormatTimestamp(hlc.Timestamp(s.latest.Until)))
	}
	// The moments within a restore have partial data, and its refusal of them makes a gap.
	if round.FollowsRestore && !round.isAfterGap {
		if err := s.Catalog.CheckAfterRestore(ctx, hlc.Timestamp(s.latest.Until)); err != nil {
			return nil, err
		}
	}
	if round.isAfterGap {
		positions = listAllSpans(&wire.Evidence{Timestamp: uint64(round.Until)})
	}
	round.changes, round.positions, err = s.uploadPositions(ctx, positions, round.Until)
	return round, err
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
		if err == nil {
			s.latest = written
		}
		return err
	})
}

func (s *session) recordProgress(ctx context.Context, runningNs int64) error {
	var windows []*wire.BackupWindow
	for _, window := range archive.ListWindows(s.latest.Manifest) {
		windows = append(windows, &wire.BackupWindow{From: uint64(window.From), Until: uint64(window.Until)})
	}
	return s.Catalog.RecordBackupProgress(ctx, s.version, windows[max(len(windows)-maxRecordedWindowCount, 0):], hlc.Timestamp(s.latest.Until), runningNs)
}

// startBackgroundWork follows recordProgress, so the status shows no window that is being pruned.
func (s *session) startBackgroundWork(ctx context.Context) {
	switch {
	case len(s.latest.MissingSpans) == 0 && s.full != nil:
		s.stopFullUpload()
		s.Logger.Info("a full backup is complete", "restorable_from", hlc.Timestamp(s.latest.Until).String())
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
	isAfterGap              bool
	changes, full           []*wire.Section
	positions, missingSpans []*wire.SpanPosition
}
