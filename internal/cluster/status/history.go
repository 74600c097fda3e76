package status

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// recentSampleCount is the number of samples that a History also keeps unmerged.
	recentSampleCount = 300
	// A listing has at most about maxListedSamples samples, and the newest maxListedEvents events.
	maxListedSamples, maxListedEvents = 360, 200
	// maxRecordEvents bounds the events of one wire.HistoryRecord.
	maxRecordEvents = 8
	// maxFailoverGap exceeds the samples that an ordinary change of the catalog's leader loses.
	maxFailoverGap = wire.HistoryInterval + 3*SampleInterval
)

// listingSteps are the durations, in seconds, into which a listing merges its samples.
var listingSteps = []int64{1, 2, 5, 10, 20, 30, 60, 120, 300}

// History holds the samples and events of the last wire.HistoryPeriod. It is safe for concurrent use.
// It replaces its messages and never modifies them, so it shares them with its callers.
type History struct {
	mutex  sync.Mutex
	recent []*wire.Traffic
	// records is indexed by wire.HistoryRecord.GetSlot. A record is in the catalog if stored has the same pointer.
	records, stored [wire.HistorySlotCount]*wire.HistoryRecord
}

// AddSample takes the traffic of one SampleInterval, and the events that it has found.
func (h *History) AddSample(sample *wire.Traffic, events []*wire.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// After a backward step of the clock, the samples at later times would be out of order.
	h.recent = slices.DeleteFunc(h.recent, func(older *wire.Traffic) bool { return older.UnixMs >= sample.UnixMs })
	h.recent = append(h.recent[max(0, len(h.recent)+1-recentSampleCount):], sample)
	record := &wire.HistoryRecord{Traffic: sample, Events: limitEvents(events)}
	h.records[record.GetSlot()] = mergeRecords(h.records[record.GetSlot()], record)
}

// AddStored adds the records of earlier controllers. It must be called once, before ListUnstored.
func (h *History) AddStored(records []*wire.HistoryRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range records {
		slot := record.GetSlot()
		if h.stored[slot] = record; h.records[slot] != nil {
			record = mergeRecords(record, h.records[slot])
		}
		h.records[slot] = record
	}
}

// ListUnstored returns at most limit of the records that the catalog lacks. It omits the one that is still growing, so each is written once.
func (h *History) ListUnstored(limit int) (records []*wire.HistoryRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for slot, record := range &h.records {
		if record != h.stored[slot] && len(records) < limit && record.Traffic.UnixMs != h.recent[len(h.recent)-1].UnixMs {
			records = append(records, record)
		}
	}
	return records
}

// MarkStored takes a result of ListUnstored.
func (h *History) MarkStored(records []*wire.HistoryRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range records {
		h.stored[record.GetSlot()] = record
	}
}

// ListPeriod returns the samples and the events of the period that ends at endMs, oldest first. A period of 0 is that of the recent samples.
func (h *History) ListPeriod(period time.Duration, endMs int64) (samples []*wire.Traffic, events []*wire.Event) {
	startMs := endMs - min(cmp.Or(period, recentSampleCount*SampleInterval), wire.HistoryPeriod).Milliseconds()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	recentStartMs, mergedEndMs := endMs, startMs
	if len(h.recent) > 0 {
		recentStartMs = h.recent[0].UnixMs
	}
	intervalMs := wire.HistoryInterval.Milliseconds()
	for interval := max(startMs, 0)/intervalMs + 1; interval <= endMs/intervalMs; interval++ {
		record := h.records[interval%wire.HistorySlotCount]
		if record == nil || record.GetInterval() != interval {
			continue
		}
		if events = append(events, record.Events...); interval*intervalMs < recentStartMs {
			samples, mergedEndMs = append(samples, record.Traffic), record.Traffic.UnixMs
		}
	}
	for _, sample := range h.recent {
		if mergedEndMs < sample.UnixMs && sample.UnixMs <= endMs {
			samples = append(samples, sample)
		}
	}
	events = append(events, listGapEvents(samples)...)
	slices.SortStableFunc(events, func(a, b *wire.Event) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	return reduceSamples(samples), events[max(0, len(events)-maxListedEvents):]
}

// listGapEvents reports the periods in which no controller ran, since none could record an event then.
func listGapEvents(samples []*wire.Traffic) (events []*wire.Event) {
	for index := 1; index < len(samples); index++ {
		startMs, next := samples[index-1].UnixMs, samples[index]
		if gap := time.Duration(next.UnixMs-startMs)*time.Millisecond - time.Duration(next.SampleCount)*SampleInterval; gap > maxFailoverGap {
			text := fmt.Sprintf("no history for %v: the catalog was unavailable, or the clocks stepped", gap.Round(time.Second))
			events = append(events, &wire.Event{UnixMs: startMs, Text: text, IsFault: true})
		}
	}
	return events
}

// reduceSamples merges by the shortest of listingSteps that leaves few enough. The steps are aligned, so that a plot does not change between two polls.
func reduceSamples(samples []*wire.Traffic) (reduced []*wire.Traffic) {
	if len(samples) == 0 {
		return nil
	}
	seconds := (samples[len(samples)-1].UnixMs - samples[0].UnixMs) / 1000
	index, _ := slices.BinarySearch(listingSteps, (seconds+maxListedSamples-1)/maxListedSamples)
	stepMs := 1000 * listingSteps[index]
	for _, sample := range samples {
		if last := len(reduced) - 1; last >= 0 && reduced[last].UnixMs/stepMs == sample.UnixMs/stepMs {
			reduced[last] = mergeSamples(reduced[last], sample)
		} else {
			reduced = append(reduced, sample)
		}
	}
	return reduced
}

// mergeRecords returns newer if older is nil or belongs to another interval.
func mergeRecords(older, newer *wire.HistoryRecord) *wire.HistoryRecord {
	if older == nil || older.GetInterval() != newer.GetInterval() {
		return newer
	}
	return &wire.HistoryRecord{Traffic: mergeSamples(older.Traffic, newer.Traffic), Events: limitEvents(slices.Concat(older.Events, newer.Events))}
}

// limitEvents keeps the first and the last, which show how a burst began and ended.
func limitEvents(events []*wire.Event) []*wire.Event {
	if len(events) <= maxRecordEvents {
		return events
	}
	return slices.Concat(events[:maxRecordEvents/2], events[len(events)-maxRecordEvents/2:])
}

// mergeSamples averages the throughput, and keeps the worst second of all else, so that no spike disappears.
func mergeSamples(older, newer *wire.Traffic) *wire.Traffic {
	sampleCount := older.SampleCount + newer.SampleCount
	getMean := func(a, b float32) float32 { return a + (b-a)*float32(newer.SampleCount)/float32(max(sampleCount, 1)) }
	getHigher := func(a, b *wire.Peak) *wire.Peak {
		if b.GetValue() > a.GetValue() {
			return b
		}
		return a
	}
	failing := newer
	if older.FailedRate > newer.FailedRate {
		failing = older
	}
	return &wire.Traffic{
		UnixMs: newer.UnixMs, SampleCount: sampleCount,
		ReadRate: getMean(older.ReadRate, newer.ReadRate), WriteRate: getMean(older.WriteRate, newer.WriteRate),
		FailedRate: failing.FailedRate, ResponseRate: failing.ResponseRate, OverloadedRate: max(older.OverloadedRate, newer.OverloadedRate),
		ReadP50Ms: max(older.ReadP50Ms, newer.ReadP50Ms), ReadP99Ms: max(older.ReadP99Ms, newer.ReadP99Ms),
		WriteP50Ms: max(older.WriteP50Ms, newer.WriteP50Ms), WriteP99Ms: max(older.WriteP99Ms, newer.WriteP99Ms),
		UnavailableShardCount: max(older.UnavailableShardCount, newer.UnavailableShardCount), SlowestNode: getHigher(older.SlowestNode, newer.SlowestNode),
		BusiestTenant: getHigher(older.BusiestTenant, newer.BusiestTenant), BusiestShard: getHigher(older.BusiestShard, newer.BusiestShard),
	}
}
