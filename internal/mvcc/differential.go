package mvcc

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A differential import is for a disk without room for a second copy of the shard. It compares each received version with
// the stored ones, and stages only the additions and deletions. Its installation is as atomic as any other, and
// nothing is deleted before. The result equals the snapshot only if the stored versions have not changed meanwhile (S5).

// ErrBaseChanged ends a differential import.
var ErrBaseChanged = errors.New("the stored versions have changed during the import")

// maxPointDeletions is the number of adjacent keys after which one range deletion removes the rest of a run.
const maxPointDeletions = 16

// importBase is the stored versions with which an import compares.
type importBase struct {
	keys       keyRange
	hasChanged atomic.Bool
	// remaining is the part of keys that has not been compared, and excludes its start. While reader is set, its iterator is at the next such key.
	remaining keyRange
	// reader lasts for one chunk, so that a transfer pins no garbage.
	reader *Reader
}

// baseRegistry holds the bases of the imports in progress.
type baseRegistry struct {
	// mutex is shared by each write from its check to its end, so a new base either sees the write or is marked by it.
	mutex sync.RWMutex
	bases []*importBase
}

func (r *baseRegistry) addBase(keys keyRange) *importBase {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	base := &importBase{keys: keys, remaining: keys}
	r.bases = append(r.bases, base)
	return base
}

func (r *baseRegistry) removeBase(base *importBase) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.bases = slices.DeleteFunc(r.bases, func(other *importBase) bool { return other == base })
}

// markRange requires r.mutex.
func (r *baseRegistry) markRange(keys keyRange) {
	for _, base := range r.bases {
		if !base.keys.intersect(keys).isEmpty() {
			base.hasChanged.Store(true)
		}
	}
}

// markBatch requires r.mutex.
func (r *baseRegistry) markBatch(batch *pebble.Batch) {
	if len(r.bases) == 0 {
		return
	}
	reader := batch.Reader()
	// The commit reports a malformed batch.
	for kind, key, value, isValid, _ := reader.Next(); isValid; kind, key, value, isValid, _ = reader.Next() {
		if kind == pebble.InternalKeyKindRangeDelete {
			r.markRange(keyRange{key, value})
			continue
		}
		for _, base := range r.bases {
			if base.keys.contains(key) {
				base.hasChanged.Store(true)
			}
		}
	}
}

// commit is applyBatch for a batch that may change the set of versions.
func (e *Engine) commit(batch *pebble.Batch) error {
	e.imports.mutex.RLock()
	defer e.imports.mutex.RUnlock()
	e.imports.markBatch(batch)
	return e.applyBatch(batch)
}

// IsDifferential reports whether Install requires that the versions in the shard's span have not changed since NewImport.
func (i *Import) IsDifferential() bool { return i.base != nil }

// CheckBase returns ErrBaseChanged if Install would.
func (i *Import) CheckBase() error {
	if i.base != nil && i.base.hasChanged.Load() {
		return ErrBaseChanged
	}
	return nil
}

// deleteStoredBefore stages the deletion of the remaining stored versions below end, and leaves the iterator at the next one.
func (i *Import) deleteStoredBefore(end []byte) error {
	base := i.base
	if base.reader == nil {
		if base.reader = i.engine.NewReader(); base.reader.err != nil {
			return base.reader.err
		}
		base.reader.iterator.SetBounds(base.remaining.start, base.remaining.end)
		if base.reader.iterator.First() && bytes.Equal(base.reader.iterator.Key(), base.remaining.start) {
			base.reader.iterator.Next()
		}
	}
	iterator := base.reader.iterator
	for count := 0; iterator.Valid() && bytes.Compare(iterator.Key(), end) < 0; count++ {
		if count == maxPointDeletions {
			if err := i.tables.deleteRange(keyRange{bytes.Clone(iterator.Key()), bytes.Clone(end)}); err != nil {
				return err
			}
			iterator.SeekGE(end)
			break
		}
		if err := i.tables.deleteKey(iterator.Key()); err != nil {
			return err
		}
		iterator.Next()
	}
	return base.reader.getError()
}

// compareVersion takes the received versions in key order, and reports whether the same one is stored.
func (i *Import) compareVersion(key, value []byte) (isStored bool, err error) {
	i.engine.options.Pace(0)
	if err := i.deleteStoredBefore(key); err != nil {
		return false, err
	}
	reader := i.base.reader
	if !reader.iterator.Valid() || !bytes.Equal(reader.iterator.Key(), key) {
		return false, nil
	}
	stored, err := reader.copyValue()
	reader.iterator.Next()
	return err == nil && bytes.Equal(stored, value), err
}

// closeBaseReader follows each chunk, which has ended with i.lastKey.
func (i *Import) closeBaseReader() error {
	if i.base == nil || i.base.reader == nil {
		return nil
	}
	reader := i.base.reader
	i.base.reader = nil
	if i.base.keys.contains(i.lastKey) {
		i.base.remaining.start = bytes.Clone(i.lastKey)
	}
	return reader.Close()
}
