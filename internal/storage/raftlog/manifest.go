package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	manifestName = "MANIFEST"
	// formatVersion 2 only adds kinds of records, so a log may hold frames of both versions.
	formatVersion = 2
)

// manifest says which segments must exist, so that the loss of the first or
// the last one does not look like a shorter log. It is one sector, overwritten
// in place at a segment switch, Truncate, Open and Close. The checksum (the
// first 4 bytes) and Version stay where they are in every format version.
type manifest struct {
	Version uint32
	// The log is the segments FirstSegment to ActiveSegment; none if ActiveSegment < FirstSegment.
	FirstSegment, ActiveSegment uint64
	// ActiveBytes is the file size of ActiveSegment.
	ActiveBytes int64
	// The frames FirstSequence to SyncedSequence exist. More may follow in ActiveSegment.
	FirstSequence, SyncedSequence Sequence
}

func writeManifest(file vfs.File, contents manifest) error {
	sector := make([]byte, sectorBytes)
	if _, err := binary.Encode(sector[4:], binary.LittleEndian, contents); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(sector, computeChecksum(sector, 0))
	return writeDurably(file, sector, 0)
}

func readManifest(file vfs.File) (contents manifest, err error) {
	sector := make([]byte, sectorBytes)
	if _, err := file.ReadAt(sector, 0); err != nil && !errors.Is(err, io.EOF) {
		return contents, err
	}
	if binary.LittleEndian.Uint32(sector) != computeChecksum(sector, 0) {
		return contents, newCorruptionError("checksum mismatch in %s", manifestName)
	}
	if _, err := binary.Decode(sector[4:], binary.LittleEndian, &contents); err != nil {
		return contents, err
	}
	if contents.Version < 1 || contents.Version > formatVersion {
		return contents, fmt.Errorf("format version %d is not supported; this build reads versions 1 to %d", contents.Version, formatVersion)
	}
	return contents, nil
}

// createManifest atomically creates the manifest of an empty log. The caller syncs the directory.
func createManifest(fs vfs.FS, path string) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	empty := manifest{Version: formatVersion, FirstSegment: 1, FirstSequence: 1}
	if err := errors.Join(writeManifest(file, empty), file.Close()); err != nil {
		return err
	}
	return fs.Rename(temporaryPath, path)
}

// saveManifest durably declares that the log consists of segments.
func (l *Log) saveManifest(segments []*segment) error {
	if len(segments) == 0 {
		return nil // The manifest of an empty log never changes.
	}
	first, active := segments[0], segments[len(segments)-1]
	return writeManifest(l.manifestFile, manifest{
		Version:        formatVersion,
		FirstSegment:   first.number,
		ActiveSegment:  active.number,
		ActiveBytes:    active.fileBytes,
		FirstSequence:  first.firstSequence,
		SyncedSequence: l.SyncedSequence(),
	})
}
