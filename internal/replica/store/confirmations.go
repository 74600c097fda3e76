package store

import (
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// confirmations holds the keys for which the node is known to have forgotten nothing (R1). It goes by keys and
// not by shards, so that it also covers the replicas that later splits and snapshots create for those keys.
type confirmations struct {
	mutex sync.Mutex
	spans keyspace.SpanSet
	// spansVersion rises with each change of spans.
	spansVersion uint64
	// isRecordDue is set while the boot record lacks a change.
	isRecordDue bool
}

func (c *confirmations) covers(span keyspace.Span) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.spans.Covers(span)
}

func (c *confirmations) add(span keyspace.Span) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.spans, c.isRecordDue = c.spans.Add(span), true
	c.spansVersion++
}

func (c *confirmations) getSpansVersion() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.spansVersion
}

func (c *confirmations) encodeSpans() []*wire.KeySpan {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return wire.EncodeSpans(c.spans)
}

// takeRecord returns nil unless a record is due. It is valid after the next sync of the log and of max_granted.
func (c *confirmations) takeRecord(boot lease.BootID) *wire.BootRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isRecordDue {
		return nil
	}
	c.isRecordDue = false
	return &wire.BootRecord{BootId: uint64(boot), ConfirmedSpans: wire.EncodeSpans(c.spans)}
}

// loadConfirmations keeps those of the previous process if the disk, whose history is runs, is as that process
// left it. It then names this run in the boot record, so that a crash during the start does not void the proof.
func (s *Store) loadConfirmations(runs lease.RunHistory) error {
	observed, record, err := s.config.BootMemory.Load()
	if err != nil {
		return err
	}
	c := &s.confirmations
	switch {
	case s.config.IsIdentityNew:
		c.spans = keyspace.SpanSet{keyspace.FullSpan()}
	case record == nil:
	// Any other last run was on another machine, and may have been rolled back.
	// safeguard: R1-log-sequence, R1-last-run, R1-interrupted-start
	case uint64(s.startSequence) >= observed.Sequence && runs.Includes(observed) &&
		slices.Contains([]uint64{observed.BootId, record.BootId}, uint64(runs.GetBoot())):
		c.spans = wire.DecodeSpans(record.ConfirmedSpans)
	default:
		s.config.Logger.Warn("the data directory is not as the previous process on this machine left it; its replicas wait for the other members of their shards")
	}
	c.isRecordDue = true
	record = c.takeRecord(s.boot)
	return s.config.BootMemory.Save(&wire.ObservedSync{BootId: uint64(runs.GetBoot()), Sequence: uint64(s.startSequence)}, record)
}

// saveBootRecord follows a sync, and precedes every acknowledgement of it. record is nil if it has not changed.
func (s *Store) saveBootRecord(sequence raftlog.Sequence, record *wire.BootRecord) error {
	observed := &wire.ObservedSync{BootId: uint64(s.boot), Sequence: uint64(sequence)}
	if record != nil {
		return s.config.BootMemory.Save(observed, record)
	}
	// safeguard: R1-every-sync
	return s.config.BootMemory.SaveObservedSync(observed)
}

func (w *worker) IsSpanConfirmed(span keyspace.Span) bool { return w.store.confirmations.covers(span) }

func (w *worker) ConfirmSpan(span keyspace.Span, floor hlc.Timestamp) {
	// safeguard: R1-durable-floor
	w.store.peers.RaiseFloor(floor)
	w.store.confirmations.add(span)
	w.store.syncer.requestRecord()
}
