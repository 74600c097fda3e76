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
	*shardData
	// nextAt is the earliest time for the next entry.
	nextAt time.Duration
	// isWatched is set by a read that depends on the watermark, until the next entry.
	isWatched bool
	// comparedVersion is the last safe point whose holds were compared with the shard's, and endedHoldVersion the last that lacked one.
	comparedVersion, endedHoldVersion uint64
}

func (c *cleanup) scheduleWatermark(delay time.Duration) {
	c.nextAt = c.now() + delay
	c.isWatched = false
}

// checkImplicitWatermark returns the leader's refusal of read, although the versions that it needs are still stored, or nil.
func (c *cleanup) checkImplicitWatermark(read Read) *wire.Response {
	if c.now() < c.nextAt+implicitDelay || read.Call.Request.Operation == wire.Operation_OPERATION_CHECKSUM {
		return nil
	}
	watermark := c.host.GetWatermarkLimit(c.view.Span)
	if hlc.Timestamp(read.getOldestTimestamp()) >= watermark {
		return nil
	}
	holds, _ := c.host.ListHolds(c.view.Span)
	if read.isHeld(watermark, holds) {
		return nil
	}
	return read.describeWatermark(uint64(watermark), holds)
}

// proposeWatermark raises the watermark toward the safe point, at most once per GC interval (G2).
func (c *cleanup) proposeWatermark(l *leadership) {
	current := hlc.Timestamp(c.state.Watermark)
	isDue := c.now() >= c.nextAt && (current < c.garbageUntil || c.isWatched || c.hasEndedHold())
	if !isDue || !l.hasCapacity() || c.state.Merge != nil || l.hasPendingDescriptor() {
		return
	}
	watermark := min(c.host.GetWatermarkLimit(c.state.Shard.Span()), c.readClock())
	if watermark <= current || l.hasPendingWatermark() {
		return
	}
	change := c.planHoldChange(c.view.Span, watermark, c.state.SafePointVersion)
	if change == nil {
		return
	}
	c.scheduleWatermark(c.config.GCInterval)
	l.HighWater = max(l.HighWater, watermark)
	l.propose(&proposal{command: wire.Command{Watermark: uint64(watermark), HoldChange: change, Generation: c.state.Shard.Generation}})
}

// hasEndedHold reports whether the host's safe point lacks one of the shard's holds. It compares them once for each version.
func (c *cleanup) hasEndedHold() bool {
	if len(c.holds) > 0 && c.host.GetSafePointVersion() > max(c.comparedVersion, c.state.SafePointVersion) {
		var holds mvcc.Holds
		if holds, c.comparedVersion = c.host.ListHolds(c.view.Span); len(c.holds.Subtract(holds)) > 0 {
			c.endedHoldVersion = c.comparedVersion
		}
	}
	return c.endedHoldVersion > c.state.SafePointVersion
}
