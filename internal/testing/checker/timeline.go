package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/history"
)

// never is later than every recorded time.
const never history.Time = math.MaxInt64

// event says that timestamp was reached by time, as record shows.
type event struct {
	time      history.Time
	timestamp hlc.Timestamp
	record    *history.Record
}

// timeline is ordered by time and by timestamp: it keeps only the events that raise the maximum.
type timeline []event

// newTimeline reuses the memory of events.
func newTimeline(events []event) timeline {
	slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	kept := events[:0]
	for _, e := range events {
		if len(kept) == 0 || e.timestamp > kept[len(kept)-1].timestamp {
			kept = append(kept, e)
		}
	}
	return kept
}

// findHighestBefore returns the event with the highest timestamp among those that certainly precede time, or a zero event.
func (t timeline) findHighestBefore(time history.Time, options *Options) event {
	count := sort.Search(len(t), func(i int) bool { return !options.precedes(t[i].time, time) })
	if count == 0 {
		return event{}
	}
	return t[count-1]
}
