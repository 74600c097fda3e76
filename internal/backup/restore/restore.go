// Package restore writes the state of a backup at one timestamp into a cluster (S7).
//
// A Run verifies every section that it needs, divides the keys into tasks, and has an Executor write them: the command's
// own process for a directory, or the nodes for a URL. A task merges the full backup with the changes, so each key is
// written once, with its final value. Tasks therefore need no order, and any process may repeat any of them.
//
// The package obeys the determinism rules of package task.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

// Source is a backup at one timestamp.
type Source struct {
	archive.Plan
	archive.Catalog
	// Verify, unless it is nil, replaces the verification of the Plan's sections. For a directory it sets them, and ExpiringTenants.
	Verify func(context.Context) error
	// ListRestoreIDs returns the wire.RestoreState.BackupId of each restore of the source's backups that can have run below cluster version 4. It may be nil.
	ListRestoreIDs func() [][]byte
	// ExpiringTenants is needed only by a restore that can run below cluster version 4.
	ExpiringTenants map[uint64]bool
}

// validate refuses what no cluster writes. The next controller continues a job, so one that panicked would stop them all.
func (s *Source) validate() error {
	for _, tenant := range s.Tenants {
		if sequence := keyspace.TenantID(tenant.Id).Sequence(); sequence == 0 || wire.ValidateTenantName(tenant.Name) != nil {
			return fmt.Errorf("%w: it lists a tenant %.128q with ID %d", archive.ErrDamaged, tenant.Name, tenant.Id)
		}
	}
	return nil
}

// Executor runs tasks. It is safe for concurrent use.
type Executor interface {
	// Execute returns once the task has ended. A retry of a task has a higher attempt.
	Execute(ctx context.Context, work *wire.RestoreTask, attempt int) (*wire.RestoreTotals, error)
	// GetConcurrency returns how many tasks it can run at once.
	GetConcurrency() int
}

// Config holds the dependencies of a Run.
type Config struct {
	loading.Target
	// ID distinguishes a rollback's fences from those of others. All processes of one rollback have the same.
	ID       uint64
	Options  *wire.RestoreOptions
	Executor Executor
	// Hold returns a timestamp at or above the session's, which the watermark of tenant does not pass until the run has ended.
	// It may return 0 for a new tenant, if no other process sends the run's writes.
	Hold func(ctx context.Context, tenant keyspace.TenantID) (hlc.Timestamp, error)
	// Save, unless it is nil, stores the result of GetProgress before each phase.
	Save func(context.Context) error
	// RetryTimeout is how long a step is repeated after transient errors. With 0 it is not.
	RetryTimeout time.Duration
	// ReservationTTL is how long the data of a new tenant outlasts a run that has stopped.
	ReservationTTL time.Duration
}

// Run is one process's part in a restore.
type Run struct {
	config Config
	source *Source
	// tenants are those of source that are restored, in name order.
	tenants []*wire.Tenant
	// mayBePublished is set once a request that names the new tenant has no known outcome, which includes those of an earlier process.
	mayBePublished bool

	mutex    sync.Mutex
	progress *wire.RestoreProgress
}

// NewRun continues from progress, which is nil for a new restore.
func NewRun(config Config, progress *wire.RestoreProgress) *Run {
	run := &Run{config: config, progress: &wire.RestoreProgress{}, mayBePublished: progress.GetPhase() == wire.RestorePhase_RESTORE_PHASE_PUBLISHING}
	if progress != nil {
		run.progress = progress.CloneVT()
	}
	return run
}

// GetProgress returns a copy. It is safe for concurrent use.
func (r *Run) GetProgress() *wire.RestoreProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress.CloneVT()
}

func (r *Run) updateProgress(change func(*wire.RestoreProgress)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(r.progress)
}

// Restore is called once. Its error says what has been written. After an error, the caller ends the reservation of a new tenant,
// and calls AbandonRollback.
func (r *Run) Restore(ctx context.Context, source *Source) error {
	r.source = source
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.At = uint64(source.Timestamp) })
	options := r.config.Options
	err := r.selectTenants()
	switch {
	case err != nil:
		return r.describeRefusal(err)
	case options.VerifyOnly:
		return r.verifySource(ctx)
	case options.Tenant == "":
		return r.restoreCluster(ctx)
	case options.InPlace:
		return r.rollBackTenant(ctx)
	default:
		return r.restoreTenant(ctx)
	}
}

func (r *Run) selectTenants() error {
	options := r.config.Options
	// A deletion that has begun always completes (N2), so only a restore that names the tenant or the timestamp undoes it.
	r.tenants = r.listTenants(options.At != 0)
	switch {
	case options.Tenant == "":
	case len(r.tenants) == 0:
		return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "the backup has no tenant %q at timestamp %s", options.Tenant, archive.FormatTimestamp(r.source.Timestamp))
	case options.TenantId != 0 && options.TenantId != r.tenants[0].Id:
		return wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %q has ID %d at timestamp %s, not %d",
			options.Tenant, r.tenants[0].Id, archive.FormatTimestamp(r.source.Timestamp), options.TenantId)
	}
	return nil
}

// listTenants returns the tenant that the options name, or else all. Those whose deletion has begun are among all only if includesDeleting is set.
func (r *Run) listTenants(includesDeleting bool) []*wire.Tenant {
	return slices.DeleteFunc(slices.Clone(r.source.Tenants), func(tenant *wire.Tenant) bool {
		if name := r.config.Options.Tenant; name != "" {
			return tenant.Name != name
		}
		return tenant.Deleting && !includesDeleting
	})
}

// describeRefusal takes the error of a step that precedes the writes of this process.
func (r *Run) describeRefusal(cause error) error {
	if r.GetProgress().Phase < wire.RestorePhase_RESTORE_PHASE_WRITING {
		return fmt.Errorf("%w\nNothing was written", cause)
	}
	return r.describeInterruption(cause)
}

// describeInterruption returns cause with its consequence.
func (r *Run) describeInterruption(cause error) error {
	switch options, progress := r.config.Options, r.GetProgress(); {
	case options.InPlace:
		return fmt.Errorf("%w\nTenant %s may be partly rolled back. Repeat the restore", cause, options.Tenant)
	case options.Tenant != "" && r.mayBePublished:
		return fmt.Errorf("%w\nIf tenant %s appears with ID %d, it has all its data; check its limits. Otherwise repeat the restore",
			cause, cmp.Or(options.NewName, options.Tenant), progress.TenantId)
	case options.Tenant != "":
		return fmt.Errorf("%w\nNo tenant was created, and the cluster deletes what was written. Repeating the restore is safe", cause)
	case progress.StartedAt != 0:
		return fmt.Errorf("%w\nThe restore of timestamp %d did not complete. Repeat it, unless another one has", cause, progress.At)
	default:
		return fmt.Errorf("%w\nThe restore did not complete. %s", cause, newClusterHint)
	}
}

// enterPhase does nothing if an earlier process has reached phase.
func (r *Run) enterPhase(ctx context.Context, phase wire.RestorePhase) error {
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.Phase = max(progress.Phase, phase) })
	return r.saveProgress(ctx)
}

func (r *Run) saveProgress(ctx context.Context) error {
	if r.config.Save == nil {
		return nil
	}
	return r.call(ctx, r.config.Save)
}

// verifySource reads every section that the restore needs, unless an earlier process has.
func (r *Run) verifySource(ctx context.Context) error {
	if r.GetProgress().Phase > wire.RestorePhase_RESTORE_PHASE_VERIFYING {
		return nil
	}
	if err := r.enterPhase(ctx, wire.RestorePhase_RESTORE_PHASE_VERIFYING); err != nil {
		return err
	}
	if r.source.Verify != nil {
		return r.source.Verify(ctx)
	}
	return r.verifySections(ctx, &r.source.SectionList, newTenantSet(r.tenants).overlapsSection)
}

// checkSource makes the checks that need the sections.
func (r *Run) checkSource(ctx context.Context) error {
	if err := r.verifySource(ctx); err != nil {
		return err
	}
	// safeguard: S7-expiry-version
	if r.config.Options.ClearExpiry || !r.hasExpiries() {
		return nil
	}
	return r.requireExtendedVersion(ctx, "the backup has expiring keys, which need", ", or pass --clear-expiry")
}

func (r *Run) hasExpiries() bool {
	return slices.ContainsFunc(r.tenants, func(tenant *wire.Tenant) bool { return r.source.ExpiringTenants[tenant.Id] })
}

func (r *Run) requireExtendedVersion(ctx context.Context, subject, alternative string) error {
	return r.call(ctx, func(ctx context.Context) error {
		isActive, err := r.config.Session.IsExtendedActive(ctx)
		if err == nil && !isActive {
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "%s cluster version %d; run 'driftproof cluster upgrade'%s", subject, clusterversion.Extended, alternative)
		}
		return err
	})
}

// call runs a small request that may be applied more than once.
func (r *Run) call(ctx context.Context, request func(context.Context) error) error {
	return r.retry(ctx, func(int) error { return r.config.Call(ctx, request) })
}

// classifyArchiveError gives a code to the errors that a retry does not change.
func classifyArchiveError(err error) error {
	switch {
	case errors.Is(err, archive.ErrNoBackup), errors.Is(err, archive.ErrNotRestorable):
		return wire.InvalidArgumentf("%v", err)
	case errors.Is(err, archive.ErrDamaged), errors.Is(err, archive.ErrWrongKey), errors.Is(err, errors.ErrUnsupported):
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "%v", err)
	default:
		return err
	}
}
