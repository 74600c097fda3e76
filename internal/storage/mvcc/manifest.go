package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's manifest is a sequence of blocks, in which each record is one or more chunks: a checksum, a length, a type and a payload.
// Pebble takes any invalid chunk for the end of the file, and then deletes the tables that later records have added.
// Its reader does not tell a torn write from damage, so this file parses the chunks itself.
const (
	manifestBlockBytes  = 32 << 10
	manifestHeaderBytes = 7
	chunkTypeOffset     = 6
	// These are the types of the chunks that start a record.
	fullChunkType, firstChunkType = 1, 2
	diskSectorBytes               = 512
)

var manifestChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// verifyManifest returns an error unless the current manifest is intact, apart from a torn last write (S6).
func verifyManifest(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return err
	}
	if !description.Exists {
		return errors.New("it lacks its empty file marker.manifest.*")
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	offset := findInvalidChunk(content)
	if offset < len(content) && !isTornWrite(content, offset) {
		return fmt.Errorf("%s is corrupt: checksum mismatch at offset %d", description.ManifestFilename, offset)
	}
	return verifyManifestLength(fileSystem, description.ManifestFilename, min(offset, len(content)))
}

// findInvalidChunk returns at least len(content) if all chunks are valid.
func findInvalidChunk(content []byte) (offset int) {
	for offset < len(content) {
		if remainingBytes := manifestBlockBytes - offset%manifestBlockBytes; remainingBytes < manifestHeaderBytes {
			offset += remainingBytes
		} else if end := getChunkEnd(content, offset); isChunkValid(content, offset, end) {
			offset = end
		} else {
			break
		}
	}
	return offset
}

// isTornWrite reports whether a crash can explain the invalid chunk at offset. Each record is synced
// before the next is written, so no record may follow, and the file must end early or have an unwritten sector.
func isTornWrite(content []byte, offset int) bool {
	for start := offset + 1; start+manifestHeaderBytes <= len(content); start++ {
		if kind := content[start+chunkTypeOffset]; (kind == fullChunkType || kind == firstChunkType) && isChunkValid(content, start, getChunkEnd(content, start)) {
			return false
		}
	}
	if isChunkValid(content, offset, len(content)) { // Only its length is damaged.
		return false
	}
	for start, end := offset, 0; start < len(content); start = end {
		end = min(start-start%diskSectorBytes+diskSectorBytes, len(content))
		if len(bytes.Trim(content[start:end], "\x00")) == 0 {
			return true
		}
	}
	return getChunkEnd(content, offset) > len(content)
}

// getChunkEnd returns the end of the chunk at start according to its header, which may be beyond content.
func getChunkEnd(content []byte, start int) int {
	end := start + manifestHeaderBytes
	if end <= len(content) {
		end += int(binary.LittleEndian.Uint16(content[start+4:]))
	}
	return end
}

func isChunkValid(content []byte, start, end int) bool {
	if end > len(content) || end < start+manifestHeaderBytes {
		return false
	}
	checksum := crc32.Checksum(content[start+chunkTypeOffset:end], manifestChecksumTable)
	return binary.LittleEndian.Uint32(content[start:]) == (checksum>>15|checksum<<17)+0xa282ead8 // LevelDB's mask.
}
