package coordinator

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// lagMargin is how far beyond two flush intervals a backup is behind before it is lagging.
	lagMargin = 10 * time.Second
	// failureWarningDelay is how long a step fails before the cluster's status has a warning.
	failureWarningDelay = time.Minute
)

// step is one of the activities that fail independently.
type step int

const (
	stepChanges step = iota
	stepFull
	stepPruning
	stepCount
)

var stepNames = [stepCount]string{"upload the changes", "upload the full backup", "prune"}

// failure is the zero value after a success.
type failure struct {
	err   error
	since time.Time
}

type failureTable struct {
	mutex sync.Mutex
	steps [stepCount]failure
}

func (t *failureTable) clear() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.steps = [stepCount]failure{}
}

func (t *failureTable) list() [stepCount]failure {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.steps
}

// recordResult logs only the first of consecutive failures.
func (c *Coordinator) recordResult(current step, err error) {
	c.failures.mutex.Lock()
	last := &c.failures.steps[current]
	isFirst := last.err == nil
	if last.err = err; isFirst {
		last.since = c.Runtime.Now()
	}
	c.failures.mutex.Unlock()
	if isFirst && err != nil {
		c.Logger.Warn("a step of the continuous backup failed and will be retried", "step", stepNames[current], "error", err)
	}
}

// GetStatus does no I/O.
func (c *Coordinator) GetStatus() *wire.BackupStatus {
	record := c.Catalog.GetBackup()
	status := c.summarizeRecord(record)
	status.Settings = record.GetSettings()
	for index, last := range c.failures.list() {
		if last.err != nil && record.GetIsRunning() {
			status.Error = cmp.Or(status.Error, fmt.Sprintf("cannot %s: %v", stepNames[index], last.err))
		}
	}
	return status
}

// GetSummary returns what a monitor token may read, or nil if no backup was ever started. The warnings have no measured values.
func (c *Coordinator) GetSummary() (summary *wire.BackupStatus, warnings []string) {
	record := c.Catalog.GetBackup()
	if record == nil {
		return nil, nil
	}
	const hint = "; 'driftproof backup status' names the cause"
	if summary = c.summarizeRecord(record); summary.State == wire.BackupState_BACKUP_STATE_LAGGING {
		return summary, []string{"the continuous backup is lagging" + hint}
	}
	for index, last := range c.failures.list() {
		if record.IsRunning && c.isPersistent(last) {
			warnings = append(warnings, "the continuous backup cannot "+stepNames[index]+hint)
		}
	}
	return summary, warnings
}

func (c *Coordinator) isPersistent(last failure) bool {
	return last.err != nil && c.Runtime.Now().Sub(last.since) > failureWarningDelay
}

func (c *Coordinator) summarizeRecord(record *wire.BackupRecord) *wire.BackupStatus {
	status, now := &wire.BackupStatus{Windows: record.GetWindows()}, c.Clock.Read().Timestamp()
	if !record.GetIsRunning() {
		return status
	}
	newest, _ := status.SplitWindows()
	progress := newest.GetUntil()
	status.State, status.LagNs = wire.BackupState_BACKUP_STATE_RUNNING, int64(max(now.Sub(hlc.Timestamp(cmp.Or(progress, record.StartedAt))), 0))
	// Before the first window the changes count as progress, but only while the full backup can complete.
	if progress < record.StartedAt {
		status.State, progress = wire.BackupState_BACKUP_STATE_STARTING, max(record.FlushedUntil, record.StartedAt)
		if c.isPersistent(c.failures.list()[stepFull]) {
			status.State = wire.BackupState_BACKUP_STATE_LAGGING
		}
	}
	if now.Sub(hlc.Timestamp(progress)) > 2*time.Duration(record.Settings.FlushIntervalNs)+lagMargin {
		status.State = wire.BackupState_BACKUP_STATE_LAGGING
	}
	return status
}
