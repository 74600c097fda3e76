package controller

// Request rates alone misjudge a node that cannot keep up. Its refused requests are not counted, and a slow
// machine saturates below the mean, so balancing would give it more. A node whose writes stay far slower than
// the cluster's therefore takes nothing new, and is charged a load that it does not have until it has shed enough.

import (
	"slices"
	"time"
)

const (
	// A node is congested while its median write takes over minCongestedLatency, and congestedLatencyRatio times the median node's.
	minCongestedLatency   = 100 * time.Millisecond
	congestedLatencyRatio = 3
	// congestionDelay outlasts a disk stall or a failover, which must not move load.
	congestionDelay = 5 * time.Second
	// A surcharge is a fraction of the mean load. The steps are for one second.
	maxSurcharge   = 0.6
	surchargeRise  = 0.1
	surchargeDecay = 0.002
)

type congestion struct {
	// duration is how long the node has been congested without a break.
	duration time.Duration
	// 0 <= surcharge <= maxSurcharge.
	surcharge float64
}

func (c *congestion) update(isCongested bool, elapsed time.Duration) {
	if c.duration += elapsed; !isCongested {
		c.duration, c.surcharge = 0, max(c.surcharge-surchargeDecay*elapsed.Seconds(), 0)
	} else if c.duration > congestionDelay {
		c.surcharge = min(c.surcharge+surchargeRise*elapsed.Seconds(), maxSurcharge)
	}
}

// estimateWriteLatency returns the median of the last report, or 0 for a node that is not live or has no writes.
func (n *nodeEntry) estimateWriteLatency(now time.Time) time.Duration {
	if !n.isLive(now) {
		return 0
	}
	var rates bucketRates
	rates.add(n.report.GetMetrics().GetWriteRates())
	return time.Duration(rates.estimateQuantile(0.5) * float32(time.Millisecond))
}

func (c *cluster) updateCongestion(now time.Time, elapsed time.Duration) {
	var latencies []time.Duration
	for _, entry := range c.nodes {
		if latency := entry.estimateWriteLatency(now); latency > 0 {
			latencies = append(latencies, latency)
		}
	}
	limit := minCongestedLatency
	if slices.Sort(latencies); len(latencies) > 0 {
		limit = max(limit, congestedLatencyRatio*latencies[len(latencies)/2])
	}
	for _, entry := range c.nodes {
		entry.congestion.update(entry.estimateWriteLatency(now) > limit, elapsed)
	}
}
