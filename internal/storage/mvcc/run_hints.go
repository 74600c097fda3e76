package mvcc

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

const (
	// One deletion in deletionsPerSample is a sample. It is prime, so that queues which take turns are all sampled.
	deletionsPerSample = 1021
	maxDeletionSamples = 64
)

// runHints tells RecordDeletedRuns where runs of deleted keys may be. A replica that has served no scan then knows them
// before it leads, and need not pass a whole retention period of a queue's tombstones. A wrong hint costs one seek.
type runHints struct {
	deletionCount atomic.Uint64

	mutex sync.Mutex
	// samples are the prefixes of recently deleted keys, oldest first.
	samples [][]byte
	// A hint is pending for one call of takeHints, so that its tombstones are older than minRunAge when it is due.
	pending, due []runHint
}

// runHint is a range within one tenant, whose keys may all be deleted at timestamp at.
type runHint struct {
	keys keyRange
	at   hlc.Timestamp
}

func hasSameTenant(prefix, other []byte) bool {
	return bytes.HasPrefix(other, prefix[:userKeyOffset])
}

// recordDeletion makes a hint of the range between a sample and the nearest one below it.
func (h *runHints) recordDeletion(prefix []byte, timestamp hlc.Timestamp) {
	if h.deletionCount.Add(1)%deletionsPerSample != 0 {
		return
	}
	hint := runHint{keys: keyRange{end: bytes.Clone(prefix)}, at: timestamp}
	h.mutex.Lock()
	for _, sample := range h.samples {
		if hasSameTenant(prefix, sample) && hint.keys.contains(sample) {
			hint.keys.start = sample
		}
	}
	h.samples = append(h.samples[max(len(h.samples)+1-maxDeletionSamples, 0):], hint.keys.end)
	h.mutex.Unlock()
	if hint.keys.start != nil {
		h.addHints(hint)
	}
}

func (h *runHints) addHints(hints ...runHint) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending = append(h.pending, hints[:min(len(hints), maxDeletedRuns-len(h.pending))]...)
}

func (h *runHints) takeHints() []runHint {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hints := h.due
	h.due, h.pending = h.pending, nil
	return hints
}

// runFinder makes hints of the entries of an import, which it takes in key order.
type runFinder struct {
	hints []runHint
	// current spans the last keyCount keys, all of which are deleted. lastPrefix is that of the last version.
	current    runHint
	keyCount   int
	lastPrefix []byte
}

func (f *runFinder) recordEntry(key []byte) {
	if key[0] != tagVersion || bytes.Equal(getPrefix(key), f.lastPrefix) {
		return
	}
	prefix, newest := getPrefix(key), decodeSuffix(key)
	if newest.kind != kindDeleted || !hasSameTenant(prefix, f.lastPrefix) {
		f.finishRun()
	}
	f.lastPrefix = append(f.lastPrefix[:0], prefix...)
	if newest.kind == kindDeleted {
		f.keyCount++
		if f.keyCount == 1 {
			f.current = runHint{keys: keyRange{start: bytes.Clone(prefix)}}
		}
		f.current.at = max(f.current.at, newest.timestamp)
	}
}

func (f *runFinder) finishRun() {
	if f.keyCount >= deletionsPerSample {
		f.current.keys.end = bytes.Clone(f.lastPrefix)
		f.hints = append(f.hints, f.current)
	}
	f.keyCount = 0
}

// runRecorder turns runHints into deletedRuns.
type runRecorder struct{ engine *Engine }

// RecordDeletedRuns scans the likely runs of deleted keys, so that later scans can skip them. One task calls it about once a second.
func (r runRecorder) RecordDeletedRuns() error { return r.scanHints(r.engine.runHints.takeHints()) }

func (r runRecorder) scanHints(hints []runHint) error {
	for _, hint := range hints {
		for at, end := hint.at.Add(minRunAge), hint.keys.start; ; {
			// The first scan proposes a range, and the second confirms it.
			if err := errors.Join(r.scanDeletedKeys(hint.keys, at), r.scanDeletedKeys(hint.keys, at)); err != nil {
				return err
			}
			previousEnd := end
			if end = r.engine.deleted.findEnd(hint.keys.start, at); bytes.Compare(end, previousEnd) <= 0 || !hint.keys.contains(end) {
				break
			}
		}
	}
	return nil
}

func (r runRecorder) scanDeletedKeys(keys keyRange, at hlc.Timestamp) error {
	reader := r.engine.NewReader()
	if reader.err != nil {
		return reader.err
	}
	cursor, err := newVersionCursor(reader.iterator, keys)
	if err == nil {
		reader.skipDeletedKeys(cursor, keys, at)
		err = cursor.iterator.Close()
	}
	return errors.Join(r.engine.fail(err), reader.Close())
}
