package health

import "time"

const (
	// fullLossDelay is what a write can wait if every segment is lost once: TCP's minimum timeout for its request, append, acknowledgment and response.
	// Few losses cost that much, so round trips hardly show them, but those few are the p99.
	fullLossDelay = 4 * 200 * time.Millisecond
	// At least minSegmentRate segments a second count as sent, so that one retransmission on an idle node is no large share.
	minSegmentRate = 1000
)

// SegmentCounts are the TCP segments with data that a node has sent to one peer in an interval. Sent excludes the retransmissions.
type SegmentCounts struct{ Sent, Retransmitted float64 }

// LossMeter expresses the share of retransmitted segments as a delay. The zero value is ready for use.
type LossMeter struct {
	meter      Meter
	observedAt time.Duration
}

// Observe takes each live peer's counts since the previous call, and returns the delay. now is on the monotonic clock.
// It ignores the link with the most retransmissions, which may be that peer's fault.
func (m *LossMeter) Observe(links []SegmentCounts, now time.Duration) time.Duration {
	var total, worst SegmentCounts
	for _, link := range links {
		total.Sent, total.Retransmitted = total.Sent+link.Sent, total.Retransmitted+link.Retransmitted
		if link.Retransmitted > worst.Retransmitted {
			worst = link
		}
	}
	if m.observedAt != 0 && now > m.observedAt {
		sentCount := max(total.Sent-worst.Sent, minSegmentRate*(now-m.observedAt).Seconds())
		m.meter.Observe(time.Duration(float64(fullLossDelay)*(total.Retransmitted-worst.Retransmitted)/sentCount), now)
	}
	m.observedAt = now
	return m.meter.GetDelay(now)
}

// GetDelay returns the delay without a new observation.
func (m *LossMeter) GetDelay(now time.Duration) time.Duration { return m.meter.GetDelay(now) }
