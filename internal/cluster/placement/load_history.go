package placement

import (
	"cmp"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
)

const (
	// minSustainedCount exceeds the two measurements that a short burst can straddle.
	minSustainedCount = 3
	// maxBusyPause exceeds the dip in utilization that a handover of leaderships or a late report causes.
	maxBusyPause = 5 * time.Second
)

// LoadHistory tells a shard's lasting load from a burst.
type LoadHistory struct {
	Nodes ReplicaSetLoad
	// The shard's nodes have been busy from busySince to busyAt, with no pause of maxBusyPause, and its rate has not jumped.
	busySince, busyAt time.Time
	// A rate that has jumped from rateBeforeBurst may be a burst until burstUntil, unless it makes a node busy.
	rateBeforeBurst float64
	burstUntil      time.Time
	// sustainedCount counts the reports from that jump on, or is 0 once the rate has fallen.
	sustainedCount int
}

// ObserveRate takes the rates of two consecutive reports.
func (h *LoadHistory) ObserveRate(previous, current float64, now time.Time, burstDuration time.Duration) {
	switch {
	// A load that starts within a measurement jumps in two consecutive ones.
	case current > reporting.RateJumpRatio*previous && (!h.HasJustJumped() || !now.Before(h.burstUntil)):
		*h = LoadHistory{Nodes: h.Nodes, rateBeforeBurst: h.ExcludeBurst(previous, now), burstUntil: now.Add(burstDuration), sustainedCount: 1}
	case reporting.RateJumpRatio*current < previous:
		h.sustainedCount = 0
	case h.sustainedCount > 0:
		h.sustainedCount++
	}
}

// ObserveNodes takes the load of the shard's nodes at a planning pass.
func (h *LoadHistory) ObserveNodes(nodes ReplicaSetLoad, now time.Time) {
	if h.busySince.IsZero() || (!h.Nodes.IsBusy && now.Sub(h.busyAt) >= maxBusyPause) {
		h.busySince = now
	}
	if h.Nodes = nodes; nodes.IsBusy {
		h.busyAt = now
	}
	if nodes.IsOverloaded || (nodes.HasBusyNode() && h.sustainedCount >= minSustainedCount) {
		h.burstUntil = time.Time{}
	}
}

// HasJustJumped reports whether the last rate started a new load.
func (h *LoadHistory) HasJustJumped() bool { return h.sustainedCount == 1 }

// ExcludeBurst returns rate without a burst, which would be over before a leader transfer could help.
func (h *LoadHistory) ExcludeBurst(rate float64, now time.Time) float64 {
	if now.Before(h.burstUntil) {
		return min(h.rateBeforeBurst, rate)
	}
	return rate
}

// GetBusyDuration returns how long the shard's nodes have been busy with its present load.
func (h *LoadHistory) GetBusyDuration(now time.Time) time.Duration {
	if !h.Nodes.IsBusy {
		return 0
	}
	return now.Sub(cmp.Or(h.busySince, now))
}
