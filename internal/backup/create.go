package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

// fileConcurrency is the most data files in one backup, and so the most concurrent scans.
const fileConcurrency = 16

// Options configures Create.
type Options struct {
	// IsFull requests a full backup although the directory has an earlier one.
	IsFull bool
	// KeepBase is how long a snapshot keeps the new backup usable as the base of an incremental one, or 0 for none.
	KeepBase time.Duration
}

// Create adds a backup at a fresh timestamp to directory. It is incremental if the directory has an earlier one.
func Create(ctx context.Context, job bulk.Job, directory string, options Options) (summary Summary, err error) {
	output, err := openDestination(directory)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, output.close()) }()
	hold, err := job.StartHold(ctx, job.Cluster, 0, bulk.HoldTTL)
	if err != nil {
		return Summary{}, err
	}
	defer hold.Release()
	info, err := bulk.Fetch(ctx, job, func(ctx context.Context) (client.CatalogInfo, error) {
		return job.Cluster.GetCatalogInfo(ctx, client.At(hold.Timestamp))
	})
	if err != nil {
		return Summary{}, err
	}
	if info.IsRestoring {
		return Summary{}, errors.New("the cluster has an incomplete restore, so its data is partial")
	}
	settings, err := bulk.Fetch(ctx, job, job.Cluster.GetSettings)
	if err != nil {
		return Summary{}, err
	}
	backup := entry{
		Summary:      Summary{Number: len(output.entries) + 1, ClusterID: info.ClusterID, Timestamp: hold.Timestamp},
		LastTenantID: info.LastTenantID, Retention: settings.Retention, TenantLimits: settings.TenantLimits,
	}
	var previous entry
	if len(output.entries) > 0 {
		previous = output.entries[len(output.entries)-1]
	}
	if previous.Number != 0 && !options.IsFull {
		base, err := holdBase(ctx, job, output, info.ClusterID)
		if err != nil {
			return Summary{}, err
		}
		defer base.Release()
		backup.Since = base.Timestamp
	}
	if err := copyCluster(ctx, job, output, &backup); err != nil {
		return Summary{}, fmt.Errorf("%w\nNo backup was added to %s", err, directory)
	}
	if err := commitBackup(ctx, job, output, &backup, options.KeepBase); err != nil {
		return Summary{}, err
	}
	if previous.BaseSnapshotID != 0 && previous.ClusterID == info.ClusterID {
		job.ReleaseSnapshot(ctx, job.Cluster, previous.BaseSnapshotID)
	}
	return backup.Summary, nil
}

// holdBase checks that an incremental backup can follow the newest one, and holds that one's timestamp.
func holdBase(ctx context.Context, job bulk.Job, output *destination, clusterID string) (*bulk.Hold, error) {
	chain, err := selectChain(output.entries, 0)
	if err != nil {
		return nil, err
	}
	base := chain[len(chain)-1]
	if base.ClusterID != clusterID {
		return nil, fmt.Errorf("backup %d in %s is of cluster %s, but this is cluster %s; use --full or another directory", base.Number, output.path, base.ClusterID, clusterID)
	}
	for _, file := range listFiles(chain) {
		if err := checkSize(output.path, file); err != nil {
			return nil, fmt.Errorf("%w\nAn incremental backup onto it could not be restored; use --full", err)
		}
	}
	hold, err := job.StartHold(ctx, job.Cluster, base.Timestamp, bulk.HoldTTL)
	if errors.Is(err, client.ErrBelowWatermark) {
		return nil, fmt.Errorf("%w\nGarbage collection has passed backup %d (%s), so the deletes since then are unknown. "+
			"Use --full, with --keep-base set above the time between backups", err, base.Number, base.Timestamp.Time().Format(time.RFC3339))
	}
	return hold, err
}

func commitBackup(ctx context.Context, job bulk.Job, output *destination, backup *entry, keepBase time.Duration) error {
	if keepBase > 0 {
		snapshot, err := job.CreateSnapshot(ctx, job.Cluster, backup.Timestamp, keepBase)
		if err != nil {
			return fmt.Errorf("creating the snapshot for --keep-base: %w", err)
		}
		backup.BaseSnapshotID = snapshot.ID
	}
	err := output.commit(*backup)
	if !output.isCommitted && backup.BaseSnapshotID != 0 {
		job.ReleaseSnapshot(ctx, job.Cluster, backup.BaseSnapshotID)
	}
	return err
}

// scanTask is the part of one tenant that is in one shard.
type scanTask struct {
	tenant *client.Tenant
	query  client.ScanQuery
}

// copyCluster writes the files of backup, and fills in the fields that describe them.
func copyCluster(ctx context.Context, job bulk.Job, output *destination, backup *entry) error {
	tenants, err := bulk.Fetch(ctx, job, func(ctx context.Context) ([]client.TenantInfo, error) {
		return job.Cluster.ListTenants(ctx, client.At(backup.Timestamp))
	})
	if err != nil {
		return err
	}
	if backup.TenantsFile, err = writeTenants(output, tenants); err != nil {
		return err
	}
	var tasks []scanTask
	for _, info := range tenants {
		tenant := job.Cluster.OpenTenant(info)
		for _, query := range tenant.SplitScan() {
			// A tenant that is newer than the base is copied in full, whichever tenant had its name before.
			if info.CreatedAt <= backup.Since {
				query.Since = backup.Since
			}
			tasks = append(tasks, scanTask{tenant, query})
		}
	}
	backup.DataFiles = make([]fileEntry, min(len(tasks), fileConcurrency))
	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for index := range backup.DataFiles {
		group.Go(func() (err error) {
			backup.DataFiles[index], err = writeFile(output.path, path.Join(output.subdirectory, fmt.Sprintf("data-%02d", index)), func(file *fileWriter) (err error) {
				for next := startedCount.Add(1); next <= int64(len(tasks)) && err == nil; next = startedCount.Add(1) {
					err = copyRange(ctx, job, tasks[next-1], backup.Timestamp, file)
				}
				return err
			})
			return err
		})
	}
	err = group.Wait()
	backup.TenantCount, backup.Totals = len(tenants), job.Progress.GetTotals()
	return err
}

func writeTenants(output *destination, tenants []client.TenantInfo) (fileEntry, error) {
	return writeFile(output.path, path.Join(output.subdirectory, "tenants"), func(file *fileWriter) error {
		for _, info := range tenants {
			if err := file.writePage(&wire.BackupPage{TenantId: uint64(info.ID), Items: []*wire.Item{{Key: []byte(info.Name)}}}); err != nil {
				return err
			}
		}
		return nil
	})
}

func copyRange(ctx context.Context, job bulk.Job, task scanTask, at client.Timestamp, file *fileWriter) error {
	info := task.tenant.Info()
	_, err := job.ReadPages(ctx, task.tenant, task.query, []client.ReadOption{client.At(at), client.AllowFollower()}, func(items []client.Item) error {
		page := &wire.BackupPage{TenantId: uint64(info.ID), Items: make([]*wire.Item, len(items))}
		for index, item := range items {
			page.Items[index] = &wire.Item{Key: item.Key, Value: item.Value, Timestamp: uint64(item.Timestamp), Deleted: item.IsDeleted}
		}
		return file.writePage(page)
	})
	if err != nil {
		return fmt.Errorf("tenant %s: %w", info.Name, err)
	}
	return nil
}
