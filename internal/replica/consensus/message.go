package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Message passes between two members of a shard. Exactly one field is set.
type Message struct {
	Raft    *raftpb.Message
	Control *wire.ReplicaMessage
}

// From returns the sender.
func (m Message) From() keyspace.ReplicaID {
	return keyspace.ReplicaID(m.Raft.GetFrom() | m.Control.GetFromReplicaId())
}

// To returns the receiver.
func (m Message) To() keyspace.ReplicaID {
	return keyspace.ReplicaID(m.Raft.GetTo() | m.Control.GetToReplicaId())
}

// MakeReply addresses reply to the sender of m.
func (m Message) MakeReply(reply *wire.ReplicaMessage) Message {
	return newControlMessage(m.To(), m.From(), reply)
}

func newControlMessage(from, to keyspace.ReplicaID, control *wire.ReplicaMessage) Message {
	control.FromReplicaId, control.ToReplicaId = uint64(from), uint64(to)
	return Message{Control: control}
}

// NewRaftMessage returns a message with the fields that every type has.
func NewRaftMessage(kind raftpb.MessageType, from, to keyspace.ReplicaID, term uint64) *raftpb.Message {
	return &raftpb.Message{Type: kind.Enum(), From: new(uint64(from)), To: new(uint64(to)), Term: &term}
}
