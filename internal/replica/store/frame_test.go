package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// drawBytes returns nil or at least minLength bytes, because a frame does not distinguish nil from empty.
func drawBytes(t *rapid.T, minLength int) []byte {
	return rapid.OneOf(rapid.Just[[]byte](nil), rapid.SliceOfN(rapid.Byte(), minLength, 200)).Draw(t, "bytes")
}

func drawEnvelope(t *rapid.T) envelope {
	drawNumber := func() *uint64 { return new(rapid.Uint64().Draw(t, "number")) }
	if rapid.Bool().Draw(t, "isControl") {
		control := &wire.ReplicaMessage{
			FromReplicaId: *drawNumber(), ToReplicaId: *drawNumber(), Vote: &wire.Vote{Term: *drawNumber(), Floor: *drawNumber()},
		}
		return envelope{shard: keyspace.ShardID(*drawNumber()), message: consensus.Message{Control: control}}
	}
	message := &raftpb.Message{
		Type:   raftpb.MessageType(rapid.Int32Range(1, int32(raftpb.MsgForgetLeader)).Draw(t, "type")).Enum(),
		Reject: new(rapid.Bool().Draw(t, "reject")), Context: drawBytes(t, 8),
		From: drawNumber(), To: drawNumber(), Term: drawNumber(), LogTerm: drawNumber(),
		Index: drawNumber(), Commit: drawNumber(), RejectHint: drawNumber(),
	}
	for offset := range rapid.Uint64Range(0, 3).Draw(t, "entryCount") {
		message.Entries = append(message.Entries, &raftpb.Entry{
			Type: rapid.SampledFrom([]raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChangeV2}).Draw(t, "entryType").Enum(),
			Term: drawNumber(), Index: new(message.GetIndex() + 1 + offset), Data: drawBytes(t, 1),
		})
	}
	return envelope{shard: keyspace.ShardID(*drawNumber()), message: consensus.Message{Raft: message}}
}

func requireNextMessage(t require.TestingT, reader *frameReader, expected envelope) {
	id, message := reader.readMessage()
	require.NoError(t, reader.err)
	require.Equal(t, expected.shard, id)
	require.True(t, proto.Equal(expected.message.Raft, message.Raft) &&
		proto.Equal(expected.message.Control, message.Control), "expected %v, decoded %v", expected.message, message)
}

func TestFrameRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOfN(rapid.Uint64(), 2, 2).Draw(t, "origin")
		envelopes := rapid.SliceOfN(rapid.Custom(drawEnvelope), 0, 4).Draw(t, "envelopes")
		frame := appendNumbers(nil, uint64(frameMessages), numbers[0], numbers[1])
		for _, sent := range envelopes {
			frame = appendMessage(frame, sent.shard, sent.message)
		}
		reader := &frameReader{remaining: frame}
		kind, origin := reader.readHeader()
		require.Equal(t, frameMessages, kind)
		require.Equal(t, lease.Origin{Boot: lease.BootID(numbers[0]), Sequence: numbers[1]}, origin)
		for _, sent := range envelopes {
			requireNextMessage(t, reader, sent)
		}
		require.Empty(t, reader.remaining)
	})
}

func TestEveryTruncationOfAMessageIsRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := drawEnvelope(t)
		frame := appendMessage(nil, sent.shard, sent.message)
		for length := range frame {
			reader := frameReader{remaining: frame[:length]}
			reader.readMessage()
			require.ErrorIs(t, reader.err, errTruncatedFrame)
		}
	})
}

func TestShortMessageContextIsRefused(t *testing.T) {
	reader := frameReader{remaining: appendMessage(nil, 2, consensus.Message{Raft: &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Context: make([]byte, 7)}})}
	reader.readMessage()
	require.ErrorContains(t, reader.err, "context of 7 bytes")
}

func FuzzFrameReader(f *testing.F) {
	header := appendNumbers(nil, uint64(frameMessages), 1, 2)
	for seed := range 8 {
		sent := rapid.Custom(drawEnvelope).Example(seed)
		f.Add(appendMessage(header[:len(header):len(header)], sent.shard, sent.message))
	}
	f.Add(appendNumbers(header, 2, 2, 0, 0, 0, 0, 0, 0, 0, 1<<62))
	f.Fuzz(func(t *testing.T, frame []byte) {
		reader := frameReader{remaining: frame}
		reader.readHeader()
		for len(reader.remaining) > 0 {
			byteCount := len(reader.remaining)
			id, message := reader.readMessage()
			require.Less(t, len(reader.remaining), byteCount)
			require.Less(t, len(message.Raft.GetEntries()), byteCount)
			if reader.err != nil {
				return
			}
			requireNextMessage(t, &frameReader{remaining: appendMessage(nil, id, message)}, envelope{shard: id, message: message})
		}
	})
}
