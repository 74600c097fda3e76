package shard

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// A shard with no garbage, whose watermark no read depends on, logs no watermark at all. From implicitDelay after an entry
// was possible, its leader reports the due one, which it logs before it would answer a read below it.
const implicitDelay = 30 * time.Second

// cleanup schedules a shard's watermark entries.
type cleanup struct {
	*shardData
	// nextAt is the earliest time for the next entry.
	nextAt time.Duration
	// isWatched is set by a read that depends on the watermark, and isAwaited by one that waits for it, until the next entry.
	isWatched, isAwaited bool
	// hasIssuedTimestamp is set by a timestamp read, which may be a snapshot's, until the next entry.
	hasIssuedTimestamp bool
	// comparedVersion is the last safe point whose holds were compared with the shard's, and endedHoldVersion the last that lacked one.
	comparedVersion, endedHoldVersion uint64
}

func (c *cleanup) scheduleWatermark(delay time.Duration) {
	c.nextAt = c.now() + delay
	c.isWatched, c.isAwaited, c.hasIssuedTimestamp = false, false, false
}

// hasGarbage reports whether a higher watermark would free something.
func (d *shardData) hasGarbage() bool {
	return hlc.Timestamp(d.state.Watermark) < d.garbageUntil || d.state.IsWatermarkEarly
}

// getDueWatermark returns the highest watermark that the leader may log now.
func (c *cleanup) getDueWatermark() hlc.Timestamp {
	watermark := min(c.host.GetWatermarkLimit(c.view.Span), c.readClock())
	for _, record := range c.records {
		watermark = limitWatermark(watermark, record)
	}
	return watermark
}

// precedesDueWatermark reports whether the leader's next entry will refuse read. A refusal
// waits for that entry, because a later leader or process knows only the logged watermark.
func (c *cleanup) precedesDueWatermark(read Read) bool {
	request := read.Call.Request
	if (request.At == 0 && request.Since == 0) || request.Operation == wire.Operation_OPERATION_CHECKSUM {
		return false
	}
	watermark := c.getDueWatermark()
	if max(read.getOldestTimestamp(), c.state.Watermark) >= uint64(watermark) {
		return false
	}
	holds, _ := c.host.ListHolds(c.view.Span)
	return !read.isHeld(watermark, holds)
}

func (d *shardData) describeWatermarkWait() *wire.Response {
	return wire.Refusef(wire.Code_CODE_UNAVAILABLE,
		"the read's timestamp is below the safe point, and shard %d could not log that as its watermark before the deadline", d.state.Shard.ShardId)
}

// proposeWatermark raises the watermark toward the safe point, at most once per GC interval unless a read waits for that (G2).
func (c *cleanup) proposeWatermark(l *leadership) {
	current := hlc.Timestamp(c.state.Watermark)
	isDue := c.isAwaited || (c.now() >= c.nextAt && (c.hasGarbage() || c.isWatched || c.hasEndedHold()))
	if !isDue || !l.hasCapacity() || c.state.Merge != nil || l.hasPendingDescriptor() {
		return
	}
	watermark := c.getDueWatermark()
	for _, held := range l.locks.held {
		watermark = limitWatermark(watermark, held.TransactionRecord)
	}
	// The end of a hold is logged even while an ordinary snapshot stops the watermark.
	watermark = max(watermark, current)
	if l.hasPendingWatermark() {
		return
	}
	if watermark == 0 || (watermark == current && !c.hasEndedHold()) {
		// Like a watermark, this entry lets followers answer at a snapshot (T10).
		if c.hasIssuedTimestamp && len(l.proposals) == 0 && uint64(l.HighWater) > c.state.AppliedTimestamp {
			c.scheduleWatermark(c.config.GCInterval)
			l.propose(&proposal{})
		}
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
	// safeguard: G6-idle-shard-releases
	return c.endedHoldVersion > c.state.SafePointVersion
}
