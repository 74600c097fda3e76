package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testDirectory                   = "engine"
	testShard     keyspace.ShardID  = 7
	testTenant    keyspace.TenantID = 3
)

// testingT is implemented by *testing.T, *testing.B and *rapid.T.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// fixture is an engine on a file system that loses unsynced data in a crash.
type fixture struct {
	*Engine
	t      testingT
	fs     *vfs.MemFS
	config Options
	// log is opened by the first logValue.
	log *raftlog.Log
}

func newFixture(t testingT, options Options) *fixture {
	options.Logger = slog.New(slog.DiscardHandler)
	f := &fixture{t: t, fs: vfs.NewCrashableMem(), config: options}
	f.open()
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	return f
}

func (f *fixture) open() {
	f.config.FS, f.log = f.fs, nil
	var err error
	f.Engine, err = Open(testDirectory, f.config)
	require.NoError(f.t, err)
}

func (f *fixture) crash() {
	survivor := f.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(f.t, f.Close())
	f.fs = survivor
	f.open()
}

func (f *fixture) restart() {
	if f.log != nil {
		require.NoError(f.t, f.log.Close())
	}
	require.NoError(f.t, f.Close())
	f.open()
}

func (f *fixture) write(fill func(*Batch)) {
	batch := f.NewBatch()
	fill(batch)
	require.NoError(f.t, batch.Commit())
}

// putVersion adds a version to the test shard and tenant. A nil value is a tombstone.
func putVersion(batch *Batch, key string, timestamp hlc.Timestamp, value []byte) {
	batch.PutVersion(testShard, testTenant, []byte(key), Version{Timestamp: timestamp, Deleted: value == nil, Value: value}, makeRequestID(uint64(timestamp)))
}

func (f *fixture) put(key string, timestamp hlc.Timestamp, value []byte) {
	f.write(func(batch *Batch) { putVersion(batch, key, timestamp, value) })
}

func (f *fixture) read(visit func(*Reader)) {
	reader := f.NewReader()
	defer func() { require.NoError(f.t, reader.Close()) }()
	visit(reader)
}

// get returns nil for an absent key.
func (f *fixture) get(key string, at hlc.Timestamp) (value []byte) {
	f.read(func(reader *Reader) {
		version, _, err := reader.Get(testTenant, []byte(key), at)
		require.NoError(f.t, err)
		value = version.Value
	})
	return value
}

func (f *fixture) planSweep(watermark hlc.Timestamp) *Sweep {
	sweep, err := f.PlanSweep(testShard, keyspace.FullSpan(), watermark, nil)
	require.NoError(f.t, err)
	return sweep
}

func runAlways(function func()) bool {
	function()
	return true
}

func (f *fixture) commitSweep(sweep *Sweep) int {
	removedCount, err := sweep.Commit(runAlways)
	require.NoError(f.t, err)
	return removedCount
}

func (f *fixture) sweepAll(shard keyspace.ShardID, span keyspace.Span, watermark hlc.Timestamp, holds ...Hold) (removedCount int) {
	for {
		sweep, err := f.PlanSweep(shard, span, watermark, holds)
		require.NoError(f.t, err)
		if sweep == nil {
			return removedCount
		}
		removedCount += f.commitSweep(sweep)
	}
}

func (f *fixture) countKeys(keys keyRange) (keyCount int) {
	require.NoError(f.t, f.withIterator(nil, func(iterator *pebble.Iterator) error {
		return visitRange(iterator, keys, func(_, _ []byte) error { keyCount++; return nil })
	}))
	return keyCount
}

// scanAll returns the items of all pages, and the number of pages.
func scanAll(t testingT, reader *Reader, span keyspace.Span, at hlc.Timestamp, limit int) (items []*wire.Item, pageCount int) {
	for {
		page, resumeKey, err := reader.Scan(span, at, limit)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page), newPage(limit).limit)
		items, pageCount = append(items, page...), pageCount+1
		if resumeKey == nil {
			return items, pageCount
		}
		require.Greater(t, resumeKey, span.Start.UserKey())
		span.Start = keyspace.MakeKey(span.Start.Tenant(), resumeKey)
	}
}

func readChunks(t testingT, export *Export) (chunks [][]byte) {
	defer func() { require.NoError(t, export.Close()) }()
	for {
		chunk, err := export.Next()
		if errors.Is(err, io.EOF) {
			return chunks
		}
		require.NoError(t, err)
		chunks = append(chunks, bytes.Clone(chunk))
	}
}

func (f *fixture) exportShard(shard keyspace.ShardID) (StoredShard, [][]byte) {
	export, err := f.NewExport(shard)
	require.NoError(f.t, err)
	return export.Shard, readChunks(f.t, export)
}

func (f *fixture) stageShard(shard StoredShard, chunks [][]byte) *Import {
	return f.stageInMode(importTables, shard, chunks)
}

func (f *fixture) stageBatch(shard StoredShard, chunks [][]byte) *Import {
	return f.stageInMode(importBatched, shard, chunks)
}

func (f *fixture) stageInMode(mode importMode, shard StoredShard, chunks [][]byte) *Import {
	staged, err := f.startImport(shard, mode)
	require.NoError(f.t, err)
	for _, chunk := range chunks {
		require.NoError(f.t, staged.Write(chunk))
	}
	require.NoError(f.t, staged.Finish())
	return staged
}

func makeState(shard keyspace.ShardID, span keyspace.Span, appliedIndex uint64) *wire.ShardState {
	return &wire.ShardState{Shard: &wire.Descriptor{ShardId: uint64(shard), StartKey: span.Start, EndKey: span.End}, AppliedIndex: appliedIndex}
}

func makeRequestID(number uint64) (request keyspace.RequestID) {
	binary.BigEndian.PutUint64(request[8:], number)
	return request
}
