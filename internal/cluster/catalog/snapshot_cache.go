package catalog

import (
	"cmp"
	"iter"

	"github.com/google/btree"

	"github.com/driftproof/driftproof/internal/wire"
)

const snapshotTreeDegree = 32

// snapshotCache keeps scans out of the transactions that count snapshots or advance the safe point, because a scan queues behind
// those of tenants. It is immutable once shared, and current exactly while the root has rootVersion: every change rewrites the root.
type snapshotCache struct {
	rootVersion uint64
	// records are in the order of their held tenants, then of their IDs.
	records *btree.BTreeG[*wire.SnapshotRecord]
	// heldTenantCount is the number of distinct held tenants in records, without the cluster.
	heldTenantCount int
	// exactCount is the number of exact snapshots in records.
	exactCount int
}

func newSnapshotCache(rootVersion uint64, records []*wire.SnapshotRecord) *snapshotCache {
	cache := &snapshotCache{rootVersion: rootVersion, records: btree.NewG(snapshotTreeDegree, func(a, b *wire.SnapshotRecord) bool {
		return cmp.Or(cmp.Compare(a.HeldTenantId, b.HeldTenantId), cmp.Compare(a.Snapshot.GetId(), b.Snapshot.GetId())) < 0
	})}
	for _, stored := range records {
		cache.insert(stored)
	}
	return cache
}

// visitTenant yields the snapshots that hold tenant, or those of the cluster for 0.
func (c *snapshotCache) visitTenant(tenant uint64) iter.Seq[*wire.SnapshotRecord] {
	return func(yield func(*wire.SnapshotRecord) bool) {
		c.records.AscendRange(&wire.SnapshotRecord{HeldTenantId: tenant}, &wire.SnapshotRecord{HeldTenantId: tenant + 1}, yield)
	}
}

// isUnheld reports whether tenant has no snapshot. It is false for 0.
func (c *snapshotCache) isUnheld(tenant uint64) bool {
	for range c.visitTenant(tenant) {
		return false
	}
	return tenant != 0
}

func (c *snapshotCache) insert(stored *wire.SnapshotRecord) {
	if c.isUnheld(stored.HeldTenantId) {
		c.heldTenantCount++
	}
	if _, wasPresent := c.records.ReplaceOrInsert(stored); !wasPresent && stored.Snapshot.Exact {
		c.exactCount++
	}
}

func (c *snapshotCache) remove(stored *wire.SnapshotRecord) {
	if _, wasPresent := c.records.Delete(stored); wasPresent && stored.Snapshot.Exact {
		c.exactCount--
	}
	if c.isUnheld(stored.HeldTenantId) {
		c.heldTenantCount--
	}
}

// getSnapshots returns the snapshots after t's buffered writes. They are those of a later root only if t cannot commit.
func (t *transaction) getSnapshots() *snapshotCache {
	if t.changedSnapshots != nil {
		return t.changedSnapshots
	}
	shared := t.catalog.snapshots.Load()
	if shared != nil && shared.rootVersion >= t.rootVersion {
		return shared
	}
	var items []*wire.Item
	if t.err == nil {
		items, t.err = t.catalog.scanPrefix(t.ctx, snapshotPrefix, t.readAt)
	}
	records, err := decodeItems[wire.SnapshotRecord](items)
	scanned := newSnapshotCache(t.rootVersion, records)
	if t.err = cmp.Or(t.err, err); t.err == nil {
		t.catalog.snapshots.CompareAndSwap(shared, scanned)
	}
	return scanned
}

// editSnapshots returns t's own copy of the snapshots. Only the committing task calls it, as BTreeG.Clone requires.
func (t *transaction) editSnapshots() *snapshotCache {
	if t.changedSnapshots == nil {
		t.changedSnapshots = new(*t.getSnapshots())
		t.changedSnapshots.records = t.changedSnapshots.records.Clone()
	}
	return t.changedSnapshots
}

// listSnapshots returns every snapshot. The records are shared.
func (t *transaction) listSnapshots() []*wire.SnapshotRecord {
	tree := t.getSnapshots().records
	records := make([]*wire.SnapshotRecord, 0, tree.Len())
	tree.Ascend(func(stored *wire.SnapshotRecord) bool {
		records = append(records, stored)
		return true
	})
	return records
}

func (t *transaction) putSnapshot(stored *wire.SnapshotRecord) {
	t.editSnapshots().insert(stored)
	t.put(makeIDKey(snapshotPrefix, stored.Snapshot.Id), stored)
}

func (t *transaction) deleteSnapshot(stored *wire.SnapshotRecord) {
	t.editSnapshots().remove(stored)
	t.delete(makeIDKey(snapshotPrefix, stored.Snapshot.Id))
}

// updateSnapshotCache carries the cache over t's commit, which gave the root rootVersion.
func (t *transaction) updateSnapshotCache(rootVersion uint64) {
	if cache := cmp.Or(t.changedSnapshots, t.catalog.snapshots.Load()); cache != nil && cache.rootVersion == t.rootVersion {
		next := *cache
		next.rootVersion = rootVersion
		t.catalog.snapshots.Store(&next)
	}
}
