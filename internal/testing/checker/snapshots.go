package checker

import (
	"fmt"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// snapshotIndex is read-only once every record has been added.
type snapshotIndex struct {
	byTimestamp map[hlc.Timestamp][]*history.Record
	// releases holds the earliest invocation of a delete, by snapshot ID.
	releases map[uint64]history.Time
	// unknownExact are the exact snapshots whose creation has an unknown outcome.
	unknownExact []*history.Record
	// freshClusterSnapshots cover all tenants and named no timestamp.
	freshClusterSnapshots []*history.Record
}

func newSnapshotIndex() *snapshotIndex {
	return &snapshotIndex{
		byTimestamp: map[hlc.Timestamp][]*history.Record{},
		releases:    map[uint64]history.Time{},
	}
}

func (s *snapshotIndex) add(r *history.Record) {
	switch {
	case r.Kind == history.KindDeleteSnapshot:
		if released, isFound := s.releases[r.SnapshotID]; !isFound || r.Invoked < released {
			s.releases[r.SnapshotID] = r.Invoked
		}
	case r.Kind == history.KindCreateSnapshot && r.IsExact && r.Outcome() == wire.Code_CODE_OUTCOME_UNKNOWN:
		s.unknownExact = append(s.unknownExact, r)
	case r.Kind == history.KindCreateSnapshot && r.IsServed():
		s.byTimestamp[r.Timestamp] = append(s.byTimestamp[r.Timestamp], r)
		if r.Tenant == keyspace.CatalogTenant && r.At == 0 {
			s.freshClusterSnapshots = append(s.freshClusterSnapshots, r)
		}
	}
}

func (t *tenant) isInScopeOf(snapshot *history.Record) bool {
	return snapshot.Tenant == keyspace.CatalogTenant || snapshot.Tenant == t.records[0].Tenant
}

// findHolder returns a snapshot that certainly held target at timestamp at until r returned, or nil.
// An exact snapshot counts only if acceptsExact.
// The snapshot may be younger than r: its creation shows that the safe point had not passed it.
func (s *snapshotIndex) findHolder(r *history.Record, target *tenant, at hlc.Timestamp, acceptsExact bool, options *Options) *history.Record {
	for _, snapshot := range s.byTimestamp[at] {
		end := snapshot.Invoked.Add(snapshot.TTL - options.computeClockBound())
		if released, isFound := s.releases[snapshot.SnapshotID]; isFound {
			end = min(end, released)
		}
		if target.isInScopeOf(snapshot) && (acceptsExact || !snapshot.IsExact) && options.precedes(r.Returned, end) {
			return snapshot
		}
	}
	return nil
}

// mayHoldExactly reports whether an exact snapshot may have held target at timestamp at when its watermark passed that.
// A snapshot that began later can only be a renewal. An ended one counts, because no deadline bounds when a shard learns of the end.
func (s *snapshotIndex) mayHoldExactly(target *tenant, at hlc.Timestamp) bool {
	mayHold := func(snapshot *history.Record) bool {
		return snapshot.IsExact && target.isInScopeOf(snapshot) && target.watermarks.findHighestBefore(snapshot.Invoked, target.options).timestamp <= at
	}
	return slices.ContainsFunc(s.byTimestamp[at], mayHold) || slices.ContainsFunc(s.unknownExact, func(snapshot *history.Record) bool {
		// Without At, the client may repeat the creation for one TTL, and no record has the timestamp.
		bound := target.options.computeClockBound()
		mayBeFresh := snapshot.At == 0 && at >= snapshot.Invoked.Add(-bound).Timestamp() &&
			(snapshot.Returned == 0 || at <= snapshot.Returned.Add(snapshot.TTL+bound).Timestamp())
		return (snapshot.At == at || mayBeFresh) && mayHold(snapshot)
	})
}

// checkClusterSnapshots checks that each fresh cluster snapshot covers the completed writes of all tenants (T9).
func (s *snapshotIndex) checkClusterSnapshots(tenants []*tenant, options *Options, found *results) {
	if len(s.freshClusterSnapshots) == 0 {
		return
	}
	var events []event
	for _, t := range tenants {
		events = append(events, t.completions...)
	}
	completions := newTimeline(events)
	for _, r := range s.freshClusterSnapshots {
		checkIssuedTimestamp(r, r.Timestamp, r.Returned, options, found)
		if newest := completions.findHighestBefore(r.Invoked, options); found.check(CurrentReads, newest.timestamp <= r.Timestamp) {
			found.violate(CurrentReads, fmt.Sprintf("a cluster snapshot got timestamp %d after version %d was acknowledged or read",
				r.Timestamp, newest.timestamp), newest.record, r)
		}
	}
}
