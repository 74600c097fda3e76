package datadir

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// A record file is: magic, format version, payload, and a CRC-32C of all that precedes it.
const (
	fileMagic     = "DRIFTPRF"
	formatVersion = 2
	// movedFormatVersion is that of an identity with a pending move. Builds that would ignore the move refuse it.
	movedFormatVersion = 3
	headerBytes        = len(fileMagic) + 4
	checksumBytes      = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// writeRecord replaces the file at path atomically and durably.
func writeRecord(fileSystem vfs.FS, path string, payload []byte) error {
	return writeVersionedRecord(fileSystem, path, formatVersion, payload)
}

func writeVersionedRecord(fileSystem vfs.FS, path string, version uint32, payload []byte) error {
	content := append(binary.BigEndian.AppendUint32([]byte(fileMagic), version), payload...)
	content = binary.BigEndian.AppendUint32(content, crc32.Checksum(content, checksumTable))

	temporaryPath := path + ".tmp"
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// readRecord returns the payload of the file at path. The error matches fs.ErrNotExist if there is no file.
func readRecord(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if len(content) < headerBytes+checksumBytes || !bytes.HasPrefix(content, []byte(fileMagic)) {
		return nil, fmt.Errorf("%s is corrupt: its %d bytes do not start with a Driftproof header", path, len(content))
	}
	body := content[:len(content)-checksumBytes]
	stored, computed := binary.BigEndian.Uint32(content[len(body):]), crc32.Checksum(body, checksumTable)
	if stored != computed {
		return nil, fmt.Errorf("%s is corrupt: stored checksum %08x, computed checksum %08x", path, stored, computed)
	}
	if version := binary.BigEndian.Uint32(body[len(fileMagic):]); version < 1 || version > movedFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, but this binary supports versions 1 to %d", path, version, movedFormatVersion)
	}
	return body[headerBytes:], nil
}

// moveDirectory durably renames the storage directory source to target. It can be repeated after a crash, and deletes nothing.
// A crash can leave both names, but so can a restore into a used data directory, with different contents.
// An existing target therefore must have the owner of source, and receives it as a subdirectory.
func moveDirectory(fileSystem vfs.FS, source, target string) error {
	if exists, err := checkExists(fileSystem, source); !exists || err != nil {
		return err
	}
	if exists, err := checkExists(fileSystem, target); err != nil {
		return err
	} else if exists {
		if err := checkSameOwner(fileSystem, source, target); err != nil {
			return fmt.Errorf("move %s to %s, which exists: %w: %s", source, target, err, RecoveryHint)
		}
		return moveDirectory(fileSystem, source, fileSystem.PathJoin(target, duplicateName))
	}
	if err := fileSystem.Rename(source, target); err != nil {
		return err
	}
	for _, parent := range slices.Compact([]string{fileSystem.PathDir(target), fileSystem.PathDir(source)}) {
		if err := durable.SyncDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	return nil
}

func checkSameOwner(fileSystem vfs.FS, first, second string) error {
	firstOwner, firstErr := readRecord(fileSystem, fileSystem.PathJoin(first, ownerName))
	secondOwner, secondErr := readRecord(fileSystem, fileSystem.PathJoin(second, ownerName))
	if err := cmp.Or(firstErr, secondErr); err != nil || bytes.Equal(firstOwner, secondOwner) {
		return err
	}
	return fmt.Errorf("the directories have different owners, disk tokens %s and %s", firstOwner, secondOwner)
}

func checkExists(fileSystem vfs.FS, path string) (bool, error) {
	_, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// readMessage decodes the record file name into message, unless that file does not exist.
func (d *Directory) readMessage(name string, message interface{ UnmarshalVT([]byte) error }) (isFound bool, err error) {
	payload, err := readRecord(d.fileSystem, d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := message.UnmarshalVT(payload); err != nil {
		return false, fmt.Errorf("decode %s: %w", name, err)
	}
	return true, nil
}
