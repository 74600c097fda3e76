package mvcc

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// flusher lets concurrent callers share a forced flush.
type flusher struct {
	// mutex is held during a forced flush. Each seals a memtable, and Pebble stalls all commits at four, however empty they are.
	mutex sync.Mutex
	// startedCount rises under mutex, before the flush seals the memtable.
	startedCount atomic.Uint64
}

// Flush makes every committed batch durable.
func (d *database) Flush() error {
	d.options.SimulateLatency()
	defer d.options.SimulateLatency()
	return d.flusher.flushMemtables(d.db, &d.failureState)
}

func (f *flusher) flushMemtables(db *pebble.DB, state *failureState) error {
	countAtCall := f.startedCount.Load()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A flush that began after the call covers it. Each further one would add a sublevel to L0.
	if err := state.getFailure(); err != nil || !f.startedCount.CompareAndSwap(countAtCall, countAtCall+1) {
		return err
	}
	flushed, err := db.AsyncFlush()
	if err != nil {
		return state.fail(err)
	}
	// A failed flush never ends.
	select {
	case <-flushed:
	case <-state.failed:
	}
	return state.getFailure()
}
