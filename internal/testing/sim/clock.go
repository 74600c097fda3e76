package sim

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

const (
	// startTime is the true Unix time at which every run begins.
	startTime = 1_800_000_000 * time.Second
	// maxRateError is in parts per million, so two monotonic clocks differ by at most 2%.
	maxRateError = 10_000
	// A healthy wall clock is within maxOffset + maxDrift of true time, so any two are within maxClockSkew.
	maxOffset    = 300 * time.Millisecond
	maxDrift     = 50 * time.Millisecond
	maxClockSkew = 750 * time.Millisecond

	million = 1_000_000
)

// clock implements hlc.Clock on virtual time.
type clock struct {
	scheduler *scheduler
	// monotonicError and wallError are rate errors in parts per million.
	monotonicError, wallError time.Duration
	monotonicOrigin           time.Duration
	offset                    time.Duration
}

// Read implements hlc.Clock.
func (c *clock) Read() hlc.Reading {
	now := c.scheduler.now
	return hlc.Reading{
		Wall:      startTime + now + c.offset + min(max(now*c.wallError/million, -maxDrift), maxDrift),
		Monotonic: c.monotonicOrigin + now + now*c.monotonicError/million,
	}
}

// convertToTrueTime returns a true duration in which the monotonic clock advances by at least duration.
func (c *clock) convertToTrueTime(duration time.Duration) time.Duration {
	return duration - duration*c.monotonicError/(million+c.monotonicError) + 2
}
