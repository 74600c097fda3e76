package batchconn

import "sync/atomic"

const (
	loopWindowCallCount = 256
	maxLoopScore        = 8
)

// loopDetector tells a fixed number of callers that wait for each response from arrivals that do not depend on responses.
// Only the former reach the same peak of calls in flight in window after window. A race may lose an update, which a hint tolerates.
type loopDetector struct {
	startedCount, finishedCount atomic.Int64
	// peak is the most calls in flight in this window, and previousPeak in the last.
	peak, previousPeak atomic.Int64
	// score rises with each window that repeats the peak, and falls with each other one; 0 <= score <= maxLoopScore.
	score atomic.Int64
}

func (d *loopDetector) startCall() (isClosedLoop bool) {
	startedCount := d.startedCount.Add(1)
	if activeCount := startedCount - d.finishedCount.Load(); activeCount > d.peak.Load() {
		d.peak.Store(activeCount)
	}
	if startedCount%loopWindowCallCount == 0 {
		if peak := d.peak.Swap(0); d.previousPeak.Swap(peak) == peak {
			d.score.Store(min(d.score.Load()+1, maxLoopScore))
		} else {
			d.score.Store(max(d.score.Load()-1, 0))
		}
	}
	return d.score.Load() >= maxLoopScore/2
}

func (d *loopDetector) finishCall() { d.finishedCount.Add(1) }
