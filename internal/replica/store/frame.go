package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A frame is a kind, the sender's boot ID and log sequence number, and a body. Numbers are unsigned
// varints and byte strings have a length prefix. The transport carries the version.
type frameKind uint64

const (
	// frameMessages holds a wire.Heartbeat, which may be empty, and the messages of any number of shards.
	frameMessages frameKind = iota + 1
	// frameHeartbeat holds a wire.Heartbeat.
	frameHeartbeat
	// frameRolledBack holds the boot ID that was refused, the sequence number remembered from before it, and a wire.PeerRecord with the sender's runs.
	frameRolledBack
	// frameSnapshot holds a wire.SnapshotPart. It is the payload of a call.
	frameSnapshot
	// frameClock holds a wire.ClockMessage.
	frameClock
	// frameReplication holds a wire.ReplicationRequest. It is the payload of a call.
	frameReplication
	// frameVersions holds a wire.VersionRequest. It is the payload of a call.
	frameVersions
	// frameDelegation holds a wire.SnapshotDelegation. It is the payload of a call.
	frameDelegation
)

// envelope is a message with its shard and the other node.
type envelope struct {
	node    keyspace.NodeID
	shard   keyspace.ShardID
	message consensus.Message
	// boot is the run that a received message came from.
	boot lease.BootID
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// newFrame returns a header with room for bodyBytes. The sequence number covers every sync that the body acknowledges.
func (s *Store) newFrame(kind frameKind, bodyBytes int) []byte {
	return appendNumbers(wire.GetBuffer(3*binary.MaxVarintLen64+bodyBytes),
		uint64(kind), uint64(s.boot), uint64(s.config.Log.SyncedSequence()))
}

// estimateMessageBytes is exact enough to size a buffer.
func estimateMessageBytes(message consensus.Message) int {
	size := 32 + len(message.Raft.GetContext()) + message.Control.SizeVT()
	for _, entry := range message.Raft.GetEntries() {
		size += 8 + len(entry.Data)
	}
	return size
}

// controlFlags marks a wire.ReplicaMessage. As a Raft message it would be MsgHup, which is never sent.
const controlFlags = 0

// appendMessage omits entry indexes, which count up from the message's index.
func appendMessage(buffer []byte, id keyspace.ShardID, message consensus.Message) []byte {
	if message.Control != nil {
		size := message.Control.SizeVT()
		return wire.AppendMessage(appendNumbers(buffer, uint64(id), controlFlags, uint64(size)), message.Control, size)
	}
	m := message.Raft
	flags := uint64(m.GetType()) << 1
	if m.GetReject() {
		flags |= 1
	}
	buffer = appendNumbers(buffer, uint64(id), flags, m.GetFrom(), m.GetTo(), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint(), uint64(len(m.Entries)))
	buffer = appendBytes(buffer, m.Context)
	for _, entry := range m.Entries {
		buffer = appendBytes(appendNumbers(buffer, uint64(entry.GetType()), entry.GetTerm()), entry.Data)
	}
	return buffer
}

var errTruncatedFrame = errors.New("the frame ends inside a field")

// frameReader returns zero values after its first error.
type frameReader struct {
	remaining []byte
	err       error
}

func (r *frameReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.remaining)
	if length <= 0 {
		r.remaining, r.err = nil, errTruncatedFrame
		return 0
	}
	r.remaining = r.remaining[length:]
	return number
}

// readLength reads a count of items that each take at least one byte.
func (r *frameReader) readLength() int {
	length := r.readNumber()
	if length > uint64(len(r.remaining)) {
		r.remaining, r.err = nil, errTruncatedFrame
		return 0
	}
	return int(length)
}

func (r *frameReader) readBytes() []byte {
	length := r.readLength()
	if length == 0 {
		return nil
	}
	data := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return data
}

func (r *frameReader) readHeader() (frameKind, lease.Origin) {
	kind := frameKind(r.readNumber())
	return kind, lease.Origin{Boot: lease.BootID(r.readNumber()), Sequence: r.readNumber()}
}

// decodedMessage and decodedEntry hold the targets of the pointer fields, so that each takes one allocation.
type decodedMessage struct {
	raftpb.Message
	kind                                               raftpb.MessageType
	reject                                             bool
	from, to, term, logTerm, index, commit, rejectHint uint64
}

type decodedEntry struct {
	raftpb.Entry
	kind        raftpb.EntryType
	term, index uint64
}

// readMessage returns a message whose entries and context alias the frame.
func (r *frameReader) readMessage() (keyspace.ShardID, consensus.Message) {
	id, flags := keyspace.ShardID(r.readNumber()), r.readNumber()
	if flags == controlFlags {
		control := &wire.ReplicaMessage{}
		if err := control.UnmarshalVT(r.readBytes()); err != nil {
			r.remaining, r.err = nil, err
		}
		return id, consensus.Message{Control: control}
	}
	m := &decodedMessage{
		kind: raftpb.MessageType(flags >> 1), reject: flags&1 != 0,
		from: r.readNumber(), to: r.readNumber(), term: r.readNumber(),
		logTerm: r.readNumber(), index: r.readNumber(), commit: r.readNumber(), rejectHint: r.readNumber(),
	}
	m.Type, m.Reject, m.From, m.To, m.Term = &m.kind, &m.reject, &m.from, &m.to, &m.term
	m.LogTerm, m.Index, m.Commit, m.RejectHint = &m.logTerm, &m.index, &m.commit, &m.rejectHint
	entryCount := r.readLength()
	m.Context = r.readBytes()
	for offset := range uint64(entryCount) {
		entry := &decodedEntry{kind: raftpb.EntryType(r.readNumber()), term: r.readNumber(), index: m.index + 1 + offset}
		entry.Type, entry.Term, entry.Index, entry.Data = &entry.kind, &entry.term, &entry.index, r.readBytes()
		if r.err != nil {
			break
		}
		m.Entries = append(m.Entries, &entry.Entry)
	}
	if r.err == nil && len(m.Context) != 0 && len(m.Context) < 8 {
		r.err = fmt.Errorf("a Raft message has a context of %d bytes", len(m.Context))
	}
	return id, consensus.Message{Raft: &m.Message}
}
