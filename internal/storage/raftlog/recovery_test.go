package raftlog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/durable"
)

// buildCrashedLog returns a log that was not closed, with segments 1 and 2 full and four frames in segment 3.
func buildCrashedLog(t *testing.T) (*vfs.MemFS, []*raftpb.Entry) {
	fs := vfs.NewCrashableMem()
	entries := syncEntries(t, openLog(t, fs).OpenGroup(firstGroup), 20, 1000)
	return simulatePowerLoss(fs), entries
}

func requireCorrupt(t *testing.T, fs vfs.FS, messageAndArguments ...any) {
	_, err := Open(testDirectory, makeOptions(fs))
	require.ErrorIs(t, err, ErrCorrupt, messageAndArguments...)
}

func replaceFile(t *testing.T, fs vfs.FS, name string, data []byte) {
	file, err := fs.Create(fs.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, writeDurably(file, data, 0))
	require.NoError(t, file.Close())
}

func TestFlippedBitIsCorruptionEvenInTheLastWrite(t *testing.T) {
	fs, _ := buildCrashedLog(t)
	for name, usedBytes := range map[string]int{
		manifestName: sectorBytes, formatSegmentName(1): testSegmentBytes, formatSegmentName(2): testSegmentBytes, formatSegmentName(3): 4 * blockBytes,
	} {
		data := getFileData(t, fs, name)
		for offset := 0; offset < usedBytes; offset += 257 {
			data[offset] ^= 1 << (offset % 8)
			requireCorrupt(t, fs, "%s at offset %d", name, offset)
			data[offset] ^= 1 << (offset % 8)
		}
	}
	require.Equal(t, Sequence(20), openLog(t, fs).SyncedSequence())
}

func TestZeroedWriteBeforeTheLastIsCorruption(t *testing.T) {
	original, _ := buildCrashedLog(t)
	for block := range 19 {
		fs := simulatePowerLoss(original)
		clear(getFileData(t, fs, formatSegmentName(uint64(1+block/8)))[block%8*blockBytes:][:blockBytes])
		requireCorrupt(t, fs, "block %d", block)
	}
}

func TestZeroedLastWriteIsCorruptionAfterClose(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs)
	syncEntries(t, log.OpenGroup(firstGroup), 2, 100)
	require.NoError(t, log.Close())
	clear(getFileData(t, fs, formatSegmentName(1))[blockBytes:])
	requireCorrupt(t, fs)
}

func TestMissingOrTruncatedFileIsCorruption(t *testing.T) {
	original, _ := buildCrashedLog(t)
	for _, name := range []string{manifestName, formatSegmentName(1), formatSegmentName(2), formatSegmentName(3)} {
		fs := simulatePowerLoss(original)
		data := getFileData(t, original, name)
		for _, size := range []int{0, 100, len(data) / 4, len(data) - 1} {
			if name == manifestName && size > 0 {
				continue // The bytes after the manifest's fields are zeros, so nothing is lost.
			}
			replaceFile(t, fs, name, data[:size])
			requireCorrupt(t, fs, "%s truncated to %d bytes", name, size)
		}
		require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
		requireCorrupt(t, fs, "%s removed", name)
	}
}

func TestMisplacedSectorIsCorruption(t *testing.T) {
	fs, _ := buildCrashedLog(t)
	data := getFileData(t, fs, formatSegmentName(1))
	copy(data[sectorBytes:2*sectorBytes], data[2*sectorBytes:])
	requireCorrupt(t, fs)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	fs, _ := buildCrashedLog(t)
	file, err := fs.Create(fs.PathJoin(testDirectory, manifestName), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, writeManifest(file, manifest{Version: 7}))
	_, err = Open(testDirectory, makeOptions(fs))
	require.ErrorContains(t, err, "format version 7 is not supported")
}

// The last write goes into a recycled file, and its value holds copies of valid sectors with higher sequences.
func TestAnySubsetOfTheLastWriteIsDropped(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	group := log.OpenGroup(firstGroup)
	syncEntries(t, group, 15, 1000)
	truncateLog(t, log, allowAll, 0)
	syncEntries(t, group, 1, 1000)
	name, sequence := formatSegmentName(3), log.SyncedSequence()
	before := bytes.Clone(getFileData(t, fs, name))
	require.NotEqual(t, zeroBlock[:], before[blockBytes:2*blockBytes], "the file is not recycled")

	imitation := frame{sequence: sequence + 2, data: make([]byte, 3*blockBytes)}
	imitation.seal(2 * blockBytes)
	group.Append(nil, []*raftpb.Entry{{Index: new(uint64(17)), Term: new(uint64(1)), Data: imitation.data}})
	syncLog(t, log)

	const unitBytes, unitCount = 2 * 1024, 8 // Half blocks: a disk guarantees only sectors.
	for writtenUnits := range 1<<unitCount - 1 {
		crashed := simulatePowerLoss(fs)
		data := getFileData(t, crashed, name)
		for unit := range unitCount {
			if offset := blockBytes + unit*unitBytes; writtenUnits&(1<<unit) == 0 {
				copy(data[offset:offset+unitBytes], before[offset:])
			}
		}
		require.Equal(t, sequence, openLog(t, crashed).SyncedSequence(), "written units %08b", writtenUnits)
	}
}

// Two torn writes with the same sequence and size must not add up to one frame.
func TestDroppedTailDoesNotReappear(t *testing.T) {
	fs, name := vfs.NewCrashableMem(), formatSegmentName(1)
	log := openLog(t, fs)
	entries := syncEntries(t, log.OpenGroup(firstGroup), 1, 100)
	for attempt, lostBlock := range []int{1, 2} {
		before := bytes.Clone(getFileData(t, simulatePowerLoss(fs), name))
		log.OpenGroup(firstGroup).Append(nil, []*raftpb.Entry{makeEntry(2, uint64(2+attempt), 6000)})
		syncLog(t, log)
		after := bytes.Clone(getFileData(t, fs, name))
		copy(after[lostBlock*blockBytes:][:blockBytes], before[lostBlock*blockBytes:])
		replaceFile(t, fs, name, after)
		require.NoError(t, durable.SyncDirectory(fs, testDirectory))
		fs = simulatePowerLoss(fs)
		log = openLog(t, fs)
		requireContents(t, entries, log.OpenGroup(firstGroup))
	}
}

func TestOpenMakesThePageCacheDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	failure := &errorfs.Toggle{Injector: failOperations(errorfs.OpFileSyncData)}
	log := openLog(t, errorfs.Wrap(fs, failure))
	group := log.OpenGroup(firstGroup)
	entries := append(syncEntries(t, group, 1, 100), appendEntry(group, 100))
	failure.On()
	require.ErrorIs(t, log.Close(), errorfs.ErrInjected)
	require.Equal(t, Sequence(1), openLog(t, simulatePowerLoss(fs)).SyncedSequence())

	require.Equal(t, Sequence(2), openLog(t, fs).SyncedSequence())
	requireContents(t, entries, openLog(t, simulatePowerLoss(fs)).OpenGroup(firstGroup))
}

func TestPowerLossAfterAnInterruptedFirstOpen(t *testing.T) {
	for allowedCount := range 30 {
		fs, operationCount := vfs.NewCrashableMem(), 0
		interrupted, err := Open(testDirectory, makeOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > allowedCount {
				return errorfs.ErrInjected
			}
			return nil
		}))))
		if err == nil {
			_ = interrupted.Close()
		}
		entries := syncEntries(t, openLog(t, fs).OpenGroup(firstGroup), 1, 10)
		requireContents(t, entries, openLog(t, simulatePowerLoss(fs)).OpenGroup(firstGroup))
	}
}

func failOperations(kinds ...errorfs.OpKind) errorfs.Injector {
	return errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if slices.Contains(kinds, operation.Kind) {
			return errorfs.ErrInjected
		}
		return nil
	})
}

func TestFailedWriteOrSyncIsPermanent(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		failure := &errorfs.Toggle{Injector: failOperations(kind)}
		log := openLog(t, errorfs.Wrap(vfs.NewMem(), failure))
		group := log.OpenGroup(firstGroup)
		entries := append(syncEntries(t, group, 1, 100), appendEntry(group, 100))
		failure.On()
		_, err := log.Sync()
		require.ErrorIs(t, err, errorfs.ErrInjected)
		failure.Off()

		entries = append(entries, appendEntry(group, 100))
		sequence, err := log.Sync()
		require.ErrorIs(t, err, errorfs.ErrInjected)
		require.Equal(t, Sequence(1), sequence)
		_, err = log.Truncate(allowAll, 0)
		require.ErrorIs(t, err, errorfs.ErrInjected)
		group.Release(3)
		requireContents(t, entries, group)
		require.ErrorIs(t, log.Close(), errorfs.ErrInjected)
	}
}

func TestReadOfDamagedEntryFailsTheLog(t *testing.T) {
	fs, _ := buildCrashedLog(t)
	log := openLog(t, fs)
	getFileData(t, fs, formatSegmentName(1))[700] ^= 1
	_, err := log.OpenGroup(firstGroup).Entries(1, 2, 0)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "000000000001.segment at offset 512")
	_, err = log.Sync()
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOutdatedManifestIsRefusedAndDeletesNothing(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	group := log.OpenGroup(firstGroup)
	entries := syncEntries(t, group, 1, 100)
	outdated := bytes.Clone(getFileData(t, fs, manifestName))
	entries = append(entries, syncEntries(t, group, 2*testSegmentBytes/blockBytes, 100)...)
	require.NoError(t, log.Close())
	current := bytes.Clone(getFileData(t, fs, manifestName))

	replaceFile(t, fs, manifestName, outdated)
	_, err := Open(testDirectory, makeOptions(fs))
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, "MANIFEST is outdated")
	replaceFile(t, fs, manifestName, current)
	requireContents(t, entries, openLog(t, fs).OpenGroup(firstGroup))
}
