package catalog

// A restore from a URL is a job in the catalog, so that the next controller continues it. One runs at a time.

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxRestoreJobCount jobs are kept.
const maxRestoreJobCount = 16

func (t *transaction) getRestoreJobs() *wire.RestoreJobs {
	stored, _ := getRecord[wire.RestoreJobs](t, restoresKey)
	return cmp.Or(stored, &wire.RestoreJobs{})
}

// findRunningJob returns nil if no job is running.
func findRunningJob(stored *wire.RestoreJobs) *wire.RestoreJob {
	if count := len(stored.Jobs); count > 0 && stored.Jobs[count-1].IsRunning() {
		return stored.Jobs[count-1]
	}
	return nil
}

// StartRestoreJob stores a job with valid options, once for each request.
func (c *Catalog) StartRestoreJob(ctx context.Context, origin Origin, options *wire.RestoreOptions) (*wire.RestoreJob, error) {
	resultKey := makeResultKey(resultStartRestore, origin.Request)
	var job *wire.RestoreJob
	_, err := c.submit(ctx, origin.After, func(t *transaction) error {
		stored := t.getRestoreJobs()
		if index := slices.IndexFunc(stored.Jobs, func(job *wire.RestoreJob) bool { return bytes.Equal(job.RequestId, origin.Request[:]) }); index >= 0 {
			job = stored.Jobs[index]
			return nil
		}
		if t.getItem(resultKey) != nil {
			return wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the request has started a restore that is no longer listed")
		}
		if err := c.config.CheckSpace(); err != nil {
			return err
		}
		if err := t.admitChange(origin, subjectRestores); err != nil {
			return err
		}
		switch active, running := t.root.ClusterVersion.GetState().Active, findRunningJob(stored); {
		case active < clusterversion.Extended:
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "a restore from a URL needs cluster version %d, but version %d is active: run 'driftproof cluster upgrade'",
				clusterversion.Extended, active)
		case running != nil:
			return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "restore %d is running; wait for it, or cancel it", running.Id)
		}
		job = &wire.RestoreJob{Id: max(t.root.IdFloor, 1), RequestId: origin.Request[:], Options: options, Progress: &wire.RestoreProgress{}}
		if count := len(stored.Jobs); count > 0 {
			job.Id = max(job.Id, stored.Jobs[count-1].Id+1)
		}
		stored.Jobs = append(stored.Jobs[max(len(stored.Jobs)+1-maxRestoreJobCount, 0):], job)
		t.put(restoresKey, stored)
		t.putResult(resultKey, &wire.ResultRecord{})
		c.isRestoreIdle.Store(false)
		return nil
	}, restoresKey, resultKey, subjectRestores.makeKey())
	if err != nil {
		return nil, err
	}
	return job, nil
}

// ListRestoreJobs returns the last jobs, oldest first, and the read timestamp.
func (c *Catalog) ListRestoreJobs(ctx context.Context, after hlc.Timestamp) ([]*wire.RestoreJob, hlc.Timestamp, error) {
	item, readAt, err := c.readItem(ctx, restoresKey, 0, after)
	if err != nil {
		return nil, 0, err
	}
	stored, err := decodeItem[wire.RestoreJobs](item)
	return stored.GetJobs(), readAt, err
}

// FindRunningRestoreJob returns nil if there is none. It then reads nothing until one is started.
func (c *Catalog) FindRunningRestoreJob(ctx context.Context) (*wire.RestoreJob, error) {
	if c.isRestoreIdle.Load() {
		return nil, nil
	}
	var job *wire.RestoreJob
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		// The commit fails any earlier attempt to start a job whose outcome is unknown.
		job, t.isDirty = findRunningJob(t.getRestoreJobs()), true
		c.isRestoreIdle.Store(job == nil && t.err == nil)
		return nil
	}, restoresKey)
	if err != nil {
		c.isRestoreIdle.Store(false)
		return nil, err
	}
	return job, nil
}

// updateRestoreJob applies change if the job is running, and returns the job.
func (c *Catalog) updateRestoreJob(ctx context.Context, after hlc.Timestamp, id uint64, change func(*transaction, *wire.RestoreJob)) (*wire.RestoreJob, error) {
	var job *wire.RestoreJob
	_, err := c.submit(ctx, after, func(t *transaction) (err error) {
		stored := t.getRestoreJobs()
		if job, err = wire.FindRestoreJob(stored.Jobs, id); err != nil || !job.IsRunning() {
			return err
		}
		previous := job.CloneVT()
		if change(t, job); !proto.Equal(job, previous) {
			t.put(restoresKey, stored)
		}
		return nil
	}, restoresKey)
	if err != nil {
		return nil, err
	}
	return job, nil
}

// CancelRestoreJob asks a running job to end. It may still succeed.
func (c *Catalog) CancelRestoreJob(ctx context.Context, id uint64) (*wire.RestoreJob, error) {
	return c.updateRestoreJob(ctx, 0, id, func(_ *transaction, job *wire.RestoreJob) { job.IsCancelRequested = true })
}

// SaveRestoreProgress calls getProgress within the transaction, so that concurrent calls store no older progress over a newer one.
func (c *Catalog) SaveRestoreProgress(ctx context.Context, id uint64, getProgress func() *wire.RestoreProgress) (isCancelRequested bool, err error) {
	job, err := c.updateRestoreJob(ctx, 0, id, func(_ *transaction, job *wire.RestoreJob) { job.Progress = getProgress() })
	return job.GetIsCancelRequested(), err
}

// HoldRestoredTenant keeps the watermark of tenant at or below the result while the job runs. The first call selects a timestamp above after.
func (c *Catalog) HoldRestoredTenant(ctx context.Context, after hlc.Timestamp, id uint64, tenant keyspace.TenantID) (hlc.Timestamp, error) {
	job, err := c.updateRestoreJob(ctx, after, id, func(t *transaction, job *wire.RestoreJob) {
		job.Hold = cmp.Or(job.Hold, &wire.Hold{TenantId: uint64(tenant), Timestamp: uint64(t.readAt)})
	})
	return hlc.Timestamp(job.GetHold().GetTimestamp()), err
}

// FinishRestoreJob stores the state, progress and error of result, above its writes. It ends the reservation of a tenant that was not published.
func (c *Catalog) FinishRestoreJob(ctx context.Context, result *wire.RestoreJob) error {
	_, err := c.updateRestoreJob(ctx, hlc.Timestamp(result.Progress.Totals.GetTimestamp()), result.Id, func(t *transaction, job *wire.RestoreJob) {
		job.Progress, job.FinishedAt = result.Progress.CloneVT(), uint64(t.readAt)
		job.Progress.Warning = ""
		id := job.Progress.TenantId
		t.endReservation(keyspace.TenantID(id), false)
		// A cancellation can arrive between the last step and its response.
		if job.Options.InPlace || id == 0 || t.getItem(makeIDKey(tenantPrefix, id)) == nil || result.State != wire.RestoreJobState_RESTORE_JOB_STATE_CANCELED {
			job.State, job.ErrorCode, job.ErrorMessage = result.State, result.ErrorCode, result.ErrorMessage
		} else {
			job.State = wire.RestoreJobState_RESTORE_JOB_STATE_SUCCEEDED
		}
	})
	return err
}

// listRestoreHolds returns the hold of the running job as a snapshot, if it has one.
func (t *transaction) listRestoreHolds() []*wire.SnapshotRecord {
	// safeguard: I1-hold
	if hold := findRunningJob(t.getRestoreJobs()).GetHold(); hold != nil {
		return []*wire.SnapshotRecord{{Snapshot: &wire.Snapshot{TenantId: hold.TenantId, Timestamp: hold.Timestamp}, HeldTenantId: hold.TenantId}}
	}
	return nil
}
