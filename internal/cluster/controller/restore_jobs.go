package controller

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// restorePollInterval separates the checks for a new job, which read only memory.
const restorePollInterval = 100 * time.Millisecond

func (s *termState) startRestoreJob(ctx context.Context, origin catalog.Origin, options *wire.RestoreOptions) (*wire.RestoreJob, error) {
	location, err := objectstore.ParseURL(options.GetUrl())
	if err != nil {
		return nil, wire.InvalidArgumentf("%v", err)
	}
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.Url = location.String()
	job, err := s.catalog.StartRestoreJob(ctx, origin, options)
	if err != nil || !options.IsRollback() {
		return job, err
	}
	return s.awaitRollbackStart(ctx, job)
}

// awaitRollbackStart returns once the rollback keeps every later write of a client (I1), or has ended.
func (s *termState) awaitRollbackStart(ctx context.Context, job *wire.RestoreJob) (*wire.RestoreJob, error) {
	for id := job.Id; job.IsRunning() && job.Progress.StartedAt == 0; {
		var jobs []*wire.RestoreJob
		err := s.config.Runtime.Sleep(ctx, restorePollInterval/2)
		if err == nil {
			jobs, _, err = s.catalog.ListRestoreJobs(ctx, 0)
		}
		if err == nil {
			job, err = wire.FindRestoreJob(jobs, id)
		}
		if err != nil {
			return nil, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN,
				"restore %d is stored, but has not reached all shards of the tenant; see 'driftproof restore list': %v", id, err)
		}
	}
	return job, nil
}

// runRestoreJob returns once the running job, if any, has a result, or the term has ended.
func (s *termState) runRestoreJob(ctx context.Context) error {
	job, err := s.catalog.FindRunningRestoreJob(ctx)
	if job == nil {
		return err
	}
	s.config.Logger.Info("running a restore", "restore_id", job.Id, "url", job.Options.Url, "tenant", job.Options.Tenant, "phase", job.Progress.Phase.Name())
	result := s.config.Restorer.RunJob(ctx, job, s.catalog, func() []keyspace.NodeID { return s.cluster.listLiveNodes(s.config.Runtime.Now()) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s.config.Logger.Info("a restore ended", "restore_id", job.Id, "state", result.State.Name(), "error", result.ErrorMessage)
	return s.catalog.FinishRestoreJob(ctx, result)
}
