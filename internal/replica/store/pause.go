package store

import "time"

const (
	// A tick that is pauseTimeout late shows that the process did not run. It is below the shortest lease.
	pauseTimeout = 2 * tickInterval
	// resumeTickCount ticks are enough to read the frames that arrived meanwhile, or a new heartbeat from each peer.
	resumeTickCount = 8
	// maxTickGap is the longest time between two ticks of a running process.
	maxTickGap = idleWorkerTickInterval + pauseTimeout
)

// pauseDetector keeps a node from taking its own pause for the silence of its peers. Ending an epoch later is always safe.
type pauseDetector struct {
	tickedAt time.Duration
	// remainingTickCount is not renewed while positive, so a node that is always late still detects failures.
	remainingTickCount int
}

// recordTick returns false while the silence of a peer may be due to a pause of this process.
func (d *pauseDetector) recordTick(now, interval time.Duration) (mayEndEpochs bool) {
	if d.remainingTickCount > 0 {
		d.remainingTickCount--
	} else if now-d.tickedAt > interval+pauseTimeout {
		d.remainingTickCount = resumeTickCount
	}
	d.tickedAt = now
	return d.remainingTickCount == 0
}
