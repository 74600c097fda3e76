package datadir

import (
	"errors"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/wire"
)

const markerPrefix = "MARKER-"

// FingerprintFunction returns a value that is constant for the file at path, and differs for a copy of it.
type FingerprintFunction func(path string) (string, error)

// IsCopy reports whether the directory is a file copy, which may be older than what the node has acknowledged (S4).
func (d *Directory) IsCopy() bool { return d.Identity().Fingerprint == "" }

// AcceptCopy durably makes the present files the original.
func (d *Directory) AcceptCopy() error { return d.commit(func(*wire.Identity) {}, true) }

// checkOriginal reports whether the present files are those that the identity records, or the directory is new.
func (d *Directory) checkOriginal() (bool, error) {
	identity := d.Identity()
	if identity.StartCount == 0 {
		return true, nil
	}
	fingerprint, err := d.readFingerprint(identity)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return fingerprint == identity.Fingerprint, err
}

// readFingerprint covers identity's marker and, for a restore of the storage alone, the log's OWNER file.
func (d *Directory) readFingerprint(identity *wire.Identity) (string, error) {
	marker, err := d.fingerprintFile(d.getPath(formatMarkerName(identity.MarkerNumber)))
	if err != nil || !identity.HasStorage {
		return marker, err
	}
	logPath := d.LogPath()
	if isRenamed, err := checkExists(d.fileSystem, logPath); err != nil {
		return "", err
	} else if !isRenamed {
		logPath += stagingSuffix
	}
	owner, err := d.fingerprintFile(d.fileSystem.PathJoin(logPath, ownerName))
	return marker + " " + owner, err
}

// ReplaceMarker commits a marker file with a new name, and deletes the others. A restore of an earlier copy
// must then create its marker again, even with a tool that skips unchanged files, such as rsync.
// It writes nothing if the files were replaced while the directory was open, so that the next start finds a copy.
func (d *Directory) ReplaceMarker() error {
	if isOriginal, err := d.checkOriginal(); err != nil || !isOriginal {
		return err
	}
	return d.updateWithNewMarker(func(*wire.Identity) {})
}

func (d *Directory) updateWithNewMarker(modify func(*wire.Identity)) error {
	markerNumber := max(d.Identity().MarkerNumber, d.lastMarkerNumber) + 1
	d.lastMarkerNumber = markerNumber
	markerName := formatMarkerName(markerNumber)
	marker, err := d.fileSystem.Create(d.getPath(markerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Sync(), marker.Close(), syncDirectory(d.fileSystem, d.path)); err != nil {
		return err
	}
	err = d.update(func(identity *wire.Identity) {
		identity.MarkerNumber = markerNumber
		modify(identity)
	})
	if err != nil {
		return err
	}
	names, err := d.fileSystem.List(d.path)
	for _, name := range names {
		if strings.HasPrefix(name, markerPrefix) && name != markerName {
			err = errors.Join(err, d.fileSystem.Remove(d.getPath(name)))
		}
	}
	return errors.Join(err, syncDirectory(d.fileSystem, d.path))
}

func formatMarkerName(number uint64) string {
	return markerPrefix + strconv.FormatUint(number, 10)
}
