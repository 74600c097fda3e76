package restore

// A rollback (I1) begins with three steps, in this order:
//
//  1. It fences the earlier rollbacks, whose late writes it would take for a client's.
//  2. It takes its start above the fences, and holds the tenant there.
//  3. It fences at its start, which puts every later write above that, whatever the shard's clock.
//     It gives up if it finds another rollback's fence at or above its first, because that rollback may have written in between.
//
// Only then does it report the start, and read the backup's data.

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// rollBackTenant writes the difference between the tenant at the run's start and the backup, to the keys that no client has written since.
func (r *Run) rollBackTenant(ctx context.Context) error {
	tenant := r.tenants[0]
	existingID, err := r.findRollbackTarget(ctx)
	// safeguard: I1-same-tenant
	if err == nil && existingID != tenant.Id {
		err = wire.Errorf(wire.Code_CODE_CONDITION_FAILED,
			"tenant %q has ID %d in the cluster and ID %d in the backup, so it is another tenant; restore it with --as", tenant.Name, existingID, tenant.Id)
	}
	if err == nil {
		err = r.checkSourceCluster(ctx, r.source)
	}
	if err == nil {
		err = r.beginRollback(ctx)
	}
	if err == nil {
		err = r.verifySource(ctx)
	}
	if err != nil {
		return r.describeRefusal(err)
	}
	if err := r.writeData(ctx); err != nil {
		return r.describeInterruption(err)
	}
	return nil
}

// findRollbackTarget returns the ID that has the tenant's name, which must be the held one if there is any.
func (r *Run) findRollbackTarget(ctx context.Context) (uint64, error) {
	name, heldID := r.config.Options.Tenant, r.GetProgress().TenantId
	switch id, err := r.findTenantID(ctx, name); {
	case err != nil:
		return 0, err
	case id == 0:
		return 0, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "the cluster has no tenant %q; restore it without --in-place", name)
	case heldID != 0 && id != heldID:
		return 0, wire.Errorf(wire.Code_CODE_TENANT_NOT_FOUND, "tenant %q with ID %d was deleted during its rollback", name, heldID)
	default:
		return id, r.requireExtendedVersion(ctx, "--in-place needs", "")
	}
}

// beginRollback does nothing if this or an earlier process has completed it.
func (r *Run) beginRollback(ctx context.Context) error {
	progress := r.GetProgress()
	if progress.StartedAt != 0 {
		return nil
	}
	id, err := r.findRollbackTarget(ctx)
	tenant := keyspace.TenantID(id)
	// The progress names the tenant once it is held, and a new fence would then end this rollback too.
	if err == nil && progress.TenantId == 0 {
		err = r.fenceEarlierRollbacks(ctx, tenant)
	}
	if err != nil {
		return err
	}
	startedAt, err := r.holdTenant(ctx, tenant)
	if err != nil {
		return err
	}
	switch previous, err := r.fenceRollbacks(ctx, tenant, startedAt); {
	case err != nil:
		return err
	case previous >= cmp.Or(hlc.Timestamp(r.GetProgress().FirstFence), hlc.Max): // A controller of cluster version 4 has saved none.
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "another rollback of tenant %q has started at the same time", r.config.Options.Tenant)
	}
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.TenantId, progress.StartedAt = id, uint64(startedAt) })
	r.config.Printf("The rollback keeps the writes of clients above timestamp %d", startedAt)
	return r.saveProgress(ctx)
}

// fenceEarlierRollbacks saves the fence in the progress. By step 3, a rollback that has written anything started below the timestamps of all shards.
func (r *Run) fenceEarlierRollbacks(ctx context.Context, tenant keyspace.TenantID) error {
	err := r.call(ctx, func(ctx context.Context) error { return r.config.Session.ObserveTenant(ctx, tenant) })
	before := r.config.Session.Timestamp()
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.FirstFence = uint64(before) })
	if err == nil { // A deposed controller fails here, so no successor has started this rollback below before.
		err = r.saveProgress(ctx)
	}
	if err == nil {
		_, err = r.fenceRollbacks(ctx, tenant, before)
	}
	return err
}

func (r *Run) fenceRollbacks(ctx context.Context, tenant keyspace.TenantID, before hlc.Timestamp) (previous hlc.Timestamp, err error) {
	err = r.call(ctx, func(ctx context.Context) error {
		found, err := r.config.Session.FenceRollbacks(ctx, tenant, r.config.ID, before)
		previous = max(previous, found)
		return err
	})
	return previous, err
}

// mayHaveRollbackWrites reports whether any process can have sent a write of a rollback.
func (r *Run) mayHaveRollbackWrites() bool {
	return r.config.Options.InPlace && r.GetProgress().Phase >= wire.RestorePhase_RESTORE_PHASE_WRITING
}

// AbandonRollback fences the writes of a rollback that has failed with cause, and that no process will continue.
// It returns cause, with a warning if the fence has failed too. It does nothing for other restores.
func (r *Run) AbandonRollback(ctx context.Context, cause error) error {
	if !r.mayHaveRollbackWrites() {
		return cause
	}
	progress := r.GetProgress()
	if _, err := r.fenceRollbacks(ctx, keyspace.TenantID(progress.TenantId), hlc.Timestamp(progress.StartedAt)+1); err != nil {
		return fmt.Errorf("%w\nIts writes may still be applied until the tenant's next rollback begins, because a shard has not answered: %s", cause, formatError(err))
	}
	r.updateProgress(func(progress *wire.RestoreProgress) { progress.Totals.Timestamp = uint64(r.config.Session.Timestamp()) })
	return cause
}

// checkSourceCluster refuses a backup whose tenant IDs mean nothing here: every new cluster issues the same ones.
func (r *Run) checkSourceCluster(ctx context.Context, source *Source) error {
	var info *wire.CatalogInfo
	err := r.call(ctx, func(ctx context.Context) (err error) {
		info, err = r.config.Session.GetCatalogInfo(ctx, kvclient.OptionalTimestamp{})
		return err
	})
	// safeguard: I1-same-cluster
	if err != nil || source.ClusterID == info.ClusterId || (source.ClusterID != "" && source.ClusterID == info.Restore.GetSourceClusterId()) {
		return err
	}
	// A restore below cluster version 4 has recorded only its backup.
	if source.ListRestoreIDs != nil && slices.ContainsFunc(source.ListRestoreIDs(), func(id []byte) bool { return bytes.Equal(id, info.Restore.GetBackupId()) }) {
		return nil
	}
	return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "the backup is of another cluster, %.64q, so its tenant %q is not that of cluster %q; restore it with --as",
		source.ClusterID, r.config.Options.Tenant, info.ClusterId)
}
