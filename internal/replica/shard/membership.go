package shard

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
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
//
// A shard that wire.Descriptor.GrowsByTwo takes step 1 twice, and makes both learners INCOMING in step 2.

// maxPromotionDelay, plus a round trip, is how long after an entry's application a learner may sync it and still become a voter.
// A limit in entries would never admit a distant learner of a busy shard.
const maxPromotionDelay = 250 * time.Millisecond

// lagProbe is an applied index that the learners must reach by a deadline.
type lagProbe struct {
	generation, index uint64
	deadline          time.Duration
}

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
	case !next.IsStable() && (removed != nil || !r.awaitsSecondLearner()):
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

func (r *descriptorChanger) awaitsSecondLearner() bool {
	return r.state.Shard.AwaitsSecondLearner() && r.config.VersionGate.IsActive(clusterversion.Guarded)
}

// haveLearnersCaughtUp reports whether all learners are close to the applied index, or have passed a probe.
func (r *descriptorChanger) haveLearnersCaughtUp() bool {
	shard, probe, appliedIndex := r.state.Shard, &r.lagProbe, r.state.AppliedIndex
	lagging := slices.DeleteFunc(shard.ListLearners(), r.leader.HasCaughtUp)
	if probe.generation != shard.Generation || r.now() > probe.deadline {
		*probe = lagProbe{generation: shard.Generation, index: appliedIndex, deadline: r.now() + maxPromotionDelay + r.host.Conditions().Peers.RoundTrip}
	}
	return !slices.ContainsFunc(lagging, func(learner *wire.Replica) bool {
		lag, isKnown := r.leader.MeasureLag(learner)
		return !isKnown || appliedIndex-lag < probe.index
	})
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
	switch departing := next.FindByRole(wire.Role_ROLE_DEPARTING); {
	case next.IsJoint():
		for _, member := range next.Replicas {
			if member.IsLastingVoter() {
				member.Role = wire.Role_ROLE_VOTER
			} else {
				member.Role = wire.Role_ROLE_DEPARTING
			}
		}
	case departing != nil:
		removeMember(next, departing)
	case r.awaitsSecondLearner():
		return
	default:
		for _, learner := range next.ListLearners() {
			if replaced := next.FindByNode(keyspace.NodeID(learner.ReplacesNodeId)); replaced != nil {
				replaced.Role = wire.Role_ROLE_OUTGOING
			}
			learner.Role, learner.ReplacesNodeId = wire.Role_ROLE_INCOMING, 0
		}
		r.observeDisks() // A slow learner may catch up only while the others stall.
		if !r.haveLearnersCaughtUp() || !r.keepsQuorum(next) {
			return
		}
		memberRuns = r.leader.ListMemberRuns()
	}
	r.leader.propose(&proposal{command: wire.Command{Generation: current.Generation, NewDescriptor: next, MemberRuns: memberRuns}})
}
