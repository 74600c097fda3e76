package raftlog

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// syncSmallFrame writes a frame of one block, and returns the bytes that the active segment has allocated beyond it.
func syncSmallFrame(t *testing.T, group *Group) (prewrittenBytes int64) {
	syncEntries(t, group, 1, 10)
	active := group.log.segments[len(group.log.segments)-1]
	return active.allocatedBytes - active.usedBytes
}

func TestZerosFollowOnlyARunOfSmallFrames(t *testing.T) {
	log, err := Open(testDirectory, Options{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	group := log.OpenGroup(firstGroup)
	syncEntries(t, group, 4, 4*maxPrewritingFrameBytes)
	require.Zero(t, syncSmallFrame(t, group), "zeros follow one small frame among large ones")
	syncEntries(t, group, 16, 10)
	require.Positive(t, syncSmallFrame(t, group), "no zeros follow a run of small frames")
}

func TestZerosDoNotStartTheSuccessorOfALinkedSegment(t *testing.T) {
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll("engine", 0o755))
	valueFiles, err := valuefile.Open(valuefile.Config{FS: fs, Directory: "engine"})
	require.NoError(t, err)
	options := makeOptions(fs)
	options.ValueFiles = valueFiles
	log, err := Open(testDirectory, options)
	require.NoError(t, err)
	group := log.OpenGroup(firstGroup)
	entry := syncEntries(t, group, 1, testSegmentBytes/2)[0]
	_, isLinked := new(valuefile.FileReferences).MakePointer(group.LocateData(entry), entry.Data)
	require.True(t, isLinked)

	syncEntries(t, group, 1, testSegmentBytes/2)
	require.Len(t, log.segments, 2)
	require.Equal(t, log.segments[1].usedBytes, log.segments[1].allocatedBytes)
}
