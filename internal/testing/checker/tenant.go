package checker

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// tenant checks the records of one tenant ID. Tenants are checked in parallel.
type tenant struct {
	options *Options
	records []*history.Record
	// creation is a record that shows the name and created_at, or nil.
	creation *history.Record
	// firstDeletion is the earliest delete that may have started, and deletion the first one acknowledged.
	firstDeletion, deletion *history.Record
	// predecessor had the same name before, and successor afterwards.
	predecessor, successor *tenant

	// reads holds the served reads and watches that are well formed.
	reads      []*history.Record
	keysByName map[string]*key
	// keys holds the written keys in bytewise order.
	keys              []*key
	hasUnknownDeletes bool
	// batches holds the writes of each atomic batch and transaction.
	batches    map[uint64][]*write
	watermarks timeline
	safePoints []event
	// retentionChanges holds the calls that set its own retention, and the deletions, which end that.
	retentionChanges []*history.Record

	// appliedWrites and completions outlive checkAll, for the checks across tenants.
	appliedWrites []*write
	completions   timeline
	results       results
}

func (t *tenant) add(r *history.Record) {
	t.records = append(t.records, r)
	switch r.Kind {
	case history.KindCreateTenant, history.KindResolveTenant:
		t.addCreation(r)
	case history.KindDeleteTenant:
		t.addDeletion(r)
		t.retentionChanges = append(t.retentionChanges, r)
	case history.KindSetRetention:
		t.retentionChanges = append(t.retentionChanges, r)
	default:
	}
}

// findKey returns a key without versions if nothing was written to name.
func (t *tenant) findKey(name string) *key {
	if k := t.keysByName[name]; k != nil {
		return k
	}
	return &key{name: name}
}

// checkAll runs in passes, because each needs what the earlier ones learned from all records.
// indexWatermarks must have run.
func (t *tenant) checkAll(snapshots *snapshotIndex) {
	if hasUnknownWrites := t.indexKeys(); hasUnknownWrites {
		t.visitObservations((*key).resolveUnknown)
		for _, k := range t.keys {
			k.resolveAdds()
		}
	}
	t.resolveBatches()
	t.markTransactionalWrites()
	t.visitObservations(t.checkObservation)
	t.shareBatchCompletions()

	var completions []event
	for _, k := range t.keys {
		t.checkKey(k)
		completions = append(completions, k.completions...)
	}
	t.completions = slices.Clone(newTimeline(completions))

	t.checkWatches(snapshots)
	t.checkTransactions(snapshots)
	t.checkCountedAdds()
	t.checkGroupOrder()
	t.checkQuotaRefusals()

	for _, r := range t.records {
		if r.Kind == history.KindRestore && r.IsServed() {
			t.checkRestore(r)
		}
		if !r.Kind.IsWrite() && !r.Kind.IsRead() && r.Kind != history.KindCreateSnapshot {
			if r.Kind != history.KindWatch || r.Timestamp != hlc.Max {
				checkReportedTimestamps(r, t.options, &t.results)
			}
			continue
		}
		switch {
		case r.Outcome() == wire.Code_CODE_TENANT_NOT_FOUND:
			t.checkTenantNotFound(r)
		case r.Outcome() == wire.Code_CODE_HISTORY_CHANGED && !r.IsByName:
			t.results.violate(ExactReads, "a scan found that the keys at its cursor's timestamp had changed", r)
		case r.Outcome() == wire.Code_CODE_BELOW_WATERMARK && !t.isTransactionalWrite(r): // The record of its transaction has the read timestamp.
			t.checkRefusalBelowWatermark(r, snapshots)
		case r.IsServed() && !r.Kind.IsWrite():
			t.checkServedRead(r, snapshots)
		}
	}
	if t.options.LinearizabilityTimeout != 0 {
		t.checkLinearizability()
	}
	t.reads, t.keys, t.keysByName, t.batches = nil, nil, nil, nil
}

func (t *tenant) indexKeys() (hasUnknownWrites bool) {
	t.keysByName = map[string]*key{}
	for _, r := range t.records {
		switch {
		case r.Kind.IsWrite():
			k := t.findKey(r.Key)
			t.keysByName[r.Key] = k
			k.writes = append(k.writes, &write{Record: r})
		case (r.Kind.IsRead() || r.Kind == history.KindWatch) && r.IsServed():
			if message := findMalformation(r); message != "" {
				t.results.violate(ExactReads, message, r)
			} else {
				t.reads = append(t.reads, r)
			}
		}
	}
	t.keys = listValuesByKey(t.keysByName)
	for _, k := range t.keys {
		k.mergeAttempts(&t.results)
		k.addExpiries(t.options)
		k.classifyWrites()
		t.hasUnknownDeletes = t.hasUnknownDeletes || len(k.unknownDeletes) > 0
		hasUnknownWrites = hasUnknownWrites || len(k.unknownPuts) > 0
	}
	return hasUnknownWrites || t.hasUnknownDeletes
}

func (t *tenant) checkKey(k *key) {
	t.checkSatisfiedConditions(k)
	k.buildCompletions()
	t.matchUnknownDeletes(k)
	t.checkFailedConditions(k)
	t.checkCounter(k)
	t.checkFailedFloors(k)
	k.checkRefusedRepeats(&t.results)
	t.checkReadBack(k)

	first := len(t.appliedWrites)
	for _, w := range k.versions {
		if !w.isInferred {
			t.appliedWrites = append(t.appliedWrites, w)
			checkIssuedTimestamp(w.Record, w.appliedAt, w.completed, t.options, &t.results)
			t.checkWithinLifetime(w.Record, w.appliedAt)
		}
	}
	checkWriteOrder(t.appliedWrites[first:], "key", t.options, &t.results)
}

// checkServedRead checks the timestamp of a read or a snapshot, and the totals of a usage.
func (t *tenant) checkServedRead(r *history.Record, snapshots *snapshotIndex) {
	t.checkWithinLifetime(r, r.Timestamp)
	t.checkAboveWatermark(r, snapshots)
	if r.Kind == history.KindUsage {
		t.checkUsage(r)
	}
	if r.At == 0 {
		checkIssuedTimestamp(r, r.Timestamp, r.Returned, t.options, &t.results)
		t.checkCurrentRead(r)
	}
}
