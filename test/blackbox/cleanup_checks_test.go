package blackbox

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// hold is the interval in which a snapshot certainly existed.
type hold struct {
	created *operation
	end     time.Duration
}

// collectionIndex holds what clients learned about garbage collection.
type collectionIndex struct {
	*model
	watermarks   map[string]eventIndex
	reports      map[string][]*operation // watermark responses, by Start
	holds        map[uint64][]hold       // by timestamp
	exactSources map[uint64][]*operation // by each of their listExactTimestamps
	cleanings    []time.Duration         // when a node had cleaned value files, in order
}

func (m *model) indexCollection() *collectionIndex {
	c := &collectionIndex{model: m, watermarks: map[string]eventIndex{}, reports: map[string][]*operation{}, holds: map[uint64][]hold{}}
	c.exactSources = map[uint64][]*operation{}
	releases := map[uint64]time.Duration{}
	for _, o := range m.Operations {
		if o.Kind == kindDeleteSnapshot {
			releases[o.SnapshotID] = cmp.Or(releases[o.SnapshotID], o.Start)
		}
	}
	for _, o := range m.Operations {
		for _, timestamp := range o.listExactTimestamps() {
			c.exactSources[timestamp] = append(c.exactSources[timestamp], o)
		}
		if o.isEvent(eventCleaning) {
			c.cleanings = append(c.cleanings, o.End)
		}
		if o.Code == codeOK && o.Kind == kindWatermark {
			c.reports[o.Tenant] = append(c.reports[o.Tenant], o)
			c.watermarks[o.Tenant] = append(c.watermarks[o.Tenant], event{o.End, o.Watermark, o})
		}
		if o.Code == codeOK && o.Kind == kindCreateSnapshot {
			end := min(cmp.Or(releases[o.ID], never), o.Start+o.TTL-clockTolerance)
			c.holds[o.Timestamp] = append(c.holds[o.Timestamp], hold{o, end})
		}
	}
	for tenant, reports := range c.reports {
		slices.SortFunc(reports, func(a, b *operation) int { return cmp.Compare(a.Start, b.Start) })
		c.watermarks[tenant] = buildEventIndex(c.watermarks[tenant])
	}
	return c
}

// isAboutTenantAt reports whether a request by name certainly reached the tenant that had the name at the timestamp.
func (m *model) isAboutTenantAt(o *operation, at uint64) bool {
	tenant := m.findIncarnation(o.Tenant, at)
	return tenant != nil && tenant.createEnd < o.Start && o.End < tenant.deleteStart
}

// findSafePointAfter returns the first watermark response about the read's tenant that was requested after the read.
func (c *collectionIndex) findSafePointAfter(read *operation) (*operation, bool) {
	reports := c.reports[read.Tenant]
	index := sort.Search(len(reports), func(i int) bool { return reports[i].Start > read.End })
	if index == len(reports) {
		return nil, false
	}
	return reports[index], c.isAboutTenantAt(reports[index], cmp.Or(read.getRequestedTimestamp(), read.Timestamp))
}

// findWatermarkAbove returns a response before o in which the watermark of o's tenant is above the timestamp, or nil.
func (c *collectionIndex) findWatermarkAbove(o *operation, at uint64) *operation {
	if watermark, exists := c.watermarks[o.Tenant].findHighestBefore(o.Start); exists && at < watermark.timestamp && c.isAboutTenantAt(watermark.source, at) {
		return watermark.source
	}
	return nil
}

// findHold returns the creation of the first snapshot that held o's tenant at the timestamp throughout o, or nil.
func (c *collectionIndex) findHold(o *operation, at uint64) *operation {
	for _, h := range c.holds[at] {
		if (h.created.Tenant == "" || h.created.Tenant == o.Tenant) && h.created.End < o.Start && o.End < h.end {
			return h.created
		}
	}
	return nil
}

// isAfterCleaning reports whether a node has cleaned value files between a write to largeTenant and the read.
func (c *collectionIndex) isAfterCleaning(read *operation, w *write) bool {
	index, _ := slices.BinarySearch(c.cleanings, w.attempts[0].End)
	return read.Tenant == largeTenant && index < len(c.cleanings) && c.cleanings[index] < read.Start
}

// checkRefusal checks that a read at a timestamp got below_watermark if it had to, and only if it was allowed to.
func (m *model) checkRefusal(o *operation, c *collectionIndex) {
	at, isRefused := o.getRequestedTimestamp(), o.Code == "below_watermark"
	if at == 0 || (!isRefused && !o.isAnswered()) {
		return
	}
	if report := c.findWatermarkAbove(o, at); report != nil && !c.mayHaveBeenHeld(o, at) {
		m.verify(promiseWatermark, isRefused, "a read below the watermark was answered", o, report)
	}
	if report, exists := c.findSafePointAfter(o); exists && at >= report.SafePoint {
		m.verify(promiseSafePoint, !isRefused, "a read at or above the safe point was refused", o, report)
	}
	// Only a read after the retention period is evidence, but any refusal is a violation.
	if created := c.findHold(o, at); created != nil && (isRefused || o.Start > created.End+m.Retention) {
		m.verify(promiseSnapshotHold, !isRefused, "a read at a snapshot was refused", o, created)
	}
}

// checkRetention checks that a version stays readable for the retention period from the start of its write.
func (m *model) checkRetention() {
	for _, o := range m.Operations {
		k := m.keys[keyID{o.Tenant, o.Key}]
		if o.Kind != kindGet || o.At == 0 || (!o.isAnswered() && o.Code != "below_watermark") {
			continue
		}
		if count := k.findVersionCount(o.At); count > 0 && k.versions[count-1].write != nil {
			if w := k.versions[count-1].write; o.End < w.attempts[0].Start+m.Retention {
				m.verify(promiseRetention, o.isAnswered(), "a version was refused within the retention period", o.End-w.attempts[0].Start, o, w.attempts)
			}
		}
	}
}

func (m *model) checkSnapshotFreshness() {
	events := map[string][]event{}
	for id, k := range m.keys {
		acknowledgements := listAcknowledgements(k.writes)
		events[id.tenant], events[""] = append(events[id.tenant], acknowledgements...), append(events[""], acknowledgements...)
	}
	for _, all := range events {
		buildEventIndex(all)
	}
	for _, o := range m.Operations {
		if (o.Kind != kindCreateSnapshot && o.Kind != kindBackup) || o.Code != codeOK {
			continue
		}
		if o.At != 0 {
			m.verify(promiseSnapshotFresh, o.Timestamp == o.At, "the snapshot is not at the requested timestamp", o)
		} else if earlier, exists := eventIndex(events[o.Tenant]).findHighestBefore(o.Start); exists {
			m.verify(promiseSnapshotFresh, o.Timestamp >= earlier.timestamp, "the snapshot omits an acknowledged write", o, earlier.source)
		}
	}
}

// checkSnapshotRelease reports an unexpired snapshot that the cluster's path, which a client tries last, did not find
// although no earlier attempt can have released it.
func (m *model) checkSnapshotRelease() {
	creations, mayBeReleased := map[uint64]*operation{}, map[uint64]bool{}
	for _, o := range m.Operations {
		if o.Kind == kindCreateSnapshot && o.Code == codeOK {
			creations[o.ID] = o
		}
		if o.Kind != kindDeleteSnapshot || mayBeReleased[o.SnapshotID] {
			continue
		}
		mayBeReleased[o.SnapshotID] = o.Code == codeOK || o.isUnknown()
		created := creations[o.SnapshotID]
		if o.Code == codeOK || (o.Tenant == "" && o.Code == "snapshot_not_found" && created != nil && o.End < created.Start+created.TTL-clockTolerance) {
			m.verify(promiseSnapshotRelease, o.Code == codeOK, "the snapshot cannot be released", o, created)
		}
	}
}
