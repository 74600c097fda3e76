package raftlog

import (
	"log/slog"
	"math"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	testDirectory    = "data/log"
	testSegmentBytes = 8 * blockBytes
)

var (
	firstGroup  = GroupID{Shard: 1, Replica: 1}
	secondGroup = GroupID{Shard: 2, Replica: 1}
)

func makeOptions(fs vfs.FS) Options {
	return Options{FS: fs, SegmentBytes: testSegmentBytes, Logger: slog.New(slog.DiscardHandler)}
}

func openLog(t require.TestingT, fs vfs.FS) *Log {
	log, err := Open(testDirectory, makeOptions(fs))
	require.NoError(t, err)
	return log
}

func syncLog(t require.TestingT, log *Log) Sequence {
	sequence, err := log.Sync()
	require.NoError(t, err)
	return sequence
}

// makeEntry returns an entry whose data is a pseudorandom function of index and term.
func makeEntry(index, term uint64, dataBytes int) *raftpb.Entry {
	data := make([]byte, dataBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8), byte(term), byte(term >> 8)}).Read(data)
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

// appendEntry appends one entry of term 1 to group and returns it.
func appendEntry(group *Group, dataBytes int) *raftpb.Entry {
	lastIndex, _ := group.LastIndex()
	entry := makeEntry(lastIndex+1, 1, dataBytes)
	group.Append(nil, []*raftpb.Entry{entry})
	return entry
}

// syncEntries appends count entries to group, with a Sync after each.
func syncEntries(t require.TestingT, group *Group, count, dataBytes int) (entries []*raftpb.Entry) {
	for range count {
		entries = append(entries, appendEntry(group, dataBytes))
		syncLog(t, group.log)
	}
	return entries
}

func requireSameEntries(t require.TestingT, expected, actual []*raftpb.Entry) {
	require.Equal(t, len(expected), len(actual), "entry count")
	for offset, entry := range expected {
		require.True(t, proto.Equal(entry, actual[offset]), "entry %d differs", entry.GetIndex())
	}
}

// requireContents checks that group holds exactly the expected entries.
func requireContents(t require.TestingT, expected []*raftpb.Entry, group *Group) {
	firstIndex, _ := group.FirstIndex()
	lastIndex, _ := group.LastIndex()
	actual, err := group.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	require.NoError(t, err)
	requireSameEntries(t, expected, actual)
}

func allowAll(GroupID) uint64 { return math.MaxUint64 }

func truncateLog(t require.TestingT, log *Log, limit func(GroupID) uint64, keepBytes int64) (blocked bool) {
	blocked, err := log.Truncate(limit, keepBytes)
	require.NoError(t, err)
	return blocked
}

// getFileData returns the contents of a file of the log. Changes to them change the file.
func getFileData(t require.TestingT, fs *vfs.MemFS, name string) []byte {
	data, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin(testDirectory, name))
	require.NoError(t, err)
	return data
}

// simulatePowerLoss returns the synced state of fs.
func simulatePowerLoss(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }
