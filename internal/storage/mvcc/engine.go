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
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/valuefile"
)

// formatVersion identifies the layout of keys, values and snapshot chunks. Version 3 only adds separated values.
const formatVersion, oldestFormatVersion byte = 3, 2

// Engine is a node's versioned storage. It opens and connects the parts, each of which has one job.
type Engine struct {
	database
	shardLoader
	spanInspector
	runRecorder
	workMonitor
	readTracker

	manifests manifestTracker
	rewrites  blobRewrites
	staging   stagingArea

	backlogs    backlogTable
	reclaimer   reclaimer
	compactor   compactor
	deleted     deletedRuns
	checksums   checksumCache
	runHints    runHints
	exports     exportRegistry
	exportOrder exportOrder

	valueFiles *valuefile.Store
	// hasValueFiles is set after valueFiles, which Pebble's background work precedes.
	hasValueFiles atomic.Bool
	separated     valueCounters
	measured      valueMeasurement
}

// newEngine opens nothing.
func newEngine(directory string, options Options) *Engine {
	e := &Engine{database: database{options: options.withDefaults(directory), directory: directory}}
	e.pendingWork.database, e.shardLoader.database, e.workMonitor.database = &e.database, &e.database, &e.database
	e.spanInspector = spanInspector{&e.database, &largeValueCache{database: &e.database}}
	e.reclaimer.engine, e.compactor.engine, e.manifests.engine, e.rewrites.engine, e.runRecorder = e, e, e, e, runRecorder{e}
	e.failureState = failureState{callbacks: &e.options, failed: make(chan struct{}), suspended: make(chan struct{})}
	e.staging = stagingArea{fs: e.options.FS, directory: e.options.FS.PathJoin(directory, "staging")}
	e.backlogs.byShard = map[keyspace.ShardID]*backlog{}
	e.pebbleOptions = e.makePebbleOptions()
	return e
}

// Open opens the engine in directory, and creates it if it does not exist.
func Open(directory string, options Options) (*Engine, error) {
	if options.MemoryBytes < 0 {
		return nil, fmt.Errorf("storage engine: MemoryBytes is %d, and must not be negative", options.MemoryBytes)
	}
	e := newEngine(directory, options)
	e.options.Space.TrackDeferredWrites(e.compactor.countDeferredBytes)
	e.cacheReservation.cache = pebble.NewCache(e.options.MemoryBytes)
	defer e.cacheReservation.cache.Unref() // The open database has its own reference.
	e.pebbleOptions.Cache = e.cacheReservation.cache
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
	if err := errors.Join(e.compactor.splitLargeTables(), e.compactor.updateLimits()); err != nil {
		return err
	}
	return e.loadBacklogs()
}

// openValueFiles changes no file.
func (e *Engine) openValueFiles() (err error) {
	e.valueFiles, err = valuefile.Open(valuefile.Config{
		FS: e.pebbleOptions.FS, Directory: e.directory, StagingDirectory: e.staging.directory, MaxOpenFiles: e.options.getOpenValueFileCount(),
	})
	e.hasValueFiles.Store(err == nil)
	return err
}

// Close flushes and closes the engine. All Readers and Exports must be closed, and no call may be in progress.
func (e *Engine) Close() error {
	return errors.Join(e.Flush(), e.closeDatabase(), e.valueFiles.Close())
}
