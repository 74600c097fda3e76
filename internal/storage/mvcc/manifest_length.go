package mvcc

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// A truncated manifest is a valid older one, so a separate file has the number and the synced length of the current manifest (S6).
// It is written after each sync of that, and so is never ahead. Earlier builds ignore it, and start a manifest with a higher number.
const manifestLengthName, manifestLengthFormat, manifestPrefix = "SYNCED_LENGTH", "%d %d", "MANIFEST-"

// manifestTracker belongs to Pebble's writer of the manifest.
type manifestTracker struct {
	engine *Engine
	newest *manifestFile
	// initialBytes is the size of the current manifest's list of all tables, which the next manifest repeats.
	initialBytes atomic.Int64
}

// manifestFile records its synced length. Pebble serializes the calls.
type manifestFile struct {
	vfs.File
	engine *Engine
	// lengthFile stays open, so that a lack of descriptors cannot fail a sync.
	lengthFile           vfs.File
	number, writtenBytes uint64
	// isCurrent is set once Pebble's marker durably names this manifest.
	isCurrent bool
}

func parseManifestNumber(fileSystem vfs.FS, path string) (number uint64, isManifest bool) {
	digits, hasPrefix := strings.CutPrefix(fileSystem.PathBase(path), manifestPrefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, hasPrefix && err == nil
}

// trackManifest takes ownership of file, a new manifest.
func (t *manifestTracker) trackManifest(file vfs.File, number uint64) (vfs.File, error) {
	lengthFile, err := t.engine.pebbleOptions.FS.OpenReadWrite(t.engine.options.FS.PathJoin(t.engine.directory, manifestLengthName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// Pebble creates the marker before it syncs the directory, so a power loss could keep a marker without its manifest.
	if err := durable.SyncDirectory(t.engine.pebbleOptions.FS, t.engine.directory); err != nil {
		return nil, errors.Join(err, file.Close(), lengthFile.Close())
	}
	t.newest = &manifestFile{File: file, engine: t.engine, lengthFile: lengthFile, number: number}
	return t.newest, nil
}

// activateManifest is called when Pebble has synced a new manifest and moved its marker.
func (t *manifestTracker) activateManifest(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		t.newest.isCurrent = true
		t.initialBytes.Store(int64(t.newest.writtenBytes))
		_ = t.engine.fail(t.newest.saveLength())
	}
}

func (f *manifestFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data)
	f.writtenBytes += uint64(byteCount)
	return byteCount, err
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil || !f.isCurrent {
		return err
	}
	return f.saveLength()
}

func (f *manifestFile) Close() error { return errors.Join(f.File.Close(), f.lengthFile.Close()) }

// saveLength also lists the value files, to which the manifest's new tables may point.
func (f *manifestFile) saveLength() error {
	if err := durable.WriteRecord(f.lengthFile, fmt.Appendf(nil, manifestLengthFormat, f.number, f.writtenBytes)); err != nil {
		return err
	}
	if !f.engine.hasValueFiles.Load() {
		return nil
	}
	return f.engine.valueFiles.SaveInventory()
}

// verifyManifestLength takes the length of the valid records of the manifest at path.
func verifyManifestLength(fileSystem vfs.FS, path string, validBytes int) error {
	record, err := durable.ReadRecord(fileSystem, fileSystem.PathJoin(fileSystem.PathDir(path), manifestLengthName))
	if record == nil {
		return err
	}
	var syncedNumber, syncedBytes uint64
	if _, err := fmt.Sscanf(string(record), manifestLengthFormat, &syncedNumber, &syncedBytes); err != nil {
		return fmt.Errorf("decode %s: %w", manifestLengthName, err)
	}
	switch number, _ := parseManifestNumber(fileSystem, path); {
	case number < syncedNumber:
		return fmt.Errorf("%s is outdated: %s%06d has replaced it", path, manifestPrefix, syncedNumber)
	case number == syncedNumber && uint64(validBytes) < syncedBytes:
		return fmt.Errorf("%s is truncated: it has %d valid bytes, expected at least %d", path, validBytes, syncedBytes)
	}
	return nil
}
