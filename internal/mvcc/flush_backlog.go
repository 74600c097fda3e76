package mvcc

import (
	"math"
	"sync/atomic"
	"time"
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

// flushBacklog estimates the unflushed bytes. It is too low by what the newest memtable held when the last flush began.
type flushBacklog struct {
	// flushed <= flushing <= committed. The first two are committed at the start of the last finished and the last started flush.
	committed, flushing, flushed atomic.Int64
}

// getWriteDelay returns how long a writer that has committed byteCount bytes should pause. It is 0 unless flushes are behind.
// Short pauses leave the cores and the disk to the flush, where Pebble's own stall would block reads and writes for seconds.
func (e *Engine) getWriteDelay(byteCount uint64) time.Duration {
	memtableCount := float64(e.backlog.committed.Load()-e.backlog.flushed.Load()) / float64(e.pebbleOptions.MemTableSize)
	if memtableCount < delayedMemtableCount {
		return 0
	}
	delay := float64(byteCount) * float64(minDelayPerByte) * math.Exp2((memtableCount-delayedMemtableCount)*doublingsPerMemtable)
	return time.Duration(min(delay, float64(maxWriteDelay)))
}
