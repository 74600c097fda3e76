package health

import (
	"slices"
	"time"
)

const (
	windowDuration = 300 * time.Millisecond
	windowCount    = 27
	// recurrenceCount windows must show a delay before it counts. One stall can touch two.
	recurrenceCount = 3
)

// Meter measures the mean delay that a request meets at a random moment, in the worst windows of the last 8 s.
// A continuous fault shows after about a second, and so do stalls that recur. The zero value is ready for use.
type Meter struct {
	// means holds the completed windows, at their number modulo windowCount. delay is their recurrenceCount-th highest.
	means [windowCount]time.Duration
	delay time.Duration
	// These describe the window in progress.
	windowNumber        int64
	weightedSum, weight float64
	observedAt          time.Duration
}

// Observe adds a sample, which stands for the time since the previous one. now is on the monotonic clock.
func (m *Meter) Observe(delay, now time.Duration) {
	m.advance(now)
	weight := float64(min(max(now-m.observedAt, 1), windowDuration))
	m.weightedSum, m.weight, m.observedAt = m.weightedSum+weight*float64(delay), m.weight+weight, now
}

// GetDelay returns the measure at now. A window without a sample has no delay.
func (m *Meter) GetDelay(now time.Duration) time.Duration {
	m.advance(now)
	return m.delay
}

func (m *Meter) advance(now time.Duration) {
	number := int64(now / windowDuration)
	if number <= m.windowNumber {
		return
	}
	m.means[m.windowNumber%windowCount] = time.Duration(m.weightedSum / max(m.weight, 1))
	for skipped := max(m.windowNumber+1, number-windowCount); skipped < number; skipped++ {
		m.means[skipped%windowCount] = 0
	}
	sorted := m.means
	slices.Sort(sorted[:])
	m.delay, m.windowNumber, m.weightedSum, m.weight = sorted[windowCount-recurrenceCount], number, 0, 0
}
