package store

import (
	"cmp"
	"maps"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/raftlog"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maintenanceInterval = time.Second
	defaultLogKeepBytes = 16 << 20
	// logRetainFactor times the kept size is the log size up to which slow followers hold truncation back.
	logRetainFactor = 64
	// flushInterval bounds how long unflushed state holds truncation back.
	flushInterval = 10 * time.Second
	// A disk counts as slow from diskSlowTimeout into a sync. That is below diskStallTimeout, so that in a stall of all disks no leader
	// hands over to an equally stalled peer. It stays slow for diskRecoveryTimeout, or the first to recover would get every leadership.
	diskSlowTimeout, diskRecoveryTimeout = 300 * time.Millisecond, time.Second
)

// syncer is the only task that writes the log to disk. One pass syncs whatever all workers have appended.
type syncer struct {
	trigger *task.Trigger
	// startedAt is the monotonic time, plus one, at which the pass in progress began; 0 between passes.
	startedAt atomic.Int64
	// slowUntil is diskRecoveryTimeout after the end of the last slow pass.
	slowUntil atomic.Int64
	// lastLatency is the duration of the last pass that wrote anything, at most diskSlowTimeout.
	lastLatency atomic.Int64
	// isRecordDue asks the next pass to persist the peer record.
	isRecordDue atomic.Bool
	// recordWaiter, when set, is released by the next pass, which persists the peer record.
	recordWaiter atomic.Pointer[task.Signal]
	// acknowledgedSequence <= the log's synced sequence number, and is in the boot record (R1).
	acknowledgedSequence atomic.Uint64
	// durableIndexes, when set, asks the next pass to truncate the log up to them.
	durableIndexes atomic.Pointer[map[keyspace.ShardID]uint64]
	// blockedCount is the number of consecutive truncations that unflushed state held back.
	blockedCount atomic.Int64
	// lastDurableIndexes belongs to maintainLog.
	lastDurableIndexes map[keyspace.ShardID]uint64
}

func (s *syncer) requestRecord() {
	s.isRecordDue.Store(true)
	s.trigger.Fire()
}

func (s *syncer) getAcknowledgedSequence() raftlog.Sequence {
	return raftlog.Sequence(s.acknowledgedSequence.Load())
}

func (s *syncer) getSyncAge(now hlc.Reading) time.Duration {
	if startedAt := s.startedAt.Load(); startedAt != 0 {
		return now.Monotonic - time.Duration(startedAt)
	}
	return 0
}

func (s *syncer) isDiskSlow(now hlc.Reading) bool {
	return s.getSyncAge(now) > diskSlowTimeout || now.Monotonic < time.Duration(s.slowUntil.Load())
}

func (s *syncer) endPass(now hlc.Reading) {
	if s.getSyncAge(now) > diskSlowTimeout {
		s.slowUntil.Store(int64(now.Monotonic + diskRecoveryTimeout))
	}
	s.startedAt.Store(0)
}

func (s *Store) syncLog() {
	if s.ctx.Err() != nil {
		return
	}
	s.syncer.startedAt.Store(int64(s.config.Clock.Read().Monotonic) + 1)
	defer func() { s.syncer.endPass(s.config.Clock.Read()) }()
	// The peer record is made last, so that it covers the floors of the boot record's spans, and whatever the waiter awaits.
	waiter := s.syncer.recordWaiter.Swap(nil)
	bootRecord := s.confirmations.takeRecord(s.boot)
	var destroyed []raftlog.GroupID
	var record *wire.PeerRecord
	if s.syncer.isRecordDue.Swap(false) || bootRecord != nil || waiter != nil {
		record = s.peers.MakeRecord()
		destroyed, record.TombstoneSum = s.tombstones.takeDestroyed()
	}
	previous := s.config.Log.SyncedSequence()
	sequence, err := s.syncWithRecords(record, bootRecord)
	if !s.check(err) {
		return
	}
	for _, group := range destroyed {
		s.config.Log.RemoveGroup(group)
	}
	if waiter != nil {
		(*waiter).Set()
	}
	if sequence > previous {
		now := s.config.Clock.Read()
		s.syncer.lastLatency.Store(int64(min(s.syncer.getSyncAge(now), diskSlowTimeout)))
		s.health.observeSync(s.syncer.getSyncAge(now), now)
	}
	s.counters.logSyncs.Add(uint64(sequence - previous))
	for _, w := range s.workers {
		if w.awaitsSync.Swap(false) {
			w.trigger.Fire()
		}
	}
	if record != nil {
		for _, node := range s.peers.MarkDurable(record) {
			s.sendHeartbeat(node, true, false)
		}
		s.retryBlockedCalls()
	}
	if durableIndexes := s.syncer.durableIndexes.Swap(nil); durableIndexes != nil {
		s.truncateLog(*durableIndexes)
	}
}

// syncWithRecords syncs the log, and then permits acknowledgements of that. A record is nil if it has not changed.
func (s *Store) syncWithRecords(record *wire.PeerRecord, bootRecord *wire.BootRecord) (raftlog.Sequence, error) {
	if record != nil {
		data, err := record.MarshalVT()
		if err != nil {
			return 0, err
		}
		s.config.Log.SetMetadata(data)
	}
	sequence, err := s.config.Log.Sync()
	if err != nil || sequence == s.syncer.getAcknowledgedSequence() {
		return sequence, err
	}
	if err := s.saveBootRecord(sequence, bootRecord); err != nil {
		return 0, err
	}
	s.syncer.acknowledgedSequence.Store(uint64(sequence))
	return sequence, nil
}

// truncateLog never passes what the engine has flushed (S5).
func (s *Store) truncateLog(durableIndexes map[keyspace.ShardID]uint64) {
	keepBytes := cmp.Or(s.config.LogKeepBytes, defaultLogKeepBytes)
	waitsForFollowers := s.config.Log.Size() < logRetainFactor*keepBytes
	isBlocked, err := s.config.Log.Truncate(func(group raftlog.GroupID) uint64 {
		limit := durableIndexes[group.Shard]
		if replica := s.registry.get(group.Shard); replica != nil && waitsForFollowers {
			limit = min(limit, replica.Member.RetainIndex())
		}
		return limit
	}, keepBytes)
	if s.check(err) && isBlocked {
		s.syncer.blockedCount.Add(1)
	} else {
		s.syncer.blockedCount.Store(0)
	}
}

// maintainLog schedules a truncation. A busy engine flushes often enough by itself; an idle one is flushed here.
func (s *Store) maintainLog() {
	s.config.Engine.SampleBacklog()
	if s.config.Engine.GetValueFiles().Size() > 0 {
		s.cleaner.Fire()
	}
	// Older indexes are safe, and enough until they hold a truncation back.
	durableIndexes := s.syncer.lastDurableIndexes
	if s.syncer.blockedCount.Load() > 0 {
		var err error
		if durableIndexes, err = s.config.Engine.ReadDurableIndexes(); !s.check(err) {
			return
		}
		if !maps.Equal(durableIndexes, s.syncer.lastDurableIndexes) {
			s.syncer.lastDurableIndexes = durableIndexes
			s.syncer.blockedCount.Store(0)
		}
	}
	s.syncer.durableIndexes.Store(&durableIndexes)
	s.syncer.trigger.Fire()
	if s.syncer.blockedCount.Load() >= int64(flushInterval/maintenanceInterval) {
		s.syncer.blockedCount.Store(0)
		s.check(s.config.Engine.Flush())
	}
	s.receiver.abortIdle(s.config.Clock.Read().Monotonic)
}
