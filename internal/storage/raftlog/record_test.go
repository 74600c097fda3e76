package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestEntryEncodingIsProtobuf(t *testing.T) {
	fields := (&raftpb.Entry{}).ProtoReflect().Descriptor().Fields()
	require.Equal(t, 4, fields.Len(), "appendEntryPrefix must encode every field of raftpb.Entry")
	typed := makeEntry(1<<40, 1<<63, 300)
	typed.Type = raftpb.EntryConfChangeV2.Enum()
	for _, entry := range []*raftpb.Entry{{}, makeEntry(1, 1, 0), typed} {
		expected, err := proto.Marshal(entry)
		require.NoError(t, err)
		require.Equal(t, expected, append(appendEntryPrefix([]byte{}, entry), entry.Data...))
	}
}

// Any payload gives an error or a replay whose entries all lie inside the payload.
func FuzzParseRecords(f *testing.F) {
	var seed frame
	seed.appendMetadata([]byte("metadata"))
	for _, kind := range []recordKind{kindReset, kindAppend, kindCheckpoint, kindRemove} {
		header := recordHeader{kind: kind, group: firstGroup, state: HardState{2, 1, 5}, index: 5, term: 2}
		seed.appendRecord(header, []*raftpb.Entry{makeEntry(6, 2, 20), makeEntry(7, 2, 0)}, nil)
		f.Add(append([]byte(nil), seed.data[sectorHeaderBytes:]...))
	}
	f.Add([]byte{byte(kindMetadata), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01})
	f.Fuzz(func(t *testing.T, payload []byte) {
		const start = 1000
		result := replay{groups: map[GroupID]*replayedGroup{}}
		err := parseRecords(payload, start, func(parsed *record) {
			for _, next := range parsed.slots {
				require.GreaterOrEqual(t, next.position, position(start))
				require.LessOrEqual(t, next.getEnd(), position(start+len(payload)))
			}
			result.applyRecord(parsed)
		})
		if err != nil {
			return
		}
		if err := result.install(&Log{groups: map[GroupID]*Group{}}); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
