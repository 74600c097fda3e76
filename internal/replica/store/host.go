package store

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// This file implements shard.Host on worker.

// diskStallTimeout is how long one sync may take before leaders transfer leadership, if their followers are much faster.
const diskStallTimeout = time.Second

func (s *Store) readConditions() consensus.Conditions {
	now := s.config.Clock.Read()
	// safeguard: R1-record-before-acknowledgement, R4-exempts-silent-peer
	return consensus.Conditions{
		Peers:               s.peers.GetView(),
		WaitsForLeases:      now.Monotonic-s.startedAt < lease.Period,
		Now:                 now,
		SyncedSequence:      s.syncer.getAcknowledgedSequence(),
		SyncLatency:         s.getDiskLatency(now),
		IsDiskStalled:       s.syncer.getSyncAge(now) > diskStallTimeout,
		IsDegraded:          s.health.getStatus().IsDegraded(),
		LeaderTransferShare: s.health.getStatus().LeaderTransferShare,
		HasHungRead:         s.reportsHungRead(),
		IsOverloaded:        s.isOverloaded.Load(),
		IsDraining:          s.isDraining.Load(),
		IsDiskFull:          s.config.Space.IsFull(),
		Checkpoint:          s.checkpointer.inherited.Load(),
	}
}

func (w *worker) Conditions() *consensus.Conditions { return &w.conditions }

func (w *worker) RandomDuration(limit time.Duration) time.Duration {
	return task.RandomDuration(w.store.config.Runtime, limit)
}

func (w *worker) SendMessage(to keyspace.NodeID, id keyspace.ShardID, message consensus.Message) {
	w.markNeededAppend(to, id, message.Raft)
	w.outbox.add(envelope{node: to, shard: id, message: message})
}

func (w *worker) SendSnapshot(from *shard.Replica, to *wire.Replica) {
	job := &snapshotJob{from: from, to: to, appliedIndex: from.State().AppliedIndex, isNeededForQuorum: !from.Member.HasQuorumWithSpace(to.ID()), isRequested: from.CanAppendTo(to)}
	if status := from.Member.GetStatus(); status.IsLeader {
		job.leaderTerm = status.Term
	}
	from.RecordSnapshotProgress(to, false)
	w.afterCommit = append(w.afterCommit, func() { w.store.sender.startSnapshot(job) })
}

func (w *worker) StartFetch(replica *shard.Replica, fetch *consensus.Fetch) {
	descriptor := replica.Status().Descriptor
	byteCount := w.getSlot(descriptor.ID()).log.MeasureSuffix(fetch.GetBounds())
	w.store.fetches.add(queuedFetch{shard: descriptor, byteCount: byteCount, isAwaited: isCommitSlow(replica, w.conditions.Peers), run: func() {
		fetch.Run()
		w.postForReplica(descriptor.ID(), func(current *shard.Replica) {
			if current == replica {
				replica.Member.FinishFetch(fetch)
			}
		})
	}})
}

func (w *worker) Post(id keyspace.ShardID, action func()) {
	w.postForReplica(id, func(*shard.Replica) { action() })
}

func (w *worker) RecoverTransaction(record *wire.TransactionRecord, finish func()) {
	s := w.store
	s.tasks.Go(func() {
		defer finish()
		s.config.RecoverTransaction(s.ctx, record)
	})
}

func (w *worker) Batch() *mvcc.Batch {
	if w.batch == nil {
		w.batch = w.store.config.Engine.NewBatch()
	}
	return w.batch
}

func (w *worker) Reader() *mvcc.Reader {
	if w.reader == nil {
		w.reader = w.store.config.Engine.NewReader()
	}
	return w.reader
}

func (w *worker) Cache() *shard.Cache { return w.cache }

func (w *worker) Space() *diskspace.Allocator { return w.store.config.Space }

func (w *worker) GetWatermarkLimit(span keyspace.Span) hlc.Timestamp {
	return w.store.safePoints.effective.Load().getLimit(span)
}

func (w *worker) ListHolds(span keyspace.Span) (holds mvcc.Holds, safePointVersion uint64) {
	effective := w.store.safePoints.effective.Load()
	return effective.getExactHolds(span).SelectSpan(span), effective.getVersion()
}

func (w *worker) GetSafePointVersion() uint64 {
	return w.store.safePoints.effective.Load().getVersion()
}

func (w *worker) GetWatermarkBound(span keyspace.Span) (hlc.Timestamp, mvcc.Holds) {
	return w.store.safePoints.getWatermarkBound(span, w.conditions.Now.Monotonic)
}

func (w *worker) RequestConfirmation(supporters consensus.Supporters, deadline time.Duration) *shard.Confirmation {
	return w.prober.requestConfirmation(supporters, w.conditions.Now.Monotonic, deadline)
}

func (w *worker) DemandCeiling(timestamp hlc.Timestamp, isBlocked bool) {
	w.demand, w.isBlocked = max(w.demand, timestamp), w.isBlocked || isBlocked
}

// publishDemand asks for a renewal at once if the regular heartbeats would not unblock this cycle's requests.
func (w *worker) publishDemand() {
	if w.isBlocked {
		w.store.heartbeats.awaitsCeiling.Store(true)
	}
	if w.store.peers.Demand(w.demand, w.conditions.Now) && w.isBlocked {
		w.store.heartbeats.renewal.Fire()
	}
	w.demand, w.isBlocked = 0, false
}

func (w *worker) Fail(err error) { w.store.fail(err) }

// StartRead defers a get to the end of the cycle, so that gets share tasks.
func (w *worker) StartRead(read shard.Read) {
	if pool := w.store.reads.findPool(read.Call.Request); pool != nil {
		pool.submit(read)
	} else {
		w.gets = append(w.gets, read)
	}
}

func (w *worker) startGets() {
	w.store.reads.startGets(w.gets)
	w.gets = nil
}

func (w *worker) IsNodeLost(node keyspace.NodeID) bool { return w.store.config.Membership.IsLost(node) }

func (w *worker) IsUnreplicated() bool { return w.store.config.Membership.IsUnreplicated() }
