package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// A frame is what one Sync writes: a whole number of blocks, so that no write
// touches a block that an earlier Sync made durable. It is divided into sectors:
//
//	checksum uint32 | sequence uint64 | frame's sector count uint32 | 496 bytes of records
//
// The checksum is the CRC32C of the rest of the sector, seeded with the
// sector's index in its file. A disk writes a sector completely or not at all,
// so after a power loss every sector is new, stale (a lower sequence, in a
// recycled file) or zero. Anything else is damage. A header at every sector
// boundary also means that no value stored by a user is ever parsed as one.
const (
	sectorBytes        = valuefile.SectorBytes
	sectorHeaderBytes  = valuefile.SectorHeaderBytes
	sectorPayloadBytes = valuefile.SectorPayloadBytes
	blockBytes         = 4096
)

var (
	crcTable  = crc32.MakeTable(crc32.Castagnoli)
	zeroBlock [blockBytes]byte
)

// position addresses a byte in the concatenated payloads of all sectors. It is
// known as soon as a record is buffered, before its segment is chosen. It is
// never stored: each Open counts from zero.
type position int64

// countPayloadBytes returns how many positions fileBytes of whole sectors hold.
func countPayloadBytes(fileBytes int64) position {
	return position(fileBytes / sectorBytes * sectorPayloadBytes)
}

func roundUp(value, multiple int64) int64 { return (value + multiple - 1) / multiple * multiple }

type sectorHeader struct {
	sequence    Sequence
	sectorCount uint32
}

func (h sectorHeader) countFrameBytes() int64 { return int64(h.sectorCount) * sectorBytes }

func computeChecksum(sector []byte, fileOffset int64) uint32 {
	return crc32.Update(uint32(fileOffset/sectorBytes), crcTable, sector[4:sectorBytes])
}

// parseSector verifies the sector at the start of data, which was read from
// fileOffset. A sector of zeros is valid and has sequence 0.
func parseSector(data []byte, fileOffset int64) (header sectorHeader, isValid bool) {
	if len(data) < sectorBytes {
		return sectorHeader{}, false
	}
	if binary.LittleEndian.Uint32(data) != computeChecksum(data, fileOffset) {
		return sectorHeader{}, bytes.Equal(data[:sectorBytes], zeroBlock[:sectorBytes])
	}
	return sectorHeader{Sequence(binary.LittleEndian.Uint64(data[4:])), binary.LittleEndian.Uint32(data[12:])}, true
}

// appendPayload appends the payloads of sectors to destination, which may be sectors[:0].
func appendPayload(destination, sectors []byte) []byte {
	for ; len(sectors) > 0; sectors = sectors[sectorBytes:] {
		destination = append(destination, sectors[sectorHeaderBytes:sectorBytes]...)
	}
	return destination
}

// frame collects records in their layout on disk, so an entry is copied once.
type frame struct {
	sequence Sequence
	start    position // of the first payload byte
	end      position // of the next payload byte
	data     []byte   // sectors; their headers are undefined until seal
}

func (f *frame) appendBytes(payload []byte) {
	f.end += position(len(payload))
	if len(payload) > blockBytes {
		// Growing sector by sector would allocate and copy a large entry about five times. The last block is for pad.
		f.data = slices.Grow(f.data, (len(payload)/sectorPayloadBytes+2)*sectorBytes+blockBytes)
	}
	for len(payload) > 0 {
		if len(f.data)%sectorBytes == 0 {
			f.data = append(f.data, zeroBlock[:sectorHeaderBytes]...)
		}
		count := min(len(payload), sectorBytes-len(f.data)%sectorBytes)
		f.data = append(f.data, payload[:count]...)
		payload = payload[count:]
	}
}

func (f *frame) appendUvarints(values ...uint64) {
	var scratch [8 * binary.MaxVarintLen64]byte
	encoded := scratch[:0]
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, value)
	}
	f.appendBytes(encoded)
}

// pad completes the last block with zeros.
func (f *frame) pad() {
	paddedBytes := roundUp(int64(len(f.data)), blockBytes)
	f.data = append(f.data, zeroBlock[:paddedBytes-int64(len(f.data))]...)
	f.end = f.start + countPayloadBytes(paddedBytes)
}

// seal fills in the sector headers of a padded frame that will be written at fileOffset.
func (f *frame) seal(fileOffset int64) {
	sectorCount := uint32(len(f.data) / sectorBytes)
	for offset := 0; offset < len(f.data); offset += sectorBytes {
		sector := f.data[offset : offset+sectorBytes]
		binary.LittleEndian.PutUint64(sector[4:], uint64(f.sequence))
		binary.LittleEndian.PutUint32(sector[12:], sectorCount)
		binary.LittleEndian.PutUint32(sector, computeChecksum(sector, fileOffset+int64(offset)))
	}
}
