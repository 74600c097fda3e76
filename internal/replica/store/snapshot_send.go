package store

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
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
	store *Store
	queue snapshotQueue
}

// snapshotJob is one attempt to send a snapshot.
type snapshotJob struct {
	from *shard.Replica
	to   *wire.Replica
	// leaderTerm is the term in which from led when it started the job, or 0.
	leaderTerm uint64
	// isRequested is set if the receiver has asked for a snapshot although the log could serve it.
	isNeededForQuorum, isRequested bool
}

func (d *snapshotSender) startSnapshot(job *snapshotJob) {
	if next := d.queue.add(job); next != nil {
		d.store.tasks.Go(func() {
			for ; next != nil; next = d.queue.finish(next) {
				d.runJob(next)
			}
		})
	}
}

func (d *snapshotSender) runJob(job *snapshotJob) {
	s, id := d.store, job.from.Status().Descriptor.ID()
	failure := d.sendSnapshot(job)
	isSent := failure == nil
	if isSent {
		s.counters.snapshotsSent.Add(1)
	} else {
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

// continueJob tells the replica of the job's progress, and returns an error unless the job is still useful.
// A former leader starts no job, but completes one that has begun, because its state stays valid.
func (d *snapshotSender) continueJob(job *snapshotJob, nextPartIndex uint64) error {
	s, from, status := d.store, job.from, job.from.Status()
	isSuperseded := nextPartIndex == 0 && job.leaderTerm != 0 && status.Term > job.leaderTerm && !status.IsLeader
	if isSuperseded || !status.View.IsValid() || status.Descriptor.HasRemoved(job.to.ID()) || !s.peers.GetView().GetPeer(job.to.Node()).IsAlive() {
		return errSnapshotObsolete
	}
	w := s.findWorker(status.Descriptor.ID())
	return w.runAction(func() error {
		// Another node's snapshot may have arrived meanwhile.
		slot := w.slots[status.Descriptor.ID()]
		if slot == nil || slot.replica != from || (!job.isRequested && from.CanAppendTo(job.to)) {
			return errSnapshotObsolete
		}
		from.RecordSnapshotProgress(job.to, nextPartIndex > 1)
		w.activate(slot)
		return nil
	})
}

// sendSnapshot streams the shard from one engine view, a chunk at a time.
func (d *snapshotSender) sendSnapshot(job *snapshotJob) (err error) {
	if err := d.continueJob(job, 0); err != nil {
		return err
	}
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
	part := &wire.SnapshotPart{TransferId: s.config.Runtime.Uint64(), Header: &wire.SnapshotHeader{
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
	for frame := []byte(nil); status.View.IsValid(); {
		if frame, err = d.sendPart(to.Node(), part, frame); err != nil || part.IsLast {
			return err
		}
		if err := d.continueJob(job, part.PartIndex+1); err != nil {
			return err
		}
		chunk, err := export.Next()
		if !errors.Is(err, io.EOF) && !s.check(err) {
			return err
		}
		part = &wire.SnapshotPart{TransferId: part.TransferId, PartIndex: part.PartIndex + 1, Chunk: chunk, IsLast: err != nil}
	}
	return errSnapshotObsolete
}

// sendPart encodes part into buffer if it fits. It returns the buffer for the next part.
func (d *snapshotSender) sendPart(to keyspace.NodeID, part *wire.SnapshotPart, buffer []byte) ([]byte, error) {
	s, size := d.store, part.SizeVT()
	s.counters.snapshotBytesSent.Add(uint64(size))
	frame := slices.Grow(append(buffer[:0], s.newFrame(frameSnapshot, 0)...), size)
	frame = frame[:len(frame)+size]
	if _, err := part.MarshalToSizedBufferVT(frame); err != nil {
		return nil, err
	}
	startedAt := s.ReadMonotonic()
	ctx, cancel := s.config.Runtime.WithTimeout(s.ctx, s.receiver.partTimeout.getDuration(snapshotPartTimeout, startedAt))
	defer cancel()
	payload, err := s.config.Network.Call(ctx, to, frame)
	now := s.ReadMonotonic()
	s.receiver.partTimeout.recordPart(now-startedAt, now)
	var answer wire.SnapshotAnswer
	if err = errors.Join(err, answer.UnmarshalVT(payload)); err == nil && answer.IsDeferred {
		err = errSnapshotDeferred
	}
	return frame, err
}
