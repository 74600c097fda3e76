package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// peakSyncDuration is how long a sync counts for the disk's latency. After a stall of all disks, the first to recover would otherwise get every leadership.
const peakSyncDuration = time.Second

// A slow disk pauses between passes for its latency divided by groupCommitDivisor.
const groupCommitDivisor = 16

// syncer is the only task that writes the log to disk. One pass syncs whatever all workers have appended.
type syncer struct {
	trigger *task.Trigger
	// spareTrigger syncs the files of the log's next segments, for which no write then waits.
	spareTrigger *task.Trigger
	// startedAt is the monotonic time, plus one, at which the pass in progress began; 0 between passes.
	startedAt atomic.Int64
	// tickedAt is the monotonic time of the last tick. A longer gap than maxTickGap after it is a pause of the process, and not of the disk.
	tickedAt atomic.Int64
	// peakLatency is the duration of the longest recent pass. The first pass that ends after peakUntil replaces it.
	peakLatency atomic.Int64
	peakUntil   time.Duration
	// lastLatency is the duration of the last pass that wrote anything, at most lease.MaxFastSyncLatency. It sizes batches.
	lastLatency atomic.Int64
	// recentLatencies are the durations of the last two such passes, without that limit.
	recentLatencies [2]time.Duration
	// endedAt is the monotonic time at which the last of them ended.
	endedAt time.Duration
	// isRecordDue asks the next pass to persist the peer record.
	isRecordDue atomic.Bool
	// recordWaiter, when set, is released by the next pass, which persists the peer record.
	recordWaiter atomic.Pointer[task.Signal]
	// acknowledgedSequence <= the log's synced sequence number, and is in the boot record (R1).
	acknowledgedSequence atomic.Uint64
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
		return max(min(now.Monotonic, time.Duration(s.tickedAt.Load())+maxTickGap)-time.Duration(startedAt), 0)
	}
	return 0
}

// recordTick excludes a pause of the process from the age of the pass in progress.
func (s *syncer) recordTick(now time.Duration) {
	if startedAt, pause := s.startedAt.Load(), now-time.Duration(s.tickedAt.Load())-maxTickGap; startedAt != 0 && pause > 0 {
		s.startedAt.CompareAndSwap(startedAt, min(startedAt+int64(pause), int64(now)+1))
	}
	s.tickedAt.Store(int64(now))
}

func (s *syncer) endPass(now hlc.Reading) {
	// safeguard: fix-recovered-disk
	if age := s.getSyncAge(now); age >= time.Duration(s.peakLatency.Load()) || now.Monotonic >= s.peakUntil {
		s.peakLatency.Store(int64(age))
		s.peakUntil = now.Monotonic + peakSyncDuration
	}
	s.startedAt.Store(0)
}

// getGroupCommitDelay returns how long after the last pass the next one should start. The peer record alone keeps a slow
// disk busy, so the reply to an acknowledgement would just miss the next pass, and each exchange would take two.
func (s *syncer) getGroupCommitDelay(now time.Duration) time.Duration {
	latency := slices.Min(s.recentLatencies[:])
	if latency <= lease.MaxFastSyncLatency {
		return 0
	}
	return s.endedAt + latency/groupCommitDivisor - now
}

func (s *Store) syncLog() {
	if delay := s.syncer.getGroupCommitDelay(s.ReadMonotonic()); delay > 0 {
		_ = s.config.Runtime.Sleep(s.ctx, delay) // The next line sees a cancellation.
	}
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
		// One stall says nothing about the next sync, and must not let grants outlast a further one.
		s.peers.AllowForSyncLatency(slices.Min(s.syncer.recentLatencies[:]), s.config.Clock.Read())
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
		s.syncer.lastLatency.Store(int64(min(s.syncer.getSyncAge(now), lease.MaxFastSyncLatency)))
		s.syncer.recentLatencies = [...]time.Duration{s.syncer.recentLatencies[1], s.syncer.getSyncAge(now)}
		s.syncer.endedAt = now.Monotonic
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
			s.heartbeats.sendHeartbeat(node, heartbeatReply)
		}
		s.heartbeats.retryBlockedCalls()
	}
	if !s.check(s.truncator.truncateIfDue()) {
		return
	}
	if needsSync, err := s.config.Log.PrepareSpare(); s.check(err) && needsSync {
		s.syncer.spareTrigger.Fire()
	}
}

// syncWithRecords syncs the log, and then permits acknowledgements of that. A record is nil if it has not changed.
func (s *Store) syncWithRecords(record *wire.PeerRecord, bootRecord *wire.BootRecord) (raftlog.Sequence, error) {
	if record != nil {
		s.config.Log.SetMetadata(wire.Marshal(record))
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
