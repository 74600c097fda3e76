package router

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

// estimateLag keeps the estimate below the clock of a leader that is slower than the one observed.
const estimateLag = time.Second

// maxTransientLead exceeds the lead of one shard's timestamps over another's after a failover, with the default skew bound.
const maxTransientLead = 2 * time.Second

// clusterClock estimates a recent cluster timestamp from responses and the monotonic clock.
// The client's wall clock may be arbitrarily wrong, so it has no part in it.
type clusterClock struct {
	origin time.Time
	// newest is the physical part of the highest timestamp observed, in Unix milliseconds.
	newest atomic.Int64
	// atOrigin is newest, less the scaled time from origin to its observation.
	atOrigin atomic.Int64
}

// scaleElapsed returns 89% of the time since origin. The cluster's time runs at 90% while it is ahead of the clocks, and the monotonic clock may be fast.
func (c *clusterClock) scaleElapsed(now time.Time) int64 {
	return now.Sub(c.origin).Milliseconds() * 89 / 100
}

// observe records the timestamp of a write or a current read. It stores at most once a millisecond.
func (c *clusterClock) observe(timestamp hlc.Timestamp, readNow func() time.Time) {
	if milliseconds := timestamp.UnixMilli(); milliseconds > c.newest.Load() {
		c.atOrigin.Store(milliseconds - c.scaleElapsed(readNow()))
		c.newest.Store(milliseconds)
	}
}

// reset forgets all observations.
func (c *clusterClock) reset() { c.newest.Store(0) }

// estimate returns 0 before the first observation.
func (c *clusterClock) estimate(now time.Time) hlc.Timestamp {
	if c.newest.Load() == 0 {
		return 0
	}
	return hlc.FromTime(time.UnixMilli(c.atOrigin.Load() + c.scaleElapsed(now) - estimateLag.Milliseconds()))
}

// isNear reports whether timestamp is at most maxTransientLead above the observed timestamps, advanced to now.
func (c *clusterClock) isNear(timestamp hlc.Timestamp, now time.Time) bool {
	estimate := c.estimate(now)
	return estimate != 0 && timestamp <= estimate.Add(estimateLag+maxTransientLead)
}
