package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftproof/driftproof/client"
)

const (
	// manifestName exists once the export is complete. Until then the manifest has incompleteManifestName.
	manifestName           = "export.json"
	incompleteManifestName = "incomplete.json"
	partialSuffix          = ".partial"
	firstManifestVersion   = 3
)

// Manifest describes an export of all tenants. Timestamp is 0 in an incomplete export without --at that has held only Since.
type Manifest struct {
	FormatVersion int              `json:"format_version"`
	ClusterID     string           `json:"cluster_id"`
	Timestamp     client.Timestamp `json:"timestamp"`
	// Since is 0 for a full export.
	Since client.Timestamp `json:"since"`
	// Checksum is that of all tenants at Timestamp. It is nil until the export is complete.
	Checksum *Checksum `json:"checksum,omitzero"`
	// CatalogChecksum is that at Timestamp.
	CatalogChecksum uint64 `json:"catalog_checksum,string"`
	// ResumeSnapshotID keeps an incomplete export's oldest timestamp readable. It is 0 in a complete export.
	ResumeSnapshotID uint64 `json:"resume_snapshot_id,string,omitzero"`
	// ResumeEndSnapshotID does the same for Timestamp, if Since is not 0.
	ResumeEndSnapshotID uint64 `json:"resume_end_snapshot_id,string,omitzero"`
	// Tenants existed at Timestamp. DeletedTenants existed at Since, and not at Timestamp. Both are nil until the export is complete.
	Tenants        []TenantFile     `json:"tenants,omitzero"`
	DeletedTenants []TenantIdentity `json:"deleted_tenants,omitzero"`
}

// TenantIdentity is one incarnation of a tenant.
type TenantIdentity struct {
	Name string          `json:"name"`
	ID   client.TenantID `json:"id,string"`
}

// TenantFile is the export of one tenant.
type TenantFile struct {
	TenantIdentity
	// Since is Manifest.Since, or 0 if the tenant was created after that.
	Since client.Timestamp `json:"since"`
	// Path is relative to the directory.
	Path      string `json:"path"`
	ByteCount int64  `json:"byte_count"`
}

// exportDirectory is a locked directory. A file in progress has partialSuffix.
type exportDirectory struct{ *LockedDirectory }

func (d exportDirectory) getPath(name string) string { return filepath.Join(d.Name(), name) }

// readManifest returns nil if no export has begun in the directory.
func (d exportDirectory) readManifest() (manifest *Manifest, isComplete bool, err error) {
	names, err := d.Readdirnames(0)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == incompleteManifestName+partialSuffix || name == lockName || name == "lost+found"
	})
	if err != nil || len(names) == 0 {
		return nil, false, err
	}
	path := d.getPath(manifestName)
	if isComplete = slices.Contains(names, manifestName); !isComplete {
		path = d.getPath(incompleteManifestName)
		if !slices.Contains(names, incompleteManifestName) {
			return nil, false, fmt.Errorf("%s is not empty and holds no export to resume; choose a new directory", d.Name())
		}
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, false, err
	}
	manifest = &Manifest{}
	if err := json.Unmarshal(data, manifest); err != nil {
		return nil, false, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if manifest.FormatVersion < firstManifestVersion || manifest.FormatVersion > FormatVersion {
		return nil, false, fmt.Errorf("%s has format version %d; this binary supports versions %d to %d", path, manifest.FormatVersion, firstManifestVersion, FormatVersion)
	}
	return manifest, isComplete, nil
}

// checkFiles returns the first defect of a complete export's files.
func (d exportDirectory) checkFiles(manifest *Manifest) error {
	for _, file := range manifest.Tenants {
		if err := d.checkFile(file.Path, map[string]int64{file.Path: file.ByteCount}); err != nil {
			return fmt.Errorf("%s: %w", file.Path, err)
		}
	}
	return nil
}

// checkFile returns nil if the file is one whole export, with its size in recordedSizes if that has one.
// Only a recorded size distinguishes an empty export from a file that was truncated to nothing.
func (d exportDirectory) checkFile(name string, recordedSizes map[string]int64) error {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	switch size, isRecorded := recordedSizes[name]; {
	case isRecorded && size != status.Size():
		return fmt.Errorf("the file has %d bytes, expected %d", status.Size(), size)
	case isRecorded && size == 0:
		return nil
	}
	decoder := newRecordDecoder(file)
	for err == nil {
		_, err = decoder.decodeWrite()
	}
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case decoder.markers.exportCount != 1:
		return fmt.Errorf("the file has the markers of %d exports, expected 1", decoder.markers.exportCount)
	}
	return nil
}

// writeFile gives the file its name only after the content that fill writes is durable.
func (d exportDirectory) writeFile(name string, fill func(io.Writer) error) error {
	file, err := os.OpenFile(d.getPath(name+partialSuffix), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, FileMode)
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), d.getPath(name))
}

// writeIncompleteManifest also makes the names of all earlier files durable.
func (d exportDirectory) writeIncompleteManifest(manifest *Manifest) error {
	err := d.writeFile(incompleteManifestName, func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(manifest)
	})
	return errors.Join(err, d.Sync())
}

func (d exportDirectory) commitManifest(manifest *Manifest) error {
	if err := d.writeIncompleteManifest(manifest); err != nil {
		return err
	}
	if err := os.Remove(d.getPath(checksumLogName)); err != nil {
		return err
	}
	return errors.Join(os.Rename(d.getPath(incompleteManifestName), d.getPath(manifestName)), d.Sync())
}
