package shard

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

// A shard with no garbage, whose watermark nobody looks at, raises it every lazyInterval to
// three times that. Thousands of idle shards then cost few entries, however short the GC interval.
const lazyInterval = 30 * time.Second

// cleanup schedules a shard's watermark entries.
type cleanup struct {
	// nextAt is the earliest time for the next entry, and nextLazyAt the time when one is due in any case.
	nextAt, nextLazyAt time.Duration
	// garbageUntil is at or above every timestamp that the watermark must reach to free something.
	garbageUntil hlc.Timestamp
	// isWatched is set by a read that depends on the watermark, until the next entry.
	isWatched bool
}

func (c *cleanup) recordGarbage(timestamp uint64) {
	c.garbageUntil = max(c.garbageUntil, hlc.Timestamp(timestamp))
}

func (r *Replica) scheduleWatermark(delay time.Duration) {
	r.cleanup.nextAt = r.now() + delay
	r.cleanup.nextLazyAt = r.now() + lazyInterval + r.host.RandomDuration(2*lazyInterval)
	r.cleanup.isWatched = false
}

// proposeWatermark raises the watermark toward the safe point, at most once per GC interval (G2).
func (r *Replica) proposeWatermark() {
	c, current := &r.cleanup, hlc.Timestamp(r.state.Watermark)
	isDue := r.now() >= c.nextAt && (current < c.garbageUntil || c.isWatched || r.now() >= c.nextLazyAt)
	if !isDue || !r.leader.hasCapacity() || r.state.Merge != nil || r.leader.hasPendingDescriptor() {
		return
	}
	watermark := min(r.host.GetWatermarkLimit(r.state.Shard.Span()), r.readClock())
	if watermark <= current {
		return
	}
	r.scheduleWatermark(r.config.GCInterval)
	r.leader.HighWater = max(r.leader.HighWater, watermark)
	r.propose(&proposal{command: wire.Command{Watermark: uint64(watermark), Generation: r.state.Shard.Generation}})
}
