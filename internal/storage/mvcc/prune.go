package mvcc

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Pruning deletes the versions that another replica of their keys no longer has (S12). As a differential import does, it uses
// only range deletions, because a scan takes a point tombstone for a swept version.

const (
	// versionPageBytes ends a page after the version that reaches it.
	versionPageBytes = 256 << 10
	// maxPrunedRanges bounds the range deletions in a memtable.
	maxPrunedRanges = 1024
)

// appendVersionID appends what identifies the version with key on every replica. It sorts just before key.
func appendVersionID(buffer, key []byte) []byte {
	return appendSeekSuffix(append(buffer, getPrefix(key)...), decodeTimestamp(key))
}

// ListVersions returns a page of shard's versions from key or from cursor on, whichever is higher.
func (e *Engine) ListVersions(shard keyspace.ShardID, key keyspace.Key, cursor []byte) (*wire.VersionPage, error) {
	var page *wire.VersionPage
	err := e.withIterator(nil, func(iterator *pebble.Iterator) error {
		states, err := readStates(iterator, makeShardRange(tagState, shard))
		if err != nil || len(states) == 0 {
			return err
		}
		keys := makeSpanRange(tagVersion, states[0].Shard.Span()).intersect(makeSpanRange(tagVersion, keyspace.Span{Start: key}))
		keys = keys.intersect(keyRange{cursor, keys.end})
		if page = (&wire.VersionPage{State: states[0], Start: keys.start, End: keys.end}); keys.isEmpty() {
			return nil
		}
		iterator.SetBounds(keys.start, keys.end)
		for pageBytes, isValid := 0, iterator.First(); isValid; isValid = iterator.Next() {
			e.options.Pace(0)
			id := appendVersionID(nil, iterator.Key())
			if pageBytes >= versionPageBytes {
				page.End = id
				break
			}
			page.Versions, pageBytes = append(page.Versions, id), pageBytes+len(id)
		}
		return iterator.Error()
	})
	if err == nil && page == nil {
		err = fmt.Errorf("list the versions of shard %d: it has no stored state", shard)
	}
	return page, err
}

// Pruning is the deletions that follow from one page of versions.
type Pruning struct {
	// Cursor is the start of the next page, or nil at the end of the span.
	Cursor []byte

	span                        keyspace.Span
	ranges                      []keyRange
	storedBytes, separatedBytes uint64
}

// IsEmpty reports whether the page has every stored version that it covers.
func (p *Pruning) IsEmpty() bool { return len(p.ranges) == 0 }

// PlanPruning finds the stored versions in span that page covers and lacks. If the deletions of
// earlier plans cannot be compacted for lack of space, it finds only long runs, whose tables Pebble can drop.
func (e *Engine) PlanPruning(span keyspace.Span, page *wire.VersionPage) (*Pruning, error) {
	if err := errors.Join(validateSpan(span), validateVersionPage(page)); err != nil {
		return nil, err
	}
	var minRunBytes uint64
	if err := e.reclaimer.makeRoomForSweep(); errors.Is(err, diskspace.ErrNoSpace) {
		minRunBytes = minReclaimBytes
	} else if err != nil {
		return nil, err
	}
	plan, spanKeys := &Pruning{span: cloneSpan(span)}, makeSpanRange(tagVersion, span)
	keys := spanKeys.intersect(keyRange{page.Start, page.End})
	if bytes.Compare(keys.end, spanKeys.end) < 0 {
		plan.Cursor = keys.end
	}
	if keys.isEmpty() {
		return plan, nil
	}
	return plan, e.withIterator(keys.makeIteratorOptions(), func(iterator *pebble.Iterator) error {
		listed, freeBytes := page.Versions, e.computeMaxDeletedBytes()
		var id []byte
		for isValid := iterator.First(); isValid; {
			e.options.Pace(0)
			id = appendVersionID(id[:0], iterator.Key())
			for len(listed) > 0 && bytes.Compare(listed[0], id) < 0 {
				listed = listed[1:]
			}
			switch {
			case len(listed) > 0 && bytes.Equal(listed[0], id):
				isValid = iterator.Next()
				continue
			case freeBytes <= 0 || len(plan.ranges) == maxPrunedRanges:
				plan.Cursor = id
				return nil
			}
			run := keyRange{bytes.Clone(id), keys.end}
			if len(listed) > 0 {
				run = run.intersect(keyRange{run.start, listed[0]})
			}
			var storedBytes, separatedBytes uint64
			for ; isValid && run.contains(iterator.Key()); isValid = iterator.Next() {
				e.options.Pace(0)
				value := iterator.LazyValue()
				storedBytes, separatedBytes = storedBytes+uint64(len(iterator.Key())+value.Len()), separatedBytes+uint64(getSeparatedBytes(iterator.Key()))
			}
			if storedBytes+separatedBytes >= minRunBytes {
				plan.ranges, freeBytes = append(plan.ranges, run), freeBytes-len(run.start)-len(run.end)-memtableEntryBytes
				plan.storedBytes, plan.separatedBytes = plan.storedBytes+storedBytes, plan.separatedBytes+separatedBytes
			}
		}
		return iterator.Error()
	})
}

// validateVersionPage checks a page that comes from another node.
func validateVersionPage(page *wire.VersionPage) error {
	var previous []byte
	for _, id := range page.Versions {
		if prefix := getPrefix(id); len(id)-len(prefix) != seekSuffixBytes || !isValidPrefix(prefix) || bytes.Compare(previous, id) >= 0 {
			return fmt.Errorf("%.64q is not a version above the previous one, %.64q", id, previous)
		}
		previous = id
	}
	return nil
}

// Prune adds the deletions of plan.
func (b *Batch) Prune(plan *Pruning) {
	b.deleteRanges(plan.ranges...)
	b.pruned = append(b.pruned, plan)
}

// ErrBaseInUse ends a batch that has yielded to an import.
var ErrBaseInUse = errors.New("an import compares with the versions that the batch would delete")

// YieldToImports makes Commit return ErrBaseInUse, and write nothing, while a differential import of keys in span is in progress.
func (b *Batch) YieldToImports(span keyspace.Span) {
	b.yieldedKeys = new(makeSpanRange(tagVersion, span))
}

func (d *database) commitUnlessImported(batch *pebble.Batch, keys keyRange) error {
	d.removalMutex.RLock()
	defer d.removalMutex.RUnlock()
	d.imports.mutex.RLock()
	defer d.imports.mutex.RUnlock()
	for _, base := range d.imports.bases {
		if !base.keys.intersect(keys).isEmpty() {
			return errors.Join(ErrBaseInUse, batch.Close())
		}
	}
	return d.applyBatch(batch)
}
