package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

var testSpan = keyspace.TenantSpan(testTenant)

// fillShard writes versionCount versions of each key, and a state and a fence numbered generation.
func (f *fixture) fillShard(generation uint64, keyCount, versionCount, valueBytes int) {
	f.write(func(batch *Batch) {
		for i := range keyCount * versionCount {
			putVersion(batch, fmt.Sprint(generation, formatKey(i%keyCount)), hlc.Timestamp(i+1), bytes.Repeat([]byte{byte(i)}, valueBytes))
		}
		batch.PutRetryRecord(testShard, testTenant, []byte("key"), makeRequestID(generation), RetryRecord{Timestamp: 1})
		batch.PutFence(testShard, &wire.Fence{TenantId: generation})
		state := makeState(testShard, testSpan, generation)
		state.AppliedTimestamp = uint64(keyCount * versionCount)
		batch.PutState(state)
	})
}

// requireContent compares everything that the test shard stores with an export.
func (f *fixture) requireContent(expectedShard StoredShard, expectedChunks [][]byte) {
	shard, chunks := f.exportShard(testShard)
	require.Equal(f.t, fmt.Sprint(expectedShard), fmt.Sprint(shard))
	require.True(f.t, slices.EqualFunc(expectedChunks, chunks, bytes.Equal), "the exported chunks differ")
}

func (f *fixture) requireNoStagedFiles() {
	names, err := f.fs.List(f.staging.directory)
	require.NoError(f.t, err)
	require.Empty(f.t, names)
}

func TestImportOfSeveralTablesReplacesShardDurably(t *testing.T) {
	t.Parallel()
	source, target := newFixture(t, Options{}), newFixture(t, Options{})
	source.fillShard(2, 3, 7, 1<<20)
	shard, chunks := source.exportShard(testShard)
	require.Greater(t, len(chunks), maxStagedTableBytes/targetChunkBytes)
	target.fillShard(1, 10, 1, 10)
	target.fillShard(3, 10, 1, 10)
	oldShard, oldChunks := target.exportShard(testShard)
	pinned, err := target.NewExport(testShard)
	require.NoError(t, err)

	staged := target.stageShard(shard, chunks)
	target.requireContent(oldShard, oldChunks)
	require.NoError(t, staged.Install(shard.State.Shard.Span()))
	staged.Abort()
	require.Equal(t, oldChunks, readChunks(t, pinned))
	require.True(t, target.IsSweepDue(testShard, 1, nil, time.Now()))
	target.requireNoStagedFiles()
	target.crash()
	target.requireContent(shard, chunks)
	require.Equal(t, 3*6, target.sweepAll(testShard, testSpan, hlc.Max))
}

func TestImportIsBatchedUpToItsLimit(t *testing.T) {
	t.Parallel()
	source := newFixture(t, Options{SeparatesEagerly: true})
	source.fillShard(2, 100, 2, 100)
	shard, chunks := source.exportShard(testShard)
	// The first limit is reached within the metadata, and the second within the versions.
	for limit, isBatched := range map[int64]bool{1: false, 4 << 10: false, 1 << 20: true} {
		target := newFixture(t, Options{MaxBatchedImportBytes: limit, ManualFlush: true})
		target.fillShard(1, 10, 1, 10)
		staged := target.stageBatch(shard, chunks)
		require.Equal(t, isBatched, staged.IsBatched())
		require.NoError(t, staged.Install(testSpan))
		require.Equal(t, isBatched, target.Metrics().Ingest.Count == 0)
		target.requireNoStagedFiles()
		target.crash()
		target.requireContent(shard, chunks)
	}
}

func TestCrashBeforeTheFlushOfABatchedImportKeepsTheOldShard(t *testing.T) {
	t.Parallel()
	source, target := newFixture(t, Options{}), newFixture(t, Options{ManualFlush: true})
	source.fillShard(2, 10, 2, 1000)
	target.fillShard(1, 10, 1, 1000)
	require.NoError(t, target.Flush())
	oldShard, oldChunks := target.exportShard(testShard)
	shard, chunks := source.exportShard(testShard)
	require.NoError(t, target.stageBatch(shard, chunks).InstallWithFlush(testSpan, func() error { return nil }))
	target.requireContent(shard, chunks)
	target.crash()
	target.requireContent(oldShard, oldChunks)
}

func TestBatchedImportMovesToTablesAfterFinish(t *testing.T) {
	t.Parallel()
	source, target := newFixture(t, Options{}), newFixture(t, Options{ManualFlush: true})
	source.fillShard(2, 10, 2, 1000)
	target.fillShard(1, 10, 1, 1000)
	shard, chunks := source.exportShard(testShard)
	staged := target.stageBatch(shard, chunks)
	require.NoError(t, staged.StageTables())
	require.NoError(t, staged.Install(testSpan))
	require.Positive(t, target.Metrics().Ingest.Count)
	target.crash()
	target.requireContent(shard, chunks)
}

func TestOpenRemovesStagedFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.fillShard(1, 10, 1, 10)
	f.stageShard(f.exportShard(testShard))
	f.restart()
	f.requireNoStagedFiles()
}

func TestCrashAtAnySyncOfInstallKeepsOldOrNewShard(t *testing.T) {
	t.Parallel()
	checkCrashesOfInstall(t, importTables)
	checkCrashesOfInstall(t, importBatched)
}

func checkCrashesOfInstall(t *testing.T, mode importMode) {
	source := newFixture(t, Options{})
	source.fillShard(2, 10, 2, 1000)
	shard, chunks := source.exportShard(testShard)

	fs := vfs.NewCrashableMem()
	var isRecording atomic.Bool
	survivors := make(chan *vfs.MemFS, 100)
	engine, err := Open(testDirectory, Options{ManualFlush: true, FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRecording.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			survivors <- fs.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	}))})
	require.NoError(t, err)
	target := &fixture{Engine: engine, t: t}
	target.fillShard(1, 10, 1, 1000)
	require.NoError(t, target.Flush())
	oldShard, oldChunks := target.exportShard(testShard)
	isRecording.Store(true)
	require.NoError(t, target.stageInMode(mode, shard, chunks).Install(shard.State.Shard.Span()))
	isRecording.Store(false)
	survivors <- fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, target.Close())
	close(survivors)

	var generations []uint64
	for target.fs = range survivors {
		target.open()
		recovered, _ := target.exportShard(testShard)
		generations = append(generations, recovered.State.AppliedIndex)
		if recovered.State.AppliedIndex == 1 {
			target.requireContent(oldShard, oldChunks)
		} else {
			target.requireContent(shard, chunks)
		}
		require.NoError(t, target.Close())
	}
	require.Equal(t, []uint64{1, 2}, slices.Compact(generations))
}

func TestReadersNeverSeePartialInstall(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	f := newFixture(t, Options{})
	f.fillShard(1, keyCount, 1, 300)
	shard, chunks := f.exportShard(testShard)
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		for !isDone.Load() {
			reader := f.NewReader()
			_, itemCount, err := reader.Checksum(testSpan, hlc.Max)
			if closeErr := reader.Close(); err != nil || closeErr != nil || itemCount != keyCount {
				return fmt.Errorf("read %d items, expected %d; errors: %w, %w", itemCount, keyCount, err, closeErr)
			}
		}
		return nil
	})
	for range 100 {
		require.NoError(t, f.stageShard(shard, chunks).Install(shard.State.Shard.Span()))
		require.NoError(t, f.stageBatch(shard, chunks).Install(shard.State.Shard.Span()))
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
}

func makeChunk(header chunkHeader, entries []byte) []byte {
	return sealChunk(append(make([]byte, chunkHeaderBytes), entries...), header)
}

func importChunks(engine *Engine, shard StoredShard, chunks ...[]byte) error {
	staged, err := engine.NewImport(shard)
	if err != nil {
		return err
	}
	for _, chunk := range chunks {
		if err := staged.Write(chunk); err != nil {
			return err
		}
	}
	if err := staged.Finish(); err != nil {
		return err
	}
	return staged.Install(shard.State.Shard.Span())
}

func TestImportRefusesInvalidInputAndChangesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{})
	f.fillShard(1, 3, 1, 600<<10)
	shard, chunks := f.exportShard(testShard)
	require.Len(t, chunks, 2)
	changeByte := func(index int) [][]byte {
		chunk := bytes.Clone(chunks[0])
		chunk[index]++
		return [][]byte{chunk}
	}
	encodeKeys := func(keys ...[]byte) [][]byte {
		var entries []byte
		for _, key := range keys {
			entries = appendField(appendField(entries, key), nil)
		}
		return [][]byte{makeChunk(chunkHeader{isLast: true}, entries)}
	}
	makeKey := func(tenant keyspace.TenantID, kind entryKind) []byte {
		return suffix{timestamp: 1, kind: kind}.appendTo(appendPrefix(nil, tagVersion, tenant, []byte("key")))
	}
	for message, input := range map[string][][]byte{
		"is waiting for chunks":      chunks[:1],
		"is waiting for Finish":      {chunks[0], chunks[1], chunks[1]},
		"chunk index is 0":           {chunks[0], chunks[0]},
		"chunk has 0 bytes":          {nil},
		"chunk format version is 4":  changeByte(0),
		"chunk checksum":             changeByte(1000),
		"incomplete entry":           {makeChunk(chunkHeader{}, []byte{200})},
		"outside the shard":          encodeKeys(makeKey(testTenant+1, kindValue)),
		"not above the previous key": encodeKeys(makeKey(testTenant, kindValue), makeKey(testTenant, kindValue)),
		"neither a version":          encodeKeys(makeKey(testTenant, kindRetryApplied)),
	} {
		require.ErrorContains(t, importChunks(f.Engine, shard, input...), message)
	}
	require.ErrorContains(t, importChunks(f.Engine, StoredShard{}), "no descriptor")
	require.ErrorContains(t, importChunks(f.Engine, StoredShard{State: makeState(testShard, keyspace.Span{}, 1)}), "shorter than 8 bytes")
	_, err := f.NewExport(testShard + 1)
	require.ErrorContains(t, err, "no stored state")
	f.requireNoStagedFiles()
	f.requireContent(shard, chunks)
}

// FuzzImportChunk checks that whatever an import accepts can be read and swept without an error.
func FuzzImportChunk(f *testing.F) {
	source := newFixture(f, Options{})
	source.fillShard(1, 2, 2, 3)
	shard, chunks := source.exportShard(testShard)
	_, entries, err := openChunk(chunks[0])
	require.NoError(f, err)
	f.Add(entries)
	f.Add(entries[:len(entries)-1])
	f.Fuzz(func(t *testing.T, entries []byte) {
		_, _, _ = openChunk(entries) // It must not panic.
		target := newFixture(t, Options{ManualFlush: true})
		if importChunks(target.Engine, shard, makeChunk(chunkHeader{isLast: true}, entries)) == nil {
			target.sweepAll(testShard, testSpan, hlc.Max)
			target.read(func(reader *Reader) { scanAll(t, reader, testSpan, hlc.Max, 0) })
		}
		target.requireNoStagedFiles()
	})
}
