package mvcc

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Writes are delayed from delayedMemtableCount unflushed memtables on. Pebble stops them at four.
	delayedMemtableCount = 2
	// The delay starts at minDelayPerByte, and doubles doublingsPerMemtable times for each further memtable.
	minDelayPerByte      = 8 * time.Nanosecond
	doublingsPerMemtable = 4
	maxWriteDelay        = 50 * time.Millisecond
	// memtableEntryBytes approximates a memtable's cost of an entry beyond its key and value.
	memtableEntryBytes = 48
)

// Writes are also delayed from delayedSublevelCount sublevels in level 0 on. Otherwise a bulk load outruns compactions, the
// filters of the waiting tables outgrow the block cache, and gets become 20 times slower (journal/measurements/storage-structure.md
// and large-values-profile.md).
const (
	delayedSublevelCount = 4
	// A compaction's cost follows the number of entries. The delay of each doubles with every sublevel.
	// It is bounded, because Raft snapshots deepen level 0 too, and slower writes do not help then.
	minDelayPerEntry, maxDelayPerEntry = time.Microsecond, 16 * time.Microsecond
	// A shorter sleep than minDepthDelay would last several times as long.
	minDepthDelay = 100 * time.Microsecond
)

// The urgency of background work rises from 0 to 1 between each pair of values. A node that keeps up stays below the first.
const (
	minUrgentMemtables, maxUrgentMemtables = 1.5, delayedMemtableCount
	minUrgentSublevels, maxUrgentSublevels = 3, 6
	minUrgentWrites, maxUrgentWrites       = 48_000, 96_000
	// Compactions and sweeps may fall pendingWorkSlack times as far behind while they would delay an urgent flush, or requests that do not queue anyway.
	pendingWorkSlack = 4
)

// deferrableUrgency is that of work that should get only the time that all other background work leaves.
const deferrableUrgency = -1

// These are Pebble's names for the files that a flush, a compaction and a blob file rewrite write.
const (
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	rewriteCategory    vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// unflushedCounter follows a quantity of the memtables.
type unflushedCounter struct {
	// flushed <= flushing <= committed count bytes. The first two are committed at the start of the last finished and the last
	// started flush, so committed-flushed is too low by what the newest memtable held then.
	committed, flushing, flushed atomic.Int64
}

func (c *unflushedCounter) beginFlush() { c.flushing.Store(c.committed.Load()) }

func (c *unflushedCounter) endFlush() { c.flushed.Store(c.flushing.Load()) }

func (c *unflushedCounter) countUnflushedBytes() int64 {
	flushedBytes := c.flushed.Load()
	return c.committed.Load() - flushedBytes
}

// pendingWork estimates how far background work is behind the writes.
type pendingWork struct {
	database *database
	// unflushedCounter counts the size of the memtables, and indexes what their tables' index blocks will add to that.
	unflushedCounter
	indexes unflushedCounter
	// sublevelCount is the depth of level 0 at the last SamplePendingWork.
	sublevelCount atomic.Int32
	// exceedsFilterCache is set if the tables' filters did not fit in the block cache at the last SamplePendingWork.
	exceedsFilterCache atomic.Bool
	// unsweptWriteCount is the writes committed less the writes swept since the last EndSweepPass.
	unsweptWriteCount atomic.Int64
	isSaturated       atomic.Bool
	// urgentFlushCount is the number of calls of FlushUrgently in progress.
	urgentFlushCount atomic.Int32
}

func (p *pendingWork) getFlushUrgency() float64 {
	if p.urgentFlushCount.Load() > 0 {
		return 1
	}
	return computeUrgency(p.countUnflushedMemtables(), minUrgentMemtables, maxUrgentMemtables)
}

func computeUrgency(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }

// computeSecondaryUrgency is computeUrgency for compactions and sweeps.
func (p *pendingWork) computeSecondaryUrgency(value, low, high float64) float64 {
	if !p.isSaturated.Load() || p.countUnflushedMemtables() >= delayedMemtableCount {
		value /= pendingWorkSlack
	}
	return computeUrgency(value, low, high)
}

func (p *pendingWork) getSweepUrgency() float64 {
	return p.computeSecondaryUrgency(float64(p.unsweptWriteCount.Load()), minUrgentWrites, maxUrgentWrites)
}

func (p *pendingWork) paceTableWrite(category vfs.DiskWriteCategory) {
	switch category {
	case vfs.WriteCategoryUnspecified: // A staged snapshot.
		p.database.options.Pace(0)
	case flushCategory:
		p.database.options.Pace(p.getFlushUrgency())
	default:
		p.database.options.Pace(p.computeSecondaryUrgency(float64(p.sublevelCount.Load()), minUrgentSublevels, maxUrgentSublevels))
	}
}

func (p *pendingWork) countUnflushedMemtables() float64 {
	return float64(p.countUnflushedBytes()) / float64(p.database.pebbleOptions.MemTableSize)
}

// getWriteDelay returns how long a writer that has committed byteCount bytes should pause. It is 0 unless flushes are behind.
// Short pauses leave the cores and the disk to the flush, where Pebble's own stall would block reads and writes for seconds.
func (p *pendingWork) getWriteDelay(byteCount uint64) time.Duration {
	memtableCount := p.countUnflushedMemtables()
	if memtableCount < delayedMemtableCount {
		return 0
	}
	delay := float64(byteCount) * float64(minDelayPerByte) * math.Exp2((memtableCount-delayedMemtableCount)*doublingsPerMemtable)
	return time.Duration(min(delay, float64(maxWriteDelay)))
}

// getDepthDelay returns how long a writer that has committed entryCount entries should pause. It is 0 unless compactions are behind.
func (p *pendingWork) getDepthDelay(entryCount int) time.Duration {
	excessCount := p.sublevelCount.Load() - delayedSublevelCount
	if excessCount < 0 || p.database.options.ManualFlush {
		return 0
	}
	entryDelay := min(float64(minDelayPerEntry)*math.Exp2(float64(excessCount)), float64(maxDelayPerEntry))
	if delay := time.Duration(float64(entryCount) * entryDelay); delay >= minDepthDelay {
		return min(delay, maxWriteDelay)
	}
	return 0
}
