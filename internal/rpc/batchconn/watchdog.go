package batchconn

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
)

// The watchdog measures time in its own ticks. A ticker drops the ticks that it could not
// deliver, so a pause of this process does not count as silence of the node.
const (
	tickInterval = batchwire.PingInterval
	// pingTicks of silence with outstanding calls cause a ping. A later ping would let a held request count as a silence.
	pingTicks = 1
	// Silence for silenceFactor times the longest recent one fails the calls, within minFailTicks to failTicks, which
	// are the nodes' shortest and longest lease. The stream stays open, and its next bytes end the failure.
	silenceFactor           = 3
	minFailTicks, failTicks = 4, 16
	// silenceMemoryTicks is the most ticks with a response over which the effect of a silence decays.
	silenceMemoryTicks = int(time.Minute / tickInterval)
	// redialTicks of silence close the stream.
	redialTicks = 80
	// A large request extends the limit by a tick for each uploadBytesPerTick (1 MiB/s), because a ping waits behind it. If the node
	// sends keepalives while the request arrives, maxUploadTicks suffice, for a retransmission and for decoding.
	maxUploadTicks     = int(time.Second / tickInterval)
	uploadBytesPerTick = (1 << 20) / maxUploadTicks
	// expiryGrace is how long after its timeout a call still waits for the node's refusal.
	expiryGrace = 50 * time.Millisecond
	// expiryScanTicks is the interval of the scan for expired calls.
	expiryScanTicks = 4
)

// silenceHistory follows the silences that a response has ended. It belongs to the watchdog.
type silenceHistory struct {
	// headroom is how far the limit is below failTicks. It rises over responseCount ticks, so one response does not set a new connection's limit.
	headroom      float64
	responseCount int
}

func (h *silenceHistory) record(silentTicks int) {
	if silentTicks < failTicks { // A longer one was a failure, which no limit would have tolerated.
		h.responseCount = min(h.responseCount+1, silenceMemoryTicks)
		h.headroom = min(h.headroom+(failTicks-h.headroom)/float64(h.responseCount+1), max(failTicks-silenceFactor*float64(silentTicks), 0))
	}
}

func (h *silenceHistory) getFailTicks() int { return max(failTicks-int(h.headroom), minFailTicks) }

func countTicks(duration time.Duration) uint64 { return uint64(duration/tickInterval) + 1 }

func describeSilence(silentTicks int) error {
	return fmt.Errorf("no response for %v", time.Duration(silentTicks)*tickInterval)
}

// runWatchdog ticks only while calls are outstanding or the node has failed. It returns the reason to end the stream.
func (c *connection) runWatchdog(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for silentTicks := 0; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		// A timer's goroutine overtakes the runnable ones, among which the reader may be waiting with a response.
		if silentTicks++; silentTicks > pingTicks {
			runtime.Gosched()
		}
		if c.hasReceived.Swap(false) || c.isDelivering.Load() {
			c.silences.record(silentTicks - 1)
			silentTicks = 0
		}
		isIdle, err := c.checkCalls(silentTicks)
		if err != nil {
			return err
		}
		if isIdle {
			ticker.Stop()
			select {
			case <-c.watchdogSignal:
			case <-ctx.Done():
			}
			ticker.Reset(tickInterval)
			silentTicks = 0
		}
	}
}

// checkCalls performs one tick. The connection is idle if it has neither calls nor an unanswered one that was abandoned.
func (c *connection) checkCalls(silentTicks int) (isIdle bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tick++
	if c.tick%expiryScanTicks == 0 {
		for id, pending := range c.calls {
			if pending.expiryTick <= c.tick && !c.postponeExpiry(pending) {
				c.finishCall(id, callResult{err: fmt.Errorf("node at %s: %w", c.address, router.ErrExpired)})
			}
		}
	}
	if silentTicks == 0 {
		c.resumeAfterSilence()
	}
	// A slow link extends both limits by twice its round trip, less what the limits already allow for.
	extraTicks := 2 * max(c.roundTripTicks-minFailTicks, 0)
	limit := c.silences.getFailTicks()
	switch {
	case c.failure != nil:
		if silentTicks >= c.getRedialTicks()+extraTicks {
			return false, describeSilence(silentTicks)
		}
	// One late response may come from a pause of the node, so a slow round trip is measured again at once.
	case silentTicks == pingTicks, extraTicks > 0 && c.timedPingID == 0:
		c.appendPing()
	case silentTicks >= limit+extraTicks && silentTicks >= limit+extraTicks+c.countUploadTicks():
		for _, pending := range c.calls {
			if timeout := router.GetIdleTimeout(pending.ctx); timeout != nil {
				c.idleTicks = int(countTicks(timeout.Duration))
			}
		}
		c.failCalls(describeSilence(silentTicks))
		c.appendPing()
		if c.stream != nil {
			c.latePingID = c.timedPingID
		}
	}
	isIdle = c.failure == nil && len(c.calls) == 0 && silentTicks == 0
	if isIdle {
		select {
		case <-c.watchdogSignal: // Left by a call that has finished.
		default:
		}
	}
	return isIdle, nil
}

// getRedialTicks keeps a silent stream for half of a transfer's idle timeout, because a new one would wait in the same slow link. It requires c.mutex.
func (c *connection) getRedialTicks() int { return max(redialTicks, c.idleTicks/2) }

// resumeAfterSilence handles bytes that arrive after a silence has failed the calls. On a slow link the ping's response can be minutes
// behind those of the failed calls, so its age serves as the round trip until then, or each gap would fail the repeats too. It requires c.mutex.
func (c *connection) resumeAfterSilence() {
	if c.timedPingID != 0 && c.timedPingID == c.latePingID {
		c.failure, c.roundTripTicks = nil, max(c.roundTripTicks, c.countPingTicks())
	}
}

// postponeExpiry keeps an overdue call with a router.IdleTimeout while it may be waiting for a slow link, where a repeat would
// only queue behind it. A ping's response shows whether the node has more to send, and a silence still fails the call. It requires c.mutex.
func (c *connection) postponeExpiry(pending *call) (isPostponed bool) {
	timeout := router.GetIdleTimeout(pending.ctx)
	if timeout == nil {
		return false
	}
	if timeout.HasRecentProgress(time.Now()) {
		pending.overdueAtID = 0
		return true
	}
	if pending.overdueAtID == 0 {
		pending.overdueAtID = c.lastID
	}
	if c.answeredPingID > pending.overdueAtID {
		return false
	}
	if c.timedPingID == 0 {
		c.appendPing()
	}
	return true
}

// countUploadTicks returns how far the largest outstanding request extends the silence limit. It requires c.mutex.
func (c *connection) countUploadTicks() (tickCount int) {
	for _, pending := range c.calls {
		tickCount = max(tickCount, pending.size/uploadBytesPerTick)
	}
	if c.stream != nil && c.stream.GetPeerRevision() < framing.ProgressRevision {
		return tickCount
	}
	return min(tickCount, maxUploadTicks)
}
