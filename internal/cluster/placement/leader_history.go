package placement

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
)

// A transfer gains only for as long as its reason holds. Balancing therefore acts on what both the last reports and the
// averages in this file show. Only the relief of a node that is degraded, congested or refusing requests does not wait.
// See journal/decisions/lasting-leaderships.md.
const (
	// rateAveragePeriod is the memory of a RateAverage. A rate that stays a reporting.RateJumpRatio from it for rateJumpDelay starts a new one.
	rateAveragePeriod = 30 * time.Second
	rateJumpDelay     = 3 * time.Second
	// slownessPeriod is the memory of a SlownessMeter. The planner sees it in slownessSteps, so that its decay causes few passes.
	slownessPeriod = 2 * time.Minute
	slownessSteps  = 32
	// A slowness of longSlowness may already include the node's own hold, so no probation follows it. Both together then last under ten minutes.
	longSlowness = 3 * time.Minute
	// gainPeriod is the memory of a GainMeter, and about the delay of a node's metrics.
	gainPeriod = 2 * time.Second
)

// RateAverage is the lasting rate of a shard. The zero value has no sample.
type RateAverage struct {
	average float64
	// The average began at startedAt. The rate was last within reporting.RateJumpRatio of it at agreedAt.
	startedAt, sampledAt, agreedAt time.Time
}

// AddSample takes the shard's load at a planning pass. The estimate after a split or a merge starts a new average.
func (a *RateAverage) AddSample(load ShardLoad, now time.Time) {
	if max(load.Rate, a.average) <= reporting.RateJumpRatio*min(load.Rate, a.average) {
		a.agreedAt = now
	}
	if load.IsEstimate || a.average == 0 || now.Sub(a.agreedAt) >= rateJumpDelay {
		*a = RateAverage{average: load.Rate, startedAt: now, sampledAt: now, agreedAt: now}
	} else if elapsed := now.Sub(a.sampledAt); elapsed > 0 {
		a.average += (load.Rate - a.average) * min(1, float64(elapsed)/float64(min(now.Sub(a.startedAt), rateAveragePeriod)))
		a.sampledAt = now
	}
}

// GetTransientRate returns ShardView.TransientRate for a shard that has rate, on nodes. Nodes that refuse requests cannot wait for an average.
func (a *RateAverage) GetTransientRate(rate float64, nodes ReplicaSetLoad) float64 {
	if nodes.IsOverloaded || a.sampledAt.IsZero() {
		return 0
	}
	return rate - a.average
}

// SlownessMeter measures the share of the recent time in which a node was degraded or congested.
// A node that leads nothing looks healthy, so only that share predicts whether it would keep leaderships.
type SlownessMeter struct {
	share float64
	// slowFor is the duration of the present slowness.
	slowFor time.Duration
}

// AddSample adds elapsed, in which the node was slow or was not.
func (m *SlownessMeter) AddSample(isSlow bool, elapsed time.Duration) {
	weight := min(1, float64(elapsed)/float64(slownessPeriod))
	switch {
	case isSlow:
		m.share, m.slowFor = m.share+weight*(1-m.share), m.slowFor+elapsed
	case m.slowFor >= longSlowness:
		*m = SlownessMeter{}
	default:
		m.share, m.slowFor = m.share-weight*m.share, 0
	}
}

// GetSlowness returns NodeView.Slowness.
func (m *SlownessMeter) GetSlowness() float64 {
	return math.Floor(m.share*slownessSteps) / slownessSteps
}

// GainMeter measures the load that balancing has recently given to a node.
type GainMeter struct {
	rate     float64
	gainedAt time.Time
}

// AddTransfer adds a shard with rate.
func (m *GainMeter) AddTransfer(rate float64, now time.Time) {
	m.rate, m.gainedAt = m.GetGainedRate(now)+rate, now
}

// GetGainedRate returns NodeView.GainedRate.
func (m *GainMeter) GetGainedRate(now time.Time) float64 {
	return math.Floor(m.rate * math.Exp(-now.Sub(m.gainedAt).Seconds()/gainPeriod.Seconds()))
}

// isOnProbation reports whether the node has recently been slow for over twice as long as source, which is not busy and so can keep its leaderships.
func (n *NodeView) isOnProbation(source *NodeView) bool {
	return n.Slowness > 2*source.Slowness && source.Utilization < busyUtilization
}

// getLastingRate returns the node's leader load by the shards' averages.
func (n *nodeLoad) getLastingRate() float64 { return n.leaderRate - n.transientRate }
