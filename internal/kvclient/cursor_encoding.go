package kvclient

import (
	"bytes"
	"encoding/binary"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// Segments are encoded as their count, and for each
//
//	flags | start key, unless it is the previous end | end key | timestamp - base | timestamp - applied timestamp | lineage ID (8 bytes)
//
// Numbers are varints, the second difference is signed, and a key starts with its length.
const (
	flagHasStart = 1 << iota
	flagNeedsScan
)

func (s segments) appendEncoded(data []byte, base hlc.Timestamp) []byte {
	appendKey := func(key keyspace.Key) { data = append(binary.AppendUvarint(data, uint64(len(key))), key...) }
	data = binary.AppendUvarint(data, uint64(len(s)))
	for index, current := range s {
		var flags byte
		if index == 0 || !bytes.Equal(s[index-1].span.End, current.span.Start) {
			flags |= flagHasStart
		}
		if current.needsScan {
			flags |= flagNeedsScan
		}
		if data = append(data, flags); flags&flagHasStart != 0 {
			appendKey(current.span.Start)
		}
		appendKey(current.span.End)
		data = binary.AppendVarint(binary.AppendUvarint(data, uint64(current.timestamp-base)), int64(current.timestamp-current.appliedTimestamp))
		data = binary.BigEndian.AppendUint64(data, current.lineageID)
	}
	return data
}

// decodeSegments sets reader.isMalformed unless the result keeps the invariant of its type.
func decodeSegments(reader *fieldReader, base hlc.Timestamp) (decoded segments) {
	var previousEnd keyspace.Key
	for count := reader.readVarint(); uint64(len(decoded)) < count && !reader.isMalformed; {
		flags := reader.readVarint()
		current := segment{span: keyspace.Span{Start: previousEnd}, needsScan: flags&flagNeedsScan != 0}
		if flags&flagHasStart != 0 {
			current.span.Start = reader.readKey()
		}
		current.span.End, current.timestamp = reader.readKey(), base+hlc.Timestamp(reader.readVarint())
		zigzag := reader.readVarint()
		current.appliedTimestamp, current.lineageID = current.timestamp-hlc.Timestamp(zigzag>>1^-(zigzag&1)), reader.readFixed()
		isOrdered := len(decoded) == 0 || (previousEnd != nil && bytes.Compare(previousEnd, current.span.Start) <= 0)
		if current.span.Start == nil || current.span.IsEmpty() || !isOrdered || current.timestamp == 0 {
			reader.isMalformed = true
		}
		decoded, previousEnd = append(decoded, current), current.span.End
	}
	return decoded
}

// fieldReader returns zero values once its data is malformed.
type fieldReader struct {
	data        []byte
	isMalformed bool
}

func (r *fieldReader) readBytes(count uint64) (field []byte) {
	if r.isMalformed = r.isMalformed || count > uint64(len(r.data)); !r.isMalformed {
		field, r.data = r.data[:count:count], r.data[count:]
	}
	return field
}

func (r *fieldReader) readFixed() uint64 {
	if field := r.readBytes(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

func (r *fieldReader) readVarint() uint64 {
	value, length := binary.Uvarint(r.data)
	if r.isMalformed = r.isMalformed || length <= 0; r.isMalformed {
		return 0
	}
	r.data = r.data[length:]
	return value
}

// readKey returns nil for the end of the key space.
func (r *fieldReader) readKey() keyspace.Key {
	length := r.readVarint()
	if length == 0 {
		return nil
	}
	r.isMalformed = r.isMalformed || length < keyspace.PrefixBytes || length > keyspace.PrefixBytes+maxBoundBytes
	return r.readBytes(length)
}
