package controller

import (
	"cmp"
	"math"
	"time"
)

// The defaults of Policy.
const (
	DefaultSplitBytes    = 512 << 20
	DefaultSplitRate     = 50_000
	DefaultBusyRate      = 500
	DefaultMergeDelay    = 2 * time.Minute
	DefaultMergeInterval = 5 * time.Second
	DefaultCooldown      = 10 * time.Second
)

// Policy holds the thresholds of placement. A zero field selects the default. Rates are requests a second.
type Policy struct {
	// SplitBytes is the size above which a shard splits. Two shards merge only below a quarter of it.
	SplitBytes uint64
	// SplitRate is the rate above which a shard splits even if the load is balanced.
	SplitRate float64
	// BusyRate is the leader load of a node below which its shards do not split to balance the load.
	// Below half of it, nothing moves because of load.
	BusyRate float64
	// MergeDelay is how long two shards must have been cold, with unchanged spans, before they merge.
	MergeDelay time.Duration
	// MergeInterval separates the merges that involve one node, because each flushes its engine.
	MergeInterval time.Duration
	// Cooldown is how long balancing leaves a shard alone after it has moved the shard or its leadership.
	Cooldown time.Duration
}

func (p Policy) applyDefaults() Policy {
	return Policy{
		SplitBytes: cmp.Or(p.SplitBytes, DefaultSplitBytes), SplitRate: cmp.Or(p.SplitRate, DefaultSplitRate),
		BusyRate: cmp.Or(p.BusyRate, DefaultBusyRate), MergeDelay: cmp.Or(p.MergeDelay, DefaultMergeDelay),
		MergeInterval: cmp.Or(p.MergeInterval, DefaultMergeInterval), Cooldown: cmp.Or(p.Cooldown, DefaultCooldown),
	}
}

// getLowLoadRate returns the load of a node below which it does not affect balancing.
func (p Policy) getLowLoadRate() float64 { return p.BusyRate / 2 }

// getSplitRate returns the rate above which a shard is too coarse a unit to balance nodes whose mean load is meanRate.
func (p Policy) getSplitRate(meanRate float64) float64 {
	return min(p.SplitRate, max(meanRate/4, p.getLowLoadRate()))
}

// getColdRate returns the rate below which a shard may merge. Two such shards have a fifth of the rate that splits one.
func (p Policy) getColdRate(meanRate float64) float64 { return p.getSplitRate(meanRate) / 10 }

// getRateTolerance returns how far from meanRate a node's load may be. The second term exceeds the noise of random arrivals.
func getRateTolerance(meanRate float64) float64 { return max(0.08*meanRate, 2.5*math.Sqrt(meanRate)) }
