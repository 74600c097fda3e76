package health

import "time"

const (
	// fullLossDelay is what a write can wait if every segment is lost once: TCP's minimum timeout for its request, append, acknowledgment and response.
	// Few losses cost that much, so round trips hardly show them, but those few are the p99.
	fullLossDelay = 4 * 200 * time.Millisecond
	// At least minSegmentRate segments a second count as sent, so an idle node's retransmissions to a dead peer are no loss.
	minSegmentRate = 1000
)

// SegmentCounts are the machine's totals of TCP segments with data.
type SegmentCounts struct{ Sent, Retransmitted float64 }

// LossMeter expresses the share of retransmitted segments as a delay. The zero value is ready for use.
type LossMeter struct {
	meter      Meter
	counts     SegmentCounts
	observedAt time.Duration
}

// Observe takes the totals at now, on the monotonic clock, and returns the delay.
func (m *LossMeter) Observe(counts SegmentCounts, now time.Duration) time.Duration {
	if m.observedAt != 0 && now > m.observedAt {
		sentCount := max(counts.Sent-m.counts.Sent, minSegmentRate*(now-m.observedAt).Seconds())
		m.meter.Observe(time.Duration(float64(fullLossDelay)*max(counts.Retransmitted-m.counts.Retransmitted, 0)/sentCount), now)
	}
	m.counts, m.observedAt = counts, now
	return m.meter.GetDelay(now)
}

// GetDelay returns the delay without a new observation.
func (m *LossMeter) GetDelay(now time.Duration) time.Duration { return m.meter.GetDelay(now) }
