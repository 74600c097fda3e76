package consensus

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// AnswerWithoutReplica answers a recovery query for a member that has no log: it never had state, or isDestroyed.
func AnswerWithoutReplica(host Host, shard keyspace.ShardID, from keyspace.NodeID, query Message, isDestroyed bool) {
	answerRecoveryQuery(host, shard, from, query, func() *wire.RecoveryAnswer { return &wire.RecoveryAnswer{IsDestroyed: isDestroyed} })
}

// answerRecoveryQuery waits until this node has durably observed the requester's run, so that it will refuse any disk without that run (R5).
func answerRecoveryQuery(host Host, shard keyspace.ShardID, from keyspace.NodeID, query Message, describe func() *wire.RecoveryAnswer) {
	// safeguard: R5-durable-observed-sync
	if !host.Conditions().Peers.GetPeer(from).IsObservedSyncDurable {
		return
	}
	if answer := describe(); answer != nil {
		// safeguard: R2-floor
		answer.Query, answer.Floor = query.Control.RecoveryQuery, max(answer.Floor, uint64(host.Conditions().Peers.MaxGranted))
		host.SendMessage(from, shard, query.MakeReply(&wire.ReplicaMessage{RecoveryAnswer: answer}))
	}
}

// describeLog returns the member's answer to a recovery query, or nil while its applied descriptor may not be
// the last that it knows to be committed. The log then holds at most one further membership change.
func (m *Member) describeLog() *wire.RecoveryAnswer {
	if !m.isActive && m.HasUnappliedEntries() {
		return nil
	}
	status, last := m.raft.BasicStatus(), GetLastEntry(m.log)
	answer := &wire.RecoveryAnswer{
		Term: status.GetTerm(), LastEntry: last, Floor: uint64(m.binding.floor), Shard: m.state.Shard, IsConfirmed: m.recovery == nil,
	}
	if m.leader != nil {
		answer.Floor, answer.IsLeader = max(answer.Floor, uint64(m.leader.HighWater)), true
	}
	// A member that does not vote cannot be elected either, so no member must wait for its uncommitted entries.
	// safeguard: R2-learner-reports-commit
	if !m.state.Shard.FindByID(m.id).IsVoter() {
		answer.LastEntry = getEntryID(m.log, min(status.GetCommit(), last.Index))
	}
	if last.Index == m.state.AppliedIndex {
		return answer
	}
	entries, err := m.log.Entries(m.state.AppliedIndex+1, last.Index+1, math.MaxUint64)
	if err != nil {
		m.host.Fail(err)
		return nil
	}
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChangeV2 {
			continue
		}
		if entry.GetIndex() <= status.GetCommit() {
			return nil
		}
		var change raftpb.ConfChangeV2
		isPromotion := proto.Unmarshal(entry.Data, &change) != nil || change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit
		answer.HasPendingPromotion = answer.HasPendingPromotion || isPromotion
	}
	return answer
}
