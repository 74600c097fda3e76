package datadir

import (
	"errors"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const revocationName = "last-revocation"

// RevocationFile holds the sequence number of the last token revocation that the node has applied. It outlives a change of node ID.
type RevocationFile struct {
	fileSystem vfs.FS
	path       string
}

// RevocationFile returns the file, which one task at a time may use beside any other use of d.
func (d *Directory) RevocationFile() RevocationFile {
	return RevocationFile{fileSystem: d.fileSystem, path: d.getPath(revocationName)}
}

// SaveSequence durably replaces the sequence number.
func (f RevocationFile) SaveSequence(sequence uint64) error {
	return writeRecord(f.fileSystem, f.path, strconv.AppendUint(nil, sequence, 10))
}

// LoadSequence returns the sequence number, or 0 if none has been saved.
func (f RevocationFile) LoadSequence() (uint64, error) {
	payload, err := readRecord(f.fileSystem, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(payload), 10, 64)
}
