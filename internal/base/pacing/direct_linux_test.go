package pacing

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const largeWriteBytes = maxCachedWriteBytes + directAlignment

type syncCountingFile struct {
	vfs.File
	syncCount int
}

func (f *syncCountingFile) SyncData() error {
	f.syncCount++
	return f.File.SyncData()
}

func openDirectFile(t *testing.T) *directFile {
	t.Helper()
	file, err := NewFS().OpenReadWrite(filepath.Join(t.TempDir(), "segment"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	direct, isDirect := file.(*directFile)
	if !isDirect {
		t.Skipf("the file system of %s has no O_DIRECT", os.TempDir())
	}
	return direct
}

func TestOnlySynchronousWritesSkipTheSync(t *testing.T) {
	file := openDirectFile(t)
	flags, err := unix.FcntlInt(file.direct.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	require.Equal(t, unix.O_DSYNC|unix.O_DIRECT, flags&(unix.O_DSYNC|unix.O_DIRECT))
	buffered := &syncCountingFile{File: file.File}
	file.File = buffered
	var expected []byte
	for index, step := range []struct{ byteCount, addressOffset, expectedSyncCount int }{
		{largeWriteBytes, 0, 1}, // The first sync also covers an earlier process's writes.
		{largeWriteBytes, 0, 1},
		{maxCachedWriteBytes, 0, 2},
		{largeWriteBytes, 1, 3},
		{largeWriteBytes + 512, 0, 4},
		{largeWriteBytes, 0, 5}, // Its file offset is not aligned.
		{directAlignment - 512, 0, 6},
		{largeWriteBytes, 0, 6},
	} {
		data := bytes.Repeat([]byte{byte(index + 1)}, step.addressOffset+step.byteCount)[step.addressOffset:]
		count, err := file.WriteAt(data, int64(len(expected)))
		require.NoError(t, err)
		require.Equal(t, len(data), count)
		require.NoError(t, file.SyncData())
		require.Equal(t, step.expectedSyncCount, buffered.syncCount, "step %d", index)
		expected = append(expected, data...)
	}
	content, err := os.ReadFile(file.direct.Name())
	require.NoError(t, err)
	require.Equal(t, expected, content)
}

// A reader of the Raft log's synced prefix reads ahead into the blocks that are being overwritten.
func TestReadsSeeMixedWritesDespiteConcurrentReadahead(t *testing.T) {
	const fileBytes = 50 * (directAlignment + largeWriteBytes)
	file := openDirectFile(t)
	_, err := file.WriteAt(make([]byte, fileBytes), 0)
	require.NoError(t, err)
	var reader errgroup.Group
	reader.Go(func() error {
		for buffer := make([]byte, fileBytes); buffer[fileBytes-1] == 0 && t.Context().Err() == nil; {
			if _, err := file.ReadAt(buffer, 0); err != nil {
				return err
			}
		}
		return nil
	})
	for index, offset := 0, int64(0); offset < fileBytes; index++ {
		expected := bytes.Repeat([]byte{byte(index + 1)}, []int{directAlignment, largeWriteBytes}[index%2])
		_, err := file.WriteAt(expected, offset)
		require.NoError(t, err)
		require.NoError(t, file.SyncData())
		actual := make([]byte, len(expected))
		_, err = file.ReadAt(actual, offset)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "write %d", index)
		offset += int64(len(expected))
	}
	require.NoError(t, reader.Wait())
}

func TestWriteThatNeedsMoreAlignmentUsesThePageCache(t *testing.T) {
	file := openDirectFile(t)
	require.NoError(t, file.SyncData())
	buffered := &syncCountingFile{File: file.File}
	file.File, file.alignment = buffered, 1 // The device now needs more than the file assumes.
	expected := bytes.Repeat([]byte{1}, largeWriteBytes+1)
	if _, err := file.direct.WriteAt(make([]byte, len(expected)), 0); err == nil {
		t.Skipf("O_DIRECT needs no alignment on the file system of %s", os.TempDir())
	}
	count, err := file.WriteAt(expected, 0)
	require.NoError(t, err)
	require.Equal(t, len(expected), count)
	require.NoError(t, file.SyncData())
	require.Equal(t, 1, buffered.syncCount, "the cached write was not synced")
	content, err := os.ReadFile(file.direct.Name())
	require.NoError(t, err)
	require.Equal(t, expected, content)
}
