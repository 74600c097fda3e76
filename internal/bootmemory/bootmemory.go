// Package bootmemory keeps a node's last synced log sequence number in memory that outlives the process, but
// not the boot. No rollback of a disk reaches that memory, so it can prove that the disk is current (R1).
//
// The file holds the witness of the last sync in 16 bytes, which each sync overwrites, and then a wire.BootRecord.
package bootmemory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	witnessBytes = 16
	// fileSuffix is the format's version. A build that does not find its own format only lacks the proof.
	fileSuffix = ".v1"
)

// File is the record of one data directory. It is for one task at a time.
type File struct {
	fileSystem vfs.FS
	path       string
	// open is nil before the first Save.
	open vfs.File
}

// NewFile returns the record of diskToken in directory, which must be on a file system in memory.
// Copies of a data directory share their token, so only the copy that ran last matches the record.
func NewFile(fileSystem vfs.FS, directory, diskToken string) *File {
	return &File{fileSystem: fileSystem, path: fileSystem.PathJoin(directory, diskToken+fileSuffix)}
}

// GetPath returns the path of the record.
func (f *File) GetPath() string { return f.path }

// Load returns what was last saved in this boot, or nil.
func (f *File) Load() (*wire.Witness, *wire.BootRecord, error) {
	file, err := f.fileSystem.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, nil, err
	}
	record := &wire.BootRecord{}
	if len(content) < witnessBytes || record.UnmarshalVT(content[witnessBytes:]) != nil {
		return nil, nil, fmt.Errorf("%s is corrupt; it is safe to delete", f.path)
	}
	return &wire.Witness{BootId: binary.BigEndian.Uint64(content), Sequence: binary.BigEndian.Uint64(content[8:])}, record, nil
}

func encodeWitness(witness *wire.Witness) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, witnessBytes), witness.BootId), witness.Sequence)
}

// Save replaces the whole file atomically.
func (f *File) Save(witness *wire.Witness, record *wire.BootRecord) error {
	body, err := record.MarshalVT()
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	temporaryPath := f.path + ".tmp"
	if f.open, err = f.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if _, err := f.open.Write(append(encodeWitness(witness), body...)); err != nil {
		return err
	}
	return f.fileSystem.Rename(temporaryPath, f.path)
}

// SaveWitness replaces the witness of the last Save, with one system call.
func (f *File) SaveWitness(witness *wire.Witness) error {
	_, err := f.open.WriteAt(encodeWitness(witness), 0)
	return err
}

// Close leaves the record for the next process.
func (f *File) Close() (err error) {
	if f.open != nil {
		f.open, err = nil, f.open.Close()
	}
	return err
}

// Remove deletes the record, if there is one, as a reboot would.
func (f *File) Remove() error { return f.fileSystem.RemoveAll(f.path) }
