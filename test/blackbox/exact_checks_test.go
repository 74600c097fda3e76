package blackbox

import (
	"cmp"
	"slices"
)

// listExactTimestamps returns the timestamps at which the operation may have created, or has seen, an exact snapshot.
func (o *operation) listExactTimestamps() []uint64 {
	switch {
	case o.Kind == kindCreateSnapshot && o.IsExact && (o.Code == codeOK || o.isUnknown()):
		return []uint64{cmp.Or(o.Timestamp, o.At)}
	case o.Kind == kindExport || o.Kind == kindExportAll:
		return []uint64{o.Since, o.At}
	case o.Kind == kindBackup || o.isEvent(eventExactSnapshot):
		return []uint64{o.Since, o.Timestamp}
	}
	return nil
}

// mayHaveBeenHeld reports whether an exact snapshot may ever have held o's tenant at the timestamp.
func (c *collectionIndex) mayHaveBeenHeld(o *operation, at uint64) bool {
	return slices.ContainsFunc(c.exactSources[at], func(source *operation) bool {
		if source.isEvent(eventExactSnapshot) {
			hasRequest := slices.ContainsFunc(c.holds[at], func(h hold) bool { return h.created.ID == source.ID })
			return !hasRequest && (source.TenantID == 0 || source.TenantID == c.findIncarnation(o.Tenant, at).id)
		}
		// A snapshot that was requested below the watermark can only renew another.
		return (source.Tenant == "" || source.Tenant == o.Tenant || source.Kind == kindExportAll) && c.findWatermarkAbove(source, at) == nil
	})
}

// isPermitted reports whether the timestamp was certainly readable in o's tenant throughout o.
func (c *collectionIndex) isPermitted(o *operation, at uint64) bool {
	report, exists := c.findSafePointAfter(o)
	return c.findHold(o, at) != nil || (exists && at >= report.SafePoint)
}

// checkHeldTimestamp checks a request that uses a timestamp below a watermark that was reported before it. Only an
// exact snapshot permits that. isOtherwisePermitted says that nothing else can cause below_watermark.
func (c *collectionIndex) checkHeldTimestamp(p promise, o *operation, at uint64, isOtherwisePermitted bool) {
	isRefused, report := o.Code == "below_watermark", c.findWatermarkAbove(o, at)
	if report == nil || (!isRefused && !o.isAnswered()) {
		return
	}
	if created := c.findHold(o, at); created != nil && isOtherwisePermitted {
		c.verify(p, !isRefused, "a request at an exact snapshot was refused", o, created)
	} else if !c.mayHaveBeenHeld(o, at) && !o.isRead() { // checkRefusal has the reads
		c.verify(promiseExactOnly, isRefused, "a request below the watermark was accepted without an exact snapshot", at, o, report)
	}
}

func (c *collectionIndex) checkExactSnapshotUse(o *operation) {
	switch {
	case o.isRead():
		c.checkHeldTimestamp(promiseExactSnapshot, o, o.getRequestedTimestamp(), true)
	case o.Kind == kindChanges || o.Kind == kindExport:
		isSameTenant := c.findIncarnation(o.Tenant, o.Since) == c.findIncarnation(o.Tenant, o.At)
		c.checkHeldTimestamp(promiseExactChanges, o, o.Since, isSameTenant && c.isPermitted(o, o.At))
		c.checkHeldTimestamp(promiseExactChanges, o, o.At, false)
		if o.Code == codeOK && c.findWatermarkAbove(o, o.Since) != nil {
			c.checkCopy(promiseExactChanges, o)
		}
	case o.Kind == kindCreateSnapshot && o.IsExact:
		c.checkHeldTimestamp(promiseExactRenewal, o, o.At, true)
	case o.Kind == kindCreateSnapshot && (o.Code == codeOK || o.Code == "below_watermark"):
		if report := c.findWatermarkAbove(o, o.At); report != nil {
			c.verify(promiseExactOnly, o.Code != codeOK, "an ordinary snapshot below the watermark was accepted", o, report)
		}
	}
}

// countHeldShardChanges counts, by name, the splits, merges and moves of a shard that starts in a tenant, between
// the creation of an exact snapshot and a read of that tenant at it, below the watermark.
func (c *collectionIndex) countHeldShardChanges() map[string]int {
	lastReads, counts := map[[2]uint64]*operation{}, map[string]int{}
	for _, o := range c.Operations {
		if o.isRead() && o.isAnswered() && len(c.holds[o.At]) > 0 && c.findWatermarkAbove(o, o.At) != nil {
			lastReads[[2]uint64{c.findIncarnation(o.Tenant, o.At).id, o.At}] = o
		}
	}
	for _, o := range c.Operations {
		if !slices.ContainsFunc([]string{eventSplit, eventMerge, eventMove}, o.isEvent) {
			continue
		}
		for key, read := range lastReads {
			if key[0] == o.TenantID && c.holds[read.At][0].created.End < o.Start && o.End < read.Start {
				counts[o.Key]++
				break
			}
		}
	}
	return counts
}
