package mvcc

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A snapshot is a sequence of chunks of stored entries, in key order:
//
//	format version (1) | last-chunk flag (1) | chunk index (4) | length-prefixed key and value ... | checksum (8)
const (
	chunkHeaderBytes   = 1 + 1 + 4
	chunkChecksumBytes = 8
	// targetChunkBytes ends a chunk after the entry that reaches it. Most chunks then fit in a pooled buffer of 1 MiB.
	targetChunkBytes = 1<<20 - 32<<10
)

type chunkHeader struct {
	index  uint32
	isLast bool
}

// sealChunk fills in the chunkHeaderBytes reserved at the start of chunk, and appends the checksum.
func sealChunk(chunk []byte, header chunkHeader) []byte {
	chunk[0], chunk[1] = formatVersion, 0
	if header.isLast {
		chunk[1] = 1
	}
	binary.BigEndian.PutUint32(chunk[2:], header.index)
	return binary.BigEndian.AppendUint64(chunk, xxhash.Sum64(chunk))
}

// openChunk verifies chunk, and returns its header and its encoded entries.
func openChunk(chunk []byte) (chunkHeader, []byte, error) {
	if len(chunk) < chunkHeaderBytes+chunkChecksumBytes {
		return chunkHeader{}, nil, fmt.Errorf("chunk has %d bytes, expected at least %d", len(chunk), chunkHeaderBytes+chunkChecksumBytes)
	}
	if chunk[0] != formatVersion {
		return chunkHeader{}, nil, fmt.Errorf("chunk format version is %d, and this build supports only %d", chunk[0], formatVersion)
	}
	content := chunk[:len(chunk)-chunkChecksumBytes]
	if actual, expected := xxhash.Sum64(content), binary.BigEndian.Uint64(chunk[len(content):]); actual != expected {
		return chunkHeader{}, nil, fmt.Errorf("chunk checksum is %016x, expected %016x", actual, expected)
	}
	return chunkHeader{index: binary.BigEndian.Uint32(chunk[2:]), isLast: chunk[1] != 0}, content[chunkHeaderBytes:], nil
}

func appendField(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// cutField splits the first length-prefixed field from data.
func cutField(data []byte) (field, rest []byte, isComplete bool) {
	length, headerBytes := binary.Uvarint(data)
	if headerBytes <= 0 || length > uint64(len(data)-headerBytes) {
		return nil, nil, false
	}
	data = data[headerBytes:]
	return data[:length], data[length:], true
}
