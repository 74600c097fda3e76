package shard

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A file copy of a data directory may lack what its node acknowledged later (S4). Whoever received
// such an acknowledgement refuses to vouch for the copy. The copy cannot know who that is: its
// shards may have changed their members since, and it may have joined other shards.
//
// So each candidate and leader judges the copy for itself, from the vouchers that the copy's
// heartbeats list. It counts the copy only if every member that it knows has vouched. That suffices
// for a replica that lags, too. A majority of those members logged the first change that it lacks,
// and either one of them refuses it a vote, or the copy acknowledged that change to one of them.
//
// One loss has no witness: a leader sends an entry before its own sync, and may commit it without
// sending anything more. So a candidate that counts a copy also needs the vote of every other voter.
// Pre-votes do not suffice: they promise nothing about later entries, and carry no floor.
//
// A sole voter commits alone, so its copy has no witness at all. It never counts: either a later
// voter reports the rollback, or the operator restarts it with --trust-copied-data.
//
// Nobody can tell when every shard has judged a copy, so it stays marked for good. To keep it from
// depending on each later member, a leader names the restore in an entry. A replica that has applied
// that entry holds everything that the copy can have lost, and needs no voucher. Comparing stamps
// with the time of the restore would save the entry, but loses writes when a clock is wrong.

func countsTowardQuorum(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, MsgBound:
		return true
	default:
		return false
	}
}

// findUnloggedRestoration returns node's last start on a file copy, or nil if an applied entry names it.
func (r *Replica) findUnloggedRestoration(node keyspace.NodeID) *wire.Restoration {
	restoration := r.host.Conditions().Peers.Restoration
	if node != r.config.Node {
		restoration = r.getPeer(node).Restoration
	}
	if slices.ContainsFunc(r.state.RestoredMembers, func(logged *wire.RestoredMember) bool { return logged.BootId == restoration.GetBootId() }) {
		return nil
	}
	return restoration
}

// isDiskConfirmed reports whether node, which may be this one, counts toward a quorum.
func (r *Replica) isDiskConfirmed(node keyspace.NodeID) bool {
	restoration := r.findUnloggedRestoration(node)
	if restoration == nil {
		return node == r.config.Node || r.getPeer(node).HasReported()
	}
	for _, member := range r.state.Shard.Replicas {
		_, hasVouched := slices.BinarySearch(restoration.VoucherNodeIds, member.NodeId)
		// If this log lacks a learner's promotion, that is the first change that it lacks, and the voters suffice.
		if !hasVouched && member.Node() != node && (member.Role != wire.Role_ROLE_LEARNER || r.hasUnappliedJointEntry()) {
			return false
		}
	}
	return hasOtherVoter(r.state.Shard, node)
}

func hasOtherVoter(descriptor *wire.Descriptor, node keyspace.NodeID) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(member *wire.Replica) bool { return member.IsVoter() && member.Node() != node })
}

func (r *Replica) isCopiedSoleVoter() bool {
	return r.findUnloggedRestoration(r.config.Node) != nil && !hasOtherVoter(r.state.Shard, r.config.Node)
}

// DescribeCopiedSoleVoter returns the error for the requests of a shard whose only voter runs on a file copy.
func DescribeCopiedSoleVoter(node keyspace.NodeID, shard keyspace.ShardID) error {
	return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "node %d runs on a copied data directory, and shard %d has no other voter to confirm it; "+
		"if this is the newest copy, restart the node once with --trust-copied-data", node, shard)
}

// recordVote reports whether Raft may count a granted vote now. The last voter's grant releases those that were withheld.
func (r *Replica) recordVote(from keyspace.NodeID, vote *raftpb.Message) bool {
	if vote.GetTerm() != r.term {
		return false
	}
	e := &r.election
	e.grantedVotes = append(slices.DeleteFunc(e.grantedVotes, func(other *raftpb.Message) bool { return other.GetTerm() != r.term }), vote)
	for _, member := range r.state.Shard.Replicas {
		hasGranted := slices.ContainsFunc(e.grantedVotes, func(other *raftpb.Message) bool { return other.GetFrom() == member.ReplicaId })
		if member.IsVoter() && member.ID() != r.id && !hasGranted {
			return r.findUnloggedRestoration(from) == nil && r.findUnloggedRestoration(r.config.Node) == nil
		}
	}
	for _, earlier := range e.grantedVotes[:len(e.grantedVotes)-1] {
		r.stepRaft(earlier)
	}
	return true
}

func (r *Replica) hasUnappliedJointEntry() bool {
	lastIndex, _ := r.log.LastIndex()
	if lastIndex <= r.state.AppliedIndex {
		return false
	}
	entries, err := r.log.Entries(r.state.AppliedIndex+1, lastIndex+1, math.MaxUint64)
	if err != nil {
		r.host.Fail(err)
	}
	return err != nil || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		var change raftpb.ConfChangeV2
		return entry.GetType() == raftpb.EntryConfChangeV2 &&
			(proto.Unmarshal(entry.Data, &change) != nil || change.GetTransition() == raftpb.ConfChangeTransitionJointExplicit)
	})
}

func (r *Replica) proposeRestoredMembers() {
	var members []*wire.RestoredMember
	for _, member := range r.state.Shard.Replicas {
		if restoration := r.findUnloggedRestoration(member.Node()); restoration != nil && r.isAlive(member) {
			members = append(members, &wire.RestoredMember{NodeId: member.NodeId, BootId: restoration.BootId})
		}
	}
	isConflicting := func(p *proposal) bool { return p.changesDescriptor() || len(p.command.RestoredMembers) > 0 }
	if len(members) > 0 && r.state.Merge == nil && !slices.ContainsFunc(r.leader.proposals, isConflicting) {
		r.propose(&proposal{command: wire.Command{RestoredMembers: members}})
	}
}

// applyRestoredMembers also drops the records of former members.
func (r *Replica) applyRestoredMembers(members []*wire.RestoredMember) {
	for _, added := range members {
		kept := slices.DeleteFunc(r.state.RestoredMembers, func(other *wire.RestoredMember) bool {
			return other.NodeId == added.NodeId || r.state.Shard.FindByNode(keyspace.NodeID(other.NodeId)) == nil
		})
		r.state.RestoredMembers = slices.Concat(kept, []*wire.RestoredMember{added})
	}
}
