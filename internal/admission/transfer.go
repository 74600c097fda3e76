package admission

import (
	"sync/atomic"
	"time"
)

const (
	// A transfer without progress ends after stallTimeout if its memory is needed, and otherwise after maxStallTimeout.
	stallTimeout, maxStallTimeout = 5 * time.Second, time.Minute
	stallCheckInterval            = time.Second
	// minProgressBytes exceeds what pings make a connection carry within stallTimeout.
	minProgressBytes = 16 << 10
)

// WatchTransfer calls abort, on another goroutine, if an upload or download that holds memory stalls. countBytes returns
// the bytes that its connection has carried in that direction. The caller calls stop when the transfer has ended.
func WatchTransfer(countBytes func() int64, isNeeded func() bool, abort func()) (stop func()) {
	var isStopped atomic.Bool
	progressBytes, stallDuration := countBytes(), time.Duration(0)
	var checkProgress func()
	checkProgress = func() {
		// A count of checks, unlike the clock, omits a pause of this process.
		stallDuration += stallCheckInterval
		if byteCount := countBytes(); byteCount-progressBytes >= minProgressBytes {
			progressBytes, stallDuration = byteCount, 0
		}
		switch {
		case isStopped.Load():
		case stallDuration >= maxStallTimeout || (stallDuration >= stallTimeout && isNeeded()):
			abort()
		default:
			time.AfterFunc(stallCheckInterval, checkProgress)
		}
	}
	timer := time.AfterFunc(stallCheckInterval, checkProgress)
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}
