package mvcc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// The shares of the disk space that deleted data may hold on a busy node, on an idle one and on a full disk.
	busyGarbageRatio = 0.25
	idleGarbageRatio = 0.1
	fullGarbageRatio = 0.002
	// idleWriteBytes is the most that an idle node writes between two calls of ReclaimSpace.
	idleWriteBytes = 64 << 10
	// minReclaimBytes is the least garbage that justifies a flush or a compaction.
	minReclaimBytes = 256 << 10
	// minBusyCompactionBytes is the least garbage that justifies a compaction of all keys on a busy node.
	minBusyCompactionBytes = 64 << 20
)

// spaceTracker estimates the deleted data that still occupies the disk.
type spaceTracker struct {
	// writtenBytes counts the data committed since the last ReclaimSpace.
	writtenBytes atomic.Uint64
	// wasIdle refers to the interval before that call.
	wasIdle atomic.Bool
	// totalWrittenBytes counts the data committed since Open.
	totalWrittenBytes atomic.Int64
	// unflushedBytes counts the garbage deleted since the last flush began.
	unflushedBytes atomic.Uint64
	// needsFlush is set by a range deletion that speeds up reads only once it is flushed, and while blob file rewrites wait for space.
	needsFlush atomic.Bool
	// hasRecovered is set once the garbage from before Open has been counted. It is counted again when the disk becomes full.
	hasRecovered, wasDiskFull atomic.Bool

	mutex sync.Mutex
	// spans are disjoint and in key order. Their counts are upper bounds, since they ignore what
	// Pebble's own compactions have dropped.
	spans []garbageSpan
	// purgedTenants are the parts of spans that deleted tenants had.
	purgedTenants []garbageSpan
}

type garbageSpan struct {
	span      keyspace.Span
	byteCount uint64
}

// isIdle becomes false as soon as writes resume, even while ReclaimSpace waits for a compaction.
func (t *spaceTracker) isIdle() bool {
	return t.wasIdle.Load() && t.writtenBytes.Load() <= idleWriteBytes
}

// addGarbage merges span with the spans that it overlaps. It keeps span.
func (t *spaceTracker) addGarbage(span keyspace.Span, byteCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unflushedBytes.Add(byteCount)
	first, _ := slices.BinarySearchFunc(t.spans, span.Start, func(other garbageSpan, start keyspace.Key) int {
		if len(other.span.End) > 0 && bytes.Compare(other.span.End, start) <= 0 {
			return -1
		}
		return 1
	})
	last := first
	for ; last < len(t.spans) && t.spans[last].span.Overlaps(span); last++ {
		other := t.spans[last]
		byteCount += other.byteCount
		if bytes.Compare(other.span.Start, span.Start) < 0 {
			span.Start = other.span.Start
		}
		if len(span.End) > 0 && (len(other.span.End) == 0 || bytes.Compare(other.span.End, span.End) > 0) {
			span.End = other.span.End
		}
	}
	t.spans = slices.Replace(t.spans, first, last, garbageSpan{span, byteCount})
}

// recordRemovedSpan counts the data in span as garbage, and returns its size. It keeps span.
func (e *Engine) recordRemovedSpan(span keyspace.Span) (uint64, error) {
	size, err := e.EstimateSize(span)
	if size > 0 {
		e.space.addGarbage(span, size)
		e.separated.removedBytes.Add(int64(size))
	}
	return size, err
}

// ReclaimSpace returns the disk space of swept and purged data. One task calls it every few seconds.
//
// On a busy node, writes drive Pebble's flushes and compactions, and ReclaimSpace acts only on
// deletions that cover much of the disk space. On an idle node or a full disk it compacts the spans with garbage.
func (e *Engine) ReclaimSpace(ctx context.Context) error {
	if err := e.reclaimSpace(ctx); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return nil // A later call tries again.
}

func (e *Engine) reclaimSpace(ctx context.Context) error {
	e.space.wasIdle.Store(e.space.writtenBytes.Swap(0) <= idleWriteBytes)
	if isFull := e.options.IsDiskFull(); e.space.wasDiskFull.Swap(isFull) != isFull && isFull {
		e.space.hasRecovered.Store(false)
	}
	if err := e.updateCompactionLimits(); err != nil {
		return err
	}
	metrics := e.db.Metrics()
	diskBytes := metrics.Table.Local.LiveSize + metrics.BlobFiles.LiveSize
	if e.space.needsFlush.Swap(false) || e.isReclaimable(e.space.unflushedBytes.Load(), diskBytes+uint64(e.valueFiles.Size())) {
		if err := e.Flush(); err != nil {
			return err
		}
	}
	if !e.options.ManualFlush && metrics.Table.InitialStatsCollectionComplete && !e.space.hasRecovered.Swap(true) {
		if garbageBytes := estimateGarbage(metrics, diskBytes); e.isReclaimable(garbageBytes, diskBytes) {
			e.space.addGarbage(keyspace.FullSpan(), garbageBytes)
		}
	}
	if e.isThorough() {
		return e.compactGarbage(ctx)
	}
	// Pebble drops only the tables that a range deletion covers wholly, and light writes compact no others.
	if ranges := e.space.takePurgedRanges(uint64(busyGarbageRatio * float64(diskBytes))); len(ranges) > 0 {
		return e.compactRanges(ctx, ranges...)
	}
	// Pebble leaves deletions in an intermediate level until that level is full.
	deletedBytes := metrics.Table.Garbage.PointDeletionsBytesEstimate
	if deletedBytes >= minBusyCompactionBytes && float64(deletedBytes) > busyGarbageRatio*float64(diskBytes) {
		return e.compactRanges(ctx, keyRange{makeMetadataKey(tagGarbage), makeTagRange(tagVersion).end})
	}
	return nil
}

func (e *Engine) isReclaimable(garbageBytes, diskBytes uint64) bool {
	return min(garbageBytes, diskBytes) >= minReclaimBytes && float64(garbageBytes) >= e.getThoroughGarbageRatio()*float64(diskBytes)
}

// isThorough reports that few puts arrive, so the disk has time for compactions.
func (e *Engine) isThorough() bool { return e.space.isIdle() || e.options.IsDiskFull() }

func (e *Engine) getThoroughGarbageRatio() float64 {
	if e.options.IsDiskFull() {
		return fullGarbageRatio
	}
	return idleGarbageRatio
}

// estimateGarbage returns the disk space that the flushed deletions cover.
func estimateGarbage(metrics *pebble.Metrics, diskBytes uint64) uint64 {
	// Pebble's estimate for range deletions leaves out the values in blob files.
	rangeRatio := float64(metrics.Table.Garbage.RangeDeletionsBytesEstimate) / float64(max(metrics.Table.Local.LiveSize, 1))
	return metrics.Table.Garbage.PointDeletionsBytesEstimate + uint64(rangeRatio*float64(diskBytes))
}

// compactGarbage compacts the spans with enough garbage, until writes resume.
func (e *Engine) compactGarbage(ctx context.Context) error {
	hasCompacted := false
	for _, garbage := range e.space.listSpans() {
		if !e.isThorough() {
			return nil
		}
		if garbage.byteCount < minReclaimBytes {
			continue
		}
		size, err := e.EstimateSize(garbage.span)
		if err != nil {
			return err
		}
		if !e.isReclaimable(garbage.byteCount, max(size, minReclaimBytes)) {
			continue
		}
		e.space.removeSpan(garbage.span)
		if err := e.compactRanges(ctx, makeDataRanges(garbage.span)...); errors.Is(err, ErrNoSpace) {
			e.space.addGarbage(garbage.span, garbage.byteCount)
		} else if err != nil {
			return err
		}
		hasCompacted = true
	}
	if !hasCompacted {
		return nil
	}
	return e.compactRanges(ctx, makeTagRange(tagGarbage))
}

// compactRanges returns ErrNoSpace if it has skipped some keys.
func (e *Engine) compactRanges(ctx context.Context, ranges ...keyRange) (result error) {
	// Unlike the flush within Compact, Flush returns when the disk has failed.
	if err := e.Flush(); err != nil {
		return err
	}
	for _, keys := range ranges {
		if isComplete, err := e.compactPartitions(ctx, keys); err != nil {
			return err
		} else if !isComplete {
			result = ErrNoSpace
		}
	}
	return result
}

func (t *spaceTracker) listSpans() []garbageSpan {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.spans)
}

func (t *spaceTracker) removeSpan(span keyspace.Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.spans = slices.DeleteFunc(t.spans, func(other garbageSpan) bool {
		return bytes.Equal(other.span.Start, span.Start) && bytes.Equal(other.span.End, span.End)
	})
	t.purgedTenants = slices.DeleteFunc(t.purgedTenants, func(purged garbageSpan) bool { return purged.span.Overlaps(span) })
}

func (t *spaceTracker) addPurgedTenants(purged []garbageSpan) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.purgedTenants = append(t.purgedTenants, purged...)
}

// takePurgedRanges empties purgedTenants and returns their key ranges, if they have more than minBytes in all.
func (t *spaceTracker) takePurgedRanges(minBytes uint64) (ranges []keyRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var totalBytes uint64
	for _, purged := range t.purgedTenants {
		totalBytes += purged.byteCount
	}
	if totalBytes <= minBytes {
		return nil
	}
	for _, purged := range t.purgedTenants {
		ranges = append(ranges, makeDataRanges(purged.span)...)
	}
	t.purgedTenants = nil
	return ranges
}
