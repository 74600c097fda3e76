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
// ends with the heartbeats that show the clock to be corrected, or the peers to have stepped too.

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

// measure uses that the peer read its clock after it had held the echoed heartbeat, and before now.
func (p *Peer) measure(heartbeat *wire.Heartbeat, now hlc.Reading) {
	wall := time.Duration(heartbeat.Wall)
	roundTrip := max(now.Monotonic-time.Duration(heartbeat.EchoMonotonic+heartbeat.EchoAge), 0)
	// A moving average, so that the one slow sample after a pause hardly counts. All the heartbeats
	// that queued up during the pause echo the same one, and are that one sample.
	if heartbeat.EchoMonotonic != p.lastEcho || roundTrip < p.roundTrip {
		p.roundTrip += (min(roundTrip, maxRoundTrip) - p.roundTrip) / 4
	}
	p.lastEcho = heartbeat.EchoMonotonic
	sample := clockEstimate{isKnown: true, low: wall - now.Monotonic, high: wall - now.Monotonic + roundTrip}
	contradicts := sample.low > p.clock.high || sample.high < p.clock.low
	if !p.clock.isKnown || contradicts || roundTrip <= max(p.clock.high-p.clock.low, preciseEstimateWidth) {
		p.clock = sample
	}
}

// agrees is false only if every offset that the estimate allows is outside the bound, so a slow round trip is no evidence of skew.
func (e clockEstimate) agrees(now hlc.Reading, maxClockSkew time.Duration) bool {
	own := now.Wall - now.Monotonic
	return own >= e.low-maxClockSkew && own <= e.high+maxClockSkew
}

func (p *Peer) hasRecentClock(now hlc.Reading) bool {
	return p.clock.isKnown && now.Monotonic-p.heartbeatAt < estimateLifetime
}

// AgreesWithClock reports whether node's clock was recently measured and is within the bound of now.
func (s *Snapshot) AgreesWithClock(node keyspace.NodeID, now hlc.Reading) bool {
	peer := s.GetPeer(node)
	return peer.hasRecentClock(now) && peer.clock.agrees(now, s.maxClockSkew)
}

// clockVerdict caches IsClockHealthy.
type clockVerdict struct {
	snapshot  *Snapshot
	reading   hlc.Reading
	isHealthy bool
	// steppedAt is the monotonic time at which the local clock was last seen to have stepped beyond the bound, or 0.
	steppedAt time.Duration
}

// IsClockHealthy is false while the local clock is outside the bound from most measured peers.
func (t *Table) IsClockHealthy(now hlc.Reading) bool {
	snapshot := t.Snapshot()
	var steppedAt time.Duration
	if verdict := t.verdict.Load(); verdict != nil {
		elapsed := now.Monotonic - verdict.reading.Monotonic
		step := (now.Wall - verdict.reading.Wall - elapsed).Abs()
		if verdict.snapshot == snapshot && step < verdictTolerance && elapsed < HeartbeatInterval {
			return verdict.isHealthy
		}
		if steppedAt = verdict.steppedAt; step > t.maxClockSkew {
			steppedAt = now.Monotonic
		}
	}
	margin := 0
	for index := range snapshot.peers {
		switch peer := &snapshot.peers[index]; {
		case !peer.hasRecentClock(now):
		case !peer.clock.agrees(now, t.maxClockSkew):
			margin--
		case peer.heartbeatAt >= steppedAt:
			margin++
		case peer.IsAlive():
			margin-- // The peer may have left the wrong time that this clock has stepped to. Its next heartbeat decides.
		}
	}
	t.verdict.Store(&clockVerdict{snapshot: snapshot, reading: now, isHealthy: margin >= 0, steppedAt: steppedAt})
	return margin >= 0
}

// EstimateClockOffset returns how far the local clock is ahead of the median of its own and its peers' clocks.
func (s *Snapshot) EstimateClockOffset(now hlc.Reading) time.Duration {
	offsets := []time.Duration{0}
	for index := range s.peers {
		if peer := &s.peers[index]; peer.hasRecentClock(now) {
			offsets = append(offsets, now.Wall-now.Monotonic-peer.clock.low-(peer.clock.high-peer.clock.low)/2)
		}
	}
	slices.Sort(offsets)
	return (offsets[(len(offsets)-1)/2] + offsets[len(offsets)/2]) / 2
}
