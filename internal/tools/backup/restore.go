package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/restore"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

// changeBytes is restore.Reader.ChangeBytes.
const changeBytes = 32 << 20

// Source is one backup of a directory, with the earlier ones that it depends on.
type Source struct {
	Summary
	// ClearsExpiry restores each value without its expiry.
	ClearsExpiry bool
	directory    string
	// entries are all backups of the directory. chain starts with a full backup and ends with this one.
	entries, chain []entry
	// indexes has that of each file, by its path, after Verify.
	indexes map[string]*fileIndex
}

// Open reads the manifest and selects backup number, or the newest if that is 0.
func Open(directory string, number int) (*Source, error) {
	entries, err := readEntries(directory)
	if err != nil {
		return nil, err
	}
	return selectSource(directory, entries, number)
}

func readEntries(directory string) ([]entry, error) {
	entries, err := readManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no complete backup (a continuous one needs its file:// or s3:// URL): %w", directory, err)
	}
	return entries, err
}

func selectSource(directory string, entries []entry, number int) (*Source, error) {
	chain, err := selectChain(entries, number)
	if err != nil {
		return nil, err
	}
	return &Source{Summary: chain[len(chain)-1].Summary, directory: directory, entries: entries, chain: chain}, nil
}

func (s *Source) getEntry() entry { return s.chain[len(s.chain)-1] }

func listFiles(chain []entry) (files []fileEntry) {
	for _, backup := range chain {
		files = append(append(files, backup.TenantsFile), backup.DataFiles...)
	}
	return files
}

// Restore verifies the backup and writes it to a cluster that has never had a tenant, or continues an incomplete restore of it.
func (s *Source) Restore(ctx context.Context, job bulk.Job) error {
	_, err := s.runRestore(ctx, job, restore.Config{Options: &wire.RestoreOptions{}})
	return err
}

// runRestore completes config, and runs the restore in this process.
func (s *Source) runRestore(ctx context.Context, job bulk.Job, config restore.Config) (*wire.RestoreProgress, error) {
	source, err := s.readSource(ctx, job.Progress)
	if err != nil {
		return nil, fmt.Errorf("%w\nNothing was written", err)
	}
	config.Target, config.Options.ClearExpiry = job.GetTarget(), s.ClearsExpiry
	config.Executor = &restore.Loader{
		Reader: restore.Reader{Runtime: config.Runtime, ReadSection: s.readSection, ChangeBytes: changeBytes}, Target: config.Target, OnWritten: job.Progress.AddRecords,
	}
	run := restore.NewRun(config, nil)
	if err = run.Restore(ctx, source); err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		err = run.AbandonRollback(ctx, err)
	}
	return run.GetProgress(), err
}

// readSource reads the tenants and the settings.
func (s *Source) readSource(ctx context.Context, progress *bulk.Progress) (*restore.Source, error) {
	backup := s.getEntry()
	tenants, err := readTenants(ctx, s.directory, backup)
	if err != nil {
		return nil, err
	}
	source := &restore.Source{
		Plan:    archive.Plan{ClusterID: s.ClusterID, Timestamp: s.Timestamp, LastTenantID: uint64(backup.LastTenantID)},
		Catalog: archive.Catalog{Settings: &wire.Settings{RetentionNs: int64(backup.Retention)}}, ExpiringTenants: map[uint64]bool{}, ListRestoreIDs: s.listRestoreIDs,
	}
	for id, tenant := range tenants {
		source.Tenants = append(source.Tenants, &wire.Tenant{Id: uint64(id), Name: tenant.name})
	}
	slices.SortFunc(source.Tenants, func(a, b *wire.Tenant) int { return cmp.Compare(a.Name, b.Name) })
	for _, id := range slices.Sorted(maps.Keys(tenants)) {
		quota := backup.TenantQuotas[id]
		limit := &wire.TenantRate{TenantId: uint64(id), Rate: backup.TenantLimits[id], WriteRate: float64(quota.WriteBytesPerSecond), StoredBytes: quota.StoredBytes}
		if limit.Rate != 0 || limit.HasQuota() {
			source.Settings.Limits = append(source.Settings.Limits, limit)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(backup.TenantRetentions)) {
		source.Settings.TenantRetentions = append(source.Settings.TenantRetentions, &wire.TenantRetention{TenantId: uint64(id), RetentionNs: int64(backup.TenantRetentions[id])})
	}
	source.Verify = func(ctx context.Context) error {
		progress.Printf("Verifying backup %d, taken at %s", s.Number, s.Timestamp.Time().Format(time.RFC3339))
		if err := s.Verify(ctx); err != nil {
			return err
		}
		reusedIDs, err := s.findReusedIDs(ctx, progress)
		s.fillPlan(source, reusedIDs)
		return err
	}
	return source, nil
}

// listRestoreIDs returns what a cluster has stored if it was restored from any backup of the same source in the directory.
func (s *Source) listRestoreIDs() (ids [][]byte) {
	for index, backup := range s.entries {
		chain, err := selectChain(s.entries, index+1)
		if err != nil || backup.ClusterID != s.ClusterID {
			continue
		}
		// The release of cluster version 3 hashed the chain.
		digest := sha256.New()
		for _, link := range chain {
			fmt.Fprintln(digest, link.ClusterID, link.Number, uint64(link.Timestamp))
		}
		for _, file := range listFiles(chain) {
			fmt.Fprintln(digest, file.SHA256)
		}
		ids = append(ids, digest.Sum(nil), restore.ComputeBackupID(s.ClusterID, backup.Timestamp, false), restore.ComputeBackupID(s.ClusterID, backup.Timestamp, true))
	}
	return ids
}

// findReusedIDs returns, for each tenant of the newest backup whose ID has another name in an earlier one, the number of
// the last such backup. Only a chain without checksums can have any.
func (s *Source) findReusedIDs(ctx context.Context, progress *bulk.Progress) (map[client.TenantID]int, error) {
	selected, lastNumbers := s.getEntry(), map[client.TenantID]int{}
	if selected.ChecksumVersion != 0 {
		return lastNumbers, nil
	}
	newest, err := readTenants(ctx, s.directory, selected)
	if err != nil {
		return nil, err
	}
	for _, backup := range slices.Backward(s.chain[:len(s.chain)-1]) {
		earlier, err := readTenants(ctx, s.directory, backup)
		if err != nil {
			return nil, err
		}
		for id, tenant := range earlier {
			if current, exists := newest[id]; exists && current.name != tenant.name && lastNumbers[id] == 0 {
				lastNumbers[id] = backup.Number
				progress.Printf("warning: tenant ID %d is %s in backup %d and %s later, so the cluster was rolled back in between. "+
					"The data of %[2]s is skipped, but other tenants may get writes that the rollback had undone", id, tenant.name, backup.Number, current.name)
			}
		}
	}
	return lastNumbers, nil
}
