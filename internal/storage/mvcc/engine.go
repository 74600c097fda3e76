// Package mvcc stores the versioned data and the replicated state of all of a node's shards in one Pebble database.
//
// Pebble's write-ahead log is off, because the Raft log replays what a crash loses. A crash keeps a
// prefix of the committed batches, and a shard's applied index is in the same batch as its data.
//
// The engine is safe for concurrent use, but the calls that change one shard (Batch.Commit,
// Import.Install, DestroyShard) must not overlap each other, and Sweep.Commit must not overlap
// Install or DestroyShard. The timestamps of one key's versions must rise. Reads are exact at or
// above the highest watermark passed to PlanSweep, and at the holds passed with it; the caller refuses the others.
package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// formatVersion identifies the layout of keys, values and snapshot chunks. Version 3 only adds separated values.
const formatVersion, oldestFormatVersion byte = 3, 2

// Engine is a node's versioned storage.
type Engine struct {
	db            *pebble.DB
	options       Options
	pebbleOptions *pebble.Options

	directory        string
	stagingDirectory string
	stagedFileCount  atomic.Uint64

	garbage      garbageIndexes
	predecessors predecessorTable
	reclaimer    reclaimer
	compactor    compactor
	backlog      backlog
	deleted      deletedRuns
	runHints     runHints
	imports      baseRegistry
	exports      exportRegistry

	// newestManifest belongs to Pebble's writer of the manifest.
	newestManifest *manifestFile

	valueFiles *valuefile.Store
	// hasValueFiles is set after valueFiles, which Pebble's background work precedes.
	hasValueFiles atomic.Bool
	separated     valueCounters
	// These are the last measurement of the sealed files, and belong to CleanValues.
	liveBytesByFile  map[valuefile.ID]int64
	measuredKeyCount int64
	// removalMutex is shared by all that removes versions, and exclusive while the cleaner checks and replaces pointers.
	removalMutex sync.RWMutex

	// flushMutex is held during a forced flush. Each seals a memtable, and Pebble stalls all commits at four, however empty they are.
	flushMutex sync.Mutex
	// forcedFlushCount rises under flushMutex, before the flush seals the memtable.
	forcedFlushCount atomic.Uint64

	failOnce sync.Once
	// failure is set before failed is closed.
	failure error
	failed  chan struct{}
	// rewriteCount counts the blob file rewrites in progress.
	rewriteCount atomic.Int32
	// isOpening is set during Pebble's Open, if that can start background work.
	isOpening atomic.Bool
	// suspended is closed after failed, by suspendBackgroundWork.
	suspended   chan struct{}
	suspendOnce sync.Once
}

// Open opens the engine in directory, and creates it if it does not exist.
func Open(directory string, options Options) (*Engine, error) {
	if options.MemoryBytes < 0 {
		return nil, fmt.Errorf("storage engine: MemoryBytes is %d, and must not be negative", options.MemoryBytes)
	}
	e := &Engine{options: options.withDefaults(directory), directory: directory, failed: make(chan struct{}), suspended: make(chan struct{})}
	e.stagingDirectory = e.options.FS.PathJoin(directory, "staging")
	e.predecessors.allocate(e.options.getPredecessorBytes())
	e.pebbleOptions = e.makePebbleOptions()
	e.options.Space.TrackDeferredWrites(e.compactor.countDeferredBytes)
	// Pebble starts its background work within Open, and waits for that.
	err := e.runUnlessSuspended(func() (err error) {
		e.isOpening.Store(!e.options.ManualFlush)
		defer e.isOpening.Store(false)
		e.db, err = pebble.Open(directory, e.pebbleOptions)
		return err
	})
	if err == nil {
		if err = e.initialize(); err == nil {
			return e, nil
		}
		err = errors.Join(err, e.closeDatabase())
	}
	return nil, fmt.Errorf("open the storage engine in %s: %w", directory, err)
}

func (e *Engine) initialize() error {
	if err := e.checkFormat(); err != nil {
		return err
	}
	if err := e.options.FS.RemoveAll(e.stagingDirectory); err != nil {
		return err
	}
	if err := e.options.FS.MkdirAll(e.stagingDirectory, 0o755); err != nil {
		return err
	}
	if err := e.openValueFiles(); err != nil {
		return err
	}
	if err := e.valueFiles.SaveInventory(); err != nil {
		return err
	}
	if err := e.compactor.updateLimits(); err != nil {
		return err
	}
	return e.loadGarbageIndexes(makeTagRange(tagGarbage))
}

// openValueFiles changes no file.
func (e *Engine) openValueFiles() (err error) {
	e.valueFiles, err = valuefile.Open(valuefile.Config{
		FS: e.pebbleOptions.FS, Directory: e.directory, StagingDirectory: e.stagingDirectory, MaxOpenFiles: e.options.getOpenValueFileCount(),
	})
	e.hasValueFiles.Store(err == nil)
	return err
}

// checkFormat refuses an unknown format, and records the current one.
func (e *Engine) checkFormat() error {
	key := makeMetadataKey(tagFormat)
	value, closer, err := e.db.Get(key)
	if err == nil {
		value, err = slices.Clone(value), closer.Close()
	}
	switch {
	case errors.Is(err, pebble.ErrNotFound):
	case err != nil:
		return err
	case len(value) != 1 || value[0] < oldestFormatVersion || value[0] > formatVersion:
		return fmt.Errorf("storage format version is %d, and this build supports only %d to %d", value, oldestFormatVersion, formatVersion)
	case value[0] == formatVersion:
		return nil
	}
	// No later write can become durable without this one.
	return e.db.Set(key, []byte{formatVersion}, pebble.NoSync)
}

// Close flushes and closes the engine. All Readers and Exports must be closed, and no call may be in progress.
func (e *Engine) Close() error {
	return errors.Join(e.Flush(), e.closeDatabase(), e.valueFiles.Close())
}

// closeDatabase leaves the directory locked until the process exits if background work is suspended, since Pebble waits for that.
func (e *Engine) closeDatabase() error { return e.runUnlessSuspended(e.db.Close) }

// runUnlessSuspended returns the result of operation, or the engine's failure once background work, which operation may wait for, is suspended.
func (e *Engine) runUnlessSuspended(operation func() error) error {
	finished := make(chan error, 1)
	go func() { finished <- operation() }()
	select {
	case err := <-finished:
		return err
	case <-e.suspended:
		return e.failure
	}
}

// suspendBackgroundWork never returns. The engine has failed, and the caller is Pebble's Open, or a goroutine of Pebble that holds no lock.
func (e *Engine) suspendBackgroundWork() {
	e.suspendOnce.Do(func() { close(e.suspended) })
	select {}
}

// Flush makes every committed batch durable.
func (e *Engine) Flush() error {
	e.options.SimulateLatency()
	defer e.options.SimulateLatency()
	countAtCall := e.forcedFlushCount.Load()
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	// A flush that began after the call covers it. Each further one would add a sublevel to L0.
	if err := e.getFailure(); err != nil || !e.forcedFlushCount.CompareAndSwap(countAtCall, countAtCall+1) {
		return err
	}
	flushed, err := e.db.AsyncFlush()
	if err != nil {
		return e.fail(err)
	}
	// A failed flush never ends.
	select {
	case <-flushed:
	case <-e.failed:
	}
	return e.getFailure()
}

// EstimateSize returns the approximate size of span's flushed data before compression, garbage included.
func (e *Engine) EstimateSize(span keyspace.Span) (uint64, error) {
	if span.IsEmpty() {
		return 0, nil
	}
	var totalBytes float64
	for _, keys := range makeDataRanges(span) {
		// EstimateDiskUsage has a data race with the compaction picker in Pebble 2.1.7.
		levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(keys.start, keys.end), pebble.WithApproximateSpanBytes(), pebble.WithProperties())
		if err != nil {
			return 0, e.fail(err)
		}
		for _, table := range slices.Concat(levels...) {
			// RawValueSize includes the values in blob files.
			rawBytes := table.Properties.RawKeySize + table.Properties.RawValueSize
			// ApproximateSpanBytes includes the table's index, filter and properties only if keys contain the whole table.
			share := min(float64(table.ApproximateSpanBytes)/float64(max(table.Properties.DataSize+table.Properties.ValueBlocksSize, 1)), 1)
			totalBytes += float64(rawBytes)*share + float64(sumSeparatedBytes(table, keys))
		}
	}
	return uint64(max(totalBytes, 0)), nil
}

// Metrics returns Pebble's metrics.
func (e *Engine) Metrics() *pebble.Metrics {
	metrics := e.db.Metrics()
	// Pebble 2.1.7 starts the local size at 0 after a restart, so it wraps around. All files are local.
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	return metrics
}

// fail returns nil for a nil err. Otherwise it reports the engine's first error to OnFatal, makes
// all later commits and flushes fail, and returns err with context.
func (e *Engine) fail(err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("storage engine: %w", err)
	e.failOnce.Do(func() {
		e.options.Logger.Error("storage engine failed", "error", err)
		e.failure = err
		e.options.OnFatal(err)
		close(e.failed)
	})
	return err
}

func (e *Engine) getFailure() error {
	select {
	case <-e.failed:
		return e.failure
	default:
		return nil
	}
}

// applyBatch applies batch atomically, without a sync, and releases it.
func (e *Engine) applyBatch(batch *pebble.Batch) error {
	err := e.getFailure()
	if err == nil {
		e.backlog.committed.Add(int64(batch.Len()) + int64(batch.Count())*memtableEntryBytes)
		err = e.fail(batch.Commit(pebble.NoSync))
	}
	return errors.Join(err, batch.Close())
}

// withIterator calls read with a new iterator. Any error is fatal, so that it never passes for absence.
func (e *Engine) withIterator(options *pebble.IterOptions, read func(*pebble.Iterator) error) error {
	iterator, err := e.db.NewIter(options)
	if err != nil {
		return e.fail(err)
	}
	return e.fail(errors.Join(read(iterator), iterator.Close()))
}

// visitRange calls visit for each entry in keys. The arguments are valid only during the call.
func visitRange(iterator *pebble.Iterator, keys keyRange, visit func(key, value []byte) error) error {
	iterator.SetBounds(keys.start, keys.end)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if err := visit(iterator.Key(), value); err != nil {
			return err
		}
	}
	return iterator.Error()
}
