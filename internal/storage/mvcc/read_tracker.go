package mvcc

import "sync/atomic"

// readTracker finds a read of a file that does not return. It needs no clock and no lock, so that reads stay cheap.
type readTracker struct {
	// New reads count in the element of pendingCounts that the parity of generation selects, so the other one only falls.
	generation    atomic.Uint32
	pendingCounts [2]atomic.Int32
}

// beginRead returns the count that the caller must decrement after its read.
func (t *readTracker) beginRead() *atomic.Int32 {
	count := &t.pendingCounts[t.generation.Load()%2]
	count.Add(1)
	return count
}

// PollPendingReads reports whether a read that began before the last result of false is still in progress. Its calls must not overlap.
func (t *readTracker) PollPendingReads() (isPending bool) {
	if t.pendingCounts[(t.generation.Load()+1)%2].Load() > 0 {
		return true
	}
	t.generation.Add(1)
	return false
}
