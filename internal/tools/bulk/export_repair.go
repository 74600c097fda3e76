package bulk

// The repair of a complete export changes none of its files until the cluster's data has matched the recorded checksum.
// So a repair that fails leaves the manifest and the intact files usable.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/driftproof/driftproof/client"
)

// replacementSuffix marks the new content of a damaged file.
const replacementSuffix = ".replacement"

// repairExport writes the damaged files of a complete export again, and updates manifest.
func (j Job) repairExport(ctx context.Context, directory exportDirectory, manifest *Manifest, options ExportAllOptions) error {
	damage := directory.checkFiles(manifest)
	if damage == nil {
		return j.checkClusterID(ctx, directory, manifest)
	}
	j.Progress.Printf("Repairing the export: %v", damage)
	for _, timestamp := range []client.Timestamp{manifest.Since, manifest.Timestamp} {
		if timestamp == 0 {
			continue
		}
		hold, err := j.StartHold(ctx, j.Cluster, timestamp, HoldTTL)
		if err != nil {
			return err
		}
		defer hold.Release()
	}
	files := manifest.Tenants
	// The replacements of a killed run have not been verified.
	err := directory.endReplacements(files, false)
	if err == nil {
		err = j.bindManifest(ctx, directory, manifest)
	}
	if err == nil {
		err = j.checkClusterSince(ctx, options.Interval, options.Concurrency)
	}
	if err == nil {
		err = j.exportTenants(ctx, directory, manifest, options.Concurrency, replacementSuffix)
	}
	if err = errors.Join(err, directory.endReplacements(files, err == nil)); err != nil {
		return errors.Join(fmt.Errorf("%w\nThe export was not repaired: %w", err, damage), os.RemoveAll(directory.getPath(checksumLogName)))
	}
	manifest.FormatVersion = FormatVersion
	return directory.commitManifest(manifest)
}

// checkClusterID refuses a complete export of another cluster. Its timestamp need not be readable.
func (j Job) checkClusterID(ctx context.Context, directory exportDirectory, manifest *Manifest) error {
	info, err := j.GetCatalogInfo(ctx, 0)
	if err == nil && info.ClusterID != manifest.ClusterID {
		return fmt.Errorf("the export in %s is of cluster %s, but this is cluster %s; choose a new directory", directory.Name(), manifest.ClusterID, info.ClusterID)
	}
	return err
}

// endReplacements replaces each of files that has a replacement, or removes that unless isVerified.
func (d exportDirectory) endReplacements(files []TenantFile, isVerified bool) error {
	for _, file := range files {
		var err error
		if path := d.getPath(file.Path + replacementSuffix); isVerified {
			err = os.Rename(path, d.getPath(file.Path))
		} else {
			err = os.Remove(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
