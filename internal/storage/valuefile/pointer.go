package valuefile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// PointerBytes is the length of an encoded Pointer.
const PointerBytes = 8 + 8 + 4 + 4

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Pointer locates a value. Its checksum is computed from the value in memory, so it also detects a wrong or overwritten file.
type Pointer struct {
	File             ID
	Offset           int64
	Length, checksum uint32
}

func (f *file) makePointer(offset int64, value []byte) Pointer {
	f.referencedBytes.Add(int64(len(value)))
	return Pointer{File: f.id, Offset: offset, Length: uint32(len(value)), checksum: crc32.Checksum(value, crcTable)}
}

// AppendTo appends the encoding of p.
func (p Pointer) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(p.File)), uint64(p.Offset))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, p.Length), p.checksum)
}

// DecodePointer is the inverse of AppendTo.
func DecodePointer(encoded []byte) (Pointer, error) {
	if len(encoded) != PointerBytes {
		return Pointer{}, fmt.Errorf("%w: a pointer has %d bytes, expected %d", ErrCorrupt, len(encoded), PointerBytes)
	}
	return Pointer{
		File: ID(binary.BigEndian.Uint64(encoded)), Offset: int64(binary.BigEndian.Uint64(encoded[8:])),
		Length: binary.BigEndian.Uint32(encoded[16:]), checksum: binary.BigEndian.Uint32(encoded[20:]),
	}, nil
}
