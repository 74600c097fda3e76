package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/client"
)

// resumeTTL is how long a failed export stays resumable, and so keeps its versions.
const resumeTTL = time.Hour

// ExportAllOptions configures ExportAll.
type ExportAllOptions struct {
	// At is 0 for a fresh timestamp, or for that of the export to resume. Since is 0 for a full export.
	At, Since client.Timestamp
	// Concurrency is the most tenants in progress. It is positive.
	Concurrency int
}

// ExportAll writes each tenant at one timestamp to its own file in the directory at path.
// If that holds an incomplete export, it writes only the missing files.
func (j Job) ExportAll(ctx context.Context, path string, options ExportAllOptions) (*Manifest, error) {
	lock, err := LockDirectory(path)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	directory := exportDirectory{lock}
	manifest, isComplete, err := directory.readManifest()
	switch {
	case err != nil:
		return nil, err
	case manifest == nil:
		manifest = &Manifest{FormatVersion: FormatVersion, Timestamp: options.At, Since: options.Since}
	// Without an explicit timestamp, a complete export is not the fresh one that the caller expects.
	case isComplete && options.At == manifest.Timestamp && options.Since == manifest.Since:
		return manifest, nil
	case isComplete:
		return nil, fmt.Errorf("%s holds a complete export with %s; choose a new directory", path, manifest.formatFlags())
	case cmp.Or(options.At, manifest.Timestamp) != manifest.Timestamp || options.Since != manifest.Since:
		return nil, fmt.Errorf("%s holds an incomplete export; resume it with only %s, or choose a new directory", path, manifest.formatFlags())
	default:
		j.Progress.Printf("Resuming the export at timestamp %d (%s)", manifest.Timestamp, manifest.Timestamp.Time().Format(time.RFC3339))
	}
	// The holds outlast ctx, so that an interrupted run can still create its resume snapshot.
	if manifest.Since != 0 {
		hold, err := j.StartHold(context.WithoutCancel(ctx), j.Cluster, manifest.Since, HoldTTL)
		if err != nil {
			return nil, err
		}
		defer hold.Release()
	}
	hold, err := j.StartHold(context.WithoutCancel(ctx), j.Cluster, manifest.Timestamp, HoldTTL)
	if err != nil {
		return nil, err
	}
	defer hold.Release()
	manifest.Timestamp = hold.Timestamp
	if err := j.beginExport(ctx, directory, manifest); err != nil {
		return nil, err
	}
	complete, err := j.exportTenants(ctx, directory, *manifest, options.Concurrency)
	if err != nil {
		return nil, j.prepareResume(ctx, directory, manifest, err)
	}
	return complete, nil
}

func (m *Manifest) formatFlags() string {
	if m.Since == 0 {
		return fmt.Sprintf("--at %d", m.Timestamp)
	}
	return fmt.Sprintf("--at %d --since %d", m.Timestamp, m.Since)
}

func (m *Manifest) getOldestTimestamp() client.Timestamp { return cmp.Or(m.Since, m.Timestamp) }

// beginExport binds a new manifest to the cluster, or checks that a resumed one belongs to it. Its timestamps are held.
func (j Job) beginExport(ctx context.Context, directory exportDirectory, manifest *Manifest) error {
	if manifest.Since > manifest.Timestamp {
		return fmt.Errorf("--since is %d, which is above the export's timestamp %d", manifest.Since, manifest.Timestamp)
	}
	info, err := j.GetCatalogInfo(ctx, manifest.Timestamp)
	if err != nil {
		return err
	}
	if manifest.ClusterID != "" && (manifest.ClusterID != info.ClusterID || manifest.CatalogChecksum != info.Checksum) {
		return fmt.Errorf("the incomplete export in %s is of cluster %s, but this is cluster %s or has been rolled back since; choose a new directory",
			directory.Name(), manifest.ClusterID, info.ClusterID)
	}
	j.ReleaseRecordedSnapshot(ctx, manifest.ResumeSnapshotID, manifest.getOldestTimestamp())
	j.ReleaseRecordedSnapshot(ctx, manifest.ResumeEndSnapshotID, manifest.Timestamp)
	manifest.ClusterID, manifest.CatalogChecksum = info.ClusterID, info.Checksum
	manifest.ResumeSnapshotID, manifest.ResumeEndSnapshotID = 0, 0
	return directory.writeIncompleteManifest(manifest)
}

// exportTenants writes the missing files, and then the complete manifest, which it returns.
func (j Job) exportTenants(ctx context.Context, directory exportDirectory, manifest Manifest, concurrency int) (*Manifest, error) {
	tenants, err := j.ListTenants(ctx, manifest.Timestamp)
	if err == nil && manifest.Since != 0 {
		manifest.DeletedTenants, err = j.listDeletedTenants(ctx, manifest.Since, tenants)
	}
	if err != nil {
		return nil, err
	}
	manifest.Tenants = make([]TenantFile, len(tenants))
	// A failure lets the files in progress complete, so that a resumed run need not repeat them.
	var hasFailed atomic.Bool
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := 0; index < len(tenants) && !hasFailed.Load(); index++ {
		group.Go(func() (err error) {
			if manifest.Tenants[index], err = j.exportFile(ctx, directory, &manifest, tenants[index]); err != nil {
				hasFailed.Store(true)
				return fmt.Errorf("tenant %s: %w", tenants[index].Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &manifest, directory.commitManifest(&manifest)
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

// exportFile writes the tenant's file unless it exists.
func (j Job) exportFile(ctx context.Context, directory exportDirectory, manifest *Manifest, info client.TenantInfo) (TenantFile, error) {
	// The ID keeps names apart that differ only in case, and no file starts with a dot or a hyphen.
	file := TenantFile{TenantIdentity: TenantIdentity{info.Name, info.ID}, Path: fmt.Sprintf("%d-%s.jsonl", info.ID, info.Name)}
	if info.CreatedAt <= manifest.Since {
		file.Since = manifest.Since
	}
	if _, err := os.Stat(directory.getPath(file.Path)); errors.Is(err, fs.ErrNotExist) {
		err := directory.writeFile(file.Path, func(output io.Writer) error {
			_, err := j.writeRecords(ctx, j.Cluster.OpenTenant(info), file.Since, output, client.At(manifest.Timestamp), client.AllowFollower())
			return err
		})
		if err != nil {
			return file, err
		}
	}
	status, err := os.Stat(directory.getPath(file.Path))
	if err == nil {
		file.ByteCount = status.Size()
	}
	return file, err
}

// prepareResume keeps the export's timestamps readable after the process ends, and returns cause with the next step.
func (j Job) prepareResume(ctx context.Context, directory exportDirectory, manifest *Manifest, cause error) error {
	j.Timeout = releaseTimeout
	var commands []string
	holdTimestamp := func(timestamp client.Timestamp, id *uint64) error {
		snapshot, err := j.CreateSnapshot(context.WithoutCancel(ctx), j.Cluster, timestamp, resumeTTL)
		*id, commands = snapshot.ID, append(commands, fmt.Sprintf("'driftproof snapshot delete %d'", snapshot.ID))
		return err
	}
	err := holdTimestamp(manifest.getOldestTimestamp(), &manifest.ResumeSnapshotID)
	if err == nil && manifest.Since != 0 {
		err = holdTimestamp(manifest.Timestamp, &manifest.ResumeEndSnapshotID)
	}
	if manifest.ResumeSnapshotID != 0 {
		cause = errors.Join(cause, directory.writeIncompleteManifest(manifest))
	}
	if err != nil {
		j.Progress.Printf("warning: no snapshot was created for resuming: %v", err)
		return fmt.Errorf("%w\nThe export is incomplete. Repeat the command with %s to resume it, before garbage collection passes that",
			cause, manifest.formatFlags())
	}
	return fmt.Errorf("%w\nThe export is incomplete. Repeat the command with %s within %v to resume it, or abandon it with %s",
		cause, manifest.formatFlags(), resumeTTL, strings.Join(commands, " and "))
}
