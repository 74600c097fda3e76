package kvclient

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// RestoreOptions select what a restore from a URL reads and writes.
type RestoreOptions struct {
	URL string
	// At is the newest restorable timestamp unless it is set.
	At OptionalTimestamp
	// Tenant is a name at that timestamp, or empty for the whole cluster. If TenantID is not 0, the tenant must have that ID.
	Tenant   string
	TenantID keyspace.TenantID
	// NewName replaces the tenant's name.
	NewName                               string
	IsInPlace, ClearsExpiry, IsVerifyOnly bool
}

// Restore is the status of a restore from a URL.
type Restore struct {
	ID  uint64
	URL string
	// At is the restored timestamp. It is 0 until the cluster has selected the newest.
	At                                    hlc.Timestamp
	Tenant, NewName                       string
	IsInPlace, ClearsExpiry, IsVerifyOnly bool
	// State is "running", "succeeded", "failed" or "canceled".
	State string
	// Phase is "planning", "verifying", "writing" or "publishing". The tasks are those of the last phase that has any.
	Phase                         string
	CompletedTaskCount, TaskCount int
	// RecordCount and ByteCount describe the writes of the completed tasks.
	RecordCount, ByteCount uint64
	// TenantID is the ID that one tenant is written to.
	TenantID keyspace.TenantID
	// Every write is above StartedAt and, after a success, at or below FinishedAt. Each is 0 until it is known.
	StartedAt, FinishedAt hlc.Timestamp
	// Warning is an error that is being retried.
	Warning string
	// Err is nil unless the restore has failed or was canceled.
	Err error
}

// IsRunning reports whether the restore has no result yet.
func (r Restore) IsRunning() bool {
	return r.State == wire.RestoreJobState_RESTORE_JOB_STATE_RUNNING.Name()
}

func decodeRestore(job *wire.RestoreJob) Restore {
	options, progress := job.GetOptions(), job.GetProgress()
	restore := Restore{
		ID: job.Id, URL: options.GetUrl(), At: hlc.Timestamp(max(options.GetAt(), progress.GetAt())), Tenant: options.GetTenant(), NewName: options.GetNewName(),
		IsInPlace: options.GetInPlace(), ClearsExpiry: options.GetClearExpiry(), IsVerifyOnly: options.GetVerifyOnly(),
		State: job.State.Name(), Phase: progress.GetPhase().Name(), CompletedTaskCount: progress.CountCompletedTasks(), TaskCount: int(progress.GetTaskCount()),
		RecordCount: progress.GetTotals().GetRecordCount(), ByteCount: progress.GetTotals().GetByteCount(), TenantID: keyspace.TenantID(progress.GetTenantId()),
		StartedAt: hlc.Timestamp(progress.GetStartedAt()), FinishedAt: hlc.Timestamp(job.FinishedAt), Warning: progress.GetWarning(),
	}
	if job.ErrorCode != wire.Code_CODE_OK {
		restore.Err = wire.Errorf(job.ErrorCode, "%s", job.ErrorMessage)
	}
	return restore
}

func decodeRestoreResponse(response *wire.ControlResponse, err error) (Restore, error) {
	if err != nil {
		return Restore{}, err
	}
	return decodeRestore(response.RestoreJobs[0]), nil
}

// MakeRestoreRequest returns the request that starts a restore.
func MakeRestoreRequest(options RestoreOptions) *wire.ControlRequest {
	return &wire.ControlRequest{Operation: &wire.ControlRequest_StartRestore{StartRestore: &wire.RestoreOptions{
		Url: options.URL, At: uint64(options.At.Encode()), Tenant: options.Tenant, TenantId: uint64(options.TenantID), NewName: options.NewName,
		InPlace: options.IsInPlace, ClearExpiry: options.ClearsExpiry, VerifyOnly: options.IsVerifyOnly,
	}}}
}

// StartRestore returns once the cluster has stored the restore, which it then runs by itself.
func (s *Session) StartRestore(ctx context.Context, options RestoreOptions) (Restore, error) {
	return decodeRestoreResponse(s.changeCatalog(ctx, MakeRestoreRequest(options)))
}

// CancelRestore asks a running restore to end, and does not wait for that.
func (s *Session) CancelRestore(ctx context.Context, id uint64) (Restore, error) {
	return decodeRestoreResponse(s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_CancelRestore{CancelRestore: &wire.CancelRestoreRequest{Id: id}}}))
}

func (s *Session) listRestoreJobs(ctx context.Context) ([]*wire.RestoreJob, error) {
	response, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ListRestores{ListRestores: &wire.ListRestoresRequest{}}})
	return response.GetRestoreJobs(), err
}

// ListRestores returns the last restores, oldest first.
func (s *Session) ListRestores(ctx context.Context) (restores []Restore, err error) {
	jobs, err := s.listRestoreJobs(ctx)
	for _, job := range jobs {
		restores = append(restores, decodeRestore(job))
	}
	return restores, err
}

// GetRestore returns one of the last restores.
func (s *Session) GetRestore(ctx context.Context, id uint64) (Restore, error) {
	jobs, err := s.listRestoreJobs(ctx)
	if err != nil {
		return Restore{}, err
	}
	job, err := wire.FindRestoreJob(jobs, id)
	if err != nil {
		return Restore{}, err
	}
	return decodeRestore(job), nil
}

// IsExtendedActive reports whether cluster version 4 is active.
func (s *Session) IsExtendedActive(ctx context.Context) (bool, error) {
	return s.db.isExtendedActive(ctx, keyspace.CatalogTenant, nil)
}

// ObserveTenant raises the session above every write to tenant that has been acknowledged (T9).
func (s *Session) ObserveTenant(ctx context.Context, tenant keyspace.TenantID) error {
	fresh, err := s.db.router.ReadFreshTimestamp(ctx, keyspace.TenantSpan(tenant), s.Timestamp())
	s.Observe(fresh)
	return err
}

// leaderSummary combines the answers of the leaders of a span.
type leaderSummary struct {
	// Every expiry at or below passedTime is due (E2).
	passedTime            hlc.Timestamp
	acceptsRollbackFences bool
	// lowestTimestamp is the lowest of the reads, and lowestSpan the whole span of its shard.
	lowestTimestamp hlc.Timestamp
	lowestSpan      keyspace.Span
}

// describeLeaders also raises the session above every write to span that has been acknowledged (T9).
func (s *Session) describeLeaders(ctx context.Context, span keyspace.Span) (summary leaderSummary, err error) {
	request := &wire.Request{
		Operation: wire.Operation_OPERATION_READ_TIMESTAMP, After: uint64(s.Timestamp()), RequireQuorum: true, IgnoresWatermark: true, DescribesLeader: true,
	}
	err = s.db.router.VisitShards(ctx, span, request, func(response *wire.Response) {
		s.Observe(hlc.Timestamp(response.Timestamp))
		summary.passedTime = max(summary.passedTime, hlc.Timestamp(response.PassedTime))
		summary.acceptsRollbackFences = summary.acceptsRollbackFences || response.AcceptsRollbackFences
		if timestamp := hlc.Timestamp(response.Timestamp); summary.lowestTimestamp == 0 || timestamp < summary.lowestTimestamp {
			summary.lowestTimestamp, summary.lowestSpan = timestamp, response.Route.Shard.Span()
		}
	})
	return summary, err
}

// makeInclusiveSpan returns the keys of tenant from first to last.
func makeInclusiveSpan(tenant keyspace.TenantID, first, last []byte) keyspace.Span {
	return keyspace.UserSpan(tenant, first, append(slices.Clip(last), 0))
}

// ReadPassedTime returns a timestamp at or below which every expiry is due, by the wall clocks of the shard of key (E2). It may be 0.
func (s *Session) ReadPassedTime(ctx context.Context, tenant keyspace.TenantID, key []byte) (hlc.Timestamp, error) {
	summary, err := s.describeLeaders(ctx, makeInclusiveSpan(tenant, key, key))
	// A leader of the previous release reports none. Either of these two times can be ahead, so both must have passed.
	if summary.passedTime == 0 && !summary.acceptsRollbackFences {
		return min(summary.lowestTimestamp, hlc.FromTime(s.db.runtime.Now())), err
	}
	return summary.passedTime, err
}

// FenceRollbacks ends the writes of the rollbacks of tenant that started below before, and raises the session above them (I1).
// It returns the highest fence that a shard had from a rollback other than rollbackID. Below cluster version 5 it only raises the session.
func (s *Session) FenceRollbacks(ctx context.Context, tenant keyspace.TenantID, rollbackID uint64, before hlc.Timestamp) (previous hlc.Timestamp, err error) {
	s.Observe(before)
	span := keyspace.TenantSpan(tenant)
	if summary, err := s.describeLeaders(ctx, span); err != nil || !summary.acceptsRollbackFences {
		return 0, err
	}
	request := &wire.Request{Operation: wire.Operation_OPERATION_FENCE_ROLLBACKS, Since: uint64(before), After: uint64(before), RollbackId: rollbackID}
	err = s.db.router.VisitShards(ctx, span, request, func(response *wire.Response) {
		s.Observe(hlc.Timestamp(response.Timestamp))
		previous = max(previous, hlc.Timestamp(response.VersionTimestamp))
	})
	return previous, err
}
