package shard

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// A shard with no garbage, whose watermark no read depends on, logs no watermark at all. From implicitDelay after an entry
// was possible, its leader instead refuses and reports as if it had logged the highest one that the catalog permits.
const implicitDelay = 30 * time.Second

// cleanup schedules a shard's watermark entries.
type cleanup struct {
	// nextAt is the earliest time for the next entry.
	nextAt time.Duration
	// garbageUntil is at or above every timestamp that the watermark must reach to free something.
	garbageUntil hlc.Timestamp
	// isWatched is set by a read that depends on the watermark, until the next entry.
	isWatched bool
	// comparedVersion is the last safe point whose holds were compared with the shard's, and endedHoldVersion the last that lacked one.
	comparedVersion, endedHoldVersion uint64
}

func (c *cleanup) recordGarbage(timestamp uint64) {
	c.garbageUntil = max(c.garbageUntil, hlc.Timestamp(timestamp))
}

func (r *Replica) scheduleWatermark(delay time.Duration) {
	r.cleanup.nextAt = r.now() + delay
	r.cleanup.isWatched = false
}

// isBelowImplicitWatermark reports whether the leader must refuse read, although the versions that it needs are still stored.
func (r *Replica) isBelowImplicitWatermark(read Read) bool {
	if r.leader == nil || r.now() < r.cleanup.nextAt+implicitDelay || read.Call.Request.Operation == wire.Operation_OPERATION_CHECKSUM ||
		hlc.Timestamp(read.getOldestTimestamp()) >= r.host.GetWatermarkLimit(r.view.Span) {
		return false
	}
	return !read.isHeld(r.getImplicitWatermark())
}

// getImplicitWatermark returns the watermark and the holds that an entry would set now.
func (r *Replica) getImplicitWatermark() (hlc.Timestamp, mvcc.Holds) {
	watermark := r.host.GetWatermarkLimit(r.view.Span)
	holds, _ := r.host.ListHolds(r.view.Span)
	return watermark, holds
}

// proposeWatermark raises the watermark toward the safe point, at most once per GC interval (G2).
func (r *Replica) proposeWatermark() {
	c, current := &r.cleanup, hlc.Timestamp(r.state.Watermark)
	isDue := r.now() >= c.nextAt && (current < c.garbageUntil || c.isWatched || r.hasEndedHold())
	if !isDue || !r.leader.hasCapacity() || r.state.Merge != nil || r.leader.hasPendingDescriptor() {
		return
	}
	watermark := min(r.host.GetWatermarkLimit(r.state.Shard.Span()), r.readClock())
	if watermark <= current || r.leader.hasPendingWatermark() {
		return
	}
	change := r.planHoldChange(r.view.Span, watermark, r.state.SafePointVersion)
	if change == nil {
		return
	}
	r.scheduleWatermark(r.config.GCInterval)
	r.leader.HighWater = max(r.leader.HighWater, watermark)
	r.propose(&proposal{command: wire.Command{Watermark: uint64(watermark), HoldChange: change, Generation: r.state.Shard.Generation}})
}
