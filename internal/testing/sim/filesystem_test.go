package sim

import (
	"bytes"
	"io"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testSectorCount = 64

// makeUnsyncedFile returns a disk whose file "a" holds synced ones under unsynced twos, and whose file "b" has no synced name.
func makeUnsyncedFile(t *testing.T) *fileSystem {
	disk := newFileSystem()
	disk.runSync = func(_ string, makeDurable func()) error {
		makeDurable()
		return nil
	}
	created, err := disk.Create("/a", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	root, err := disk.OpenDir("/")
	require.NoError(t, err)
	_, err = created.Write(bytes.Repeat([]byte{1}, testSectorCount*sectorBytes))
	require.NoError(t, err)
	require.NoError(t, created.Sync())
	require.NoError(t, root.Sync())
	_, err = created.WriteAt(bytes.Repeat([]byte{2}, testSectorCount*sectorBytes), 0)
	require.NoError(t, err)
	require.NoError(t, disk.Link("/a", "/b"))
	return disk
}

func countNewSectors(t *testing.T, disk *fileSystem) (count int) {
	opened, err := disk.Open("/a")
	require.NoError(t, err)
	data, err := io.ReadAll(opened)
	require.NoError(t, err)
	require.Len(t, data, testSectorCount*sectorBytes)
	for offset := 0; offset < len(data); offset += sectorBytes {
		require.Equal(t, sectorBytes, bytes.Count(data[offset:offset+sectorBytes], data[offset:offset+1]), "sector at offset %d", offset)
		count += int(data[offset]) - 1
	}
	return count
}

func TestPowerLossAfterAKillStillLosesUnsyncedWrites(t *testing.T) {
	original := makeUnsyncedFile(t)
	afterKill := original.fork()
	require.Equal(t, testSectorCount, countNewSectors(t, afterKill))

	afterKill.root.loseUnsynced("", 1, 1)
	require.Zero(t, countNewSectors(t, afterKill))
	_, err := afterKill.Stat("/b")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.Equal(t, testSectorCount, countNewSectors(t, original))
}

func TestPartialPowerLossKeepsWholeSectorsForGood(t *testing.T) {
	disk := makeUnsyncedFile(t)
	disk.root.loseUnsynced("", 1, 0.5)
	keptCount := countNewSectors(t, disk)
	require.InDelta(t, testSectorCount/2, keptCount, testSectorCount/2-1)
	disk.root.loseUnsynced("", 2, 1)
	require.Equal(t, keptCount, countNewSectors(t, disk))
}
