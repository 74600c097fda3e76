package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A replacement takes four entries, each derived from the applied descriptor
// alone, so any later leader completes it:
//
//  1. The new replica is added as a learner, and catches up.
//  2. A joint configuration makes it INCOMING and the old voter OUTGOING. No
//     intermediate majority depends on two replicas in one zone.
//  3. Leaving the joint configuration makes them VOTER and DEPARTING.
//  4. The departing replica is removed. Removing it in step 3 would let it
//     destroy itself while voters that have not learned of that commit still need its vote.

// maxPromotionLag is how many entries a learner may trail the applied index when it becomes a voter.
const maxPromotionLag = 16

func makeConfState(descriptor *wire.Descriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	joint := isJoint(descriptor)
	for _, member := range descriptor.Replicas {
		id := member.ReplicaId
		switch member.Role {
		case wire.Role_ROLE_VOTER:
			state.Voters = append(state.Voters, id)
			if joint {
				state.VotersOutgoing = append(state.VotersOutgoing, id)
			}
		case wire.Role_ROLE_INCOMING:
			state.Voters = append(state.Voters, id)
		case wire.Role_ROLE_OUTGOING:
			state.VotersOutgoing, state.LearnersNext = append(state.VotersOutgoing, id), append(state.LearnersNext, id)
		case wire.Role_ROLE_LEARNER, wire.Role_ROLE_DEPARTING:
			state.Learners = append(state.Learners, id)
		}
	}
	return state
}

func findRole(descriptor *wire.Descriptor, role wire.Role) *wire.Replica {
	for _, member := range descriptor.Replicas {
		if member.Role == role {
			return member
		}
	}
	return nil
}

func isJoint(descriptor *wire.Descriptor) bool {
	return findRole(descriptor, wire.Role_ROLE_INCOMING) != nil || findRole(descriptor, wire.Role_ROLE_OUTGOING) != nil
}

// makeConfChange returns the Raft change that turns current into next. An empty one leaves a joint configuration.
func makeConfChange(current, next *wire.Descriptor, command []byte) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Context: command}
	if isJoint(current) {
		return change
	}
	add := func(kind raftpb.ConfChangeType, member *wire.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(member.ReplicaId)})
	}
	for _, member := range next.Replicas {
		switch {
		case member.Role == wire.Role_ROLE_INCOMING:
			add(raftpb.ConfChangeAddNode, member)
		case member.Role == wire.Role_ROLE_OUTGOING, current.FindByID(member.ID()) == nil:
			add(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Replicas {
		if next.FindByID(member.ID()) == nil {
			add(raftpb.ConfChangeRemoveNode, member)
		}
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

func (r *Replica) cloneForChange() *wire.Descriptor {
	next := r.state.Shard.CloneVT()
	next.Generation++
	return next
}

func removeMember(descriptor *wire.Descriptor, member *wire.Replica) {
	descriptor.Replicas = slices.DeleteFunc(descriptor.Replicas, func(other *wire.Replica) bool { return other == member })
}

func (l *leadership) hasPendingDescriptor() bool {
	return slices.ContainsFunc(l.proposals, func(p *proposal) bool { return p.changesDescriptor() })
}

func (r *Replica) evaluateMembershipChange(call *Call, p *proposal) {
	next, problem := r.planMembershipChange(call.Request)
	if problem != "" {
		r.refuseChange(call, problem)
		return
	}
	p.command.Generation, p.command.NewDescriptor = r.state.Shard.Generation, next
	p.addResult(call, &wire.Response{})
}

func (r *Replica) planMembershipChange(request *wire.Request) (next *wire.Descriptor, problem string) {
	if problem := r.findChangeProblem(request.Generation); problem != "" {
		return nil, problem
	}
	next = r.cloneForChange()
	added, removed := keyspace.NodeID(request.AddNodeId), next.FindByNode(keyspace.NodeID(request.RemoveNodeId))
	switch {
	case request.RemoveNodeId != 0 && removed == nil:
		return nil, "remove_node_id has no replica"
	case added == 0 && removed == nil:
		return nil, "neither add_node_id nor remove_node_id is set"
	case added == 0 && !removed.IsVoter():
		removeMember(next, removed)
	case slices.ContainsFunc(next.Replicas, func(member *wire.Replica) bool { return !member.IsVoter() }):
		return nil, "another change is in progress"
	case added == 0:
		removed.Role = wire.Role_ROLE_OUTGOING
		if !next.HasQuorum(r.isAlive) {
			return nil, "the remaining voters have no live majority"
		}
	case next.FindByNode(added) != nil:
		return nil, "add_node_id already has a replica"
	default:
		next.Replicas = append(next.Replicas, &wire.Replica{
			NodeId: request.AddNodeId, ReplicaId: next.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: request.RemoveNodeId,
		})
		next.NextReplicaId++
	}
	return next, ""
}

// continueMembershipChange proposes the next of steps 2 to 4, if one is due.
func (r *Replica) continueMembershipChange() {
	current := r.state.Shard
	if current.IsStable() || r.leader.hasPendingDescriptor() {
		return
	}
	if current.FindByID(r.id).Role == wire.Role_ROLE_OUTGOING {
		r.handOverIfPossible("it is being replaced")
		return
	}
	next := r.cloneForChange()
	learner, departing := findRole(next, wire.Role_ROLE_LEARNER), findRole(next, wire.Role_ROLE_DEPARTING)
	switch {
	case isJoint(next):
		if incoming := findRole(next, wire.Role_ROLE_INCOMING); incoming != nil {
			incoming.Role = wire.Role_ROLE_VOTER
		}
		if outgoing := findRole(next, wire.Role_ROLE_OUTGOING); outgoing != nil {
			outgoing.Role = wire.Role_ROLE_DEPARTING
		}
	case departing != nil:
		removeMember(next, departing)
	default:
		if replaced := next.FindByNode(keyspace.NodeID(learner.ReplacesNodeId)); replaced != nil {
			replaced.Role = wire.Role_ROLE_OUTGOING
		}
		learner.Role, learner.ReplacesNodeId = wire.Role_ROLE_INCOMING, 0
		if !r.hasCaughtUp(learner) || !next.HasQuorum(r.isAlive) {
			return
		}
	}
	r.propose(&proposal{command: wire.Command{Generation: current.Generation, NewDescriptor: next}})
}

func (r *Replica) hasCaughtUp(member *wire.Replica) bool {
	progress := r.getProgress(member)
	return progress.State == tracker.StateReplicate && progress.Match+maxPromotionLag >= r.state.AppliedIndex
}

func (r *Replica) applyMembershipChange(next *wire.Descriptor, change *raftpb.ConfChangeV2) {
	r.state.Shard, r.state.SplitOffShardId = next, 0
	if r.leader != nil {
		r.leader.support.isKnown, r.leader.nextSyncAt = false, 0
	}
	clear(r.newMembers)
	r.raft.ApplyConfChange(change)
	r.logger.Debug("replicas changed", "descriptor", next)
}

// sendCommitted shares the commit index, up to limit, during an election in the middle of a membership change.
// The replica with the longest log may have applied that it no longer votes, or not yet that it
// does, while the others wait for its vote under another configuration. No leader could then emerge to tell them.
func (r *Replica) sendCommitted(to keyspace.ReplicaID, limit uint64) {
	if r.state.Shard.IsStable() {
		return
	}
	index := min(r.state.AppliedIndex, limit)
	if term, err := r.log.Term(index); err == nil {
		message := NewMessage(MsgCommitted, r.id, to, r.term)
		message.Index, message.LogTerm = &index, &term
		r.send(message)
	}
}

// receiveCommitted raises Raft's commit index in the only way that it offers, by a heartbeat. That also
// raises the term to the sender's: Raft acknowledges its commit index to any leader that it has not outlived.
// It skips a log with writes in flight, whose entry at that index Raft may be about to replace.
func (r *Replica) receiveCommitted(message *raftpb.Message) {
	status := r.raft.BasicStatus()
	if r.leader == nil && !r.raft.HasReady() && message.GetIndex() > status.GetCommit() && r.hasEntry(message.GetIndex(), message.GetLogTerm()) {
		heartbeat := NewMessage(raftpb.MsgHeartbeat, keyspace.ReplicaID(message.GetFrom()), r.id, max(status.GetTerm(), message.GetTerm()))
		heartbeat.Commit = message.Index
		r.stepRaft(heartbeat)
	}
}
