package shard

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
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

func removeMember(descriptor *wire.Descriptor, member *wire.Replica) {
	descriptor.Replicas = slices.DeleteFunc(descriptor.Replicas, func(other *wire.Replica) bool { return other == member })
}

func (l *leadership) hasPendingDescriptor() bool {
	return slices.ContainsFunc(l.proposals, func(p *proposal) bool { return p.changesDescriptor() })
}

func (r *descriptorChanger) planMembershipChange(request *wire.Request) (next *wire.Descriptor, problem string) {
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
		if !r.keepsQuorum(next) {
			return nil, "the remaining voters have no live majority with working disks and clocks"
		}
	case next.FindByNode(added) != nil:
		return nil, "add_node_id already has a replica"
	default:
		next.Replicas = append(next.Replicas, &wire.Replica{
			NodeId: request.AddNodeId, ReplicaId: next.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: request.RemoveNodeId,
		})
		next.NextReplicaId++
		r.quorumHistory.knowsLearner = true
	}
	return next, ""
}

// continueMembershipChange proposes the next of steps 2 to 4, if one is due.
func (r *descriptorChanger) continueMembershipChange() {
	current := r.state.Shard
	if current.IsStable() || r.leader.hasPendingDescriptor() {
		return
	}
	if current.FindByID(r.member.ID()).Role == wire.Role_ROLE_OUTGOING {
		r.leader.TransferLeadershipIfPossible("it is being replaced")
		return
	}
	next := r.cloneForChange()
	var memberRuns []*wire.ObservedSync
	learner, departing := next.FindByRole(wire.Role_ROLE_LEARNER), next.FindByRole(wire.Role_ROLE_DEPARTING)
	switch {
	case next.IsJoint():
		if incoming := next.FindByRole(wire.Role_ROLE_INCOMING); incoming != nil {
			incoming.Role = wire.Role_ROLE_VOTER
		}
		if outgoing := next.FindByRole(wire.Role_ROLE_OUTGOING); outgoing != nil {
			outgoing.Role = wire.Role_ROLE_DEPARTING
		}
	case departing != nil:
		removeMember(next, departing)
	default:
		replaced := next.FindByNode(keyspace.NodeID(learner.ReplacesNodeId))
		if replaced != nil {
			replaced.Role = wire.Role_ROLE_OUTGOING
		}
		learner.Role, learner.ReplacesNodeId = wire.Role_ROLE_INCOMING, 0
		r.observeDisks() // A slow learner may catch up only while the others stall.
		if !r.leader.HasCaughtUp(learner) || !r.keepsQuorum(next) {
			return
		}
		memberRuns = r.leader.ListMemberRuns()
	}
	r.leader.propose(&proposal{command: wire.Command{Generation: current.Generation, NewDescriptor: next, MemberRuns: memberRuns}})
}
