package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
)

// ExportAllOptions configures ExportAll.
type ExportAllOptions struct {
	Interval
	// Concurrency is the most tenants in progress. It is positive.
	Concurrency int
}

// ExportAll writes each tenant at one timestamp to its own file in the directory at path.
// If that holds an incomplete export, it writes only the missing and the damaged files.
func (j Job) ExportAll(ctx context.Context, path string, options ExportAllOptions) (*Manifest, error) {
	lock, err := LockDirectory(path)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	directory := exportDirectory{lock}
	manifest, isComplete, err := directory.readManifest()
	isNew := manifest == nil
	switch {
	case err != nil:
		return nil, err
	case isNew:
		manifest = &Manifest{FormatVersion: FormatVersion, Timestamp: options.At, Since: options.Since}
	// Without an explicit timestamp, a complete export is not the fresh one that the caller expects.
	case isComplete && options.At == manifest.Timestamp && options.Since == manifest.Since:
		return manifest, j.repairExport(ctx, directory, manifest, options)
	case isComplete:
		return nil, fmt.Errorf("%s holds a complete export with %s; choose a new directory", path, manifest.formatFlags())
	case manifest.hasHeldOnlySince() && options.Since == manifest.Since:
		manifest.Timestamp = cmp.Or(options.At, manifest.Timestamp)
	case cmp.Or(options.At, manifest.Timestamp) != manifest.Timestamp || options.Since != manifest.Since:
		return nil, fmt.Errorf("%s holds an incomplete export; resume it with only %s, or choose a new directory", path, manifest.formatFlags())
	default:
		j.Progress.Printf("Resuming the export at timestamp %d (%s)", manifest.Timestamp, manifest.Timestamp.Time().Format(time.RFC3339))
	}
	manifest.FormatVersion = FormatVersion // A resumed export can keep files of an earlier one.
	if held, err := j.renewResumeSnapshots(ctx, directory, manifest); held != nil {
		return nil, held.describeResumption(err)
	} else if err != nil {
		return nil, err
	}
	complete := *manifest
	stopRenewal := j.startResumeRenewal(ctx, directory, manifest)
	if err = j.checkClusterSince(ctx, options.Interval, options.Concurrency); err == nil {
		err = j.exportTenants(ctx, directory, &complete, options.Concurrency, "")
	}
	stopRenewal()
	if err == nil {
		complete.ResumeSnapshotID, complete.ResumeEndSnapshotID = 0, 0
		err = directory.commitManifest(&complete)
	}
	if isNew && errors.Is(err, errSinceChecksum) { // The directory becomes empty again, for the full export.
		j.releaseResumeSnapshots(ctx, manifest)
		return nil, errors.Join(err, os.Remove(directory.getPath(incompleteManifestName)))
	}
	if errors.Is(err, errRolledBack) {
		j.releaseResumeSnapshots(ctx, manifest)
		return nil, err
	}
	if err != nil {
		return nil, manifest.describeResumption(err)
	}
	j.releaseResumeSnapshots(ctx, manifest)
	return &complete, nil
}

func (m *Manifest) formatFlags() string {
	if m.Since == 0 {
		return fmt.Sprintf("--at %d", m.Timestamp)
	}
	if m.Timestamp == 0 {
		return fmt.Sprintf("--since %d", m.Since)
	}
	return fmt.Sprintf("--at %d --since %d", m.Timestamp, m.Since)
}

// hasHeldOnlySince reports whether every run failed before it held Timestamp, and so wrote no file.
func (m *Manifest) hasHeldOnlySince() bool {
	return m.Since != 0 && m.ResumeEndSnapshotID == 0 && m.ClusterID == ""
}

func (m *Manifest) getOldestTimestamp() client.Timestamp { return cmp.Or(m.Since, m.Timestamp) }

// bindManifest binds a new manifest to the cluster, or checks that a resumed one belongs to it. Its timestamps are held.
func (j Job) bindManifest(ctx context.Context, directory exportDirectory, manifest *Manifest) error {
	if manifest.Since > manifest.Timestamp {
		return permanentError{fmt.Errorf("--since is %d, which is above the export's timestamp %d", manifest.Since, manifest.Timestamp)}
	}
	info, err := j.GetCatalogInfo(ctx, manifest.Timestamp)
	if err != nil {
		return err
	}
	if info.IsRestoring {
		return permanentError{fmt.Errorf("the cluster has an incomplete restore at timestamp %d, so its data is partial; "+
			"wait for 'driftproof restore' or repeat it, and then export at a later timestamp", manifest.Timestamp)}
	}
	if manifest.ClusterID != "" && (manifest.ClusterID != info.ClusterID || manifest.CatalogChecksum != info.Checksum) {
		return permanentError{fmt.Errorf("the export in %s is of cluster %s, but this is cluster %s or has been rolled back since; "+
			"choose a new directory", directory.Name(), manifest.ClusterID, info.ClusterID)}
	}
	manifest.ClusterID, manifest.CatalogChecksum = info.ClusterID, info.Checksum
	return nil
}

// exportTenants writes the missing and the damaged files with suffix after their names, and lists all files in manifest.
func (j Job) exportTenants(ctx context.Context, directory exportDirectory, manifest *Manifest, concurrency int, suffix string) error {
	tenants, err := j.ListTenants(ctx, manifest.Timestamp)
	if err == nil && manifest.Since != 0 {
		manifest.DeletedTenants, err = j.listDeletedTenants(ctx, manifest.Since, tenants)
	}
	if err != nil {
		return err
	}
	log, err := directory.openChecksumLog()
	if err != nil {
		return err
	}
	defer log.file.Close()
	recordedSizes := make(map[string]int64, len(manifest.Tenants))
	for _, file := range manifest.Tenants {
		recordedSizes[file.Path] = file.ByteCount
	}
	manifest.Tenants = make([]TenantFile, len(tenants))
	// A failure lets the files in progress complete, so that a resumed run need not repeat them.
	var hasFailed atomic.Bool
	var checksum clusterChecksum
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := 0; index < len(tenants) && !hasFailed.Load(); index++ {
		group.Go(func() (err error) {
			if manifest.Tenants[index], err = j.exportFile(ctx, directory, manifest, tenants[index], recordedSizes, log, &checksum, suffix); err != nil {
				hasFailed.Store(true)
				return fmt.Errorf("tenant %s: %w", tenants[index].Name, err)
			}
			return nil
		})
	}
	if err = group.Wait(); err == nil && manifest.Checksum != nil {
		err = compareChecksums(*manifest.Checksum, checksum.getSum())
	}
	manifest.Checksum = new(checksum.getSum())
	return err
}

func (j Job) listDeletedTenants(ctx context.Context, since client.Timestamp, remaining []client.TenantInfo) ([]TenantIdentity, error) {
	isRemaining := make(map[client.TenantID]bool, len(remaining))
	for _, info := range remaining {
		isRemaining[info.ID] = true
	}
	earlier, err := j.ListTenants(ctx, since)
	deleted := []TenantIdentity{}
	for _, info := range earlier {
		if !isRemaining[info.ID] {
			deleted = append(deleted, TenantIdentity{info.Name, info.ID})
		}
	}
	return deleted, err
}

// exportFile writes the tenant's file unless it is complete, and adds the tenant to checksum.
// recordedSizes is empty, and the manifest has no Checksum, unless the export was complete before.
func (j Job) exportFile(ctx context.Context, directory exportDirectory, manifest *Manifest, info client.TenantInfo,
	recordedSizes map[string]int64, log *checksumLog, checksum *clusterChecksum, suffix string,
) (TenantFile, error) {
	// The ID keeps names apart that differ only in case, and no file starts with a dot or a hyphen.
	file := TenantFile{TenantIdentity: TenantIdentity{info.Name, info.ID}, Path: fmt.Sprintf("%d-%s.jsonl", info.ID, info.Name)}
	if info.CreatedAt <= manifest.Since {
		file.Since = manifest.Since
	}
	var scanned ScanSummary
	var err error
	name := file.Path
	// Only a recorded checksum shows that a file is from the cluster's present history.
	if (manifest.Checksum != nil || log.hasEntry(file.Path)) && directory.checkFile(file.Path, recordedSizes) == nil {
		scanned, err = j.readChecksum(ctx, info, manifest.Timestamp)
	} else {
		name += suffix
		err = directory.writeFile(name, func(output io.Writer) (err error) {
			scanned, err = j.writeRecords(ctx, j.Cluster.OpenTenant(info), Interval{At: manifest.Timestamp, Since: file.Since}, output, client.AllowFollower())
			return err
		})
	}
	if err == nil {
		err = log.recordScan(file.Path, Checksum(scanned.Checksum))
	}
	if err != nil {
		return file, err
	}
	checksum.addTenant(info, scanned)
	status, err := os.Stat(directory.getPath(name))
	if err == nil {
		file.ByteCount = status.Size()
	}
	return file, err
}
