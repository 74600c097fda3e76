package durable

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record is a checksum of the rest, the payload's length and the payload.
const checksumBytes, recordHeaderBytes = 4, 8

// WriteRecord overwrites the start of file with payload, and syncs it. A power loss meanwhile may leave no valid record.
func WriteRecord(file vfs.File, payload []byte) error {
	record := append(binary.BigEndian.AppendUint32(make([]byte, checksumBytes), uint32(len(payload))), payload...)
	binary.BigEndian.PutUint32(record, crc32.ChecksumIEEE(record[checksumBytes:]))
	if _, err := file.WriteAt(record, 0); err != nil {
		return err
	}
	return file.SyncData()
}

// ReadRecord returns the payload of the last WriteRecord, or nil if path is missing or has no valid record.
func ReadRecord(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil || len(content) < recordHeaderBytes {
		return nil, err
	}
	end := recordHeaderBytes + int64(binary.BigEndian.Uint32(content[checksumBytes:]))
	if end > int64(len(content)) || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[checksumBytes:end]) {
		return nil, nil
	}
	return content[recordHeaderBytes:end], nil
}
