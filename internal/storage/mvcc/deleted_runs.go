package mvcc

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

const (
	maxDeletedRuns = 512
	// minRunSteps is the fewest versions that a scan passes before it records a run.
	minRunSteps = 32
	// A scan looks for a run at its start, and after absentKeysBeforeSkip consecutive absent keys.
	absentKeysBeforeSkip = 128
	// minRunAge keeps the newest tombstones out of a run, so that concurrent scans at slightly lower timestamps can use it.
	minRunAge = 100 * time.Millisecond
)

// deletedRuns remembers the consecutive deleted keys that scans have passed. Without it, each
// read of a queue's head passes every item that was consumed within the retention period.
//
// A Reader misses the puts that are committed after it is opened, so one scan only proposes a range. From
// then on each put cuts the proposal short. A scan whose Reader was opened after the proposal confirms the
// rest: every put was either visible to it or has cut the range, before its Commit returned.
//
// A swept or purged key leaves no timestamp behind. A scan below its deletion may therefore skip it, and
// is refused because its caller checks the watermark after reading (G4).
type deletedRuns struct {
	// proposalCount changes under mutex.
	proposalCount atomic.Uint64

	mutex sync.Mutex
	// runs are in key order, and runs[i].proposedEnd <= runs[i+1].start.
	runs []deletedRun
}

// deletedRun has immutable version prefixes as its bounds, with start <= end <= proposedEnd.
type deletedRun struct {
	// No key in [start, end) has a value at any readable timestamp from deletedBy on.
	start, end []byte
	deletedBy  hlc.Timestamp
	// No put in [end, proposedEnd) has finished since proposalCount became proposedAt.
	proposedEnd []byte
	proposedAt  uint64
}

// skipDeletedKeys moves cursor, which is at the start of keys, past the deleted keys there. It ends at the newest version of a key.
func (r *Reader) skipDeletedKeys(cursor *versionCursor, keys keyRange, at hlc.Timestamp) {
	for keys.start != nil && !keys.isEmpty() {
		keys.start = r.skipToNextRun(cursor, keys, at)
	}
}

// skipToNextRun is skipDeletedKeys up to the start of the next run. It returns that, or nil if it stopped before.
func (r *Reader) skipToNextRun(cursor *versionCursor, keys keyRange, at hlc.Timestamp) (nextStart []byte) {
	start := r.engine.deleted.findEnd(keys.start, at)
	nextStart = r.engine.deleted.findNextStart(start, keys.end)
	passed := keyRange{start, nextStart}
	initialStepCount := cursor.stepCount
	cursor.advanceTo(passed.start)
	var deletedBy hlc.Timestamp
	for ; cursor.isPositioned() && bytes.Compare(cursor.key, passed.end) < 0; cursor.advanceTo(r.key) {
		r.paceScan(cursor)
		// A key whose newest version is swept was deleted at or below the watermark.
		entry, isSwept := decodeSuffix(cursor.key), cursor.state == pebble.IterAtLimit
		if cursor.stepCount > maxScanSteps || (!isSwept && (entry.kind == kindValue || entry.timestamp > at.Add(-minRunAge))) {
			passed.end, nextStart = getPrefix(cursor.key), nil
			break
		}
		deletedBy, r.key = max(deletedBy, entry.timestamp), appendPrefixEnd(r.key[:0], getPrefix(cursor.key))
	}
	if cursor.stepCount-initialStepCount >= minRunSteps && !passed.isEmpty() && cursor.iterator.Error() == nil {
		r.engine.deleted.record(keyRange{bytes.Clone(passed.start), bytes.Clone(passed.end)}, deletedBy, r.proposalCount)
	}
	return nextStart
}

// findPreceding returns the index of the last run that starts at or below key, or -1.
func (d *deletedRuns) findPreceding(key []byte) int {
	index, isFound := slices.BinarySearchFunc(d.runs, key, func(run deletedRun, key []byte) int { return bytes.Compare(run.start, key) })
	if isFound {
		return index
	}
	return index - 1
}

// findEnd returns a key such that none from start up to it has a value at timestamp at.
func (d *deletedRuns) findEnd(start []byte, at hlc.Timestamp) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index := d.findPreceding(start); index >= 0 && at >= d.runs[index].deletedBy && bytes.Compare(d.runs[index].end, start) > 0 {
		return d.runs[index].end
	}
	return start
}

// findNextStart returns the start of the first run above key, or limit if that is lower.
func (d *deletedRuns) findNextStart(key, limit []byte) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index := d.findPreceding(key) + 1; index < len(d.runs) {
		return selectLower(d.runs[index].start, limit)
	}
	return limit
}

// record takes a range in which a Reader found only deleted keys, and keeps its bounds. proposalCount is the Reader's.
func (d *deletedRuns) record(passed keyRange, deletedBy hlc.Timestamp, proposalCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := d.findPreceding(passed.start)
	if index < 0 || bytes.Compare(d.runs[index].end, passed.start) < 0 {
		index = d.insertEmptyRun(passed.start)
	}
	run := &d.runs[index]
	if run.proposedAt > proposalCount {
		return
	}
	if confirmed := selectLower(passed.end, run.proposedEnd); bytes.Compare(confirmed, run.end) > 0 {
		run.end, run.deletedBy = confirmed, max(run.deletedBy, deletedBy)
	}
	if index+1 < len(d.runs) {
		next := d.runs[index+1]
		if bytes.Equal(run.end, next.start) {
			next.start, next.deletedBy = run.start, max(run.deletedBy, next.deletedBy)
			d.runs = slices.Replace(d.runs, index, index+2, next)
			return
		}
		passed.end = selectLower(passed.end, next.start)
	}
	if bytes.Compare(passed.end, run.proposedEnd) > 0 {
		run.proposedEnd, run.proposedAt = passed.end, d.proposalCount.Add(1)
	}
}

// insertEmptyRun evicts an arbitrary run if the table is full. It returns the new run's index.
func (d *deletedRuns) insertEmptyRun(start []byte) int {
	if len(d.runs) == maxDeletedRuns {
		evicted := int(d.proposalCount.Load() % maxDeletedRuns)
		d.runs = slices.Delete(d.runs, evicted, evicted+1)
	}
	index := d.cutAt(start) + 1
	d.runs = slices.Insert(d.runs, index, deletedRun{start: start, end: start, proposedEnd: start})
	return index
}

// cutAt ends the run that contains key before it, and returns findPreceding(key).
func (d *deletedRuns) cutAt(key []byte) int {
	index := d.findPreceding(key)
	if index >= 0 && bytes.Compare(key, d.runs[index].proposedEnd) < 0 {
		run := &d.runs[index]
		run.proposedEnd = bytes.Clone(key)
		run.end = selectLower(run.end, run.proposedEnd)
	}
	return index
}

// excludePuts is called after puts have become visible to new Readers.
func (d *deletedRuns) excludePuts(puts *prefixList) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start := 0
	for _, end := range puts.ends {
		d.cutAt(puts.buffer[start:end])
		start = end
	}
}

// excludeRange is called after an ingestion into keys has become visible to new Readers.
func (d *deletedRuns) excludeRange(keys keyRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cutAt(keys.start)
	d.runs = slices.DeleteFunc(d.runs, func(run deletedRun) bool { return keys.contains(run.start) })
}

func selectLower(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}

// prefixList holds the prefixes of a batch's puts in one buffer.
type prefixList struct {
	buffer []byte
	ends   []int
}

func (l *prefixList) add(prefix []byte) {
	l.buffer = append(l.buffer, prefix...)
	l.ends = append(l.ends, len(l.buffer))
}
