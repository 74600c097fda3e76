package checker

import (
	"fmt"

	"github.com/driftproof/driftproof/internal/testing/history"
)

// checkObservation compares o with the key's versions, and notes what o shows about them.
func (t *tenant) checkObservation(k *key, o observation) {
	r, expected := o.record, k.findVisible(o.at)
	t.results[ExactReads].CheckCount++
	if t.isExposedToCleanup(expected, r) {
		t.results[Cleanup].CheckCount++
	}
	if r.IsFinal && r.Kind != history.KindHistory {
		k.readBackAt = max(k.readBackAt, o.at)
	}
	switch {
	case o.version == 0:
		t.checkAbsence(k, o, expected)
	case expected != nil && expected.appliedAt == o.version && expected.isPut() != o.isTombstone &&
		(o.isTombstone || o.lacksDigest() || expected.Digest == o.digest):
		t.noteVersionRead(k, o, expected)
	case o.lacksDigest() && !o.isTombstone && len(k.unknownPuts) > 0 && o.version <= o.at && (expected == nil || expected.appliedAt < o.version):
		// Any of the puts with an unknown outcome may have written this version.
	default:
		t.explainMismatch(k, o, expected)
	}
}

func (t *tenant) noteVersionRead(k *key, o observation, w *write) {
	if t.options.precedes(o.completed, w.Invoked) {
		t.results.violate(ExactReads, fmt.Sprintf("key %q was read at timestamp %d before the write of its %s was invoked",
			k.name, o.at, describeVersion(w)), o.record, w.Record)
		return
	}
	w.completed = min(w.completed, o.completed)
	if o.at > w.lastReadAt {
		w.lastRead, w.lastReadAt = o.record, o.at
	}
}

func (t *tenant) checkAbsence(k *key, o observation, expected *write) {
	switch {
	case expected == nil:
	case o.record.Kind == history.KindHistory && expected.appliedAt > t.computeHighestWatermark(o.completed):
		t.reportWrongVersion(k, o, expected) // Even a tombstone must be listed above the watermark.
	case !expected.isPut():
		t.noteVersionRead(k, o, expected)
	case len(k.unknownDeletes) == 0:
		t.reportWrongVersion(k, o, expected)
	case expected.absence == nil:
		expected.absence = &absence{timestamp: o.at, completed: o.completed, observer: o}
	default:
		if o.at < expected.absence.timestamp {
			expected.absence.timestamp, expected.absence.observer = o.at, o
		}
		expected.absence.completed = min(expected.absence.completed, o.completed)
	}
}

// explainMismatch reports an observation of a version that is not the expected one.
func (t *tenant) explainMismatch(k *key, o observation, expected *write) {
	source := k.findVersion(o.version)
	if !o.isTombstone && !o.lacksDigest() {
		source = k.findPut(o.digest)
	}
	prefix := fmt.Sprintf("key %q showed %s at timestamp %d", k.name, o.describe(), o.at)
	switch {
	case source == nil || source.isPut() == o.isTombstone:
		t.results.violate(ExactReads, prefix+", which no write to this key and tenant ID sent", o.record)
		if t.predecessor != nil && o.version <= t.creation.Timestamp {
			t.results.violate(Cleanup, prefix+", which is older than the re-created tenant", o.record, t.creation)
		}
	case source.appliedAt == 0 && !source.isUnknown():
		t.results.violate(Durability, prefix+", but its write was refused", o.record, source.Record)
	case source.appliedAt != o.version:
		t.results.violate(Durability, fmt.Sprintf("%s, but its write also has timestamp %d, or the version belongs to another write", prefix, source.appliedAt),
			o.record, source.Record, source.lastRead)
	default:
		t.reportWrongVersion(k, o, expected)
	}
}

// reportWrongVersion names every promise that a missing or superseded version breaks.
func (t *tenant) reportWrongVersion(k *key, o observation, expected *write) {
	message := fmt.Sprintf("key %q showed %s at timestamp %d, expected %s", k.name, o.describe(), o.at, describeVersion(expected))
	if o.record.Kind.IsWrite() {
		message = "a condition was judged wrongly: " + message
	}
	operations := []*history.Record{o.record, getRecord(expected), getRecord(k.findVersion(o.version))}
	t.results.violate(ExactReads, message, operations...)
	if expected == nil || o.version > o.at {
		return
	}
	if o.record.IsFinal {
		t.results.violate(Durability, message, operations...)
	}
	if t.predecessor != nil || t.isExposedToCleanup(expected, o.record) {
		t.results.violate(Cleanup, message, operations...)
	}
}

// checkCurrentRead checks that a read or snapshot without a timestamp covers every write that completed before it (T8, T9).
func (t *tenant) checkCurrentRead(r *history.Record) {
	t.results[CurrentReads].CheckCount++
	switch r.Kind {
	case history.KindGet, history.KindHistory:
		t.checkKeyIsCurrent(t.findKey(r.Key), r)
	case history.KindMultiGet:
		t.checkMultiGet(r)
	default:
		if t.completions.findHighestBefore(r.Invoked, t.options).timestamp <= r.Timestamp && !t.hasUnknownDeletes {
			return
		}
		for _, k := range t.listKeys(r.Key, r.End) {
			if !t.checkKeyIsCurrent(k, r) {
				return
			}
		}
	}
}

// checkMultiGet also requires that r omits no write which had completed before one that it shows was invoked (T13).
func (t *tenant) checkMultiGet(r *history.Record) {
	var latest *write
	for _, item := range r.Items {
		k := t.findKey(item.Key)
		if !t.checkKeyIsCurrent(k, r) {
			return
		}
		if w := k.findVisible(r.Timestamp); w != nil && (latest == nil || w.Invoked > latest.Invoked) {
			latest = w
		}
	}
	if latest == nil {
		return
	}
	for _, item := range r.Items {
		if omitted := t.findKey(item.Key).completions.findHighestBefore(latest.Invoked, t.options); omitted.timestamp > r.Timestamp {
			t.results.violate(CurrentReads, fmt.Sprintf("a current multi-get showed %s of key %q, but omitted version %d of key %q, which had completed before that write began",
				describeVersion(latest), latest.Key, omitted.timestamp, item.Key), omitted.record, latest.Record, r)
			return
		}
	}
}

func (t *tenant) checkKeyIsCurrent(k *key, r *history.Record) bool {
	if newest := k.completions.findHighestBefore(r.Invoked, t.options); newest.timestamp > r.Timestamp {
		t.results.violate(CurrentReads, fmt.Sprintf("a current %s got timestamp %d after version %d of key %q was acknowledged or read",
			r.Kind, r.Timestamp, newest.timestamp, k.name), newest.record, r)
		return false
	}
	if len(k.unknownDeletes) == 0 {
		return true
	}
	if w := k.findVisible(r.Timestamp); w != nil && w.absence != nil && w.lastReadAt >= r.Timestamp && t.options.precedes(w.absence.completed, r.Invoked) {
		t.results.violate(CurrentReads, fmt.Sprintf("a current %s got timestamp %d, which shows version %d of key %q, after that version was read as deleted",
			r.Kind, r.Timestamp, w.appliedAt, k.name), w.absence.observer.record, r)
		return false
	}
	return true
}

// checkReadBack checks that a final read covered the key's newest acknowledged write. checkObservation has verified its answer.
func (t *tenant) checkReadBack(k *key) {
	if len(k.versions) == 0 || t.firstDeletion != nil {
		return
	}
	for i := len(k.versions) - 1; i >= 0; i-- {
		if w := k.versions[i]; w.IsServed() {
			if k.readBackAt >= w.appliedAt {
				t.results[Durability].CheckCount++
			} else {
				t.results[Durability].Unchecked.add(fmt.Sprintf("no final read of key %q is at or above timestamp %d", k.name, w.appliedAt), w.Record)
			}
			return
		}
	}
}
