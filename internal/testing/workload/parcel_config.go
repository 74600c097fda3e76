package workload

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// ParcelConfig describes the parcel workload. Billing and audits apply to each process.
type ParcelConfig struct {
	Config
	TenantCount    int
	TenantExponent float64
	// KeyCount is divided among the tenants by their share of the traffic. Each also gets a small minimum.
	KeyCount int
	// HotAccessFraction of the accesses go to a hot set of HotKeyFraction of each tenant's keys.
	HotAccessFraction, HotKeyFraction, HotExponent float64
	// RecentAgeFraction is the mean age of the other accesses' parcels, as a fraction of the tenant's parcels.
	RecentAgeFraction float64

	WriteFraction float64
	// InsertFraction and DeleteFraction are of the writes, and ConditionalFraction is of the remaining overwrites.
	InsertFraction, DeleteFraction, ConditionalFraction float64
	// PastReadFraction and AbsentReadFraction are of the reads.
	PastReadFraction, AbsentReadFraction float64
	// PastAgeFraction is the greatest age of a past read, as a fraction of the retention.
	PastAgeFraction float64

	MeanValueBytes, MaxValueBytes int
	ValueSigma                    float64

	// BillingBytes are scanned for each foreground operation. Zero turns billing off.
	BillingBytes, BillingConcurrency, BillingPageItems int
	// BillingInterval is how long a billing snapshot takes new scans.
	BillingInterval time.Duration

	// Each ChurnInterval, the next of ChurnTenantCount extra tenants is deleted and re-created. Zero turns churn off.
	ChurnInterval    time.Duration
	ChurnTenantCount int
	// ChurnFraction of the operations go to those tenants. They use the old handle for ChurnOverlap after a re-creation.
	ChurnFraction float64
	ChurnOverlap  time.Duration

	// AuditInterval separates two audits of a tenant's watermark, history and fresh scan. Zero turns audits off.
	AuditInterval time.Duration
	// AtomicInterval separates two rounds of atomic batches, in one more tenant for each process. Zero turns them off.
	AtomicInterval time.Duration
}

// DefaultParcelConfig returns the standard workload with a fresh seed.
func DefaultParcelConfig() ParcelConfig {
	config := ParcelConfig{
		Config:      newDefaultConfig(),
		TenantCount: 9000, TenantExponent: 1, KeyCount: 200_000,
		HotAccessFraction: 0.2, HotKeyFraction: 0.05, HotExponent: 0.99, RecentAgeFraction: 0.1,
		WriteFraction: 0.25, InsertFraction: 0.07, DeleteFraction: 0.07, ConditionalFraction: 0.1,
		PastReadFraction: 0.05, AbsentReadFraction: 0.02, PastAgeFraction: 0.5,
		MeanValueBytes: 1024, MaxValueBytes: 1 << 20, ValueSigma: 1,
		BillingBytes: 700, BillingConcurrency: 4, BillingPageItems: 256, BillingInterval: 5 * time.Second,
		ChurnInterval: 5 * time.Second, ChurnTenantCount: 8, ChurnFraction: 0.02, ChurnOverlap: 500 * time.Millisecond,
		AuditInterval: 100 * time.Millisecond, AtomicInterval: 100 * time.Millisecond,
	}
	config.Duration, config.Rate, config.Concurrency = time.Minute, 10_000, 4096
	config.Limits = Limits{
		SuccessRate: 0.9999, WriteP99: 20 * time.Millisecond, CurrentReadP99: 10 * time.Millisecond,
		PastReadP99: 25 * time.Millisecond, P999: 100 * time.Millisecond,
	}
	return config
}

func (c *ParcelConfig) validate() error {
	return errors.Join(
		c.Config.validate(),
		checkRange("tenants", c.TenantCount, 1, maxTenantCount),
		checkRange("tenant-exponent", c.TenantExponent, 0, 10),
		checkRange("keys", c.KeyCount, 1, maxKeyCount),
		checkFraction("hot-access-fraction", c.HotAccessFraction),
		checkFraction("hot-key-fraction", c.HotKeyFraction),
		checkRange("hot-exponent", c.HotExponent, 0, 10),
		checkFraction("recent-age-fraction", c.RecentAgeFraction),
		checkFraction("write-fraction", c.WriteFraction),
		checkFraction("insert-fraction", c.InsertFraction),
		checkFraction("delete-fraction", c.DeleteFraction),
		checkRange("insert-fraction plus --delete-fraction", c.InsertFraction+c.DeleteFraction, 0, 1),
		checkFraction("conditional-fraction", c.ConditionalFraction),
		checkFraction("past-read-fraction", c.PastReadFraction),
		checkFraction("absent-read-fraction", c.AbsentReadFraction),
		checkRange("past-read-fraction plus --absent-read-fraction", c.PastReadFraction+c.AbsentReadFraction, 0, 1),
		checkRange("past-age-fraction", c.PastAgeFraction, 0, 10),
		checkRange("max-value-bytes", c.MaxValueBytes, minValueBytes, keyspace.MaxValueBytes),
		checkRange("value-bytes", c.MeanValueBytes, minValueBytes, c.MaxValueBytes),
		checkRange("value-sigma", c.ValueSigma, 0, 5),
		checkRange("billing-bytes", c.BillingBytes, 0, 1<<20),
		checkRange("billing-concurrency", c.BillingConcurrency, 1, maxConcurrency),
		checkRange("billing-page-items", c.BillingPageItems, 1, 1<<20),
		checkRange("billing-interval", c.BillingInterval, time.Millisecond, time.Hour),
		checkRange("churn-interval", c.ChurnInterval, 0, 24*time.Hour),
		checkRange("churn-tenants", c.ChurnTenantCount, 1, maxTenantCount),
		checkFraction("churn-fraction", c.ChurnFraction),
		checkRange("churn-overlap", c.ChurnOverlap, 0, time.Minute),
		checkRange("atomic-interval", c.AtomicInterval, 0, maxDuration),
		checkRange("audit-interval", c.AuditInterval, 0, maxDuration),
	)
}
