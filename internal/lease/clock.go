package lease

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A peer's wall clock is estimated against this node's monotonic clock, not
// against its wall clock. A step of the local wall clock therefore shows as
// skew from every peer at the very next reading, with no message exchanged, and
// ends as soon as the clock is corrected or the peers turn out to have stepped too.

const (
	// preciseEstimateWidth is the round trip below which a sample always replaces the previous one.
	preciseEstimateWidth = 100 * time.Millisecond
	// estimateLifetime is how long a silent peer's clock still counts.
	estimateLifetime = 5 * time.Second
	// verdictTolerance is how far the wall clock may move against the monotonic clock under a cached verdict.
	verdictTolerance = 5 * time.Millisecond
)

// clockEstimate bounds (peer's wall clock - local monotonic clock). low <= high.
type clockEstimate struct {
	isKnown   bool
	low, high time.Duration
}

// update uses that the peer read its clock after it had held the echoed heartbeat, and before now.
func (e *clockEstimate) update(heartbeat *wire.Heartbeat, now hlc.Reading) {
	wall := time.Duration(heartbeat.Wall)
	earliest := min(time.Duration(heartbeat.EchoMonotonic+heartbeat.EchoAge), now.Monotonic)
	sample := clockEstimate{isKnown: true, low: wall - now.Monotonic, high: wall - earliest}
	contradicts := sample.low > e.high || sample.high < e.low
	if !e.isKnown || contradicts || sample.high-sample.low <= max(e.high-e.low, preciseEstimateWidth) {
		*e = sample
	}
}

// agrees is false only if every offset that the estimate allows is outside the bound, so a slow round trip is no evidence of skew.
func (e clockEstimate) agrees(now hlc.Reading, maxClockSkew time.Duration) bool {
	own := now.Wall - now.Monotonic
	return own >= e.low-maxClockSkew && own <= e.high+maxClockSkew
}

func (p Peer) hasRecentClock(now hlc.Reading) bool {
	return p.clock.isKnown && p.IsHeardWithin(estimateLifetime, now)
}

// AgreesWithClock reports whether node's clock was recently measured and is within the bound of now.
func (t *Table) AgreesWithClock(node keyspace.NodeID, now hlc.Reading) bool {
	peer := t.GetPeer(node)
	return peer.hasRecentClock(now) && peer.clock.agrees(now, t.maxClockSkew)
}

type clockVerdict struct {
	reading   hlc.Reading
	isHealthy bool
}

// IsClockHealthy is false while the local clock is outside the bound from most measured peers.
func (t *Table) IsClockHealthy(now hlc.Reading) bool {
	if verdict := t.verdict.Load(); verdict != nil {
		elapsed := now.Monotonic - verdict.reading.Monotonic
		if step := now.Wall - verdict.reading.Wall - elapsed; step.Abs() < verdictTolerance && elapsed < HeartbeatInterval {
			return verdict.isHealthy
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	margin := 0
	for _, peer := range t.peers {
		switch {
		case !peer.hasRecentClock(now):
		case peer.clock.agrees(now, t.maxClockSkew):
			margin++
		default:
			margin--
		}
	}
	t.verdict.Store(&clockVerdict{reading: now, isHealthy: margin >= 0})
	return margin >= 0
}

// EstimateClockOffset returns how far the local clock is ahead of the median of its own and its peers' clocks.
func (t *Table) EstimateClockOffset(now hlc.Reading) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	offsets := []time.Duration{0}
	for _, peer := range t.peers {
		if peer.hasRecentClock(now) {
			offsets = append(offsets, now.Wall-now.Monotonic-peer.clock.low-(peer.clock.high-peer.clock.low)/2)
		}
	}
	slices.Sort(offsets)
	return (offsets[(len(offsets)-1)/2] + offsets[len(offsets)/2]) / 2
}
