package health

import "time"

const (
	// Stalls degrade a node only if they take jitterFactor times as long as its peers' do. Chance rarely gives equal nodes such a ratio.
	jitterFactor = 4
	// Stalls of a minority of the peers may be the first of an equal jitter, or those peers' own fault. They explain one more stall of the node, but not two.
	maxMinorityStallCount = 1.5
	// sustainedLinkWindowCount exceeds recurrenceCount, because PeerSample.RecentLink widens each of two close stalls by a window.
	sustainedLinkWindowCount = recurrenceCount + 2
)

// measureLinks adds sample to m.links, and returns its variation.
func (m *Monitor) measureLinks(sample Sample, now time.Duration) Variation {
	if len(sample.Peers) > 1 { // The stalls of a single link may be those of its other end.
		m.links.Observe(sample.getLowerMedian(func(peer PeerSample) time.Duration { return peer.RecentLink }), now)
	}
	variation := m.links.GetVariation(now)
	variation.Sustained = m.links.findLowestMean(m.links.windowNumber, sustainedLinkWindowCount)
	return variation
}

// combineVariations returns the variation of the node's whole delay, without Decrease. Losses and failed calls count as sustained.
func (s Sample) combineVariations(links Variation) Variation {
	sync, scheduling := s.SyncVariation, s.SchedulingVariation
	return Variation{
		Sustained:   sync.Sustained + s.Loss + max(links.Sustained, wakeupsPerExchange*scheduling.Sustained, s.computeCallDelay()),
		Jitter:      sync.Jitter + max(links.Jitter, scheduling.Jitter),
		UsualJitter: sync.UsualJitter + max(links.UsualJitter, scheduling.UsualJitter),
	}
}

// isExplainedByJitter reports whether the delay of current is from stalls, of which the peers have about as many.
// Three stalls within a meter's period set its delay, so a comparison of delays alone would let chance select a node.
func (s Sample) isExplainedByJitter(current Status, variation Variation) bool {
	if s.exceedsPeerDelay(variation.Sustained, current.PeerDelay) {
		return false
	}
	// The stalls that do not yet set a delay are left out, because a ratio of small counts says little. The one that sets it always counts.
	stallJitter := current.Delay / windowCount
	jitter := max(variation.Jitter-(recurrenceCount-1)*stallJitter, (current.Delay-current.PeerDelay)/windowCount)
	// The lower median is the better of two peers. Chance often leaves that without a stall, which the mean then corrects.
	median := s.computeReference((len(s.Peers)-1)/2, func(peer PeerSample) time.Duration { return peer.Jitter })
	var mean time.Duration
	for _, peer := range s.Peers {
		mean += peer.Jitter / time.Duration(len(s.Peers))
	}
	return jitter < jitterFactor*median+min(jitterFactor*max(mean-median, 0), time.Duration(maxMinorityStallCount*float64(stallJitter)))
}
