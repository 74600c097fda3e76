package controller

import (
	"cmp"
	"time"
)

// minSustainedCount exceeds the two measurements that a short burst can straddle.
const minSustainedCount = 3

// loadHistory tells a shard's lasting load from a burst.
type loadHistory struct {
	nodes replicaSetLoad
	// busySince is zero unless the shard's nodes have been busy from then on, and its rate has not jumped.
	busySince time.Time
	// A rate that has jumped from rateBeforeBurst may be a burst until burstUntil, unless it makes a node busy.
	rateBeforeBurst float64
	burstUntil      time.Time
	// sustainedCount counts the reports from that jump on, or is 0 once the rate has fallen.
	sustainedCount int
}

func (h *loadHistory) observeRate(previous, current float64, now time.Time, burstDuration time.Duration) {
	switch {
	// A load that starts within a measurement jumps in two consecutive ones.
	case current > rateJumpRatio*previous && (!h.hasJustJumped() || !now.Before(h.burstUntil)):
		*h = loadHistory{nodes: h.nodes, rateBeforeBurst: h.excludeBurst(previous, now), burstUntil: now.Add(burstDuration), sustainedCount: 1}
	case rateJumpRatio*current < previous:
		h.sustainedCount = 0
	case h.sustainedCount > 0:
		h.sustainedCount++
	}
}

func (h *loadHistory) observeNodes(nodes replicaSetLoad, now time.Time) {
	h.nodes, h.busySince = nodes, cmp.Or(h.busySince, now)
	if !nodes.isBusy {
		h.busySince = time.Time{}
	}
	if nodes.isOverloaded || (nodes.hasBusyNode() && h.sustainedCount >= minSustainedCount) {
		h.burstUntil = time.Time{}
	}
}

func (h *loadHistory) hasJustJumped() bool { return h.sustainedCount == 1 }

// excludeBurst returns rate without a burst, which would be over before a leader transfer could help.
func (h *loadHistory) excludeBurst(rate float64, now time.Time) float64 {
	if now.Before(h.burstUntil) {
		return min(h.rateBeforeBurst, rate)
	}
	return rate
}

func (h *loadHistory) getBusyDuration(now time.Time) time.Duration {
	return now.Sub(cmp.Or(h.busySince, now))
}
