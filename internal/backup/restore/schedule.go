package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/loading"
	"github.com/driftproof/driftproof/internal/wire"
)

// tasksPerPart lets one task of a shard download while others write.
const tasksPerPart = 3

// verifyGenerations reads what any restorable timestamp needs of the selected tenant, or else of all tenants, also the deleted ones.
func (r *Run) verifyGenerations(ctx context.Context, opened *archive.Archive) error {
	isSelected := func(*wire.Section) bool { return true }
	if r.config.Options.Tenant != "" {
		isSelected = tenantSet{uint64(keyspace.CatalogTenant), r.tenants[0].Id}.overlapsSection
	}
	return classifyArchiveError(opened.VisitGenerations(ctx, r.config.Runtime, func(plan *archive.Plan, _ archive.Window) (bool, error) {
		return true, r.verifySections(ctx, &plan.SectionList, isSelected)
	}))
}

// verifySections counts the tasks of each batch anew.
func (r *Run) verifySections(ctx context.Context, sections *archive.SectionList, isSelected func(*wire.Section) bool) error {
	return classifyArchiveError(sections.VisitBatches(ctx, isSelected, func(batch []*wire.Section) error {
		var cost int64
		for _, section := range batch {
			cost += computeReadCost(section)
		}
		runs := divideByReadCost(batch, max(cost/maxTaskCount, minTaskCost))
		r.startTasks(len(runs), 0)
		return runUntilError(ctx, r.config.Runtime, len(runs), r.config.Executor.GetConcurrency(), func(ctx context.Context, index int) error {
			return r.runTask(ctx, index, &wire.RestoreTask{Url: r.config.Options.Url, Sections: runs[index]})
		})
	}))
}

// writeData leaves the session above all writes, also those of earlier processes.
func (r *Run) writeData(ctx context.Context) error {
	if len(r.tenants) == 0 {
		return nil
	}
	tenants, targetID := newTenantSet(r.tenants), keyspace.TenantID(r.GetProgress().TenantId)
	var tasks []*plannedTask
	sections, err := r.source.Select(ctx, tenants.overlapsSection)
	if err == nil {
		tasks, err = planTasks(ctx, tenants.getSpan(), sections, minTaskCost)
	}
	if err != nil {
		return classifyArchiveError(err)
	}
	checksum := xxhash.New()
	for _, planned := range tasks {
		fmt.Fprintf(checksum, "%x ", []byte(planned.span.Start))
		planned.targetStart = translateKey(planned.span.Start, targetID)
	}
	r.startTasks(len(tasks), max(checksum.Sum64(), 1))
	if err := r.enterPhase(ctx, wire.RestorePhase_RESTORE_PHASE_WRITING); err != nil {
		return err
	}
	concurrency := r.config.Executor.GetConcurrency()
	if r.config.Options.InPlace { // The tenant has its shards, in an unknown relation to the tasks.
		tasks = loading.Interleave(slices.Collect(slices.Chunk(tasks, len(tasks)/concurrency+1)))
	} else {
		parts := loading.Spread(ctx, r.config.Target, tasks)
		tasks, concurrency = loading.Interleave(parts), min(concurrency, tasksPerPart*len(parts))
	}
	progress := r.GetProgress()
	tasks = slices.DeleteFunc(tasks, func(planned *plannedTask) bool {
		return progress.CompletedTasks[planned.index/8]&(1<<(planned.index%8)) != 0
	})
	r.config.Printf("Writing the state at timestamp %s", archive.FormatTimestamp(r.source.Timestamp))
	err = visitTaskBatches(ctx, tasks, sections, func(batch []*plannedTask) error {
		return runUntilError(ctx, r.config.Runtime, len(batch), concurrency, func(ctx context.Context, index int) error {
			return r.runTask(ctx, batch[index].index, r.encodeTask(batch[index], tenants, progress))
		})
	})
	r.config.Session.Observe(hlc.Timestamp(r.GetProgress().Totals.GetTimestamp()))
	return classifyArchiveError(err)
}

// translateKey returns key in the tenant with targetID, unless that is 0.
func translateKey(key keyspace.Key, targetID keyspace.TenantID) keyspace.Key {
	if targetID == 0 {
		return key
	}
	return keyspace.MakeKey(targetID, key.UserKey())
}

func (r *Run) encodeTask(planned *plannedTask, tenants tenantSet, progress *wire.RestoreProgress) *wire.RestoreTask {
	options := r.config.Options
	write := &wire.RestoreWrite{
		StartKey: planned.span.Start, EndKey: planned.span.End, At: progress.At, TenantIds: tenants.selectOverlapping(planned.span.Start, planned.span.End),
		TargetTenantId: progress.TenantId, StartedAt: progress.StartedAt, InPlace: options.InPlace, ClearExpiry: options.ClearExpiry,
	}
	// safeguard: S7-repeated-writes
	if write.StartedAt != 0 {
		write.IdempotencyKey = fmt.Sprintf("restore %s %d %d", r.source.ClusterID, write.At, write.StartedAt)
	}
	return &wire.RestoreTask{Url: options.Url, Sections: slices.Concat(planned.full, planned.changes), FullCount: uint32(len(planned.full)), Write: write}
}

// startTasks keeps the completed tasks of an earlier process whose plan had the same checksum, unless that is 0.
func (r *Run) startTasks(count int, checksum uint64) {
	r.updateProgress(func(progress *wire.RestoreProgress) {
		if checksum == 0 || checksum != progress.PlanChecksum {
			progress.TaskCount, progress.CompletedTasks, progress.PlanChecksum = uint32(count), make([]byte, (count+7)/8), checksum
			progress.Totals = &wire.RestoreTotals{}
		}
	})
}

func (r *Run) runTask(ctx context.Context, index int, work *wire.RestoreTask) error {
	return r.retry(ctx, func(attempt int) error {
		totals, err := r.config.Executor.Execute(ctx, work, attempt)
		if err == nil {
			r.updateProgress(func(progress *wire.RestoreProgress) {
				progress.CompletedTasks[index/8] |= 1 << (index % 8)
				progress.Totals.RecordCount += totals.RecordCount
				progress.Totals.ByteCount += totals.ByteCount
				progress.Totals.Timestamp = max(progress.Totals.Timestamp, totals.Timestamp)
			})
		}
		return err
	})
}

// runUntilError is task.RunParallel that cancels the other calls at the first error, and returns that.
func runUntilError(ctx context.Context, runtime task.Runtime, count, concurrency int, function func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	task.RunParallel(runtime, count, concurrency, func(index int) {
		if ctx.Err() == nil {
			if err := function(ctx, index); err != nil {
				cancel(err)
			}
		}
	})
	return context.Cause(ctx)
}
