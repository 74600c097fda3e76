package wire

import (
	"math/bits"
	"slices"
	"strings"
)

// Validate checks the options apart from their URL.
func (o *RestoreOptions) Validate() error {
	switch {
	case o.GetTenant() == "" && (o.GetTenantId() != 0 || o.GetNewName() != "" || o.GetInPlace()):
		return InvalidArgumentf("tenant_id, new_name and in_place need tenant")
	case o.GetTenant() == "":
		return nil
	case o.InPlace && o.NewName != "":
		return InvalidArgumentf("in_place keeps the tenant's name, so it takes no new_name")
	case o.NewName != "":
		if err := ValidateTenantName(o.NewName); err != nil {
			return err
		}
	}
	return ValidateTenantName(o.Tenant)
}

// IsRollback reports whether the restore writes to an existing tenant.
func (o *RestoreOptions) IsRollback() bool { return o.InPlace && !o.VerifyOnly }

// IsRunning reports whether the job has no result yet.
func (j *RestoreJob) IsRunning() bool { return j.State == RestoreJobState_RESTORE_JOB_STATE_RUNNING }

// Name returns the documented form of the state, such as "running".
func (s RestoreJobState) Name() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "RESTORE_JOB_STATE_"))
}

// Name returns the documented form of the phase, such as "writing".
func (p RestorePhase) Name() string {
	return strings.ToLower(strings.TrimPrefix(p.String(), "RESTORE_PHASE_"))
}

// CountCompletedTasks returns the number of bits in CompletedTasks.
func (p *RestoreProgress) CountCompletedTasks() (count int) {
	for _, element := range p.GetCompletedTasks() {
		count += bits.OnesCount8(element)
	}
	return count
}

// FindRestoreJob returns the job with id.
func FindRestoreJob(jobs []*RestoreJob, id uint64) (*RestoreJob, error) {
	if index := slices.IndexFunc(jobs, func(job *RestoreJob) bool { return job.Id == id }); index >= 0 {
		return jobs[index], nil
	}
	return nil, InvalidArgumentf("none of the last %d restores has ID %d", len(jobs), id)
}
