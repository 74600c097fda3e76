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

	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// formatVersion identifies the layout of keys, values and snapshot chunks. Version 3 only adds separated values.
const formatVersion, oldestFormatVersion byte = 3, 2

// Engine is a node's versioned storage.
type Engine struct {
	failureState

	db            *pebble.DB
	options       Options
	pebbleOptions *pebble.Options

	directory string
	staging   stagingArea

	garbage      garbageIndexes
	predecessors predecessorTable
	reclaimer    reclaimer
	compactor    compactor
	flusher      flusher
	pendingWork  pendingWork
	deleted      deletedRuns
	checksums    checksumCache
	runHints     runHints
	imports      baseRegistry
	exports      exportRegistry

	// newestManifest belongs to Pebble's writer of the manifest.
	newestManifest *manifestFile

	valueFiles *valuefile.Store
	// hasValueFiles is set after valueFiles, which Pebble's background work precedes.
	hasValueFiles atomic.Bool
	separated     valueCounters
	measured      valueMeasurement
	// removalMutex is shared by all that removes versions, and exclusive while the cleaner checks and replaces pointers.
	removalMutex sync.RWMutex

	// rewriteCount counts the blob file rewrites in progress.
	rewriteCount atomic.Int32
}

// newEngine opens nothing.
func newEngine(directory string, options Options) *Engine {
	e := &Engine{options: options.withDefaults(directory), directory: directory}
	e.failureState = failureState{callbacks: &e.options, failed: make(chan struct{}), suspended: make(chan struct{})}
	e.staging = stagingArea{fs: e.options.FS, directory: e.options.FS.PathJoin(directory, "staging")}
	e.pebbleOptions = e.makePebbleOptions()
	return e
}

// Open opens the engine in directory, and creates it if it does not exist.
func Open(directory string, options Options) (*Engine, error) {
	if options.MemoryBytes < 0 {
		return nil, fmt.Errorf("storage engine: MemoryBytes is %d, and must not be negative", options.MemoryBytes)
	}
	e := newEngine(directory, options)
	e.predecessors.allocate(e.options.getPredecessorBytes())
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
	if err := e.staging.reset(); err != nil {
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
		FS: e.pebbleOptions.FS, Directory: e.directory, StagingDirectory: e.staging.directory, MaxOpenFiles: e.options.getOpenValueFileCount(),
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

// Metrics returns Pebble's metrics.
func (e *Engine) Metrics() *pebble.Metrics {
	metrics := e.db.Metrics()
	// Pebble 2.1.7 starts the local size at 0 after a restart, so it wraps around. All files are local.
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	return metrics
}

// applyBatch applies batch atomically, without a sync, and releases it.
func (e *Engine) applyBatch(batch *pebble.Batch) error {
	err := e.getFailure()
	if err == nil {
		e.pendingWork.committed.Add(int64(batch.Len()) + int64(batch.Count())*memtableEntryBytes)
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
