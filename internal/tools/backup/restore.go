package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/wire"
)

// Source is one backup of a directory, with the earlier ones that it depends on.
type Source struct {
	Summary
	// ClearsExpiry restores each value without its expiry.
	ClearsExpiry bool
	directory    string
	// chain starts with a full backup and ends with this one.
	chain []entry
	// sections has those of each file, by its path, after Verify.
	sections map[string][]fileSection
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
		return nil, fmt.Errorf("%s holds no complete backup: %w", directory, err)
	}
	return entries, err
}

func selectSource(directory string, entries []entry, number int) (*Source, error) {
	chain, err := selectChain(entries, number)
	if err != nil {
		return nil, err
	}
	return &Source{Summary: chain[len(chain)-1].Summary, directory: directory, chain: chain}, nil
}

func (s *Source) getEntry() entry { return s.chain[len(s.chain)-1] }

func listFiles(chain []entry) (files []fileEntry) {
	for _, backup := range chain {
		files = append(append(files, backup.TenantsFile), backup.DataFiles...)
	}
	return files
}

func (s *Source) verifyWithProgress(ctx context.Context, progress *bulk.Progress) error {
	progress.Printf("Verifying backup %d, taken at %s", s.Number, s.Timestamp.Time().Format(time.RFC3339))
	return s.Verify(ctx)
}

// Restore verifies the backup and writes it to a cluster that has never had a tenant, or continues an incomplete restore of it.
// The tenants get their names after all data is written.
func (s *Source) Restore(ctx context.Context, job bulk.Job) error {
	run := restoreRun{job: job}
	names, err := s.prepareRestore(ctx, &run)
	if err != nil {
		return fmt.Errorf("%w\nNothing was written", err)
	}
	if err := run.reserveCluster(ctx, s); err != nil {
		return err
	}
	if err := s.loadTenants(ctx, &run, names); err != nil {
		return run.describeInterruption(err)
	}
	// The settings precede the last step, after which the command cannot be repeated.
	settingsError := s.applySettings(ctx, job, names)
	if err := run.commitStep(ctx, &wire.RestoreRequest{IsLast: true}); err != nil {
		return run.describeInterruption(err)
	}
	if settingsError != nil {
		return fmt.Errorf("%w\nAll data is restored, but not all settings. Set retention_ns and tenant_limits of backup %d in %s with "+
			"'driftproof cluster set-retention' and 'driftproof tenant set-limit'", settingsError, s.Number, manifestName)
	}
	return nil
}

// loadTenants writes the data, unless an earlier command has committed the step after that, and publishes the names.
func (s *Source) loadTenants(ctx context.Context, run *restoreRun, names []*wire.RestoreRequest_Name) error {
	if run.state.GetNextStep() <= run.nextStep {
		targets := make(map[client.TenantID]*client.Tenant, len(names))
		for _, tenant := range names {
			id := client.TenantID(tenant.TenantId)
			targets[id] = run.job.Cluster.OpenTenant(client.TenantInfo{ID: id, Name: tenant.Name})
		}
		startedAt := client.Timestamp(run.state.GetStartedAt())
		// safeguard: S7-first-attempt
		if err := s.loadData(router.WithFirstAttempt(ctx, startedAt), run.job, targets, run.isRepeatable()); err != nil {
			return err
		}
	}
	return run.publishNames(ctx, names)
}

// computeID identifies the writes and steps of a restore of s.
func (s *Source) computeID() []byte {
	digest := sha256.New()
	for _, backup := range s.chain {
		fmt.Fprintln(digest, backup.ClusterID, backup.Number, uint64(backup.Timestamp))
	}
	for _, file := range listFiles(s.chain) {
		fmt.Fprintln(digest, file.SHA256)
	}
	if s.ClearsExpiry && hasExpiries(s.chain) {
		fmt.Fprintln(digest, "without expiries")
	}
	return digest.Sum(nil)
}

// applySettings follows publishNames, because only a named tenant can have a limit.
func (s *Source) applySettings(ctx context.Context, job bulk.Job, names []*wire.RestoreRequest_Name) error {
	commitChange := func(change *wire.ChangeSettingsRequest) error {
		change.IsFromRestore = true
		return job.Call(ctx, func(ctx context.Context) error { return job.Cluster.CommitRestoredSetting(ctx, change) })
	}
	backup := s.getEntry()
	if backup.Retention != 0 {
		retention := &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(backup.Retention)}
		if err := commitChange(&wire.ChangeSettingsRequest{Change: retention}); err != nil {
			return err
		}
	}
	for _, tenant := range names {
		rate, isLimited := backup.TenantLimits[client.TenantID(tenant.TenantId)]
		if !isLimited {
			continue
		}
		limit := &wire.ChangeSettingsRequest_Limit{Limit: &wire.TenantRate{TenantId: tenant.TenantId, Rate: rate}}
		err := commitChange(&wire.ChangeSettingsRequest{Change: limit})
		if err != nil && !errors.Is(err, client.ErrTenantNotFound) { // A named tenant can be deleted.
			return fmt.Errorf("tenant %s: %w", tenant.Name, err)
		}
	}
	return nil
}

// prepareRestore makes every check that writes nothing, and returns the tenants. It sets the state of a run that is continued.
func (s *Source) prepareRestore(ctx context.Context, run *restoreRun) (names []*wire.RestoreRequest_Name, err error) {
	job := run.job
	switch info, err := job.GetCatalogInfo(ctx, 0); {
	case err != nil:
		return nil, err
	case info.IsRestoring:
		if err := run.adoptState(ctx, s.computeID()); err != nil {
			return nil, err
		}
	case info.LastTenantID != 0:
		return nil, fmt.Errorf("the cluster is not empty: it has issued tenant IDs up to %d. "+
			"Restore into a new cluster that has never had a tenant, or select one tenant with --tenant", info.LastTenantID)
	}
	if err := s.verifyWithProgress(ctx, job.Progress); err != nil {
		return nil, err
	}
	tenants, err := readTenants(ctx, s.directory, s.getEntry())
	for _, id := range slices.Sorted(maps.Keys(tenants)) {
		names = append(names, &wire.RestoreRequest_Name{TenantId: uint64(id), Name: tenants[id].name})
	}
	return names, err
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

// loadData applies each backup of the chain after the one before it. It writes the tenants whose ID in the backup is a key of targets.
// If isRepeatable is set, every command gives a write the same idempotency key. One backup writes a key at most once.
func (s *Source) loadData(ctx context.Context, job bulk.Job, targets map[client.TenantID]*client.Tenant, isRepeatable bool) error {
	reusedIDs, err := s.findReusedIDs(ctx, job.Progress)
	if err != nil {
		return err
	}
	for _, backup := range s.chain {
		job.Progress.Printf("Writing backup %d, which has %s in all", backup.Number, backup.Totals)
		options := bulk.WriteOptions{IgnoresGroupLimit: true, ClearsExpiry: s.ClearsExpiry}
		// safeguard: S7-repeated-writes
		if isRepeatable {
			options.IdempotencyKey = fmt.Sprintf("restore %x %d", s.computeID(), backup.Number)
		}
		sections := s.listSections(backup, func(id client.TenantID) *client.Tenant {
			if backup.Number <= reusedIDs[id] {
				return nil
			}
			return targets[id]
		})
		if err := job.Load(ctx, job.Spread(ctx, sections), options); err != nil {
			return err
		}
	}
	return nil
}
