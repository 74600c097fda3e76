package store

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// splitTimeout is how long messages for an unknown shard wait for its split before they prompt a snapshot.
	splitTimeout     = 100 * time.Millisecond
	maxEarlyMessages = 4
)

// deliver passes a message to its replica.
func (w *worker) deliver(received envelope) {
	message, to := received.message, received.message.To()
	slot := w.getSlot(received.shard)
	isAbsent := slot.replica == nil || slot.replica.Member.ID() != to
	switch {
	// safeguard: R2-no-earlier-run
	case received.boot != w.conditions.Peers.GetPeer(received.node).Boot:
		// This node may have told the sender's next run all that it knows.
	case isAbsent && message.Control.GetInquiry() != nil:
		w.SendMessage(received.node, slot.id, message.MakeReply(slot.promise.MakeRelease(message.Control.Inquiry.BoundTerm)))
	case slot.isBusy:
	case to < slot.minReplica:
		if message.Control.GetRecoveryQuery() != nil {
			// safeguard: R2-destroyed-answer
			consensus.AnswerWithoutReplica(w, slot.id, received.node, message, true)
		}
	case slot.replica == nil:
		w.deliverEarly(slot, received)
	case to > slot.replica.Member.ID():
		// A node holds one replica of a shard, so a newer one means that this one was removed.
		slot.replica.Member.MarkRemoved()
		w.activate(slot)
	case !isAbsent && w.controlFlow(slot, received):
		// A leader's heartbeat commits only entries that this replica has acknowledged.
		// safeguard: R2-forgotten-acknowledgement
		if lastIndex, _ := slot.log.LastIndex(); message.Raft.GetType() == raftpb.MsgHeartbeat && message.Raft.GetCommit() > lastIndex {
			w.Fail(fmt.Errorf("%w: it acknowledged index %d of shard %d, and its log ends at %d",
				consensus.ErrRolledBack, message.Raft.GetCommit(), slot.id, lastIndex))
			return
		}
		slot.replica.Member.Step(received.node, message)
		w.activate(slot)
	}
}

// controlFlow reports whether the replica in slot should see received, as far as memory and disk space are concerned.
func (w *worker) controlFlow(slot *slot, received envelope) bool {
	s, message := w.store, received.message
	if refusal := message.Control.GetNoSpace(); refusal != nil {
		now, isFull := w.conditions.Now.Monotonic, w.conditions.Peers.GetPeer(received.node).DiskFull
		s.backlogs.pauseFollower(received.node, slot.id, followerPause{until: now + time.Duration(refusal.RetryDelay), wasFull: isFull, wasNeeded: refusal.IsNeeded}, now)
		return false
	}
	if len(message.Raft.GetEntries()) == 0 {
		return s.backlogs.admitResponse(slot, received, &w.conditions)
	}
	isAdmitted, replies := s.spaceGuard.admitAppend(slot, received)
	for _, reply := range replies {
		w.SendMessage(received.node, slot.id, message.MakeReply(reply))
	}
	return isAdmitted
}

// deliverEarly keeps a message for a replica that a split is about to create, or asks for a snapshot if none does.
func (w *worker) deliverEarly(slot *slot, received envelope) {
	now, message := w.conditions.Now.Monotonic, received.message
	isQuery := message.Control.GetRecoveryQuery() != nil
	// A log without state may hold acknowledged entries, of a split that will be applied again (S1).
	// safeguard: R2-log-without-state
	if isQuery && !w.store.config.Log.HasGroup(raftlog.GroupID{Shard: slot.id, Replica: message.To()}) {
		consensus.AnswerWithoutReplica(w, slot.id, received.node, message, false)
		return
	}
	if len(slot.early) == 0 {
		slot.firstEarlyAt = now
	}
	if len(slot.early) < maxEarlyMessages {
		slot.early = append(slot.early, received)
	}
	if kind := message.Raft.GetType(); now-slot.firstEarlyAt > splitTimeout && (isQuery || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgPreVote) {
		w.SendMessage(received.node, slot.id, message.MakeReply(&wire.ReplicaMessage{SnapshotRequest: &wire.SnapshotRequest{}}))
	}
}
