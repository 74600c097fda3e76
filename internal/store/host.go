package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/consensus"
	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/shard"
	"github.com/driftproof/driftproof/internal/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// This file implements shard.Host on worker.

const (
	// diskStallTimeout is how long one sync may take before leaders hand over.
	diskStallTimeout = time.Second
	// getsPerTask amortizes an engine iterator, yet lets large batches use several cores.
	getsPerTask = 64
)

func (s *Store) readConditions() consensus.Conditions {
	now := s.config.Clock.Read()
	return consensus.Conditions{
		Peers:          s.peers.Snapshot(),
		WaitsForLeases: now.Monotonic-s.startedAt < lease.Period,
		Now:            now,
		SyncedSequence: s.syncer.getAcknowledgedSequence(),
		SyncLatency:    time.Duration(s.syncer.lastLatency.Load()),
		IsDiskStalled:  s.syncer.getSyncAge(now) > diskStallTimeout,
		IsDegraded:     s.health.getStatus().IsDegraded(),
		IsDraining:     s.isDraining.Load(),
		IsDiskFull:     s.config.IsDiskFull(),
		Checkpoint:     s.checkpointer.inherited.Load(),
	}
}

func (w *worker) Conditions() *consensus.Conditions { return &w.conditions }

func (w *worker) RandomDuration(limit time.Duration) time.Duration {
	return task.RandomDuration(w.store.config.Runtime, limit)
}

func (w *worker) SendMessage(to keyspace.NodeID, id keyspace.ShardID, message consensus.Message) {
	w.outbox.add(envelope{node: to, shard: id, message: message})
}

func (w *worker) SendSnapshot(from *shard.Replica, to *wire.Replica) {
	w.afterCommit = append(w.afterCommit, func() { w.store.startSnapshot(from, to) })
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

func (w *worker) DemandCeiling(timestamp hlc.Timestamp, isBlocked bool) {
	w.demand, w.isBlocked = max(w.demand, timestamp), w.isBlocked || isBlocked
}

// publishDemand asks for a renewal at once if the regular heartbeats would not unblock this cycle's requests.
func (w *worker) publishDemand() {
	if w.isBlocked {
		w.store.awaitsCeiling.Store(true)
	}
	if w.store.peers.Demand(w.demand, w.conditions.Now) && w.isBlocked {
		w.store.renewal.Fire()
	}
	w.demand, w.isBlocked = 0, false
}

func (w *worker) Fail(err error) { w.store.fail(err) }

func (w *worker) StartRead(read shard.Read) {
	request, pool := read.Call.Request, w.store.scanPool
	if request.Operation == wire.Operation_OPERATION_GET {
		w.gets = append(w.gets, read)
		return
	}
	if mvcc.IsShortScan(int(request.Limit)) {
		pool = w.store.shortScanPool
	}
	pool.Submit(func() { w.store.executeReads([]shard.Read{read}) })
}

func (w *worker) startGets() {
	for reads := range slices.Chunk(w.gets, getsPerTask) {
		w.store.getPool.Submit(func() { w.store.executeReads(reads) })
	}
	w.gets = nil
}

func (s *Store) executeReads(reads []shard.Read) {
	reader := s.config.Engine.NewReader()
	for _, read := range reads {
		s.check(read.Execute(reader))
	}
	s.check(reader.Close())
}
