package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// database is the access to Pebble that all parts of the engine share. It turns each error into the engine's failure.
type database struct {
	failureState

	db            *pebble.DB
	options       Options
	pebbleOptions *pebble.Options
	directory     string

	flusher     flusher
	pendingWork pendingWork
	imports     baseRegistry
	// cacheReservation belongs to SamplePendingWork.
	cacheReservation cacheReservation
	// removalMutex is shared by all that removes versions, and exclusive while the cleaner checks and replaces pointers.
	removalMutex sync.RWMutex
}

// checkFormat refuses an unknown format, and records the current one.
func (d *database) checkFormat() error {
	key := makeMetadataKey(tagFormat)
	value, closer, err := d.db.Get(key)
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
	return d.db.Set(key, []byte{formatVersion}, pebble.NoSync)
}

// closeDatabase leaves the directory locked until the process exits if background work is suspended, since Pebble waits for that.
func (d *database) closeDatabase() error { return d.runUnlessSuspended(d.db.Close) }

// Metrics returns Pebble's metrics.
func (d *database) Metrics() *pebble.Metrics {
	metrics := d.db.Metrics()
	// Pebble 2.1.7 starts the local size at 0 after a restart, so it wraps around. All files are local.
	metrics.BlobFiles.Local.LiveSize = metrics.BlobFiles.LiveSize
	return metrics
}

// applyBatch applies batch atomically, without a sync, and releases it.
func (d *database) applyBatch(batch *pebble.Batch) error {
	err := d.getFailure()
	if err == nil {
		d.pendingWork.committed.Add(int64(batch.Len()) + int64(batch.Count())*memtableEntryBytes)
		d.pendingWork.indexes.committed.Add(measureIndexBytes(batch))
		err = d.fail(batch.Commit(pebble.NoSync))
	}
	return errors.Join(err, batch.Close())
}

// withIterator calls read with a new iterator. Any error is fatal, so that it never passes for absence.
func (d *database) withIterator(options *pebble.IterOptions, read func(*pebble.Iterator) error) error {
	iterator, err := d.db.NewIter(options)
	if err != nil {
		return d.fail(err)
	}
	return d.fail(errors.Join(read(iterator), iterator.Close()))
}

// commit is applyBatch for a batch that may change the set of versions.
func (d *database) commit(batch *pebble.Batch) error {
	d.imports.mutex.RLock()
	defer d.imports.mutex.RUnlock()
	d.imports.markBatch(batch)
	return d.applyBatch(batch)
}

// commitRemoval is commit for a batch that may remove versions.
func (d *database) commitRemoval(batch *pebble.Batch) error {
	d.removalMutex.RLock()
	defer d.removalMutex.RUnlock()
	return d.commit(batch)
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
