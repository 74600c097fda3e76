package catalog

// The safe point and its holds are one record, which is a permission: a node may apply any
// committed version of it, however late. For that, the permitted timestamps of each tenant
// only shrink from one version to the next, because a snapshot is accepted only if all that it holds
// is permitted already, in a transaction that is serialized with every advance (G1).

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Within the cluster's retention, the interval between two stored samples is at most that over samplesPerRetention.
// It is always at most their age over samplesPerAge, so that any other retention finds a sample near its own cutoff.
const samplesPerRetention, samplesPerAge = 256, 16

// GetTenantSafePoint returns the oldest timestamp at which reads of tenant are certainly permitted. safePoint may be nil.
func GetTenantSafePoint(safePoint *wire.SafePoint, tenant keyspace.TenantID) hlc.Timestamp {
	oldest := safePoint.GetTimestamp()
	for _, holds := range [][]*wire.Hold{safePoint.GetHolds(), safePoint.GetRetentionHolds()} {
		if hold := findHold(holds, uint64(tenant)); hold != nil {
			oldest = min(oldest, hold.Timestamp)
		}
	}
	return hlc.Timestamp(oldest)
}

// findHold returns the first hold of tenant, or nil. holds are in tenant ID order.
func findHold(holds []*wire.Hold, tenant uint64) *wire.Hold {
	if index, isFound := slices.BinarySearchFunc(holds, tenant, func(hold *wire.Hold, id uint64) int { return cmp.Compare(hold.TenantId, id) }); isFound {
		return holds[index]
	}
	return nil
}

// ReadSafePoint returns the current safe point and the read timestamp, which is above after.
func (c *Catalog) ReadSafePoint(ctx context.Context, after hlc.Timestamp) (*wire.SafePoint, hlc.Timestamp, error) {
	item, readAt, err := c.readItem(ctx, safePointKey, 0, after)
	if err != nil {
		return nil, 0, err
	}
	safePoint, err := decodeItem[wire.SafePoint](cmp.Or(item, &wire.Item{}))
	return safePoint, readAt, err
}

// AdvanceSafePoint commits the running time. Once in each GCInterval of running time it also expires
// snapshots and advances the safe point. It returns the committed safe point, or nil before the first.
// The caller calls it at least once a second. A majority of every shard's voters has reached reportedTime.
func (c *Catalog) AdvanceSafePoint(ctx context.Context, reportedTime hlc.Timestamp) (*wire.SafePoint, error) {
	var safePoint *wire.SafePoint
	_, err := c.submit(ctx, 0, func(t *transaction) error {
		t.isDirty = true
		safePoint, _ = getRecord[wire.SafePoint](t, safePointKey)
		// A clock that is behind would lower every sample, and so pause the safe point for a whole retention.
		if t.clock.IsUnverified {
			return nil
		}
		// The margin covers the jitter of calls that are a whole number of ticks apart.
		if safePoint != nil && time.Duration(t.root.RunningNs-t.root.AdvancedAtNs) < c.config.GCInterval-c.config.GCInterval/100 {
			return nil
		}
		t.root.AdvancedAtNs = t.root.RunningNs
		samples := t.addSample(reportedTime)
		retention := time.Duration(t.getSettings().RetentionNs)
		cutoff := t.limitToRestore(samples.findCutoff(retention))
		target := t.limitToBackup(cutoff)
		c.backupDelay.Store(&BackupDelay{Duration: max(cutoff.Sub(max(target, hlc.Timestamp(safePoint.GetTimestamp()))), 0), Retention: retention})
		next := computeSafePoint(safePoint, target, append(t.expireSnapshots(), t.listRestoreHolds()...))
		t.addRetentionHolds(safePoint, next, samples)
		if safePoint == nil || next.Timestamp != safePoint.Timestamp || !slices.EqualFunc(next.Holds, safePoint.Holds, isHoldEqual) ||
			!slices.EqualFunc(next.ExactHolds, safePoint.ExactHolds, isHoldEqual) || !slices.EqualFunc(next.RetentionHolds, safePoint.RetentionHolds, isHoldEqual) {
			safePoint = next
			t.put(safePointKey, next)
		}
		return nil
	}, safePointKey, samplesKey, settingsKey)
	if err != nil {
		return nil, err
	}
	return safePoint, nil
}

func compareHolds(a, b *wire.Hold) int {
	return cmp.Or(cmp.Compare(a.TenantId, b.TenantId), cmp.Compare(a.Timestamp, b.Timestamp))
}

func isHoldEqual(a, b *wire.Hold) bool { return compareHolds(a, b) == 0 }

// hasExactHold reports whether safePoint, which may be nil, has an exact hold at timestamp for tenant or for the cluster.
func hasExactHold(safePoint *wire.SafePoint, tenant, timestamp uint64) bool {
	return slices.ContainsFunc([]uint64{tenant, 0}, func(owner uint64) bool {
		_, isFound := slices.BinarySearchFunc(safePoint.GetExactHolds(), &wire.Hold{TenantId: owner, Timestamp: timestamp}, compareHolds)
		return isFound
	})
}

// getSlowestClock returns a timestamp that the clock of every leader has reached. The catalog's own
// timestamps would not do: after a failover they are ahead of the clocks by up to a ceiling interval.
func (t *transaction) getSlowestClock() hlc.Timestamp {
	return min(t.clock.Timestamp(), t.readAt).Add(-t.catalog.config.MaxClockSkew)
}

// retentionSamples are those of wire.RetentionSamples. The last is of the present.
type retentionSamples []*wire.RetentionSamples_Sample

// addSample stores a sample, and drops those that no retention needs.
func (t *transaction) addSample(reportedTime hlc.Timestamp) retentionSamples {
	stored, _ := getRecord[wire.RetentionSamples](t, samplesKey)
	samples, now, settings := retentionSamples(stored.GetSamples()), uint64(t.getSlowestClock()), t.getSettings()
	// A shard that is cut off has not followed a step forward, and may still stamp with the earlier time.
	if len(samples) > 0 {
		last := samples[len(samples)-1]
		continued := hlc.Timestamp(last.Timestamp).Add(time.Duration(t.root.RunningNs-last.RunningNs) / 100 * hlc.MinRatePercent)
		// safeguard: G1-reported-time
		now = min(now, uint64(max(continued, reportedTime.Add(-t.catalog.config.MaxClockSkew))))
	}
	// After a step backward, shards may issue timestamps below the earlier samples.
	for _, sample := range samples {
		sample.Timestamp = min(sample.Timestamp, now)
	}
	samples = append(samples, &wire.RetentionSamples_Sample{Timestamp: now, RunningNs: t.root.RunningNs})
	longest := settings.RetentionNs
	for _, record := range settings.TenantRetentions {
		longest = max(longest, record.RetentionNs)
	}
	samples = samples[max(samples.countExpired(time.Duration(longest))-1, 0):]
	t.put(samplesKey, &wire.RetentionSamples{Samples: thinSamples(samples, t.root.RunningNs, time.Duration(settings.RetentionNs))})
	return samples
}

// countExpired counts the samples that are older than retention by the running time.
func (s retentionSamples) countExpired(retention time.Duration) int {
	return sort.Search(len(s), func(index int) bool { return s[len(s)-1].RunningNs-s[index].RunningNs < int64(retention) })
}

// findCutoff returns the highest timestamp that is older than retention both by the clock and by the running time.
func (s retentionSamples) findCutoff(retention time.Duration) hlc.Timestamp {
	var expired hlc.Timestamp
	if count := s.countExpired(retention); count > 0 {
		expired = hlc.Timestamp(s[count-1].Timestamp)
	}
	now := hlc.Timestamp(s[len(s)-1].Timestamp)
	// safeguard: G1-running-time
	return min(expired, now.Add(-retention))
}

// thinSamples keeps the first sample of each bucket of running time. The bucket width doubles with the age, so buckets
// nest and a gap never spans more than one. Any subset of the samples is safe: it only delays the safe point.
func thinSamples(samples []*wire.RetentionSamples_Sample, runningNs int64, retention time.Duration) (kept []*wire.RetentionSamples_Sample) {
	for _, sample := range samples {
		width, age := float64(retention)/samplesPerRetention, float64(runningNs-sample.RunningNs)
		for width > max(age/samplesPerAge, 1) {
			width /= 2
		}
		// Only a tenant's own retention needs a sample that is much older than the cluster's.
		for age > 2*float64(retention) && 2*width <= age/samplesPerAge {
			width *= 2
		}
		if len(kept) == 0 || math.Floor(float64(kept[len(kept)-1].RunningNs)/width) < math.Floor(float64(sample.RunningNs)/width) {
			kept = append(kept, sample)
		}
	}
	return kept
}

// expireSnapshots deletes as many expired snapshots as t takes, and returns the others.
func (t *transaction) expireSnapshots() []*wire.SnapshotRecord {
	var remaining []*wire.SnapshotRecord
	for _, stored := range t.listSnapshots() {
		if t.hasExpired(stored) && !t.isFull() {
			t.deleteSnapshot(stored)
		} else {
			remaining = append(remaining, stored)
		}
	}
	return remaining
}

// computeSafePoint returns the successor of previous, which may be nil, as close to target as snapshots allow.
func computeSafePoint(previous *wire.SafePoint, target hlc.Timestamp, snapshots []*wire.SnapshotRecord) *wire.SafePoint {
	next := &wire.SafePoint{Version: previous.GetVersion() + 1, Timestamp: max(previous.GetTimestamp(), uint64(target))}
	for _, stored := range snapshots {
		if stored.Snapshot.TenantId == 0 && !stored.Snapshot.Exact {
			next.Timestamp = min(next.Timestamp, stored.Snapshot.Timestamp)
		}
	}
	for _, stored := range snapshots {
		switch hold := (&wire.Hold{TenantId: stored.HeldTenantId, Timestamp: stored.Snapshot.Timestamp}); {
		case hold.Timestamp >= next.Timestamp:
		case stored.Snapshot.Exact:
			next.ExactHolds = append(next.ExactHolds, hold)
		default:
			next.Holds = append(next.Holds, hold)
		}
	}
	slices.SortFunc(next.Holds, compareHolds)
	next.Holds = slices.CompactFunc(next.Holds, func(a, b *wire.Hold) bool { return a.TenantId == b.TenantId })
	slices.SortFunc(next.ExactHolds, compareHolds)
	next.ExactHolds = slices.CompactFunc(next.ExactHolds, isHoldEqual)
	return next
}
