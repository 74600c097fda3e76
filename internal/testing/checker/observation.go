package checker

import (
	"fmt"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// observation is a claim about one key's newest version at or below one timestamp.
// Gets, scan pages, history pages and satisfied conditions all reduce to observations.
type observation struct {
	record *history.Record
	at     hlc.Timestamp
	// completed is a time by which the claim had been made.
	completed history.Time
	// version is zero if the key had no value, and the record names no tombstone.
	version     hlc.Timestamp
	digest      uint64
	isTombstone bool
}

// lacksDigest reports whether o identifies its version by the timestamp alone.
func (o observation) lacksDigest() bool {
	return o.record.Kind == history.KindScan && o.record.IsKeysOnly
}

func (o observation) describe() string {
	switch {
	case o.version == 0:
		return "no value"
	case o.isTombstone:
		return fmt.Sprintf("tombstone %d", o.version)
	case o.lacksDigest():
		return fmt.Sprintf("version %d", o.version)
	default:
		return fmt.Sprintf("version %d with digest %016x", o.version, o.digest)
	}
}

func observeItem(r *history.Record, at hlc.Timestamp, item history.Item) observation {
	return observation{record: r, at: at, completed: r.Returned, version: item.Timestamp, digest: item.Digest, isTombstone: item.IsDeleted}
}

// visitObservations calls visit for each observation in the tenant's served, well-formed reads.
func (t *tenant) visitObservations(visit func(*key, observation)) {
	for _, r := range t.reads {
		switch r.Kind {
		case history.KindGet:
			var item history.Item
			if r.Code == wire.Code_CODE_OK {
				item = history.Item{Timestamp: r.Version, Digest: r.Digest}
			}
			visit(t.findKey(r.Key), observeItem(r, r.Timestamp, item))
		case history.KindScan:
			t.visitScanPage(r, visit)
		case history.KindHistory:
			t.visitHistoryPage(r, visit)
		case history.KindWatch:
			t.visitWatchEvents(r, visit)
		case history.KindMultiGet:
			for _, item := range r.Items {
				visit(t.findKey(item.Key), observeItem(r, r.Timestamp, item))
			}
		default:
		}
	}
}

// listKeys returns the written keys in [start, end). An empty end is the end of the tenant.
func (t *tenant) listKeys(start, end string) []*key {
	keys := t.keys[sort.Search(len(t.keys), func(i int) bool { return t.keys[i].name >= start }):]
	if end == "" {
		return keys
	}
	return keys[:sort.Search(len(keys), func(i int) bool { return keys[i].name >= end })]
}

func listAscendingItems(r *history.Record) []history.Item {
	if !r.IsReverse {
		return r.Items
	}
	items := slices.Clone(r.Items)
	slices.Reverse(items)
	return items
}

// visitScanPage reports each item, and each written key in the page's range that has no item.
func (t *tenant) visitScanPage(r *history.Record, visit func(*key, observation)) {
	keys, items := t.listKeys(r.Key, r.End), listAscendingItems(r)
	if r.IsReverse && r.HasMore {
		if len(items) == 0 {
			return
		}
		keys = t.listKeys(items[0].Key, r.End)
	}
	for _, item := range items {
		for ; len(keys) > 0 && keys[0].name < item.Key; keys = keys[1:] {
			visitOmittedKey(r, keys[0], visit)
		}
		if len(keys) > 0 && keys[0].name == item.Key {
			visit(keys[0], observeItem(r, r.Timestamp, item))
			keys = keys[1:]
		} else {
			visit(&key{name: item.Key}, observeItem(r, r.Timestamp, item))
		}
	}
	if !r.HasMore || r.IsReverse {
		for _, k := range keys {
			visitOmittedKey(r, k, visit)
		}
	}
}

// visitOmittedKey reports that k has no value. A scan of changes omits a key that is unchanged, or has no value at both timestamps.
func visitOmittedKey(r *history.Record, k *key, visit func(*key, observation)) {
	if r.Since != 0 {
		if newest := k.findVisible(r.Timestamp); newest == nil || newest.appliedAt <= r.Since {
			return
		}
		visit(k, observeItem(r, r.Since, history.Item{}))
	}
	visit(k, observeItem(r, r.Timestamp, history.Item{}))
}

// visitHistoryPage reports each item as the newest version below the previous item.
func (t *tenant) visitHistoryPage(r *history.Record, visit func(*key, observation)) {
	k, at := t.findKey(r.Key), computeHistoryStart(r)
	for _, item := range r.Items {
		visit(k, observeItem(r, at, item))
		at = item.Timestamp - 1
	}
	// A history may end at a version at or below the watermark, because older ones may have been swept.
	isFirstItem := r.Before == 0 && len(r.Items) == 0
	if !r.HasMore && (isFirstItem || at >= t.computeHighestWatermark(r.Returned)) {
		visit(k, observeItem(r, at, history.Item{}))
	}
}

// computeHistoryStart returns the highest timestamp that the page may list.
func computeHistoryStart(r *history.Record) hlc.Timestamp {
	if r.Before != 0 {
		return min(r.Timestamp, r.Before-1)
	}
	return r.Timestamp
}

// findMalformation returns what makes a served read wrong whatever was written, or "".
func findMalformation(r *history.Record) string {
	switch {
	case r.At != 0 && r.Timestamp != r.At:
		return fmt.Sprintf("a read at timestamp %d was answered at timestamp %d", r.At, r.Timestamp)
	case r.Kind == history.KindGet:
		if r.Code == wire.Code_CODE_OK && r.Version == 0 {
			return "a get returned a value without a version"
		}
	case r.Kind == history.KindMultiGet:
	case r.Kind == history.KindWatch:
		return findWatchMalformation(r)
	case r.Kind == history.KindScan:
		items := listAscendingItems(r)
		for i, item := range items {
			switch {
			case item.Key < r.Key || (r.End != "" && item.Key >= r.End):
				return fmt.Sprintf("scan item %d has key %q, outside the requested range", i, item.Key)
			case i > 0 && item.Key <= items[i-1].Key:
				return fmt.Sprintf("scan item %d has key %q, which does not follow %q", i, item.Key, items[i-1].Key)
			case (item.IsDeleted && r.Since == 0) || item.Timestamp == 0:
				return fmt.Sprintf("scan item %d with key %q is a tombstone or has no version", i, item.Key)
			case item.Timestamp <= r.Since:
				return fmt.Sprintf("scan item %d has version %d, which is not above since", i, item.Timestamp)
			}
		}
	default:
		highest := computeHistoryStart(r)
		for i, item := range r.Items {
			if item.Timestamp == 0 || item.Timestamp > highest {
				return fmt.Sprintf("history item %d has timestamp %d, outside the range 1 to %d", i, item.Timestamp, highest)
			}
			highest = item.Timestamp - 1
		}
	}
	return ""
}
