package health

import (
	"math"
	"slices"
	"time"
)

const (
	windowDuration = 300 * time.Millisecond
	windowCount    = 27
	// recurrenceCount windows must show a delay before it counts. One stall can touch two.
	recurrenceCount = 3
	// The average in Variation.UsualJitter rises over jitterRisePeriod. It falls over jitterDecayPeriod, which spans the gaps between rare stalls.
	jitterRisePeriod  = 20 * time.Second
	jitterDecayPeriod = time.Minute
)

// Variation tells a continuous delay from stalls, and says how much time those take.
type Variation struct {
	// Sustained is the delay that each of the last recurrenceCount windows has shown.
	Sustained time.Duration
	// Decrease is by how much the last window was below the meter's delay.
	Decrease time.Duration
	// Jitter is the mean of the windows above their lower quartile. UsualJitter is that, or its moving average if that is more.
	Jitter, UsualJitter time.Duration
}

// Meter measures the mean delay that a request meets at a random moment, in the worst windows of the last 8 s.
// A continuous fault shows after about a second, and so do stalls that recur. The zero value is ready for use.
type Meter struct {
	// means holds the completed windows, at their number modulo windowCount. delay is their recurrenceCount-th highest.
	means [windowCount]time.Duration
	delay time.Duration
	// averageJitter is the moving average of variation.Jitter.
	variation     Variation
	averageJitter time.Duration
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

// GetRecentDelay returns the mean of the last window, or what the present one has reached so far if that is more.
// Meters whose windows end at different times thus show one stall together.
func (m *Meter) GetRecentDelay(now time.Duration) time.Duration {
	m.advance(now)
	return max(m.means[(m.windowNumber+windowCount-1)%windowCount], time.Duration(m.weightedSum/max(m.weight, float64(windowDuration))))
}

// GetVariation returns the variation of the windows at now.
func (m *Meter) GetVariation(now time.Duration) Variation {
	m.advance(now)
	return m.variation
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
	m.delay = sorted[windowCount-recurrenceCount]
	m.updateVariation(number, sorted[windowCount/4])
	m.windowNumber, m.weightedSum, m.weight = number, 0, 0
}

// updateVariation runs at the start of the window with number. baseDelay is the lower quartile of the windows.
func (m *Meter) updateVariation(number int64, baseDelay time.Duration) {
	var jitter time.Duration
	for _, mean := range m.means {
		jitter += max(mean-baseDelay, 0) / windowCount
	}
	period := jitterDecayPeriod
	if jitter > m.averageJitter {
		period = jitterRisePeriod
	}
	weight := min(1, float64(number-m.windowNumber)*float64(windowDuration)/float64(period))
	m.averageJitter += time.Duration(weight * float64(jitter-m.averageJitter))
	m.variation = Variation{Sustained: m.findLowestMean(number, recurrenceCount), Decrease: max(m.delay-m.means[(number-1)%windowCount], 0), Jitter: jitter, UsualJitter: max(jitter, m.averageJitter)}
}

// findLowestMean returns the lowest of the count windows before the one with number.
func (m *Meter) findLowestMean(number, count int64) time.Duration {
	lowest := time.Duration(math.MaxInt64)
	for age := range count {
		lowest = min(lowest, m.means[(number-1-age+windowCount)%windowCount])
	}
	return lowest
}
