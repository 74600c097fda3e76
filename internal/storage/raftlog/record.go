package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// A frame's payload is a list of records, followed by zeros. All numbers are uvarints.
//
//	metadata:   kind, size, bytes
//	all others: kind, shard, replica, hard state, index, term, entry count, entries
//	entry:      term, size, raftpb.Entry in protobuf encoding
type recordKind uint64

const (
	kindPadding recordKind = iota
	kindMetadata
	// kindAppend replaces the entries above index, unless it has none of its own.
	kindAppend
	// kindReset discards all entries; the log continues after (index, term).
	kindReset
	// kindCheckpoint discards the entries up to (index, term). Its entries are
	// copies of those that follow index; the entries after them stay.
	kindCheckpoint
	// kindRemove discards the group.
	kindRemove
)

// recordHeader is a record about a group, without its entries.
type recordHeader struct {
	kind        recordKind
	group       GroupID
	state       HardState
	index, term uint64
}

// record is a parsed record. A metadata record has only kind and metadata.
type record struct {
	recordHeader
	slots    []slot
	metadata []byte
}

// slot is the index's data about one entry: 24 bytes and no pointer.
type slot struct {
	term     uint64
	position position // of the entry's protobuf encoding
	size     int64    // of that encoding
}

func (s slot) getEnd() position { return s.position + position(s.size) }

func (f *frame) appendMetadata(data []byte) {
	f.appendUvarints(uint64(kindMetadata), uint64(len(data)))
	f.appendBytes(data)
}

// appendRecord encodes a record, and appends a slot for each of entries to slots.
func (f *frame) appendRecord(header recordHeader, entries []*raftpb.Entry, slots []slot) []slot {
	f.appendUvarints(uint64(header.kind), uint64(header.group.Shard), uint64(header.group.Replica),
		header.state.Term, header.state.Vote, header.state.Commit)
	f.appendUvarints(header.index, header.term, uint64(len(entries)))
	var scratch [4 * (1 + binary.MaxVarintLen64)]byte
	for _, entry := range entries {
		prefix := appendEntryPrefix(scratch[:0], entry)
		size := len(prefix) + len(entry.Data)
		f.appendUvarints(entry.GetTerm(), uint64(size))
		slots = append(slots, slot{term: entry.GetTerm(), position: f.end, size: int64(size)})
		f.appendBytes(prefix)
		f.appendBytes(entry.Data)
	}
	return slots
}

// appendEntryPrefix appends the protobuf encoding of entry up to the bytes of
// Data. proto.Marshal would copy Data a second time.
func appendEntryPrefix(buffer []byte, entry *raftpb.Entry) []byte {
	const typeField, termField, indexField, dataField = 1, 2, 3, 4
	if entry.Type != nil {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, typeField, protowire.VarintType), uint64(*entry.Type))
	}
	if entry.Term != nil {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, termField, protowire.VarintType), *entry.Term)
	}
	if entry.Index != nil {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, indexField, protowire.VarintType), *entry.Index)
	}
	if entry.Data != nil {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, dataField, protowire.BytesType), uint64(len(entry.Data)))
	}
	return buffer
}

var errRecordOverrun = errors.New("a record extends beyond its frame")

// recordParser reads a frame's payload. After an error, every read returns zero.
type recordParser struct {
	payload []byte
	offset  int
	err     error
}

func (p *recordParser) readUvarint() uint64 {
	value, size := binary.Uvarint(p.payload[p.offset:])
	if size <= 0 || p.err != nil {
		p.err = errRecordOverrun
		return 0
	}
	p.offset += size
	return value
}

func (p *recordParser) readBytes() []byte {
	size := p.readUvarint()
	if size > uint64(len(p.payload)-p.offset) {
		p.err = errRecordOverrun
		return nil
	}
	p.offset += int(size)
	return p.payload[p.offset-int(size) : p.offset]
}

// parseRecords calls visit for each record in payload, whose first byte is at
// start. The record's slices are valid only during the call.
func parseRecords(payload []byte, start position, visit func(*record)) error {
	parser := recordParser{payload: payload}
	var parsed record
	for parser.offset < len(payload) {
		parsed = record{slots: parsed.slots[:0]}
		switch parsed.kind = recordKind(parser.readUvarint()); parsed.kind {
		case kindPadding:
			return parser.err
		case kindMetadata:
			parsed.metadata = parser.readBytes()
		case kindAppend, kindReset, kindCheckpoint, kindRemove:
			parsed.group = GroupID{keyspace.ShardID(parser.readUvarint()), keyspace.ReplicaID(parser.readUvarint())}
			parsed.state = HardState{parser.readUvarint(), parser.readUvarint(), parser.readUvarint()}
			parsed.index, parsed.term = parser.readUvarint(), parser.readUvarint()
			for count := parser.readUvarint(); count > 0 && parser.err == nil; count-- {
				term, size := parser.readUvarint(), len(parser.readBytes())
				parsed.slots = append(parsed.slots, slot{term, start + position(parser.offset-size), int64(size)})
			}
		default:
			return fmt.Errorf("unknown record kind %d", parsed.kind)
		}
		if parser.err != nil {
			return parser.err
		}
		visit(&parsed)
	}
	return nil
}
