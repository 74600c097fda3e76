package restore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

const newClusterHint = "Restore into a new cluster: stop the nodes, empty their data directories, start them and run 'driftproof init'"

const maxListedRefusalCount = 10

// clusterRun numbers the catalog steps of the restore of a whole cluster. Every process that continues it sends the same steps.
type clusterRun struct {
	*Run
	// backupID identifies the writes and the steps.
	backupID []byte
	id       []byte
	nextStep uint64
	// state is the catalog's, from before this process's first write. It is nil if the controller's build does not report it.
	state *wire.RestoreState
}

// ComputeBackupID identifies the state that a restore of a whole cluster writes.
func ComputeBackupID(clusterID string, at hlc.Timestamp, clearsExpiry bool) []byte {
	id := sha256.Sum256(fmt.Appendln(nil, clusterID, uint64(at), clearsExpiry))
	return id[:]
}

func (r *Run) computeBackupID(tenants []*wire.Tenant) []byte {
	id := ComputeBackupID(r.source.ClusterID, r.source.Timestamp, r.config.Options.ClearExpiry)
	// A restore of the same timestamp without these tenants has other writes and steps.
	if slices.ContainsFunc(tenants, (*wire.Tenant).GetDeleting) {
		return append(id, 1)
	}
	return id
}

// restoreCluster writes to a cluster that has never had a tenant, or continues an incomplete restore of the same state.
// The tenants get their names after all data is written.
func (r *Run) restoreCluster(ctx context.Context) error {
	c := &clusterRun{Run: r, backupID: r.computeBackupID(r.tenants)}
	err := c.checkCluster(ctx)
	if err == nil && c.state.GetIsComplete() {
		return nil
	}
	if err == nil {
		err = r.checkSource(ctx)
	}
	if err != nil {
		return r.describeRefusal(err)
	}
	if err := c.reserveCluster(ctx); err != nil {
		return err
	}
	if err := c.loadTenants(ctx); err != nil {
		return r.describeInterruption(err)
	}
	// The settings precede the last step, after which the restore cannot be repeated.
	refusals, err := c.applySettings(ctx)
	if err != nil {
		return r.describeInterruption(err)
	}
	if err := c.commitStep(ctx, &wire.RestoreRequest{IsLast: true}); err != nil {
		return r.describeInterruption(err)
	}
	if len(refusals) > 0 {
		return fmt.Errorf("%w\nAll data is restored, but the cluster has refused %d settings. Set them with "+
			"'driftproof cluster set-retention', 'driftproof tenant set-retention' and 'driftproof tenant set-limit'", errors.Join(refusals[:min(len(refusals), maxListedRefusalCount)]...), len(refusals))
	}
	return nil
}

func (c *clusterRun) readCatalogInfo(ctx context.Context) (info *wire.CatalogInfo, err error) {
	err = c.call(ctx, func(ctx context.Context) (err error) {
		info, err = c.config.Session.GetCatalogInfo(ctx, kvclient.OptionalTimestamp{})
		return err
	})
	c.state = info.GetRestore()
	return info, err
}

// checkCluster adopts the cluster's run, if that is of the same state, and is incomplete or an earlier process's.
func (c *clusterRun) checkCluster(ctx context.Context) error {
	refuse := func(format string, arguments ...any) error {
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, format, arguments...)
	}
	info, err := c.readCatalogInfo(ctx)
	if err != nil {
		return err
	}
	// The first attempt has selected the tenants. A repeat keeps them, whether or not either names the timestamp.
	for _, includesDeleting := range []bool{false, true} {
		if tenants := c.listTenants(includesDeleting); bytes.Equal(c.state.GetBackupId(), c.computeBackupID(tenants)) {
			c.tenants, c.backupID = tenants, c.state.BackupId
		}
	}
	switch {
	case bytes.Equal(c.state.GetBackupId(), c.backupID) && (info.Restoring || c.GetProgress().StartedAt == c.state.StartedAt):
		c.id = c.state.RunId
		c.config.Printf("Continuing the incomplete restore of this backup")
	case info.Restoring && c.state.GetStartedAt() == 0:
		return refuse("another restore into this cluster is running or was interrupted, and an earlier build began it. %s", newClusterHint)
	case info.Restoring:
		return refuse("the restore of another backup or timestamp into this cluster is running or was interrupted. "+
			"To complete it, repeat it with the same release, backup, --number or --at, and --clear-expiry. Otherwise: %s", newClusterHint)
	case info.LastTenantId != 0 || c.state != nil:
		return refuse("the cluster is not empty: it has had a restore or a tenant. " +
			"Restore into a new cluster that has never had a tenant, or select one tenant with --tenant")
	}
	return nil
}

// reserveCluster commits the first step, which begins a new run unless one was adopted.
func (c *clusterRun) reserveCluster(ctx context.Context) error {
	if c.id == nil {
		c.id = fmt.Appendf(nil, "%016x%016x", c.config.Runtime.Uint64(), c.config.Runtime.Uint64())
	}
	err := c.commitStep(ctx, &wire.RestoreRequest{
		BackupTimestamp: uint64(c.source.Timestamp), LastTenantId: c.source.LastTenantID, BackupId: c.backupID, SourceClusterId: c.source.ClusterID,
	})
	if err == nil {
		_, err = c.readCatalogInfo(ctx)
	}
	if err == nil {
		c.updateProgress(func(progress *wire.RestoreProgress) { progress.StartedAt = c.state.GetStartedAt() })
	}
	return err
}

func (c *clusterRun) commitStep(ctx context.Context, step *wire.RestoreRequest) error {
	step.RunId, step.Step = c.id, c.nextStep
	c.nextStep++
	return c.call(ctx, func(ctx context.Context) error { return c.config.Session.CommitRestoreStep(ctx, step) })
}

// loadTenants writes the data, unless another process has committed the step after that, and publishes the names.
func (c *clusterRun) loadTenants(ctx context.Context) error {
	if c.state.GetNextStep() <= c.nextStep {
		if err := c.writeData(ctx); err != nil {
			return err
		}
	}
	if err := c.enterPhase(ctx, wire.RestorePhase_RESTORE_PHASE_PUBLISHING); err != nil {
		return err
	}
	c.config.Printf("Publishing %d tenants", len(c.tenants))
	for chunk := range slices.Chunk(c.tenants, wire.MaxRestoreNames) {
		step := &wire.RestoreRequest{}
		for _, tenant := range chunk {
			step.Names = append(step.Names, &wire.RestoreRequest_Name{TenantId: tenant.Id, Name: tenant.Name})
		}
		if err := c.commitStep(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// applySettings follows the names, because only a named tenant can have a limit. It continues after the refusals that a repeat would meet again.
func (c *clusterRun) applySettings(ctx context.Context) (refusals []error, err error) {
	commitChange := func(subject string, change *wire.ChangeSettingsRequest) {
		if err != nil {
			return
		}
		change.IsFromRestore = true
		switch cause := c.call(ctx, func(ctx context.Context) error { return c.config.Session.ChangeSettings(ctx, change) }); wire.CodeOf(cause) {
		case wire.Code_CODE_OK, wire.Code_CODE_TENANT_NOT_FOUND: // The tenant is not restored, or has been deleted since.
		case wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_CONDITION_FAILED, wire.Code_CODE_LIMIT_EXCEEDED:
			refusals = append(refusals, fmt.Errorf("%s: %w", subject, cause))
		default:
			err = fmt.Errorf("%s: %w", subject, cause)
		}
	}
	if retention := c.source.Settings.GetRetentionNs(); retention != 0 {
		commitChange("the cluster's retention", &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: retention}})
	}
	for _, record := range c.source.Settings.GetTenantRetentions() {
		commitChange(fmt.Sprintf("the retention of tenant ID %d", record.TenantId), &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_TenantRetention{
			TenantRetention: &wire.TenantRetentionChange{TenantId: record.TenantId, RetentionNs: record.RetentionNs},
		}})
	}
	for _, limit := range c.source.Settings.GetLimits() {
		commitChange(fmt.Sprintf("the limits of tenant ID %d", limit.TenantId), limit.NewChange(limit.TenantId).NewRequest())
	}
	return refusals, err
}
