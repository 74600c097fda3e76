package membudget

// Slow uploads that exceed the budget would abort each other without end, because each repeats and then waits.
// One at a time is therefore exempt: it returns its bytes to the budget, and continues outside it.

import (
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxExemptBytes covers a put of the largest value. A larger request keeps the rest of its bytes in the budget.
	maxExemptBytes = requestWeight * (keyspace.MaxValueBytes + SmallBytes)
	// maxExemptDuration ends the exemption of a stalled upload.
	maxExemptDuration = wire.MaxAttemptTimeout
)

// exemption is guarded by Budget.mutex.
type exemption struct {
	// hold identifies the exempt request until its release, or is nil. returnedBytes is then 0.
	hold          *shareHold
	returnedBytes int64
	// largestWaitBytes is the most that a waiter has needed since there was neither a waiter nor an exempt request.
	largestWaitBytes int64
}

// recordWait precedes a wait for byteCount large bytes.
func (b *Budget) recordWait(byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.exemption.hold == nil && b.largeWaits.activeCount.Load() == 0 {
		b.exemption.largestWaitBytes = 0
	}
	b.exemption.largestWaitBytes = max(b.exemption.largestWaitBytes, byteCount)
}

// tryExempt reports whether the upload with grant is exempt. It is not if a waiter needs the bytes that it would keep.
func (b *Budget) tryExempt(grant Grant) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	keptBytes := max(grant.ByteCount-maxExemptBytes, 0)
	if grant.hold.isReleased || keptBytes+b.exemption.largestWaitBytes > b.capacity {
		return false
	}
	if b.exemption.hold == nil {
		b.exemption.hold, b.exemption.returnedBytes = grant.hold, grant.ByteCount-keptBytes
		b.Release(b.exemption.returnedBytes)
	}
	return b.exemption.hold == grant.hold
}

// endExemption returns the bytes that the released request with hold has returned already.
func (b *Budget) endExemption(hold *shareHold) (returnedBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hold.isReleased = true // No exemption begins after this.
	if b.exemption.hold == hold {
		returnedBytes = b.exemption.returnedBytes
		b.exemption.hold, b.exemption.returnedBytes = nil, 0
	}
	return returnedBytes
}
