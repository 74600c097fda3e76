package store

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxSnapshotSends = 4
	// snapshotPartTimeout is the shortest timeout of a part. It covers the last part too, which waits for the receiver's flush.
	snapshotPartTimeout = 30 * time.Second
	// snapshotRetryDelay keeps a refusing receiver from being asked again at once.
	snapshotRetryDelay = 100 * time.Millisecond
)

var errSnapshotObsolete = errors.New("the sender's replica has changed, or the receiver is no longer a live member")

// snapshotSender streams Raft snapshots, at most maxSnapshotSends at once.
type snapshotSender struct {
	store *Store
	pool  *task.Pool
}

// startSnapshot takes wire.SnapshotHeader.IsNeededForQuorum as isNeeded.
func (d *snapshotSender) startSnapshot(from *shard.Replica, to *wire.Replica, isNeeded bool) {
	s, id := d.store, from.Status().Descriptor.ID()
	d.pool.Submit(func() {
		err := d.sendSnapshot(from, to, isNeeded)
		if err == nil {
			s.counters.snapshotsSent.Add(1)
		} else {
			s.config.Logger.Debug("snapshot failed", "shard", id, "to_node", to.NodeId, "error", err)
			_ = s.config.Runtime.Sleep(s.ctx, snapshotRetryDelay) // A stopped worker ignores the report.
		}
		s.findWorker(id).postForReplica(id, func(replica *shard.Replica) { replica.Member.ReportSnapshot(to, err == nil) })
	})
}

// sendSnapshot streams the shard from one engine view, a chunk at a time.
func (d *snapshotSender) sendSnapshot(from *shard.Replica, to *wire.Replica, isNeeded bool) (err error) {
	s, status := d.store, from.Status()
	isCurrent := func() bool {
		return status.View.IsValid() && s.peers.GetView().GetPeer(to.Node()).IsAlive()
	}
	if !isCurrent() {
		return errSnapshotObsolete
	}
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
	part.Header.IsNeededForQuorum = isNeeded && s.config.VersionGate.IsActive(clusterversion.Extended)
	if status.IsLeader && state.AppliedTerm == status.Term {
		part.Header.Term = status.Term
	}
	for frame := []byte(nil); isCurrent(); {
		if frame, err = d.sendPart(to.Node(), part, frame); err != nil || part.IsLast {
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
	_, err := s.config.Network.Call(ctx, to, frame)
	now := s.ReadMonotonic()
	s.receiver.partTimeout.recordPart(now-startedAt, now)
	return frame, err
}
