// Package bootmemory keeps a node's last synced log sequence number in memory that outlives the process, but
// not the boot. No rollback of a disk reaches that memory, so it can prove that the disk is current (R1).
//
// The file holds the boot ID and sequence number of the last sync in 16 bytes, which each sync overwrites, and then a wire.BootRecord.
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
	observedSyncBytes = 16
	// fileSuffix is the format's version. A build that does not find its own format only lacks the proof.
	fileSuffix = ".v1"
)

// File is the record of one data directory. It is for one task at a time.
type File struct {
	// PrepareDirectory, if set, precedes each Save. A cleaner of temporary files may have removed the directory.
	PrepareDirectory func() error
	// OnDiscard, if set, makes a failed Save remove the record, and receives its error. The next process then only lacks the proof.
	OnDiscard func(error)

	fileSystem vfs.FS
	path       string
	// open is nil unless the last Save has written the record.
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
func (f *File) Load() (*wire.ObservedSync, *wire.BootRecord, error) {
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
	if len(content) < observedSyncBytes || record.UnmarshalVT(content[observedSyncBytes:]) != nil {
		return nil, nil, fmt.Errorf("%s is corrupt; it is safe to delete", f.path)
	}
	return &wire.ObservedSync{BootId: binary.BigEndian.Uint64(content), Sequence: binary.BigEndian.Uint64(content[8:])}, record, nil
}

func encodeObservedSync(observed *wire.ObservedSync) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, observedSyncBytes), observed.BootId), observed.Sequence)
}

// Save replaces the whole file atomically. After an error an outdated record may remain, so nothing may be acknowledged.
func (f *File) Save(observed *wire.ObservedSync, record *wire.BootRecord) error {
	err := f.replaceFile(observed, record)
	if err == nil || f.OnDiscard == nil {
		return err
	}
	if removalErr := errors.Join(f.Close(), f.Remove()); removalErr != nil {
		return errors.Join(err, removalErr)
	}
	f.OnDiscard(err)
	return nil
}

func (f *File) replaceFile(observed *wire.ObservedSync, record *wire.BootRecord) error {
	body, err := record.MarshalVT()
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if f.PrepareDirectory != nil {
		if err := f.PrepareDirectory(); err != nil {
			return err
		}
	}
	// safeguard: R1-atomic-record
	temporaryPath := f.path + ".tmp"
	created, err := f.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.open = created
	if _, err := f.open.Write(append(encodeObservedSync(observed), body...)); err != nil {
		return err
	}
	return f.fileSystem.Rename(temporaryPath, f.path)
}

// SaveObservedSync replaces the observed sync of the last Save, with one system call.
func (f *File) SaveObservedSync(observed *wire.ObservedSync) error {
	if f.open == nil {
		return nil
	}
	_, err := f.open.WriteAt(encodeObservedSync(observed), 0)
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
