package catalog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// snapshotCache keeps scans out of the transactions that advance the safe point, because a scan queues behind
// those of tenants. It is immutable, and valid exactly while the root has rootVersion: every change rewrites the root.
type snapshotCache struct {
	rootVersion uint64
	items       []*wire.Item
}

// listSnapshots returns every snapshot, those written by t last.
func (t *transaction) listSnapshots() []*wire.SnapshotRecord {
	cache := t.catalog.snapshots.Load()
	if stale := cache; cache == nil || cache.rootVersion != t.rootVersion {
		items, err := t.catalog.scanPrefix(t.ctx, snapshotPrefix, t.readAt)
		if t.err = cmp.Or(t.err, err); err != nil {
			return nil
		}
		if cache = (&snapshotCache{rootVersion: t.rootVersion, items: items}); stale == nil || stale.rootVersion < t.rootVersion {
			t.catalog.snapshots.CompareAndSwap(stale, cache)
		}
	}
	snapshots, err := decodeItems[wire.SnapshotRecord](t.applySnapshotWrites(cache.items))
	t.err = cmp.Or(t.err, err)
	return snapshots
}

// updateSnapshotCache carries the cache over t's commit, which gave the root rootVersion.
func (t *transaction) updateSnapshotCache(rootVersion uint64) {
	if cache := t.catalog.snapshots.Load(); cache != nil && cache.rootVersion == t.rootVersion {
		t.catalog.snapshots.Store(&snapshotCache{rootVersion: rootVersion, items: t.applySnapshotWrites(cache.items)})
	}
}

// applySnapshotWrites returns the snapshots after t's buffered writes. It does not modify items.
func (t *transaction) applySnapshotWrites(items []*wire.Item) []*wire.Item {
	isSnapshotStep := func(step *wire.TransactionStep) bool { return bytes.HasPrefix(step.Key, []byte(snapshotPrefix)) }
	if !slices.ContainsFunc(t.steps, isSnapshotStep) {
		return items
	}
	items = slices.DeleteFunc(slices.Clone(items), func(item *wire.Item) bool { return t.stepsByKey[string(item.Key)] != nil })
	for _, step := range t.steps {
		if step.Operation == wire.Operation_OPERATION_PUT && isSnapshotStep(step) {
			items = append(items, &wire.Item{Key: step.Key, Value: step.Value})
		}
	}
	return items
}
