package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// WatchRecorder turns the events of one consumer into a KindWatch record for each tenant and resolved timestamp.
// It judges nothing: an event that is late, repeated or out of order makes its record malformed.
type WatchRecorder struct {
	// Tenants get a record even without an event.
	Tenants []keyspace.TenantID
	// Key and End are the watch's range in each tenant.
	Key, End string
	// Resolved is the timestamp up to which records exist. If it is zero, the first resolved event sets it.
	Resolved hlc.Timestamp
	// NeedsScan is set until the values at Resolved have been recorded.
	NeedsScan bool
	// Invoked is when the consumer began to wait for the next resolved event.
	Invoked Time
	Add     func(*Record)

	// pending has no record yet, and is in order of arrival. The last cursor covers the first savedCount.
	pending    []watchEvent
	savedCount int
}

type watchEvent struct {
	tenant keyspace.TenantID
	Item
}

// AddEvent takes a put or a delete.
func (w *WatchRecorder) AddEvent(tenant keyspace.TenantID, item Item) {
	w.pending = append(w.pending, watchEvent{tenant, item})
}

// Resolve takes a resolved event, or hlc.Max after the deletion of the watch's only tenant.
func (w *WatchRecorder) Resolve(timestamp hlc.Timestamp, now Time) {
	if w.NeedsScan && timestamp != 0 {
		w.addRecords(0, w.Resolved, now)
		w.NeedsScan = false
	}
	if w.Resolved = cmp.Or(w.Resolved, timestamp); timestamp > w.Resolved {
		w.addRecords(w.Resolved, timestamp, now)
		w.Resolved = timestamp
	}
	w.savedCount, w.Invoked = len(w.pending), now
}

// Interrupt takes the end of a watch, after which the consumer may continue from the last cursor. It records a refusal of that cursor.
func (w *WatchRecorder) Interrupt(code wire.Code, now Time) {
	w.pending = w.pending[:w.savedCount]
	// The watermark of another tenant's shard may have refused a watch of several.
	if len(w.Tenants) > 0 && (code == wire.Code_CODE_HISTORY_CHANGED || (code == wire.Code_CODE_BELOW_WATERMARK && len(w.Tenants) == 1 && w.Resolved != 0)) {
		w.Add(&Record{Kind: KindWatch, Tenant: w.Tenants[0], Code: code, Invoked: w.Invoked, Returned: now, Detail: &Detail{Since: w.Resolved}})
	}
	w.Invoked = now
}

// addRecords takes the pending events at or below timestamp, and those that have preceded such an event of their key.
func (w *WatchRecorder) addRecords(since, timestamp hlc.Timestamp, now Time) {
	items := map[keyspace.TenantID][]Item{}
	for _, tenant := range w.Tenants {
		items[tenant] = nil
	}
	var remaining []watchEvent
	isTaken := map[watchEvent]bool{}
	for _, event := range slices.Backward(w.pending) {
		if key := (watchEvent{event.tenant, Item{Key: event.Key}}); event.Timestamp <= timestamp || isTaken[key] {
			isTaken[key], items[event.tenant] = true, append(items[event.tenant], event.Item)
		} else {
			remaining = append(remaining, event)
		}
	}
	slices.Reverse(remaining)
	w.pending = remaining
	for _, tenant := range slices.Sorted(maps.Keys(items)) {
		slices.Reverse(items[tenant])
		slices.SortStableFunc(items[tenant], func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
		w.Add(&Record{
			Kind: KindWatch, Tenant: tenant, Key: w.Key, Timestamp: timestamp, Invoked: w.Invoked, Returned: now,
			Detail: &Detail{End: w.End, Since: since, Items: items[tenant]},
		})
	}
}
