package store

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// snapshotPartTimeout is the shortest timeout of a part. It covers the last part too, which waits for the receiver's flush.
	snapshotPartTimeout = 30 * time.Second
	// snapshotRetryDelay keeps a refusing receiver from being asked again at once.
	snapshotRetryDelay = 100 * time.Millisecond
)

var (
	errSnapshotObsolete = errors.New("the sender's replica has changed, or the receiver is no longer a live member that needs the snapshot")
	errSnapshotDeferred = errors.New("the receiver is busy with other snapshots")
)

// snapshotSender streams Raft snapshots.
type snapshotSender struct {
	store     *Store
	queue     snapshotQueue
	delegated delegatedJobs
}

// snapshotJob is one attempt to send a snapshot.
type snapshotJob struct {
	from *shard.Replica
	to   *wire.Replica
	// leaderTerm is the term in which from led when it started the job, or 0.
	leaderTerm uint64
	// appliedIndex is that of from at the start.
	appliedIndex uint64
	// isRequested is set if the receiver has asked for a snapshot although the log could serve it.
	isNeededForQuorum, isRequested bool
	// hasLeftQueue belongs to the job's task.
	hasLeftQueue bool
	// isObsolete is the result of the worker's last check.
	isObsolete atomic.Bool
	// chunkCount chunks have been staged.
	chunkCount atomic.Uint64
	// Only a job that a leader has delegated has these. failure is valid once finished is set.
	delegationID uint64
	finished     task.Signal
	failure      error
}

func (job *snapshotJob) isDelegated() bool { return job.finished != nil }

func (job *snapshotJob) hasSameReplicas(other *snapshotJob) bool {
	return job.from == other.from && job.to.ID() == other.to.ID()
}

func (d *snapshotSender) startSnapshot(job *snapshotJob) { d.startJob(d.queue.add(job)) }

// startJob takes a result of the queue, which may be nil.
func (d *snapshotSender) startJob(job *snapshotJob) {
	if job != nil {
		d.store.tasks.Go(func() {
			d.runJob(job)
			d.leaveQueue(job)
		})
	}
}

// leaveQueue lets another job start in place of job. A second call does nothing.
func (d *snapshotSender) leaveQueue(job *snapshotJob) {
	if !job.hasLeftQueue {
		job.hasLeftQueue = true
		d.startJob(d.queue.finish(job))
	}
}

func (d *snapshotSender) runJob(job *snapshotJob) {
	s, id := d.store, job.from.Status().Descriptor.ID()
	failure := d.completeJob(job)
	if job.isDelegated() {
		d.finishDelegatedJob(job, failure)
		return
	}
	isSent := failure == nil
	if !isSent {
		s.config.Logger.Debug("snapshot failed", "shard", id, "to_node", job.to.NodeId, "error", failure)
		_ = s.config.Runtime.Sleep(s.ctx, snapshotRetryDelay) // A stopped worker ignores the report.
	}
	if errors.Is(failure, errSnapshotDeferred) {
		failure = nil
	}
	s.findWorker(id).postForReplica(id, func(replica *shard.Replica) {
		replica.RecordSnapshotResult(job.to, failure)
		replica.Member.ReportSnapshot(job.to, isSent)
	})
}

// beginJob returns an error unless the job is still useful after its wait in the queue.
// A former leader starts no job, but completes one that has begun, because its state stays valid.
func (d *snapshotSender) beginJob(job *snapshotJob) error {
	status := job.from.Status()
	if isSuperseded := job.leaderTerm != 0 && status.Term > job.leaderTerm && !status.IsLeader; isSuperseded || !d.isUseful(job) {
		return errSnapshotObsolete
	}
	w := d.store.findWorker(status.Descriptor.ID())
	return w.runAction(func() error { return w.recordSnapshotProgress(job, false) })
}

func (d *snapshotSender) isUseful(job *snapshotJob) bool {
	status := job.from.Status()
	return !job.isObsolete.Load() && status.View.IsValid() && !status.Descriptor.HasRemoved(job.to.ID()) &&
		d.store.peers.GetView().GetPeer(job.to.Node()).IsAlive()
}

// postProgress does not wait for the worker, whose cycles are long on a busy node.
func (d *snapshotSender) postProgress(job *snapshotJob, hasChunk bool) {
	w := d.store.findWorker(job.from.Status().Descriptor.ID())
	w.post(input{action: func() { job.isObsolete.Store(w.recordSnapshotProgress(job, hasChunk) != nil) }})
}

// recordSnapshotProgress tells the job's replica of its progress, or returns errSnapshotObsolete.
func (w *worker) recordSnapshotProgress(job *snapshotJob, hasChunk bool) error {
	// Another node's snapshot may have arrived meanwhile.
	slot := w.slots[job.from.Status().Descriptor.ID()]
	if slot == nil || slot.replica != job.from || (!job.isRequested && job.from.CanAppendTo(job.to)) {
		return errSnapshotObsolete
	}
	job.from.RecordSnapshotProgress(job.to, hasChunk)
	w.activate(slot)
	return nil
}

// completeJob returns once the receiver has installed a snapshot.
func (d *snapshotSender) completeJob(job *snapshotJob) error {
	s := d.store
	if err := d.beginJob(job); err != nil {
		return err
	}
	// A second header from this node would discard what it has sent for the previous leader.
	if running := d.queue.findDelegated(job); running != nil {
		if err := running.finished.Wait(s.ctx); err != nil {
			return err
		}
		return running.failure
	}
	if d.delegateJob(job) {
		return nil
	}
	startedAt := s.ReadMonotonic()
	if err := d.sendSnapshot(job); err != nil {
		return err
	}
	s.counters.snapshotsSent.Add(1)
	s.config.Logger.Debug("snapshot sent", "shard", job.from.Status().Descriptor.ID(), "to_node", job.to.NodeId, "duration", s.ReadMonotonic()-startedAt)
	return nil
}

func (d *snapshotSender) sendSnapshot(job *snapshotJob) (err error) {
	if !d.isUseful(job) {
		return errSnapshotObsolete
	}
	pipeline := newPartPipeline(d.store, job.to.Node())
	defer func() {
		if pipeline.close(); err != nil && pipeline.answeredCount > 0 && d.store.config.VersionGate.IsActive(clusterversion.Guarded) {
			d.store.tasks.Go(pipeline.cancelTransfer)
		}
	}()
	if err := d.exportShard(job, pipeline); err != nil {
		return err
	}
	if err := pipeline.waitForCalls(1); err != nil {
		return err
	}
	if d.postProgress(job, true); pipeline.answer.IsBatched {
		d.leaveQueue(job)
	}
	return pipeline.waitForCalls(0)
}

// exportShard starts the calls of all parts, which are from one engine view.
func (d *snapshotSender) exportShard(job *snapshotJob, pipeline *partPipeline) (err error) {
	s, from, to, status := d.store, job.from, job.to, job.from.Status()
	export, err := s.config.Engine.NewExport(status.Descriptor.ID())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, export.Close()) }()
	state := export.Shard.State
	if state.Shard.FindByID(to.ID()) == nil || state.IsPruned {
		return errSnapshotObsolete
	}
	// The replica learned of every exported commit in its present term or an earlier one.
	state.MinTerm = max(state.MinTerm, from.GetLoggedTerm())
	// safeguard: S5-snapshot-carries-holds
	part := &wire.SnapshotPart{TransferId: pipeline.transferID, Header: &wire.SnapshotHeader{
		State: state, Fences: export.Shard.Fences, Holds: export.Shard.Holds.Encode(), Lineages: export.Shard.Lineages,
		FromReplicaId: uint64(from.Member.ID()), ToReplicaId: to.ReplicaId,
	}}
	// safeguard: X6-snapshot-carries-records
	part.Header.TransactionRecords = export.Shard.TransactionRecords
	part.Header.RequiredShardId = d.findRequiredNeighbour(state, to.Node())
	part.Header.IsNeededForQuorum = job.isNeededForQuorum && s.config.VersionGate.IsActive(clusterversion.Extended)
	if status.IsLeader && state.AppliedTerm == status.Term {
		part.Header.Term = status.Term
	}
	return d.sendParts(job, pipeline, export, part)
}

// sendParts reads the next chunk of export while the earlier ones are in flight.
func (d *snapshotSender) sendParts(job *snapshotJob, pipeline *partPipeline, export *mvcc.Export, header *wire.SnapshotPart) error {
	if err := errors.Join(pipeline.sendPart(header), pipeline.waitForCalls(0)); err != nil {
		return err
	}
	for index := uint64(1); d.isUseful(job); index++ {
		chunk, err := export.Next()
		isLast := errors.Is(err, io.EOF)
		if !isLast && !d.store.check(err) {
			return err
		}
		part := &wire.SnapshotPart{TransferId: header.TransferId, PartIndex: index, Chunk: chunk, IsLast: isLast}
		if err := pipeline.sendPart(part); err != nil || isLast {
			return err
		}
		job.chunkCount.Store(pipeline.answeredCount - 1)
		d.postProgress(job, pipeline.answeredCount > 1)
	}
	return errSnapshotObsolete
}
