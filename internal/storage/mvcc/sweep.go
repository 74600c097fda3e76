package mvcc

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// Either limit ends a Sweep at the next entry.
	maxSweepSteps, maxSweepBytes = 4096, 512 << 10
	// The deletions of a Sweep take at most 1/sweepSpaceDivisor of the free space, which leaves the rest to the compactions that drop them.
	sweepSpaceDivisor, minSweepBytes = 16, 8 << 10
	// stepsPerPace take a few microseconds.
	stepsPerPace = 32
)

// Sweep is one step of garbage collection. It ends with one call of Commit or Discard.
//
// A sweep scans the keys that have changed since the last one, in order, and skips the blocks of the others by their timestamps.
// Writes therefore maintain no index, which would cost more than the scan (journal/decisions/sweep-by-scan.md).
//
// A version is deleted only below one that is at or below the watermark, and only if no hold sees it.
// A tombstone without such a successor goes only after all older versions (G3).
//
// A step may stop after any of its deletions. It advances its scan last, so the next step finds whatever garbage remains.
type Sweep struct {
	engine  *Engine
	shard   keyspace.ShardID
	span    keyspace.Span
	holds   Holds
	backlog *backlog
	// remainingScans replace those of backlog once writes are committed.
	remainingScans []sweepScan
	writes         batchSeries
	// stepCount counts the visited entries, and deletedBytes the keys in writes.
	stepCount, deletedBytes, maxDeletedBytes int
	// versionCount counts the committed deletions of versions.
	versionCount int
}

// PlanSweep reads the next bounded step of shard's sweep, and starts one at watermark if none is in progress. It deletes
// only keys in span. holds are the shard's Holds at that watermark. It returns nil if no step is left, and
// diskspace.ErrNoSpace if the step must wait for free space. A shard has one Sweep at a time.
func (e *Engine) PlanSweep(shard keyspace.ShardID, span keyspace.Span, watermark hlc.Timestamp, holds Holds) (*Sweep, error) {
	b := e.backlogs.getOrCreate(shard)
	if len(b.scans) == 0 {
		b.startSweep(watermark)
	}
	if b.replaceHolds(holds, watermark); len(b.scans) == 0 {
		return nil, nil
	}
	return e.planStep(shard, span, holds, func(s *Sweep, view *pebble.Iterator) error {
		// Two scans may cover the same garbage, which one view would show to both.
		for len(s.remainingScans) > 0 && len(s.writes) == 0 && s.hasCapacity() {
			if err := s.planScan(view, &s.remainingScans[0]); err != nil || !s.remainingScans[0].keys.isEmpty() {
				return err
			}
			if s.remainingScans = s.remainingScans[1:]; len(s.remainingScans) == 0 {
				return s.storeProgress()
			}
		}
		return nil
	})
}

// planStep calls plan with an empty step.
func (e *Engine) planStep(shard keyspace.ShardID, span keyspace.Span, holds Holds, plan func(*Sweep, *pebble.Iterator) error) (*Sweep, error) {
	if err := e.reclaimer.makeRoomForSweep(); err != nil {
		return nil, err
	}
	s := &Sweep{engine: e, shard: shard, span: cloneSpan(span), holds: holds, backlog: e.backlogs.getOrCreate(shard)}
	s.remainingScans = slices.Clone(s.backlog.scans)
	s.maxDeletedBytes = e.computeMaxDeletedBytes()
	if err := e.withIterator(nil, func(view *pebble.Iterator) error { return plan(s, view) }); err != nil {
		s.Discard()
		return nil, err
	}
	return s, nil
}

func (e *Engine) computeMaxDeletedBytes() int {
	return int(min(max(e.compactor.readFreeBytes()/sweepSpaceDivisor, minSweepBytes), maxSweepBytes))
}

func (s *Sweep) hasCapacity() bool {
	return s.stepCount < maxSweepSteps && s.deletedBytes < s.maxDeletedBytes
}

func (s *Sweep) countSteps(count int) {
	if s.stepCount += count; s.stepCount%stepsPerPace < count {
		s.pace()
	}
}

func (s *Sweep) pace() { s.engine.options.Pace(s.engine.pendingWork.getSweepUrgency()) }

func (s *Sweep) deleteKey(key []byte, valueBytes int) error {
	s.deletedBytes += len(key) + memtableEntryBytes
	return s.writes.getOpenBatch(s.engine.db).DeleteSized(key, uint32(valueBytes), nil)
}

// Commit applies the step in small batches, without a sync. Each is committed within a call of runIfValid, and the step
// stops once that returns false. It also stops if an import, a merge or a removal has changed the shard since PlanSweep (G4).
func (s *Sweep) Commit(runIfValid func(func()) bool) (versionsRemoved int, err error) {
	defer s.Discard()
	e := s.engine
	// A step without writes also narrows its scan to span, which a merge may have extended before PlanSweep.
	if len(s.writes) == 0 && !runIfValid(func() {}) {
		return 0, nil
	}
	for len(s.writes) > 0 {
		s.pace()
		// safeguard: G4-stale-sweep
		if e.backlogs.find(s.shard) != s.backlog {
			return s.versionCount, nil
		}
		if isValid := runIfValid(func() { err = s.commitBatch(s.writes.takeFirst()) }); !isValid || err != nil {
			return s.versionCount, err
		}
	}
	s.backlog.scans, s.backlog.stepCount = s.remainingScans, s.backlog.stepCount+uint64(s.stepCount)
	if len(s.remainingScans) == 0 {
		e.pendingWork.unsweptWriteCount.Add(-int64(s.backlog.finishScans()))
	}
	return s.versionCount, nil
}

// commitBatch also records what batch frees, because a step that is repeated does not find those entries again.
func (s *Sweep) commitBatch(batch *pebble.Batch) error {
	var storedBytes, separatedBytes uint64
	var hasRangeDeletion bool
	reader := batch.Reader()
	// The commit reports a malformed batch.
	for kind, key, value, isValid, _ := reader.Next(); isValid; kind, key, value, isValid, _ = reader.Next() {
		hasRangeDeletion = hasRangeDeletion || kind == pebble.InternalKeyKindRangeDelete
		if kind == pebble.InternalKeyKindDeleteSized {
			entryBytes, _ := binary.Uvarint(value)
			storedBytes, separatedBytes = storedBytes+entryBytes, separatedBytes+uint64(getSeparatedBytes(key))
			if key[0] == tagVersion {
				s.versionCount++
			}
		}
	}
	e := s.engine
	if err := e.commitRemoval(batch); err != nil {
		return err
	}
	e.reclaimer.addGarbage(s.span, storedBytes+separatedBytes)
	e.separated.removedBytes.Add(int64(separatedBytes))
	if hasRangeDeletion {
		e.reclaimer.needsFlush.Store(true)
	}
	return nil
}

// Discard drops the step. It does nothing after Commit.
func (s *Sweep) Discard() {
	s.writes.discard()
}
