package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// findWatchMalformation returns what makes a watch's events wrong whatever was written, or "".
func findWatchMalformation(r *history.Record) string {
	for i, item := range r.Items {
		switch {
		case item.Key < r.Key || (r.End != "" && item.Key >= r.End):
			return fmt.Sprintf("a watch delivered key %q, outside its range", item.Key)
		case item.Timestamp <= r.Since:
			return fmt.Sprintf("a watch delivered version %d of key %q late, after it had resolved timestamp %d", item.Timestamp, item.Key, r.Since)
		case item.Timestamp > r.Timestamp || (i > 0 && item.Key == r.Items[i-1].Key && item.Timestamp <= r.Items[i-1].Timestamp):
			return fmt.Sprintf("a watch delivered version %d of key %q twice or out of order", item.Timestamp, item.Key)
		case r.Since == 0 && (item.IsDeleted || (i > 0 && item.Key == r.Items[i-1].Key)):
			return fmt.Sprintf("the initial scan of a watch delivered a tombstone or a second version of key %q", item.Key)
		}
	}
	return ""
}

// visitWatchEvents reports each event as its key's newest version until the next one, or the resolved timestamp.
func (t *tenant) visitWatchEvents(r *history.Record, visit func(*key, observation)) {
	// The initial scan of a deleted tenant is empty.
	if mayBeDeleted := t.firstDeletion != nil && (t.deletion == nil || t.deletion.Timestamp <= r.Timestamp); r.Since == 0 && !mayBeDeleted {
		t.visitScanPage(r, visit)
		return
	}
	for i, item := range r.Items {
		at := r.Timestamp
		if i+1 < len(r.Items) && r.Items[i+1].Key == item.Key {
			at = r.Items[i+1].Timestamp - 1
		}
		visit(t.findKey(item.Key), observeItem(r, at, item))
	}
}

// checkWatches requires an event for each version in a watch's intervals. It runs once the versions are final.
func (t *tenant) checkWatches(snapshots *snapshotIndex) {
	var versions []*write
	for _, r := range t.records {
		switch {
		case r.Kind != history.KindWatch:
		case r.Outcome() == wire.Code_CODE_HISTORY_CHANGED:
			t.results.violate(ExactReads, "a watch found that the history of its cursor had changed", r)
		case r.Outcome() == wire.Code_CODE_BELOW_WATERMARK:
			if t.firstDeletion == nil { // Otherwise a fenced shard's part of the cursor may be older than the resolved timestamp.
				t.checkRefusalBelowWatermark(r, snapshots)
			}
		case r.Since != 0:
			if versions == nil {
				versions = t.listVersions()
			}
			t.checkWatchIsComplete(r, versions)
		}
	}
}

// listVersions returns the versions of all keys by ascending timestamp. The result is not nil.
func (t *tenant) listVersions() []*write {
	versions := []*write{}
	for _, k := range t.keys {
		versions = append(versions, k.versions...)
	}
	slices.SortStableFunc(versions, func(a, b *write) int { return cmp.Compare(a.appliedAt, b.appliedAt) })
	return versions
}

func (t *tenant) checkWatchIsComplete(r *history.Record, versions []*write) {
	isDelivered := map[history.Item]bool{}
	for _, item := range r.Items {
		isDelivered[history.Item{Key: item.Key, Timestamp: item.Timestamp}] = true
	}
	for _, w := range versions[sort.Search(len(versions), func(i int) bool { return versions[i].appliedAt > r.Since }):] {
		if w.appliedAt > r.Timestamp {
			return
		}
		if w.Key >= r.Key && (r.End == "" || w.Key < r.End) && t.results.check(ExactReads, isDelivered[history.Item{Key: w.Key, Timestamp: w.appliedAt}]) {
			t.results.violate(ExactReads, fmt.Sprintf("a watch resolved timestamp %d without an event for %s of key %q", r.Timestamp, describeVersion(w), w.Key), r, w.Record)
		}
	}
}
