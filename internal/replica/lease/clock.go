package lease

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// preciseEstimateWidth is the round trip below which a sample always replaces the previous one.
	preciseEstimateWidth = 100 * time.Millisecond
	// estimateLifetime is how long a silent peer's clock still counts.
	estimateLifetime = 5 * time.Second
)

// measure uses that the peer read its clock after it had held the echoed heartbeat, and before now.
func (p *peerState) measure(heartbeat *wire.Heartbeat, now hlc.Reading) {
	roundTrip := max(now.Monotonic-time.Duration(heartbeat.EchoMonotonic+heartbeat.EchoAge), 0)
	// A slow sample counts only if the previous one was slow too, so a pause does not. The heartbeats
	// that queued up during it arrive together or echo the same one, and are one sample.
	isNew := heartbeat.EchoMonotonic != p.lastEcho && now.Monotonic-p.sampledAt >= HeartbeatInterval*3/4
	p.lastRoundTrip = min(p.lastRoundTrip, roundTrip)
	if isNew || roundTrip < p.roundTrip {
		p.roundTrip += (min(p.lastRoundTrip, maxRoundTrip) - p.roundTrip) / 4
	}
	p.lastEcho = heartbeat.EchoMonotonic
	if isNew {
		p.lastRoundTrip, p.sampledAt = roundTrip, now.Monotonic
	}
	p.delays.link.Observe(roundTrip, now.Monotonic)
	sample := hlc.EstimateOffset(time.Duration(heartbeat.Wall), roundTrip, now)
	contradicts := sample.Low > p.clock.High || sample.High < p.clock.Low
	if !p.hasClock || contradicts || roundTrip <= max(p.clock.High-p.clock.Low, preciseEstimateWidth) {
		p.clock, p.hasClock = sample, true
	}
}

func (p *Peer) hasRecentClock(now hlc.Reading) bool {
	return p.hasClock && now.Monotonic-p.HeartbeatAt < estimateLifetime
}

// EstimateMaxWall returns the highest value that the peer's wall clock can have now, and false if it was not recently measured.
func (p *Peer) EstimateMaxWall(now hlc.Reading) (time.Duration, bool) {
	return now.Monotonic + p.clock.High, p.hasRecentClock(now)
}

// AgreesWithClock reports whether node's clock was recently measured and is within the bound of now.
func (v *View) AgreesWithClock(node keyspace.NodeID, now hlc.Reading) bool {
	peer := v.GetPeer(node)
	// safeguard: peer-clock-check
	return peer.hasRecentClock(now) && peer.clock.Admits(now.Offset(), v.maxClockSkew)
}

// HaveAgreeingClocks is AgreesWithClock for the clocks of two peers.
func (v *View) HaveAgreeingClocks(first, second keyspace.NodeID, now hlc.Reading) bool {
	a, b := v.GetPeer(first), v.GetPeer(second)
	return a.hasRecentClock(now) && b.hasRecentClock(now) && max(a.clock.Low-b.clock.High, b.clock.Low-a.clock.High) <= v.maxClockSkew
}

// EstimateLeadOverSlowest returns how far the local clock is certainly ahead of a verified peer's, or 0. It ignores the peers beyond the skew bound.
func (v *View) EstimateLeadOverSlowest(now hlc.Reading) (lead time.Duration) {
	for index := range v.peers {
		peer := &v.peers[index]
		if offset := now.Offset() - peer.clock.High; peer.hasRecentClock(now) && !peer.ClockUnhealthy && offset <= v.maxClockSkew {
			lead = max(lead, offset)
		}
	}
	return lead
}

// EstimateClockOffset returns how far the local clock is ahead of the median of its own and its peers' clocks.
func (v *View) EstimateClockOffset(now hlc.Reading) time.Duration {
	offsets := []time.Duration{0}
	for index := range v.peers {
		if peer := &v.peers[index]; peer.hasRecentClock(now) {
			offsets = append(offsets, now.Offset()-peer.clock.Low-(peer.clock.High-peer.clock.Low)/2)
		}
	}
	slices.Sort(offsets)
	return (offsets[(len(offsets)-1)/2] + offsets[len(offsets)/2]) / 2
}
