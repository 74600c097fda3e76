package placement

import (
	"cmp"
	"time"
)

// The defaults of Policy.
const (
	DefaultSplitBytes       = 512 << 20
	DefaultSplitRate        = 50_000
	DefaultBusyRate         = 500
	DefaultMergeDelay       = 2 * time.Minute
	DefaultMergeInterval    = 5 * time.Second
	DefaultTransferCooldown = 10 * time.Second
	DefaultMoveCooldown     = 10 * time.Minute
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
	// MergeInterval separates the groups of merges that involve one node, because each flushes its engine.
	MergeInterval time.Duration
	// TransferCooldown and MoveCooldown are the least times between two transfers, and two moves, that balancing gives one shard.
	TransferCooldown, MoveCooldown time.Duration
}

// ApplyDefaults returns a copy with the default in each zero field.
func (p Policy) ApplyDefaults() Policy {
	return Policy{
		SplitBytes: cmp.Or(p.SplitBytes, DefaultSplitBytes), SplitRate: cmp.Or(p.SplitRate, DefaultSplitRate),
		BusyRate: cmp.Or(p.BusyRate, DefaultBusyRate), MergeDelay: cmp.Or(p.MergeDelay, DefaultMergeDelay),
		MergeInterval:    cmp.Or(p.MergeInterval, DefaultMergeInterval),
		TransferCooldown: cmp.Or(p.TransferCooldown, DefaultTransferCooldown), MoveCooldown: cmp.Or(p.MoveCooldown, DefaultMoveCooldown),
	}
}

// GetLowLoadRate returns the load of a node below which it does not affect balancing.
func (p Policy) GetLowLoadRate() float64 { return p.BusyRate / 2 }

// GetSplitRate returns the rate above which a shard is too coarse a unit to balance nodes whose mean load is meanRate.
func (p Policy) GetSplitRate(meanRate float64) float64 {
	return min(p.SplitRate, max(meanRate/4, p.GetLowLoadRate()))
}

// GetColdRate returns the rate below which a shard may merge. Two such shards have a fifth of the rate that splits one.
func (p Policy) GetColdRate(meanRate float64) float64 { return p.GetSplitRate(meanRate) / 10 }

// GetCheapCopyBytes returns the size up to which a shard moves although no node is at risk.
func (p Policy) GetCheapCopyBytes() uint64 { return max(p.SplitBytes/64, minBaseSize) }
