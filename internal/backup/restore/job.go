package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// jobRetryTimeout is how long a job waits at least during an outage of the store or of a shard.
	jobRetryTimeout = 5 * time.Minute
	// reservationTTL runs only while a controller does, and that renews it.
	reservationTTL = 10 * time.Minute
	saveInterval   = 500 * time.Millisecond
	// rollbackCheckTimeout leaves most of a request's default timeout to the rollback's start.
	rollbackCheckTimeout = 2 * time.Second
)

var errCanceled = errors.New("the restore was canceled")

// JobStore is the catalog of one controller. Its methods fail once another controller has taken over.
type JobStore interface {
	SaveRestoreProgress(ctx context.Context, id uint64, getProgress func() *wire.RestoreProgress) (isCancelRequested bool, err error)
	HoldRestoredTenant(ctx context.Context, after hlc.Timestamp, id uint64, tenant keyspace.TenantID) (hlc.Timestamp, error)
}

// RunJob begins or continues job on the controller's node, and returns it with its result.
// That is meaningless if ctx has ended, and the next controller then continues from the saved progress.
func (n Node) RunJob(ctx context.Context, job *wire.RestoreJob, store JobStore, listLiveNodes func() []keyspace.NodeID) *wire.RestoreJob {
	job = job.CloneVT()
	if job.Hold != nil { // The progress may predate the hold.
		job.Progress.TenantId = job.Hold.TenantId
	}
	target := n.makeTarget()
	saver := task.NewGroup(n.Runtime)
	defer saver.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	running, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var run *Run
	save := func(ctx context.Context) error {
		isCancelRequested, err := store.SaveRestoreProgress(ctx, job.Id, run.GetProgress)
		if isCancelRequested {
			cancel(errCanceled)
		}
		return err
	}
	run = NewRun(Config{
		ID: job.Id, Target: target, Options: job.Options, Executor: &dispatcher{Node: n, listLiveNodes: listLiveNodes, taskCounts: map[keyspace.NodeID]int{}},
		Hold: func(ctx context.Context, tenant keyspace.TenantID) (hlc.Timestamp, error) {
			return store.HoldRestoredTenant(ctx, target.Session.Timestamp(), job.Id, tenant)
		},
		Save: func(ctx context.Context) error { return cmp.Or(save(ctx), context.Cause(running)) }, RetryTimeout: jobRetryTimeout, ReservationTTL: reservationTTL,
	}, job.Progress)
	saver.Go(func() {
		for n.Runtime.Sleep(ctx, saveInterval) == nil {
			_ = n.Call(ctx, save) // The next one repeats it.
		}
	})
	if job.IsCancelRequested {
		cancel(errCanceled)
	}
	result := &wire.RestoreJob{Id: job.Id, State: wire.RestoreJobState_RESTORE_JOB_STATE_SUCCEEDED}
	if err := n.restoreFromURL(running, run); err != nil {
		result.State, result.ErrorCode = wire.RestoreJobState_RESTORE_JOB_STATE_FAILED, wire.CodeOf(err)
		if errors.Is(context.Cause(running), errCanceled) {
			result.State, result.ErrorCode, err = wire.RestoreJobState_RESTORE_JOB_STATE_CANCELED, wire.Code_CODE_CONDITION_FAILED, run.describeRefusal(errCanceled)
		}
		// A deposed controller cannot save, and must not fence the job that its successor continues.
		if run.mayHaveRollbackWrites() && run.call(ctx, save) == nil {
			err = run.AbandonRollback(ctx, err)
		}
		result.ErrorMessage = formatError(err)
	}
	result.Progress = run.GetProgress()
	return result
}

func (n Node) restoreFromURL(ctx context.Context, run *Run) error {
	options := run.config.Options
	if options.IsRollback() && run.GetProgress().StartedAt == 0 {
		if err := n.checkRollbackSource(ctx, run); err != nil {
			return err
		}
		if err := run.beginRollback(ctx); err != nil {
			return run.describeRefusal(err)
		}
	}
	opened, err := n.openArchive(ctx, run)
	if err != nil {
		return run.describeArchiveError(err)
	}
	source, err := n.selectSource(ctx, opened, options, hlc.Timestamp(cmp.Or(run.GetProgress().At, options.At)))
	if err != nil {
		return run.describeArchiveError(err)
	}
	if options.VerifyOnly && options.At == 0 {
		source.Verify = func(ctx context.Context) error { return run.verifyGenerations(ctx, opened) }
	}
	return run.Restore(ctx, source)
}

// checkRollbackSource refuses what the newest manifest rules out, because the start ends the tenant's other rollbacks.
// It leaves a slow store to the checks after the start, since the request waits for that start.
func (n Node) checkRollbackSource(ctx context.Context, run *Run) error {
	readCtx, cancel := n.Runtime.WithTimeout(ctx, rollbackCheckTimeout)
	defer cancel()
	var clusterID string
	opened, err := n.openArchive(readCtx, run)
	if err == nil {
		clusterID, err = opened.ReadClusterID(readCtx, hlc.Timestamp(run.config.Options.At))
	}
	if err != nil && readCtx.Err() != nil {
		return ctx.Err()
	}
	if err != nil {
		return run.describeArchiveError(err)
	}
	if _, err = run.findRollbackTarget(ctx); err == nil {
		err = run.checkSourceCluster(ctx, &Source{Plan: archive.Plan{ClusterID: clusterID}})
	}
	if err != nil {
		return run.describeRefusal(err)
	}
	return nil
}

func (r *Run) describeArchiveError(err error) error {
	return r.describeRefusal(fmt.Errorf("%s: %w", r.config.Options.Url, classifyArchiveError(err)))
}

// selectSource takes an at of 0 for the newest restorable timestamp that has the selected tenant, if there is one.
func (n Node) selectSource(ctx context.Context, opened *archive.Archive, options *wire.RestoreOptions, at hlc.Timestamp) (*Source, error) {
	if options.Tenant == "" {
		return n.readSource(ctx, opened, at, nil)
	}
	// The tenant's window depends on its ID, which depends on the timestamp.
	spans := []keyspace.Span{keyspace.TenantSpan(keyspace.CatalogTenant)}
	source, err := n.readSource(ctx, opened, at, spans)
	for ; err == nil; source, err = n.readSource(ctx, opened, at, spans) {
		index := slices.IndexFunc(source.Tenants, func(tenant *wire.Tenant) bool {
			return tenant.Name == options.Tenant && tenant.Id == cmp.Or(options.TenantId, tenant.Id)
		})
		if index < 0 {
			break
		}
		span := keyspace.TenantSpan(keyspace.TenantID(source.Tenants[index].Id))
		if source.Covers(span) {
			return source, nil
		}
		spans = append(spans, span)
	}
	if err != nil || at != 0 {
		return source, err
	}
	if at, err = opened.FindLastTimestamp(ctx, n.Runtime, options.Tenant, options.TenantId); err != nil || at == 0 {
		return source, err
	}
	return n.selectSource(ctx, opened, options, at)
}

// openArchive returns an archive whose reads each have a timeout, and outlast an outage.
func (n Node) openArchive(ctx context.Context, run *Run) (*archive.Archive, error) {
	opened, err := n.OpenArchive(run.config.Options.Url)
	if err != nil {
		return nil, wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "%v", err)
	}
	if run.GetProgress().At == 0 { // The URL has never been read, so a failure is more likely its fault than an outage.
		ctx, cancel := n.Runtime.WithTimeout(ctx, minReadTimeout)
		defer cancel()
		if err := opened.CheckListing(ctx); err != nil {
			return nil, err
		}
	}
	opened.PlanBytes = n.planBytes
	opened.Retry = func(ctx context.Context, read func(context.Context) error) error {
		attemptRead := addReadTimeout(ctx, n.Runtime, maxReadTimeout, read)
		return run.retry(ctx, func(int) error { return attemptRead() })
	}
	return opened, nil
}

func (n Node) readSource(ctx context.Context, opened *archive.Archive, at hlc.Timestamp, spans []keyspace.Span) (*Source, error) {
	plan, err := opened.PlanSpans(ctx, n.Runtime, at, spans)
	if err != nil {
		return nil, err
	}
	catalog, err := opened.ReadCatalog(ctx, n.Runtime, plan)
	if err != nil {
		return nil, err
	}
	source := &Source{Plan: *plan, Catalog: *catalog}
	return source, source.validate()
}
