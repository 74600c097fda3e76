package blackbox

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"
)

// promise names a row of the table in README.md.
type promise string

const (
	promiseDurability       promise = "durability"
	promiseShardOrder       promise = "shard_order"
	promiseSession          promise = "session"
	promiseExactRead        promise = "exact_read"
	promiseLinearizable     promise = "linearizable"
	promiseClock            promise = "clock"
	promiseNotApplied       promise = "not_applied"
	promiseIdempotency      promise = "idempotency"
	promiseConditionHeld    promise = "condition_held"
	promiseConditionFailed  promise = "condition_failed"
	promisePages            promise = "pages"
	promiseHistory          promise = "history"
	promiseWatermark        promise = "watermark"
	promiseSafePoint        promise = "safe_point"
	promiseRetention        promise = "retention"
	promiseSnapshotHold     promise = "snapshot_hold"
	promiseSnapshotFresh    promise = "snapshot_fresh"
	promiseSnapshotRelease  promise = "snapshot_release"
	promiseCleanup          promise = "cleanup"
	promiseSuccessorData    promise = "successor_data"
	promiseUniqueTenantID   promise = "unique_tenant_id"
	promiseTenantIsolation  promise = "tenant_isolation"
	promiseTenantExists     promise = "tenant_exists"
	promiseResponseEncoding promise = "response_encoding"
	promiseAtMostOnce       promise = "at_most_once"
	promiseOverloaded       promise = "overloaded"
	promiseQueueScan        promise = "queue_scan"
	promiseMultiGet         promise = "multi_get"
	promiseBatchOrder       promise = "batch_order"
	promiseChanges          promise = "changes"
	promiseExport           promise = "export"
	promiseRestore          promise = "restore"
	promiseExportAll        promise = "export_all"
	promiseRestoreTenant    promise = "restore_tenant"
	promiseReverseScan      promise = "reverse_scan"
	promiseKeysOnly         promise = "keys_only"
	promiseAtomicBatch      promise = "atomic_batch"
	promiseAtomicCondition  promise = "atomic_condition"
	promiseAtomicRepeat     promise = "atomic_repeat"
	promiseKeyGroup         promise = "key_group"
	promiseExactSnapshot    promise = "exact_snapshot"
	promiseExactChanges     promise = "exact_changes"
	promiseExactRenewal     promise = "exact_renewal"
	promiseExactOnly        promise = "exact_only"
	promiseLargeValue       promise = "large_value"
)

var allPromises = []promise{
	promiseDurability, promiseShardOrder, promiseSession, promiseExactRead, promiseLinearizable, promiseClock,
	promiseNotApplied, promiseIdempotency, promiseConditionHeld, promiseConditionFailed, promisePages, promiseHistory,
	promiseWatermark, promiseSafePoint, promiseRetention, promiseSnapshotHold, promiseSnapshotFresh, promiseCleanup,
	promiseSuccessorData, promiseUniqueTenantID, promiseTenantIsolation, promiseTenantExists, promiseSnapshotRelease,
	promiseResponseEncoding, promiseAtMostOnce, promiseOverloaded, promiseQueueScan, promiseMultiGet, promiseBatchOrder,
	promiseChanges, promiseExport, promiseRestore, promiseExportAll, promiseRestoreTenant, promiseReverseScan, promiseKeysOnly,
	promiseAtomicBatch, promiseAtomicCondition, promiseAtomicRepeat, promiseKeyGroup, promiseExactSnapshot, promiseExactChanges,
	promiseExactRenewal, promiseExactOnly, promiseLargeValue,
}

// clockTolerance exceeds the sum of an injected offset within the bound (300 ms), the bound (750 ms) and a ceiling
// (500 ms). Offsets beyond the bound are at least 10 s.
const clockTolerance = 2 * time.Second

// event says that a client knew a timestamp at the time `end`.
type event struct {
	end       time.Duration
	timestamp uint64
	source    *operation
}

// eventIndex finds the highest timestamp known before a given time.
type eventIndex []event

func buildEventIndex(events []event) eventIndex {
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.end, b.end) })
	for i := 1; i < len(events); i++ {
		if events[i].timestamp < events[i-1].timestamp {
			events[i].timestamp, events[i].source = events[i-1].timestamp, events[i-1].source
		}
	}
	return events
}

func (events eventIndex) findHighestBefore(start time.Duration) (event, bool) {
	if count := sort.Search(len(events), func(i int) bool { return events[i].end >= start }); count > 0 {
		return events[count-1], true
	}
	return event{}, false
}

func listAcknowledgements(writes []*write) (events []event) {
	for _, w := range writes {
		if o := w.acknowledged; o != nil {
			events = append(events, event{o.End, o.Timestamp, o})
		}
	}
	return events
}

func checkRecord(r *record) *model {
	m := buildModel(r)
	collection := m.indexCollection()
	for id, k := range m.keys {
		m.checkObservations(id, k, collection)
		m.checkRealTimeOrder(id, k)
		m.checkWrites(k)
		m.checkFailedConditions(k)
	}
	for _, batch := range m.batches {
		m.checkBatchRepeats(batch)
	}
	m.checkShardOrder()
	m.checkSnapshotFreshness()
	m.checkSnapshotRelease()
	m.checkRetention()
	for _, o := range r.Operations {
		m.verify(promiseResponseEncoding, o.Code != codeMalformed, "the response is not as documented", o)
		if o.isRead() || o.isWrite() {
			m.checkTenant(o)
			m.checkRefusal(o, collection)
			if o.isAnswered() {
				m.checkTimestamp(o)
			}
		}
		collection.checkExactSnapshotUse(o)
		switch {
		case o.isGroupSplit():
			m.checkGroupSplit(o)
		case o.Kind == kindRestore:
			m.checkRestore(o)
		case o.Kind == kindRestoreTenant && o.Code == "tenant_not_found":
			m.verify(promiseRestoreTenant, false, "the tenant does not exist after a successful restore", o)
		case o.Code != codeOK:
		case o.Kind == kindScan:
			m.checkScanPage(o)
		case o.Kind == kindHistory:
			m.checkHistoryPage(o, collection)
		case o.Kind == kindChanges:
			m.checkCopy(promiseChanges, o)
		case o.Kind == kindExport:
			m.checkCopy(promiseExport, o)
		case o.Kind == kindExportAll:
			m.checkCopy(promiseExportAll, o)
		case o.Kind == kindRestoreTenant:
			m.verify(promiseRestoreTenant, m.hasRestoredValues(o), "the restored tenant differs", o, m.listChanges(o.Tenant, 0, o.At))
		}
	}
	return m
}

func (m *model) checkObservations(id keyID, k *keyState, collection *collectionIndex) {
	for _, o := range k.observations {
		expected := m.findVisible(id, o.at)
		holds := o.seen.Timestamp == expected.Timestamp && !expected.Deleted || o.seen.Timestamp == 0 && expected.Deleted
		verifyFor := func(p promise) {
			if holds {
				m.evidence[p]++
			} else {
				m.verify(p, false, fmt.Sprintf("key %s at %d is %+v, expected %+v", id.key, o.at, o.seen, expected.item), o.source)
			}
		}
		if o.source.isWrite() {
			verifyFor(promiseConditionHeld)
			continue
		}
		if o.source.Kind == kindAtomic {
			verifyFor(promiseAtomicCondition)
			continue
		}
		holds = holds && o.seen.Value == expected.Value
		verifyFor(promiseExactRead)
		if collection.findWatermarkAbove(o.source, o.at) != nil {
			verifyFor(promiseExactSnapshot)
		}
		if expected.write != nil && expected.write.attempts[0].BatchID != "" {
			verifyFor(promiseAtomicBatch)
		}
		if o.source.IsReverse {
			verifyFor(promiseReverseScan)
		}
		if expected.Deleted || expected.write == nil {
			continue
		}
		if count := k.findVersionCount(o.at); id.tenant == queueTenant && o.source.Kind == kindScan && count > 1 && k.versions[count-2].Deleted {
			verifyFor(promiseQueueScan)
		}
		if collection.isAfterCleaning(o.source, expected.write) {
			verifyFor(promiseLargeValue)
		}
		if o.source.IsFinal && expected.write.acknowledged != nil {
			verifyFor(promiseDurability)
		}
		watermark, _ := collection.watermarks[id.tenant].findHighestBefore(o.source.Start)
		if expected.Timestamp < watermark.timestamp {
			verifyFor(promiseCleanup)
		}
		// The watermark has passed the creation of a successor, so its predecessor is due for purging.
		if tenant := m.findIncarnation(id.tenant, o.at); tenant != m.tenants[id.tenant][0] && tenant.createdAt < watermark.timestamp {
			verifyFor(promiseSuccessorData)
		}
	}
}

// checkRealTimeOrder shows that timestamp order is a linearization of one key, given that reads are exact.
func (m *model) checkRealTimeOrder(id keyID, k *keyState) {
	versionEvents, readEvents := listAcknowledgements(k.writes), []event(nil)
	for _, o := range k.observations {
		if o.source.isRead() {
			versionEvents = append(versionEvents, event{o.source.End, m.findVisible(id, o.at).Timestamp, o.source})
			readEvents = append(readEvents, event{o.source.End, o.at, o.source})
		}
	}
	versions, reads := buildEventIndex(versionEvents), buildEventIndex(readEvents)
	for _, o := range k.observations {
		if earlier, exists := versions.findHighestBefore(o.source.Start); exists && o.source.isRead() && o.source.getRequestedTimestamp() == 0 {
			m.verify(promiseLinearizable, o.at >= earlier.timestamp, "a current read is below a version known before it began", o.source, earlier.source)
		}
	}
	for _, w := range k.writes {
		for _, timestamp := range w.timestamps {
			for _, index := range []eventIndex{versions, reads} {
				if earlier, exists := index.findHighestBefore(w.attempts[0].Start); exists {
					m.verify(promiseLinearizable, timestamp > earlier.timestamp, "a write is not above an earlier operation on its key", timestamp, w.attempts, earlier.source)
				}
			}
		}
	}
}

// checkShardOrder compares the writes to keys that shared a shard in every complete round of locate requests, and
// that no requested split can have separated between two rounds.
func (m *model) checkShardOrder() {
	rounds := map[int][]*operation{}
	for _, o := range m.Operations {
		if o.Kind == kindLocate && o.Code == codeOK {
			rounds[o.LocateRound] = append(rounds[o.LocateRound], o)
		}
	}
	shardsByKey, writesByShards := map[keyID]string{}, map[string][]*write{}
	for _, round := range rounds {
		for _, o := range round {
			if len(round) == len(stableTenants)*hotKeyCount {
				shardsByKey[keyID{o.Tenant, o.Key}] += formatDecimal(o.ID) + ","
			}
		}
	}
	for id, shards := range shardsByKey {
		segment, _ := slices.BinarySearch(splitKeys, id.key+"\x00")
		shards += fmt.Sprint(id.tenant, "/", segment)
		writesByShards[shards] = append(writesByShards[shards], m.ensureKey(id.tenant, id.key).writes...)
	}
	for _, writes := range writesByShards {
		index, owners := buildEventIndex(listAcknowledgements(writes)), map[uint64]*operation{}
		for _, w := range writes {
			if o := w.acknowledged; o != nil {
				if earlier, exists := index.findHighestBefore(w.attempts[0].Start); exists {
					m.verify(promiseShardOrder, o.Timestamp > earlier.timestamp, "a write is not above an earlier one of its shard", o, earlier.source)
				}
				m.verify(promiseShardOrder, owners[o.Timestamp] == nil, "a shard issued one timestamp twice", o, owners[o.Timestamp])
				owners[o.Timestamp] = o
			}
		}
	}
}

func (m *model) checkTimestamp(o *operation) {
	if o.FirstKeyAt != 0 {
		m.verify(promiseMultiGet, o.Timestamp == o.FirstKeyAt, "the multi-get used two timestamps", o)
	}
	if o.PrecededAt != 0 {
		m.verify(promiseBatchOrder, o.Timestamp > o.PrecededAt, "the write is not above an earlier one of its batch and key", o)
	}
	if requested := o.getRequestedTimestamp(); requested != 0 {
		p := promiseExactRead
		if o.PageToken != "" {
			p = promisePages
		}
		m.verify(p, o.Timestamp == requested, "the read used another timestamp", o)
	} else if o.After != 0 {
		m.verify(promiseSession, o.Timestamp > o.After, "the timestamp is not above Driftproof-After", o)
	}
}

func (m *model) checkWrites(k *keyState) {
	for _, w := range k.writes {
		first := w.attempts[0]
		if w.applyLimit == 0 {
			p := promiseNotApplied
			if first.Code == "overloaded" {
				p = promiseOverloaded
			}
			m.verify(p, len(w.timestamps) == 0, "a refused write took effect", w.timestamps, w.attempts)
			continue
		}
		p := promiseAtMostOnce
		if len(w.attempts) > 1 {
			p = promiseIdempotency
		}
		m.verify(p, len(w.timestamps) <= w.applyLimit, "a write took effect too often", w.timestamps, w.attempts)
		if o := w.acknowledged; o != nil {
			stamped := time.UnixMilli(int64(o.Timestamp >> logicalBits)).Sub(m.Origin)
			m.verify(promiseClock, stamped > first.Start-clockTolerance && stamped < o.End+clockTolerance, "the timestamp is far from the real time", stamped, o)
		}
	}
	for _, w := range k.writes {
		var decided *operation
		for _, o := range w.attempts {
			if (o.Code != codeOK && o.Code != "condition_failed") || o.End >= w.attempts[0].Start+m.Retention {
				continue
			}
			if decided != nil {
				m.verify(promiseIdempotency, o.Code == decided.Code && o.Timestamp == decided.Timestamp, "a repeat returned another result", decided, o)
			}
			decided = cmp.Or(decided, o)
		}
	}
}

// checkFailedConditions reports a condition_failed although current reads before and after the write show that the
// condition held throughout.
func (m *model) checkFailedConditions(k *keyState) {
	var reads []observation
	for _, o := range k.observations {
		if o.source.isRead() && o.source.getRequestedTimestamp() == 0 {
			reads = append(reads, o)
		}
	}
	slices.SortFunc(reads, func(a, b observation) int { return cmp.Compare(a.source.Start, b.source.Start) })
	unresolvedPuts := k.listUnresolvedStarts(kindPut)
	for _, w := range k.writes {
		index := slices.IndexFunc(w.attempts, func(o *operation) bool { return o.Code == "condition_failed" })
		if index < 0 || len(w.timestamps) > 0 {
			continue
		}
		o := w.attempts[index]
		next := sort.Search(len(reads), func(i int) bool { return reads[i].source.Start > o.End })
		previous := next - 1
		for previous >= 0 && reads[previous].source.End >= w.attempts[0].Start {
			previous--
		}
		if next == len(reads) || previous < 0 {
			continue
		}
		before, after := reads[previous], reads[next]
		tenant := m.findIncarnation(o.Tenant, before.at)
		hasHeld := before.seen.Timestamp == o.IfMatch && after.seen.Timestamp == o.IfMatch &&
			tenant != nil && tenant == m.findIncarnation(o.Tenant, after.at) && cmp.Or(o.TenantID, tenant.id) == tenant.id
		if o.IfAbsent {
			hasHeld = hasHeld && k.findVersionCount(before.at) == k.findVersionCount(after.at) &&
				(len(unresolvedPuts) == 0 || unresolvedPuts[0] > o.End)
		}
		m.verify(promiseConditionFailed, !hasHeld, "the condition held throughout", before.source, o, after.source)
	}
}

func (m *model) checkScanPage(o *operation) {
	previous, holds := o.Previous.Key, len(o.Items) <= o.Limit
	for _, entry := range o.Items {
		holds = holds && o.isBefore(previous, entry.Key) && entry.Key >= o.Key && (o.EndKey == "" || entry.Key < o.EndKey)
		previous = entry.Key
	}
	m.verify(promisePages, holds, "the page is out of order, out of range or above its limit", o)
	if o.FullScan != nil {
		expected := map[string]item{}
		for _, entry := range o.FullScan.Items {
			expected[entry.Key] = item{Key: entry.Key, Timestamp: entry.Timestamp}
		}
		m.observeScanPage(o, func(key string, seen item) {
			m.verify(promiseKeysOnly, seen == expected[key], "the keys-only page differs from the scan with values", key, o)
		})
	}
}

func (m *model) checkHistoryPage(o *operation, collection *collectionIndex) {
	k, tenant := m.keys[keyID{o.Tenant, o.Key}], m.findIncarnation(o.Tenant, o.Timestamp)
	if tenant == nil {
		return // checkTenant reports it
	}
	bound := cmp.Or(o.Previous.Timestamp, o.Timestamp+1) // exclusive
	count := k.findVersionCount(bound - 1)
	for _, entry := range o.Items {
		for count > 0 && k.versions[count-1].isInferred {
			count--
		}
		if count == 0 || k.versions[count-1].Timestamp != entry.Timestamp || entry.Timestamp <= tenant.createdAt {
			m.verify(promiseHistory, false, "the history skips a version, or has one out of order or of another tenant", entry, o)
			return
		}
		count, bound = count-1, entry.Timestamp
	}
	safePoint, exists := collection.findSafePointAfter(o)
	if !exists || o.NextPageToken != "" || count == 0 || k.versions[count-1].Timestamp <= tenant.createdAt {
		m.evidence[promiseHistory]++
		return
	}
	// The newest omitted version must be invisible at the safe point, unless it is a tombstone at or below it.
	omitted := k.versions[count-1]
	isCollectable := omitted.Timestamp <= safePoint.SafePoint &&
		(omitted.Deleted || bound <= safePoint.SafePoint || len(k.listUnresolvedStarts(kindDelete)) > 0)
	m.verify(promiseHistory, isCollectable, "the history omits a retained version", omitted.item, o, safePoint)
}

func (m *model) checkTenant(o *operation) {
	requested := o.getRequestedTimestamp()
	if o.isAnswered() {
		tenant := m.findIncarnation(o.Tenant, o.Timestamp)
		holds := tenant != nil && cmp.Or(o.TenantID, tenant.id) == tenant.id && (tenant.deletedAt == 0 || o.Timestamp < tenant.deletedAt)
		// A repeat of an idempotent write may return its first result after the deletion.
		if holds && requested == 0 && o.IdempotencyKey == "" {
			holds = o.Start < tenant.deleteEnd
		}
		m.verify(promiseTenantIsolation, holds, "the request reached a deleted tenant or one with another ID", o, tenant)
		return
	}
	if o.Code != "tenant_not_found" {
		return
	}
	var existing *incarnation
	if requested == 0 {
		for _, tenant := range m.tenants[o.Tenant] {
			if tenant.createEnd < o.Start && o.End < tenant.deleteStart {
				existing = tenant
			}
		}
	} else if tenant := m.findIncarnation(o.Tenant, requested); tenant != nil && (requested < tenant.deletedAt || o.End < tenant.deleteStart) {
		existing = tenant
	}
	m.verify(promiseTenantExists, existing == nil || cmp.Or(o.TenantID, existing.id) != existing.id, "the tenant existed", o, existing)
}
