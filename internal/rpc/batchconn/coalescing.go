package batchconn

import "time"

// A packet costs both ends about as much for one request as for ten. The queue of a busy connection is therefore written
// once it has a share of the outstanding calls. By Little's law, that delays a call by the same share of the mean latency.
const (
	// coalescingDivisor is the inverse of that share. A connection with at most this many calls delays none.
	coalescingDivisor = 16
	// maxCoalescingDelay bounds the wait if calls stop arriving, or the outstanding ones are slow.
	maxCoalescingDelay = 1500 * time.Microsecond
)

// coalescing is the state of a delayed write. connection.mutex guards it.
type coalescing struct {
	// timer is pending while isDelayed is set.
	timer     *time.Timer
	isDelayed bool
}

// isBatchDue requires c.mutex.
func (c *connection) isBatchDue() bool {
	return len(c.queue) > 1 || (c.lastID-c.sentID)*coalescingDivisor >= uint64(len(c.calls)-c.waitingCount)
}

// startBatch follows the first request of an empty queue. It requires c.mutex.
func (c *connection) startBatch() {
	if c.isBatchDue() {
		c.scheduleWrite()
		return
	}
	c.coalescing.isDelayed = true
	if c.coalescing.timer != nil {
		c.coalescing.timer.Reset(maxCoalescingDelay)
		return
	}
	c.coalescing.timer = time.AfterFunc(maxCoalescingDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.scheduleWrite()
	})
}

// sendDueBatch follows any other change of the calls. It requires c.mutex.
func (c *connection) sendDueBatch() {
	if c.coalescing.isDelayed && c.isBatchDue() {
		c.scheduleWrite()
	}
}

// scheduleWrite requires c.mutex.
func (c *connection) scheduleWrite() {
	if c.coalescing.isDelayed {
		c.coalescing.isDelayed = false
		c.coalescing.timer.Stop()
	}
	if c.stream != nil {
		c.stream.ScheduleWrite()
	}
}
