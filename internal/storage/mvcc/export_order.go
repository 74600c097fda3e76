package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// saturatedExportUrgency makes the quanta four times as long, because a copy is how a saturated node loses load.
	saturatedExportUrgency = 0.4
	// maxChunkDeferral keeps the receivers of later exports from timing out, and small shards from waiting for a large one.
	maxChunkDeferral = time.Second
)

// exportOrder gives all exports the share of one background task, and prefers the oldest. A node that is short of CPU
// time then finishes one shard early and can hand it over.
type exportOrder struct {
	lastNumber atomic.Uint64
	mutex      sync.Mutex
	// reading has the numbers of the exports that are in a call of Next.
	reading []uint64
}

func (o *exportOrder) issueNumber() uint64 { return o.lastNumber.Add(1) }

func (o *exportOrder) beginChunk(number uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.reading = append(o.reading, number)
}

func (o *exportOrder) endChunk(number uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.reading = slices.DeleteFunc(o.reading, func(other uint64) bool { return other == number })
}

// isOldest must be called between beginChunk and endChunk.
func (o *exportOrder) isOldest(number uint64) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return number == slices.Min(o.reading)
}

func (x *Export) getUrgency(chunkStartedAt time.Time) float64 {
	switch e := x.reader.engine; {
	case !e.exportOrder.isOldest(x.number) && e.options.Now().Sub(chunkStartedAt) < maxChunkDeferral:
		return deferrableUrgency
	case e.IsSaturated():
		return saturatedExportUrgency
	default:
		return 0
	}
}
