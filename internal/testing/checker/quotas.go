package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// versionOverheadBytes bounds what a write stores beside its key and value: its header, and a retry record.
	versionOverheadBytes = 256
	// storedSizeFactor covers the error of the cluster's estimate, and the copy of a value in a transaction's lock.
	storedSizeFactor = 2
)

// checkQuotaRefusals requires that only a write is refused as limit_exceeded, and only if all writes so far can have filled a quota.
// It needs the tenant's quotas in the history. The limit of a key group has the same code, so it skips a tenant with groups.
func (t *tenant) checkQuotaRefusals() {
	var changes, refusals, writes []*history.Record
	for _, r := range t.records {
		switch {
		case r.Kind == history.KindSetQuota:
			changes = append(changes, r)
		case r.Outcome() == wire.Code_CODE_LIMIT_EXCEEDED && (r.Kind.IsWrite() || r.Kind.IsRead()):
			refusals = append(refusals, r)
		}
	}
	if len(changes) == 0 || len(refusals) == 0 || changes[0].Tenant.HasGroups() {
		return
	}
	writes = slices.DeleteFunc(slices.Clone(t.records), func(r *history.Record) bool { return !r.Kind.IsWrite() })
	slices.SortFunc(writes, func(a, b *history.Record) int { return cmp.Compare(a.Invoked, b.Invoked) })
	totals := make([]uint64, len(writes)+1) // totals[i] covers writes[:i].
	for index, w := range writes {
		totals[index+1] = totals[index] + measureStoredBytes(w)
	}
	for _, r := range refusals {
		writtenBytes := totals[sort.Search(len(writes), func(i int) bool { return t.options.precedes(r.Returned, writes[i].Invoked) })]
		// A node can enforce a replaced quota until it learns the new one, which nothing bounds.
		isJustified := r.Kind.IsWrite() && slices.ContainsFunc(changes, func(change *history.Record) bool {
			return mayBeApplied(change) && !t.options.precedes(r.Returned, change.Invoked) &&
				change.QuotaBytes > 0 && change.QuotaBytes <= storedSizeFactor*writtenBytes
		})
		if t.results.check(ExactReads, isJustified) {
			t.results.violate(ExactReads, fmt.Sprintf("no quota explains the refusal of a %s after writes of at most %d bytes", r.Kind, writtenBytes), r)
		}
	}
}

// measureStoredBytes bounds what w has stored. A transaction that is refused may have locked its keys first.
func measureStoredBytes(w *history.Record) uint64 {
	switch {
	case mayBeApplied(w) || w.BatchID != 0:
		return uint64(len(w.Key)) + uint64(w.ValueBytes) + versionOverheadBytes
	case w.Outcome() == wire.Code_CODE_CONDITION_FAILED:
		return uint64(len(w.Key)) + versionOverheadBytes
	default:
		return 0
	}
}
