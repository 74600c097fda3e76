package blackbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

const never = time.Duration(math.MaxInt64)

// incarnation is one tenant ID under a name.
type incarnation struct {
	id, createdAt uint64
	deletedAt     uint64        // 0 if not deleted, or if the response was lost
	createEnd     time.Duration // when a client first knew that it existed
	deleteStart   time.Duration // when its deletion was first sent
	deleteEnd     time.Duration // when a client first knew that it was deleted
}

// write is a put or a delete with all its attempts, in order.
type write struct {
	attempts     []*operation
	acknowledged *operation // the first successful attempt
	// applyLimit is how often the write may take effect: once if any attempt was not refused, and once more for each
	// further attempt that a node may have received after the idempotency key expired.
	applyLimit int
	timestamps []uint64 // at which it is known to have taken effect
}

// version is a write that is known to have taken effect.
type version struct {
	item
	write      *write // nil for the tombstone of a delete with an unknown outcome
	isInferred bool   // a tombstone that only an absence shows; Timestamp is its lower bound
}

// observation is the state of one key at one timestamp, according to a read or a successful condition.
type observation struct {
	source *operation
	at     uint64
	seen   item // Timestamp is 0 if the key was absent
}

type keyID struct{ tenant, key string }

type keyState struct {
	writes       []*write
	versions     []version // by timestamp
	observations []observation
}

// findVersionCount returns the number of versions at or below the timestamp.
func (k *keyState) findVersionCount(at uint64) int {
	return sort.Search(len(k.versions), func(i int) bool { return k.versions[i].Timestamp > at })
}

func (k *keyState) hasVersion(timestamp uint64) bool {
	return k.findVersionCount(timestamp) > k.findVersionCount(timestamp-1)
}

// model is what a record implies about the store, and the verdict on it.
type model struct {
	*record
	tenants    map[string][]*incarnation // by createdAt
	keys       map[keyID]*keyState
	sortedKeys map[string][]string
	batches    map[string]*atomicBatch // by BatchID
	evidence   map[promise]int
	violations map[promise][]string
}

// verify counts one piece of evidence for a promise, and a violation unless it holds.
func (m *model) verify(p promise, holds bool, problem string, details ...any) {
	m.evidence[p]++
	if !holds {
		for _, detail := range details {
			problem += fmt.Sprintf("\n    %+v", detail)
		}
		m.violations[p] = append(m.violations[p], problem)
	}
}

// findIncarnation returns the last tenant created under the name at or below the timestamp, or nil.
func (m *model) findIncarnation(name string, at uint64) *incarnation {
	all := m.tenants[name]
	if count := sort.Search(len(all), func(i int) bool { return all[i].createdAt > at }); count > 0 {
		return all[count-1]
	}
	return nil
}

// findVisible returns the newest version at or below the timestamp in the tenant that had the name then.
func (m *model) findVisible(id keyID, at uint64) version {
	k, tenant := m.keys[id], m.findIncarnation(id.tenant, at)
	if count := k.findVersionCount(at); count > 0 && tenant != nil && k.versions[count-1].Timestamp > tenant.createdAt {
		return k.versions[count-1]
	}
	return version{item: item{Deleted: true}}
}

func (m *model) ensureKey(tenant, key string) *keyState {
	id := keyID{tenant, key}
	if m.keys[id] == nil {
		m.keys[id] = &keyState{}
		m.sortedKeys[tenant] = append(m.sortedKeys[tenant], key)
	}
	return m.keys[id]
}

func (m *model) collectTenants() {
	byID := map[uint64]*incarnation{}
	for _, o := range m.Operations {
		if (o.Kind != kindCreateTenant && o.Kind != kindGetTenant) || o.Code != codeOK {
			continue
		}
		tenant := byID[o.ID]
		if tenant == nil {
			tenant = &incarnation{id: o.ID, createdAt: o.Timestamp, createEnd: never, deleteStart: never, deleteEnd: never}
			byID[o.ID], m.tenants[o.Tenant] = tenant, append(m.tenants[o.Tenant], tenant)
		}
		m.verify(promiseUniqueTenantID, tenant.createdAt == o.Timestamp, "one ID has two creation timestamps", o, *tenant)
		tenant.createEnd = min(tenant.createEnd, o.End)
	}
	for _, o := range m.Operations {
		if tenant := byID[o.TenantID]; o.Kind == kindDeleteTenant && tenant != nil {
			tenant.deleteStart = min(tenant.deleteStart, o.Start)
			if o.Code == codeOK || o.Code == "tenant_not_found" {
				tenant.deleteEnd, tenant.deletedAt = min(tenant.deleteEnd, o.End), cmp.Or(tenant.deletedAt, o.Timestamp)
			}
		}
	}
	for _, all := range m.tenants {
		slices.SortFunc(all, func(a, b *incarnation) int { return cmp.Compare(a.createdAt, b.createdAt) })
	}
}

func (m *model) collectWrites() {
	byIdempotencyKey := map[string]*write{}
	for _, o := range m.Operations {
		if !o.isWrite() {
			continue
		}
		w := byIdempotencyKey[o.IdempotencyKey]
		if w == nil {
			w = &write{}
			k := m.ensureKey(o.Tenant, o.Key)
			k.writes = append(k.writes, w)
			if o.IdempotencyKey != "" {
				byIdempotencyKey[o.IdempotencyKey] = w
			}
		}
		w.attempts = append(w.attempts, o)
		if o.Code == codeOK && w.acknowledged == nil {
			w.acknowledged = o
		}
	}
	for _, k := range m.keys {
		for _, w := range k.writes {
			possibleCount, lateCount := 0, 0
			for _, o := range w.attempts {
				if o.Code == codeOK || o.isUnknown() {
					possibleCount++
					if o.Code == codeNoResponse || o.End >= w.attempts[0].Start+m.Retention {
						lateCount++
					}
				}
			}
			w.applyLimit = min(possibleCount, 1+lateCount)
		}
	}
}

// collectObservations turns each answer into the states of single keys. A scan page also observes the keys that it omits.
func (m *model) collectObservations() {
	for _, o := range m.Operations {
		if o.Kind == kindGet || o.Kind == kindHistory {
			m.ensureKey(o.Tenant, o.Key)
		}
		for _, entry := range o.Items {
			m.ensureKey(o.Tenant, cmp.Or(entry.Key, o.Key))
		}
		for _, part := range o.Parts {
			m.ensureKey(o.Tenant, part.Key)
		}
	}
	for _, keys := range m.sortedKeys {
		slices.Sort(keys)
	}
	for _, o := range m.Operations {
		if !o.isRead() || !o.isAnswered() || o.IsKeysOnly {
			continue
		}
		observe := func(key string, seen item) {
			k := m.keys[keyID{o.Tenant, key}]
			k.observations = append(k.observations, observation{o, o.Timestamp, seen})
		}
		switch {
		case o.Kind == kindScan:
			m.observeScanPage(o, observe)
		case o.Previous.Timestamp != 0 || (len(o.Items) == 0 && o.NextPageToken != ""):
			// This history page does not hold the newest version.
		case len(o.Items) == 0 || o.Items[0].Deleted:
			observe(o.Key, item{})
		default:
			observe(o.Key, o.Items[0])
		}
	}
}

func (m *model) observeScanPage(o *operation, observe func(string, item)) {
	returned, lastKey := map[string]item{}, ""
	for _, entry := range o.Items {
		returned[entry.Key], lastKey = entry, entry.Key
	}
	keys := m.sortedKeys[o.Tenant]
	first, _ := slices.BinarySearch(keys, o.Key)
	for _, key := range keys[first:] {
		if o.EndKey != "" && key >= o.EndKey {
			break
		}
		if o.isBefore(o.Previous.Key, key) && (o.NextPageToken == "" || !o.isBefore(lastKey, key)) {
			observe(key, returned[key])
		}
	}
}

// collectVersions finds the timestamp of each write, from its acknowledgement or from a read that returned it
// or another write of its atomic batch.
func (m *model) collectVersions() {
	byValue, known := map[string]*write{}, map[*keyState]map[uint64]version{}
	addVersion := func(k *keyState, v version, source *operation) {
		if earlier, exists := known[k][v.Timestamp]; exists {
			isSame := earlier.Value == v.Value && earlier.Deleted == v.Deleted && (v.write == nil || v.write == earlier.write)
			m.verify(promiseExactRead, isSame, "two versions of a key have one timestamp", earlier.item, source)
			return
		}
		known[k][v.Timestamp], k.versions = v, append(k.versions, v)
		if v.write != nil {
			v.write.timestamps = append(v.write.timestamps, v.Timestamp)
		}
	}
	for _, k := range m.keys {
		known[k] = map[uint64]version{}
		for _, w := range k.writes {
			for _, o := range w.attempts {
				if o.Kind == kindPut {
					byValue[o.Value] = w
				}
				if o.Code == codeOK {
					addVersion(k, version{item: item{Value: o.Value, Timestamp: o.Timestamp, Deleted: o.Kind == kindDelete}, write: w}, o)
				}
			}
		}
	}
	for _, o := range m.Operations {
		if o.IsKeysOnly {
			continue
		}
		for _, entry := range o.Items {
			if entry.Deleted {
				continue
			}
			w := byValue[entry.Value]
			isWritten := w != nil && w.attempts[0].Tenant == o.Tenant && w.attempts[0].Key == cmp.Or(entry.Key, o.Key) && w.attempts[0].Start < o.End
			m.verify(promiseExactRead, isWritten, "no client had written this value to this key", o)
			if !isWritten {
				continue
			}
			for _, applied := range m.listAtomicWrites(w) {
				sent := applied.attempts[0]
				stored := item{Value: sent.Value, Timestamp: entry.Timestamp, Deleted: sent.Kind == kindDelete}
				addVersion(m.keys[keyID{o.Tenant, sent.Key}], version{item: stored, write: applied}, o)
			}
		}
	}
	// Tombstones come last, because an atomic batch may have identified their writes.
	for _, o := range m.Operations {
		for _, entry := range o.Items {
			if entry.Deleted {
				addVersion(m.keys[keyID{o.Tenant, cmp.Or(entry.Key, o.Key)}], version{item: entry}, o)
			}
		}
	}
	for _, k := range m.keys {
		k.sortVersions()
	}
}

func (k *keyState) sortVersions() {
	slices.SortFunc(k.versions, func(a, b version) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
}

// observeConditions treats a conditional write that took effect as a read just below its timestamp.
func (m *model) observeConditions() {
	for _, k := range m.keys {
		for _, w := range k.writes {
			o := cmp.Or(w.acknowledged, w.attempts[0])
			if !o.hasCondition() {
				continue
			}
			for _, timestamp := range w.timestamps {
				source := *o
				if o.Timestamp != timestamp {
					source.End = never
				}
				k.observations = append(k.observations, observation{&source, timestamp - 1, item{Timestamp: o.IfMatch}})
			}
		}
	}
}

// listUnresolvedStarts returns a start time for each effect of the kind that may have happened at an unknown timestamp.
func (k *keyState) listUnresolvedStarts(kind operationKind) (starts []time.Duration) {
	for _, w := range k.writes {
		if w.attempts[0].Kind == kind {
			for range w.applyLimit - len(w.timestamps) {
				starts = append(starts, w.attempts[0].Start)
			}
		}
	}
	slices.Sort(starts)
	return starts
}

// inferTombstones explains absences by deletes with unknown outcomes. Each such delete explains one tombstone only, and
// none that was observed before the delete was sent. An absence that stays unexplained fails checkObservations.
func (m *model) inferTombstones(id keyID, k *keyState, histories []*operation) {
	type demand struct {
		tombstone  version
		observedBy time.Duration
	}
	lastSeenAt, demands := map[uint64]uint64{}, map[uint64]demand{}
	addDemand := func(tombstone version, end time.Duration) {
		if earlier, exists := demands[tombstone.Timestamp]; !exists || end < earlier.observedBy {
			demands[tombstone.Timestamp] = demand{tombstone, end}
		}
	}
	for _, o := range k.observations {
		lastSeenAt[o.seen.Timestamp] = max(lastSeenAt[o.seen.Timestamp], o.at)
	}
	for _, o := range histories {
		for _, entry := range o.Items {
			if entry.Deleted && k.versions[k.findVersionCount(entry.Timestamp)-1].write == nil {
				addDemand(version{item: entry}, o.End)
			}
		}
	}
	for _, o := range k.observations {
		if o.seen.Timestamp != 0 {
			continue
		}
		v := m.findVisible(id, o.at)
		if lowerBound := max(v.Timestamp, lastSeenAt[v.Timestamp]) + 1; !v.Deleted && lowerBound <= o.at {
			addDemand(version{item: item{Timestamp: lowerBound, Deleted: true}, isInferred: true}, o.source.End)
		}
	}
	var ordered []demand
	for _, d := range demands {
		ordered = append(ordered, d)
	}
	slices.SortFunc(ordered, func(a, b demand) int { return cmp.Compare(a.observedBy, b.observedBy) })
	starts := k.listUnresolvedStarts(kindDelete)
	for _, d := range ordered {
		isExplained := len(starts) > 0 && starts[0] < d.observedBy
		if isExplained {
			starts = starts[1:]
		}
		if !d.tombstone.isInferred {
			m.verify(promiseNotApplied, isExplained, "no delete that may have been applied explains a tombstone", id, d.tombstone.item)
		} else if isExplained {
			k.versions = append(k.versions, d.tombstone)
		}
	}
	k.sortVersions()
}

func buildModel(r *record) *model {
	m := &model{
		record: r, tenants: map[string][]*incarnation{}, keys: map[keyID]*keyState{}, sortedKeys: map[string][]string{},
		batches: map[string]*atomicBatch{}, evidence: map[promise]int{}, violations: map[promise][]string{},
	}
	m.collectTenants()
	m.collectWrites()
	m.collectBatches()
	m.collectObservations()
	m.collectVersions()
	m.observeConditions()
	for _, batch := range m.batches {
		m.observeBatch(batch)
	}
	histories := map[keyID][]*operation{}
	for _, o := range m.Operations {
		if id := (keyID{o.Tenant, o.Key}); o.Kind == kindHistory {
			histories[id] = append(histories[id], o)
		}
	}
	for id, k := range m.keys {
		m.inferTombstones(id, k, histories[id])
	}
	return m
}
