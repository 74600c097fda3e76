package mvcc

import "github.com/cockroachdb/pebble/v2"

// steadyMemtableCount is the mutable memtable and the one that Pebble keeps for reuse.
const steadyMemtableCount = 2

// cacheReservation keeps blocks out of the part of the cache that the memtables will take. Those start small, and double with each flush.
// Blocks that they displaced would stay resident, because malloc cannot return a page that it shares with another block.
type cacheReservation struct {
	cache     *pebble.Cache
	byteCount int64
	// release is nil before the first call of resize.
	release func()
}

// resize must not overlap another call.
func (r *cacheReservation) resize(byteCount int64) {
	if r.release != nil {
		if byteCount == r.byteCount {
			return
		}
		r.release()
	}
	r.byteCount, r.release = byteCount, r.cache.Reserve(int(byteCount))
}

func (d *database) reserveMemtableBytes(metrics *pebble.Metrics) {
	d.cacheReservation.resize(max(steadyMemtableCount*d.options.getMemtableBytes()-int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize), 0))
}
