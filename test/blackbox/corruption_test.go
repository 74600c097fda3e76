package blackbox

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// corruption changes one operation of a good record so that it breaks one promise.
type corruption struct {
	name     string
	expected promise
	// corrupt changes a copy of an operation, and reports whether that operation was suitable.
	corrupt func(c *collectionIndex, o *operation) bool
}

func isStable(o *operation) bool { return slices.Contains(stableTenants, o.Tenant) }

func isPlainPut(o *operation) bool {
	return o.Kind == kindPut && o.Code == codeOK && o.IdempotencyKey == "" && o.IfMatch == 0 && !o.IfAbsent && isStable(o)
}

func isCurrentGet(o *operation) bool { return o.Kind == kindGet && o.Code == codeOK && o.At == 0 }

func refuseRead(o *operation) { o.Code, o.Items, o.Timestamp = "below_watermark", nil, 0 }

// removeUndeletedItem makes a get miss a value that no delete can have removed and that is below the watermark.
func removeUndeletedItem(c *collectionIndex, o *operation) bool {
	if !isCurrentGet(o) {
		return false
	}
	watermark, _ := c.watermarks[o.Tenant].findHighestBefore(o.Start)
	timestamp := o.Items[0].Timestamp
	o.Code, o.Items = "key_not_found", nil
	return timestamp < watermark.timestamp && len(c.keys[keyID{o.Tenant, o.Key}].listUnresolvedStarts(kindDelete)) == 0
}

func removeCopiedItem(o *operation) bool {
	if o.Code != codeOK || len(o.Copy) == 0 || o.IsUnscanned {
		return false
	}
	o.Copy = o.Copy[1:]
	return true
}

func isHeldBelowWatermark(c *collectionIndex, o *operation, at uint64) bool {
	return c.findHold(o, at) != nil && c.findWatermarkAbove(o, at) != nil
}

func acceptRefusedRequest(c *collectionIndex, o *operation, at uint64) bool {
	isSuitable := o.Code == "below_watermark" && c.findWatermarkAbove(o, at) != nil
	o.Code = codeOK
	return isSuitable
}

// revertBatchItem makes a scan that shows two puts of an atomic batch show the previous version of the first.
func revertBatchItem(c *collectionIndex, o *operation) bool {
	if o.Kind != kindScan || o.Tenant != groupTenant || o.IsKeysOnly || len(o.Items) < 2 || o.Items[0].Timestamp != o.Items[1].Timestamp {
		return false
	}
	id := keyID{o.Tenant, o.Items[0].Key}
	previous, w := c.findVisible(id, o.Items[0].Timestamp-1), c.findVisible(id, o.Timestamp).write
	o.Items[0].Value, o.Items[0].Timestamp = previous.Value, previous.Timestamp
	return !previous.Deleted && w != nil && w.attempts[0].BatchID != ""
}

// findFirstAttempt returns the first attempt of o's idempotent write if o is a later one.
func findFirstAttempt(c *collectionIndex, o *operation) *operation {
	if o.isWrite() && o.IdempotencyKey != "" {
		for _, w := range c.keys[keyID{o.Tenant, o.Key}].writes {
			if first := w.attempts[0]; first.IdempotencyKey == o.IdempotencyKey && first.Start < o.Start {
				return first
			}
		}
	}
	return nil
}

var corruptions = []corruption{
	{"lost write", promiseDurability, func(_ *collectionIndex, o *operation) bool {
		if !o.IsFinal || o.Tenant != insertTenant || len(o.Items) == 0 || o.NextPageToken != "" {
			return false
		}
		o.Items = o.Items[:len(o.Items)-1] // one of the initial keys, which are acknowledged
		return true
	}},
	{"undercut timestamp", promiseShardOrder, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp -= 60_000 << logicalBits
		return isPlainPut(o)
	}},
	{"timestamp equal to the session's", promiseSession, func(_ *collectionIndex, o *operation) bool {
		o.After = o.Timestamp
		return isPlainPut(o)
	}},
	{"read of a version above its timestamp", promiseExactRead, func(_ *collectionIndex, o *operation) bool {
		if !isCurrentGet(o) {
			return false
		}
		o.Timestamp = o.Items[0].Timestamp - 1
		return true
	}},
	{"value that nobody wrote", promiseExactRead, func(_ *collectionIndex, o *operation) bool {
		if !isCurrentGet(o) {
			return false
		}
		o.Items[0].Value = "corrupt"
		return true
	}},
	{"stale current read", promiseLinearizable, func(_ *collectionIndex, o *operation) bool {
		o.Start, o.End = never-1, never-1
		return isCurrentGet(o) && isStable(o) && o.Key == formatKey(0)
	}},
	{"timestamp of a wrong clock", promiseClock, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp += 10_000 << logicalBits
		return isPlainPut(o)
	}},
	{"refused write that is visible", promiseNotApplied, func(c *collectionIndex, o *operation) bool {
		isSuitable := isPlainPut(o) && slices.ContainsFunc(c.keys[keyID{o.Tenant, o.Key}].observations, func(read observation) bool {
			return read.seen.Value == o.Value
		})
		o.Code, o.Timestamp = "unavailable", 0
		return isSuitable
	}},
	{"repeat with a new timestamp", promiseIdempotency, func(c *collectionIndex, o *operation) bool {
		first := findFirstAttempt(c, o)
		o.Timestamp++
		return first != nil && first.Code == codeOK && o.Code == codeOK && o.End < first.Start+c.Retention
	}},
	{"write despite If-Match", promiseConditionHeld, func(_ *collectionIndex, o *operation) bool {
		isSuitable := isPlainPut(o)
		o.IfMatch = 1
		return isSuitable
	}},
	{"false condition_failed", promiseConditionFailed, func(_ *collectionIndex, o *operation) bool {
		if !isCurrentGet(o) || !isStable(o) || o.Key < formatKey(hotKeyCount) {
			return false
		}
		*o = operation{Kind: kindDelete, Start: o.Start, End: o.End, Tenant: o.Tenant, Key: o.Key, IfMatch: o.Items[0].Timestamp, Code: "condition_failed"}
		return true
	}},
	{"page at another timestamp", promisePages, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp++
		return o.Code == codeOK && o.PageToken != ""
	}},
	{"page out of order", promisePages, func(_ *collectionIndex, o *operation) bool {
		slices.Reverse(o.Items)
		return o.Kind == kindScan && len(o.Items) > 1
	}},
	{"history out of order", promiseHistory, func(_ *collectionIndex, o *operation) bool {
		if o.Kind != kindHistory || len(o.Items) < 3 || o.Items[1].Deleted {
			return false
		}
		first := o.Items[0]
		o.Items = append(o.Items[2:], first)
		return true
	}},
	{"history that ends early", promiseHistory, func(c *collectionIndex, o *operation) bool {
		if o.Kind != kindHistory || len(o.Items) < 2 || !isStable(o) || o.NextPageToken == "" {
			return false
		}
		report, exists := c.findSafePointAfter(o)
		omitted := o.Items[1]
		o.Items, o.NextPageToken = o.Items[:1], ""
		return exists && omitted.Timestamp > report.SafePoint && c.findVisible(keyID{o.Tenant, o.Key}, omitted.Timestamp).write != nil
	}},
	{"answer below the watermark", promiseWatermark, func(c *collectionIndex, o *operation) bool {
		watermark, _ := c.watermarks[o.Tenant].findHighestBefore(o.Start)
		o.At = watermark.timestamp - 1
		return o.Kind == kindGet && o.isAnswered() && watermark.timestamp > 0 && isStable(o) && c.isAboutTenantAt(watermark.source, o.At) && !c.mayHaveBeenHeld(o, o.At)
	}},
	{"refusal above the safe point", promiseSafePoint, func(c *collectionIndex, o *operation) bool {
		report, exists := c.findSafePointAfter(o)
		refuseRead(o)
		return o.Kind == kindGet && exists && o.At > report.SafePoint
	}},
	{"refusal within the retention period", promiseRetention, func(c *collectionIndex, o *operation) bool {
		if !isCurrentGet(o) {
			return false
		}
		o.At = o.Timestamp
		refuseRead(o)
		w := c.findVisible(keyID{o.Tenant, o.Key}, o.At).write
		return w != nil && w.acknowledged != nil && o.End < w.attempts[0].Start+time.Second
	}},
	{"refusal at a snapshot", promiseSnapshotHold, func(c *collectionIndex, o *operation) bool {
		refuseRead(o)
		return o.Kind == kindGet && c.findHold(o, o.At) != nil
	}},
	{"stale snapshot", promiseSnapshotFresh, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp = 1
		return o.Kind == kindCreateSnapshot && o.Code == codeOK && o.At == 0 && isStable(o)
	}},
	{"stale backup", promiseSnapshotFresh, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp = 1
		return o.Kind == kindBackup && o.Code == codeOK
	}},
	{"snapshot that cannot be released", promiseSnapshotRelease, func(c *collectionIndex, o *operation) bool {
		if !isCurrentGet(o) {
			return false
		}
		for _, holds := range c.holds {
			if h := holds[0]; h.created.End < o.Start && o.End < h.end {
				*o = operation{Kind: kindDeleteSnapshot, Start: o.Start, End: o.End, SnapshotID: h.created.ID, Code: "snapshot_not_found"}
				return true
			}
		}
		return false
	}},
	{"live version swept", promiseCleanup, removeUndeletedItem},
	{"successor's data purged", promiseSuccessorData, func(c *collectionIndex, o *operation) bool {
		return removeUndeletedItem(c, o) && c.findIncarnation(o.Tenant, o.Timestamp) != c.tenants[o.Tenant][0]
	}},
	{"reused tenant ID", promiseUniqueTenantID, func(c *collectionIndex, o *operation) bool {
		isSuitable := o.Kind == kindGetTenant && o.Code == codeOK && o.ID != c.tenants[o.Tenant][0].id
		if isSuitable {
			o.ID = c.tenants[o.Tenant][0].id
		}
		return isSuitable
	}},
	{"stale writer reaches a successor", promiseTenantIsolation, func(c *collectionIndex, o *operation) bool {
		if o.Kind != kindPut || o.Code != codeOK {
			return false
		}
		o.TenantID = c.tenants[o.Tenant][0].id
		return c.findIncarnation(o.Tenant, o.Timestamp).id != o.TenantID
	}},
	{"live tenant not found", promiseTenantExists, func(_ *collectionIndex, o *operation) bool {
		isSuitable := isCurrentGet(o) && isStable(o)
		o.Code, o.Items = "tenant_not_found", nil
		return isSuitable
	}},
	{"write applied twice", promiseAtMostOnce, func(c *collectionIndex, o *operation) bool {
		if !isCurrentGet(o) {
			return false
		}
		w := c.findVisible(keyID{o.Tenant, o.Key}, o.Timestamp).write
		o.Items[0].Timestamp = o.Timestamp
		return w != nil && isPlainPut(w.attempts[0]) && w.acknowledged.Timestamp < o.Timestamp &&
			!slices.ContainsFunc(c.keys[keyID{o.Tenant, o.Key}].versions, func(v version) bool { return v.Timestamp == o.Timestamp })
	}},
	{"shed write that is visible", promiseOverloaded, func(_ *collectionIndex, o *operation) bool {
		isSuitable := o.Kind == kindPut && o.Code == codeOK && o.Tenant == limitedTenant && o.Key == o.Value
		o.Code, o.Timestamp = "overloaded", 0
		return isSuitable
	}},
	{"re-inserted key skipped", promiseQueueScan, func(c *collectionIndex, o *operation) bool {
		if o.Kind != kindScan || o.Tenant != queueTenant || len(o.Items) < 2 {
			return false
		}
		k := c.keys[keyID{o.Tenant, o.Items[0].Key}]
		count := k.findVersionCount(o.Timestamp)
		o.Items = o.Items[1:]
		return count > 1 && k.versions[count-2].Deleted && !k.versions[count-2].isInferred && k.versions[count-1].write.acknowledged != nil &&
			len(k.listUnresolvedStarts(kindDelete)) == 0 && !slices.ContainsFunc(k.versions, func(v version) bool { return v.isInferred })
	}},
	{"multi-get at two timestamps", promiseMultiGet, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp++
		return o.FirstKeyAt != 0
	}},
	{"batch out of order", promiseBatchOrder, func(_ *collectionIndex, o *operation) bool {
		o.Timestamp = o.PrecededAt - 1
		return o.Code == codeOK && o.PrecededAt != 0
	}},
	{"change omitted", promiseChanges, func(_ *collectionIndex, o *operation) bool { return o.Kind == kindChanges && removeCopiedItem(o) }},
	{"export line omitted", promiseExport, func(_ *collectionIndex, o *operation) bool { return o.Kind == kindExport && removeCopiedItem(o) }},
	{"key not restored", promiseRestore, func(_ *collectionIndex, o *operation) bool { return o.Kind == kindRestore && removeCopiedItem(o) }},
	{"export-all line omitted", promiseExportAll, func(_ *collectionIndex, o *operation) bool { return o.Kind == kindExportAll && removeCopiedItem(o) }},
	{"key of one tenant not restored", promiseRestoreTenant, func(_ *collectionIndex, o *operation) bool {
		return o.Kind == kindRestoreTenant && removeCopiedItem(o)
	}},
	{"reverse scan skips a key", promiseReverseScan, func(_ *collectionIndex, o *operation) bool {
		if !o.IsReverse || o.IsKeysOnly || !isStable(o) || len(o.Items) < 2 || o.Items[0].Key < formatKey(hotKeyCount) {
			return false
		}
		o.Items = o.Items[1:]
		return true
	}},
	{"keys-only scan of another version", promiseKeysOnly, func(_ *collectionIndex, o *operation) bool {
		if o.FullScan == nil || len(o.Items) == 0 {
			return false
		}
		o.Items[0].Timestamp--
		return true
	}},
	{"part of an atomic batch", promiseAtomicBatch, revertBatchItem},
	{"batch despite a failed check", promiseAtomicCondition, func(_ *collectionIndex, o *operation) bool {
		if o.Kind != kindAtomic || o.Code != codeOK || o.IdempotencyKey != "" || o.Parts[0].Kind != kindCheck {
			return false
		}
		o.Parts = slices.Clone(o.Parts)
		o.Parts[0].IfMatch, o.Parts[0].IfAbsent = 1, false
		return true
	}},
	{"failed_index of a condition that holds", promiseAtomicCondition, func(_ *collectionIndex, o *operation) bool {
		if o.Kind != kindAtomic || o.Code != "condition_failed" {
			return false
		}
		o.FailedVersion = o.Parts[o.FailedIndex].IfMatch
		return true
	}},
	{"repeat of a batch with a new timestamp", promiseAtomicRepeat, func(c *collectionIndex, o *operation) bool {
		if o.Kind != kindAtomic || o.Code != codeOK {
			return false
		}
		first := c.batches[o.BatchID].attempts[0]
		o.Timestamp++
		return first.Start < o.Start && first.Code == codeOK && o.End < first.Start+c.Retention
	}},
	{"split inside a key group", promiseKeyGroup, func(_ *collectionIndex, o *operation) bool {
		o.ShardStart += formatKey(1)
		return o.isGroupSplit()
	}},
	{"refusal at an exact snapshot", promiseExactSnapshot, func(c *collectionIndex, o *operation) bool {
		refuseRead(o)
		return o.Kind == kindGet && isHeldBelowWatermark(c, o, o.At)
	}},
	{"older version at an exact snapshot", promiseExactSnapshot, func(c *collectionIndex, o *operation) bool {
		if o.Kind != kindGet || o.Code != codeOK || !isHeldBelowWatermark(c, o, o.At) {
			return false
		}
		o.Items[0].Timestamp--
		w := c.findVisible(keyID{o.Tenant, o.Key}, o.At).write
		return w != nil && w.acknowledged != nil
	}},
	{"answer beside an exact snapshot", promiseWatermark, func(c *collectionIndex, o *operation) bool {
		isSuitable := o.Kind == kindGet && o.isAnswered() && isHeldBelowWatermark(c, o, o.At)
		o.At--
		return isSuitable && c.findWatermarkAbove(o, o.At) != nil && !c.mayHaveBeenHeld(o, o.At)
	}},
	{"changes since an exact snapshot refused", promiseExactChanges, func(c *collectionIndex, o *operation) bool {
		isSuitable := o.Kind == kindChanges && o.Code == codeOK && isHeldBelowWatermark(c, o, o.Since) && c.isPermitted(o, o.At)
		refuseRead(o)
		return isSuitable
	}},
	{"change since an exact snapshot omitted", promiseExactChanges, func(c *collectionIndex, o *operation) bool {
		return o.Kind == kindChanges && isHeldBelowWatermark(c, o, o.Since) && removeCopiedItem(o)
	}},
	{"renewal refused", promiseExactRenewal, func(c *collectionIndex, o *operation) bool {
		refuseRead(o)
		return o.IsExact && isHeldBelowWatermark(c, o, o.At)
	}},
	{"ordinary snapshot below the watermark", promiseExactOnly, func(c *collectionIndex, o *operation) bool {
		return o.Kind == kindCreateSnapshot && !o.IsExact && acceptRefusedRequest(c, o, o.At)
	}},
	{"new exact snapshot below the watermark", promiseExactOnly, func(c *collectionIndex, o *operation) bool {
		return o.IsExact && acceptRefusedRequest(c, o, o.At) && !c.mayHaveBeenHeld(o, o.At)
	}},
	{"changes since a timestamp without a snapshot", promiseExactOnly, func(c *collectionIndex, o *operation) bool {
		return o.Kind == kindChanges && acceptRefusedRequest(c, o, o.Since) && !c.mayHaveBeenHeld(o, o.Since)
	}},
	{"large value with one wrong bit", promiseLargeValue, func(c *collectionIndex, o *operation) bool {
		if o.Tenant != largeTenant || o.Kind != kindScan || o.IsKeysOnly || len(o.Items) == 0 {
			return false
		}
		stored := encodeValue(o.Items[0].Value)
		stored[len(stored)-1] ^= 1
		o.Items[0].Value = decodeValue(stored)
		w := c.findVisible(keyID{o.Tenant, o.Items[0].Key}, o.Timestamp).write
		return w != nil && c.isAfterCleaning(o, w)
	}},
	{"restored under another ID", promiseRestore, func(_ *collectionIndex, o *operation) bool {
		o.ID++
		return o.Kind == kindRestore && o.Code == codeOK
	}},
	{"undocumented response", promiseResponseEncoding, func(_ *collectionIndex, o *operation) bool {
		isSuitable := o.Code == codeOK && isStable(o)
		o.Code = codeMalformed
		return isSuitable
	}},
}

// findViolations checks the operations without the reads, writes and copies of other tenants, which saves time.
// An empty tenant keeps the first stable one.
func findViolations(r record, tenant string) map[promise][]string {
	r.Operations = slices.DeleteFunc(slices.Clone(r.Operations), func(o *operation) bool {
		return o.Tenant != cmp.Or(tenant, stableTenants[0]) && (o.isDataRequest() || o.isCopy())
	})
	return checkRecord(&r).violations
}

// checkCorruptions shows that each check can fail. It starts its search for a suitable operation in the middle of the record.
func checkCorruptions(t *testing.T, original *model) {
	collection := original.indexCollection()
	for _, p := range allPromises {
		require.True(t, slices.ContainsFunc(corruptions, func(c corruption) bool { return c.expected == p }), "no corruption breaks %s", p)
	}
	var baselines sync.Map // by tenant, a function that returns the violations without a corruption
	for _, c := range corruptions {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			corrupted := *original.record
			corrupted.Operations = slices.Clone(corrupted.Operations)
			for offset := range corrupted.Operations {
				index := (len(corrupted.Operations)/2 + offset) % len(corrupted.Operations)
				o := *corrupted.Operations[index]
				if o.Items = slices.Clone(o.Items); c.corrupt(collection, &o) {
					corrupted.Operations[index] = &o
					baseline, _ := baselines.LoadOrStore(o.Tenant, sync.OnceValue(func() map[promise][]string { return findViolations(*original.record, o.Tenant) }))
					formerCount := len(baseline.(func() map[promise][]string)()[c.expected])
					require.Greater(t, len(findViolations(corrupted, o.Tenant)[c.expected]), formerCount, "%v", &o)
					return
				}
			}
			t.Fatal("the record has no suitable operation")
		})
	}
}
