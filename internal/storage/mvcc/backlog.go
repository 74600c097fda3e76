package mvcc

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Writes are delayed from a backlog of delayedMemtableCount memtables on. Pebble stops them at four.
	delayedMemtableCount = 2
	// The delay starts at minDelayPerByte, and doubles doublingsPerMemtable times for each further memtable.
	minDelayPerByte      = 8 * time.Nanosecond
	doublingsPerMemtable = 4
	maxWriteDelay        = 50 * time.Millisecond
	// memtableEntryBytes approximates a memtable's cost of an entry beyond its key and value.
	memtableEntryBytes = 48
)

// The urgency of background work rises from 0 to 1 between each pair of values. A node that keeps up stays below the first.
const (
	minUrgentMemtables, maxUrgentMemtables = 1.5, delayedMemtableCount
	minUrgentSublevels, maxUrgentSublevels = 3, 6
	minUrgentWrites, maxUrgentWrites       = 48_000, 96_000
	// Compactions and sweeps may fall backlogSlack times as far behind while they would delay an urgent flush, or requests that do not queue anyway.
	backlogSlack = 4
)

// These are Pebble's names for the files that a flush, a compaction and a blob file rewrite write.
const (
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	rewriteCategory    vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// backlog estimates how far background work is behind the writes.
type backlog struct {
	engine *Engine
	// flushed <= flushing <= committed count bytes. The first two are committed at the start of the last finished and the last
	// started flush, so committed-flushed is too low by what the newest memtable held then.
	committed, flushing, flushed atomic.Int64
	// sublevelCount is the depth of level 0 at the last SampleBacklog.
	sublevelCount atomic.Int32
	// exceedsFilterCache is set if the tables' filters did not fit in the block cache at the last SampleBacklog.
	exceedsFilterCache atomic.Bool
	// unsweptWriteCount is the writes committed less the writes swept since the last EndSweepPass.
	unsweptWriteCount atomic.Int64
	isSaturated       atomic.Bool
	// urgentFlushCount is the number of calls of FlushUrgently in progress.
	urgentFlushCount atomic.Int32
}

// FlushUrgently is Flush for a caller that blocks requests meanwhile, so the flush yields to them as little as possible.
func (e *Engine) FlushUrgently() error {
	e.backlog.urgentFlushCount.Add(1)
	defer e.backlog.urgentFlushCount.Add(-1)
	return e.Flush()
}

func (b *backlog) getFlushUrgency() float64 {
	if b.urgentFlushCount.Load() > 0 {
		return 1
	}
	return computeUrgency(b.countUnflushedMemtables(), minUrgentMemtables, maxUrgentMemtables)
}

// SampleBacklog updates the urgency of compactions, and the use of filters. It is called about once a second.
func (e *Engine) SampleBacklog() {
	metrics := e.db.Metrics()
	e.backlog.sublevelCount.Store(metrics.Levels[0].Sublevels)
	e.backlog.exceedsFilterCache.Store(metrics.Table.Local.LiveSize/maxFilteredTableFactor > uint64(e.options.MemoryBytes))
}

// IsNearWriteStall reports whether level 0 had half of the depth at which Pebble stops all commits, at the last SampleBacklog.
func (e *Engine) IsNearWriteStall() bool {
	return int(e.backlog.sublevelCount.Load()) >= e.pebbleOptions.L0StopWritesThreshold/2
}

// SetSaturated reports whether the node has a standing queue of requests.
func (e *Engine) SetSaturated(isSaturated bool) { e.backlog.isSaturated.Store(isSaturated) }

// EndSweepPass reports that every shard has been swept up to a recent watermark.
func (e *Engine) EndSweepPass() { e.backlog.unsweptWriteCount.Store(0) }

func computeUrgency(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }

// computeSecondaryUrgency is computeUrgency for compactions and sweeps.
func (b *backlog) computeSecondaryUrgency(value, low, high float64) float64 {
	if !b.isSaturated.Load() || b.countUnflushedMemtables() >= delayedMemtableCount {
		value /= backlogSlack
	}
	return computeUrgency(value, low, high)
}

func (b *backlog) getSweepUrgency() float64 {
	return b.computeSecondaryUrgency(float64(b.unsweptWriteCount.Load()), minUrgentWrites, maxUrgentWrites)
}

func (b *backlog) paceTableWrite(category vfs.DiskWriteCategory) {
	switch category {
	case vfs.WriteCategoryUnspecified: // A staged snapshot.
		b.engine.options.Pace(0)
	case flushCategory:
		b.engine.options.Pace(b.getFlushUrgency())
	default:
		b.engine.options.Pace(b.computeSecondaryUrgency(float64(b.sublevelCount.Load()), minUrgentSublevels, maxUrgentSublevels))
	}
}

func (b *backlog) countUnflushedBytes() int64 {
	flushedBytes := b.flushed.Load()
	return b.committed.Load() - flushedBytes
}

func (b *backlog) countUnflushedMemtables() float64 {
	return float64(b.countUnflushedBytes()) / float64(b.engine.pebbleOptions.MemTableSize)
}

// getWriteDelay returns how long a writer that has committed byteCount bytes should pause. It is 0 unless flushes are behind.
// Short pauses leave the cores and the disk to the flush, where Pebble's own stall would block reads and writes for seconds.
func (b *backlog) getWriteDelay(byteCount uint64) time.Duration {
	memtableCount := b.countUnflushedMemtables()
	if memtableCount < delayedMemtableCount {
		return 0
	}
	delay := float64(byteCount) * float64(minDelayPerByte) * math.Exp2((memtableCount-delayedMemtableCount)*doublingsPerMemtable)
	return time.Duration(min(delay, float64(maxWriteDelay)))
}
