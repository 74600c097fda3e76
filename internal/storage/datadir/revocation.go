package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/big"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	revocationName = "last-revocation"
	// revokedIDsName is a separate file, because builds of cluster version 2 read and write only revocationName.
	revokedIDsName = "revoked-tokens"
	completeAtName = "tokens-complete-at"
)

// RevocationFile holds the token revocations that the node has applied: the sequence number of the last, and a bit set of the
// revoked IDs. It outlives a change of node ID.
type RevocationFile struct {
	fileSystem                            vfs.FS
	sequencePath, idsPath, completeAtPath string
}

// RevocationFile returns the file, which may be used beside any other use of d. Each Save method allows one task at a time.
func (d *Directory) RevocationFile() RevocationFile {
	return RevocationFile{
		fileSystem: d.fileSystem, sequencePath: d.getPath(revocationName), idsPath: d.getPath(revokedIDsName), completeAtPath: d.getPath(completeAtName),
	}
}

// SaveRevocations durably replaces the revocations.
func (f RevocationFile) SaveRevocations(sequence uint64, revokedIDs *big.Int) error {
	if err := writeRecord(f.fileSystem, f.idsPath, append(binary.BigEndian.AppendUint64(nil, sequence), revokedIDs.Bytes()...)); err != nil {
		return err
	}
	return writeRecord(f.fileSystem, f.sequencePath, strconv.AppendUint(nil, sequence, 10))
}

// LoadRevocations returns sequence 0 if none has been saved. revokedIDs is nil unless it is readable and was saved with sequence.
func (f RevocationFile) LoadRevocations() (sequence uint64, revokedIDs *big.Int, err error) {
	payload, err := readRecord(f.fileSystem, f.sequencePath)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil, nil
	} else if err != nil {
		return 0, nil, err
	}
	if sequence, err = strconv.ParseUint(string(payload), 10, 64); err != nil {
		return 0, nil, err
	}
	payload, _ = readRecord(f.fileSystem, f.idsPath) // It is nil after an error, and sequence alone is safe.
	if bits, hasSequence := bytes.CutPrefix(payload, binary.BigEndian.AppendUint64(nil, sequence)); hasSequence {
		revokedIDs = new(big.Int).SetBytes(bits)
	}
	return sequence, revokedIDs, nil
}

// SaveCompleteAt durably replaces the time up to which the revocations are complete.
func (f RevocationFile) SaveCompleteAt(wallTime time.Time) error {
	return writeRecord(f.fileSystem, f.completeAtPath, wallTime.UTC().AppendFormat(nil, time.RFC3339Nano))
}

// LoadCompleteAt returns the zero time if the file is missing or unreadable.
func (f RevocationFile) LoadCompleteAt() time.Time {
	payload, _ := readRecord(f.fileSystem, f.completeAtPath)
	wallTime, _ := time.Parse(time.RFC3339Nano, string(payload))
	return wallTime
}
