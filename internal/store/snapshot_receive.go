package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxSnapshotReceives = 16
	// transferIdleTimeout abandons a transfer whose sender has gone silent.
	transferIdleTimeout = 10 * time.Second
)

// transfer is a snapshot that is being staged.
type transfer struct {
	id            uint64
	header        *wire.SnapshotHeader
	staged        *mvcc.Import
	nextPartIndex uint64
	usedAt        time.Duration
}

// snapshotReceiver holds transfers between their parts. A task that handles a part owns its transfer meanwhile.
type snapshotReceiver struct {
	mutex     sync.Mutex
	transfers []*transfer
}

func (r *snapshotReceiver) put(t *transfer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transfers = append(r.transfers, t)
}

// take removes the transfers that match, and also returns how many remain.
func (r *snapshotReceiver) take(matches func(*transfer) bool) (taken []*transfer, remainingCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transfers = slices.DeleteFunc(r.transfers, func(t *transfer) bool {
		isMatch := matches(t)
		if isMatch {
			taken = append(taken, t)
		}
		return isMatch
	})
	return taken, len(r.transfers)
}

func (r *snapshotReceiver) abort(matches func(*transfer) bool) (remainingCount int) {
	taken, remainingCount := r.take(matches)
	for _, t := range taken {
		t.staged.Abort()
	}
	return remainingCount
}

func (r *snapshotReceiver) abortIdle(now time.Duration) {
	r.abort(func(t *transfer) bool { return now-t.usedAt > transferIdleTimeout })
}

func (r *snapshotReceiver) abortAll() { r.abortIdle(math.MaxInt64) }

// HandleCall takes one part of a snapshot from a peer's Call.
func (s *Store) HandleCall(_ context.Context, from keyspace.NodeID, payload []byte) ([]byte, error) {
	reader := frameReader{remaining: payload}
	kind, origin := reader.readHeader()
	var part wire.SnapshotPart
	if err := errors.Join(reader.err, part.UnmarshalVTUnsafe(reader.remaining)); err != nil || kind != frameSnapshot {
		return nil, errors.Join(fmt.Errorf("the call of kind %d is not a snapshot part", kind), err)
	}
	err := errors.New("the node is stopping, or does not admit the sender")
	if s.admitFrame(from, origin, s.config.Clock.Read()) {
		s.tasks.Run(func() { err = s.receiveSnapshotPart(from, &part) })
	}
	return nil, err
}

func (s *Store) receiveSnapshotPart(from keyspace.NodeID, part *wire.SnapshotPart) error {
	if part.Header != nil {
		return s.beginTransfer(part.TransferId, part.Header.CloneVT())
	}
	taken, _ := s.receiver.take(func(t *transfer) bool { return t.id == part.TransferId && t.nextPartIndex == part.PartIndex })
	if len(taken) == 0 {
		return fmt.Errorf("no snapshot transfer expects part %d", part.PartIndex)
	}
	t := taken[0]
	if part.IsLast {
		defer t.staged.Abort() // Does nothing after Install.
		if err := t.staged.Finish(); err != nil {
			return err
		}
		return s.installSnapshot(from, t)
	}
	if err := t.staged.Write(part.Chunk); err != nil {
		return err
	}
	t.nextPartIndex, t.usedAt = t.nextPartIndex+1, s.config.Clock.Read().Monotonic
	s.receiver.put(t)
	return nil
}

func (s *Store) beginTransfer(id uint64, header *wire.SnapshotHeader) error {
	descriptor := header.GetState().GetShard()
	if member := descriptor.FindByNode(s.config.Node); member == nil || member.ReplicaId != header.ToReplicaId {
		return fmt.Errorf("the snapshot's descriptor does not put replica %d on node %d", header.ToReplicaId, s.config.Node)
	}
	remainingCount := s.receiver.abort(func(t *transfer) bool { return t.header.State.Shard.ShardId == descriptor.ShardId })
	if remainingCount >= maxSnapshotReceives || s.config.IsDiskFull() {
		return fmt.Errorf("node %d is receiving %d snapshots, or its disk is nearly full", s.config.Node, remainingCount)
	}
	staged, err := s.config.Engine.NewImport(mvcc.StoredShard{State: header.State, Fences: header.Fences})
	if err == nil {
		s.receiver.put(&transfer{id: id, header: header, staged: staged, nextPartIndex: 1, usedAt: s.config.Clock.Read().Monotonic})
	}
	return err
}

// installSnapshot replaces the replica by one that starts from the staged state.
//
// Raft never sees the snapshot. It gets an empty append after the snapshot's
// last entry instead, which it acknowledges once the realigned log is durable (S5).
func (s *Store) installSnapshot(from keyspace.NodeID, t *transfer) error {
	state, to := t.header.State, keyspace.ReplicaID(t.header.ToReplicaId)
	probe := shard.NewMessage(raftpb.MsgApp, keyspace.ReplicaID(t.header.FromReplicaId), to, t.header.Term)
	probe.Index, probe.LogTerm, probe.Commit = new(state.AppliedIndex), new(state.AppliedTerm), new(state.AppliedIndex)
	w := s.findWorker(state.Shard.ID())
	var target *slot
	var refusal error
	decided := s.config.Runtime.NewSignal()
	w.post(input{action: func() {
		defer decided.Set()
		switch slot := w.getSlot(state.Shard.ID()); {
		case slot.isBusy || to < slot.minReplica || (slot.replica != nil && slot.replica.ID() != to):
			refusal = fmt.Errorf("replica %d of shard %d is removed, or another change of it is in progress", to, slot.id)
		case slot.replica == nil || slot.replica.NeedsSnapshot(state):
			w.closeReplica(slot)
			slot.isBusy, target = true, slot
		}
	}})
	if err := decided.Wait(s.ctx); err != nil {
		return err
	}
	if refusal != nil {
		return refusal
	}
	if target != nil {
		if err := t.staged.Install(t.header.State.Shard.Span()); !s.check(err) {
			return err
		}
		s.counters.snapshotsInstalled.Add(1)
	}
	w.post(input{action: func() {
		if target != nil {
			target.isBusy = false
			s.check(w.openReplica(target, mvcc.StoredShard{State: state, Fences: t.header.Fences}))
		}
		w.deliver(envelope{node: from, shard: state.Shard.ID(), message: probe})
	}})
	return nil
}
