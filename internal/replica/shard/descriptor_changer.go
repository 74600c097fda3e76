package shard

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// descriptorChanger proposes a leader's changes of the descriptor: of its members, splits and merges.
type descriptorChanger struct {
	*shardData
	member        *consensus.Member
	leader        *leadership
	quorumHistory quorumHistory
	lagProbe      lagProbe
	learnerCopy   learnerCopy
	mergeWait     mergeWait
}

// findChangeProblem says why the descriptor cannot be changed from generation now, or returns "".
func (r *descriptorChanger) findChangeProblem(generation uint64) string {
	if generation != r.state.Shard.Generation || r.leader.hasPendingDescriptor() || r.state.Merge != nil || r.state.Shard.IsJoint() {
		return "the descriptor has changed or is changing"
	}
	return ""
}

// evaluateChange adds the first entry of call's change to p, or says why the descriptor cannot be changed.
func (r *descriptorChanger) evaluateChange(call *Call, p *proposal) (problem string) {
	if call.Request.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
		p.command.NewDescriptor, problem = r.planMembershipChange(call.Request)
	} else {
		p.command.SplitMerge, problem = r.planSplitMerge(call)
	}
	if problem == "" {
		p.command.Generation = r.state.Shard.Generation
		p.addResult(call, &wire.Response{})
	}
	return problem
}

// planSplitMerge returns the first step of a split or a merge.
func (r *descriptorChanger) planSplitMerge(call *Call) (step *wire.SplitMerge, problem string) {
	request, current := call.Request, r.state.Shard
	problem = r.findChangeProblem(request.Generation)
	step = &wire.SplitMerge{Shard: r.cloneForChange()}
	switch {
	case problem != "":
	case current.ID() == keyspace.CatalogShard:
		problem = "the catalog neither splits nor merges"
	case !current.IsStable():
		problem = "a membership change is in progress"
	case request.Operation == wire.Operation_OPERATION_MERGE && len(r.leader.locks.held) > 0:
		problem = "a transaction is in progress"
	case request.Operation == wire.Operation_OPERATION_MERGE:
		right := r.host.FindDescriptor(keyspace.ShardID(request.OtherShardId))
		step.Merge, problem = &wire.Merge{Partner: right}, r.findMergeProblem(right)
	default:
		key := keyspace.MakeKey(call.tenant(), request.Key)
		step.Created = step.Shard.CloneVT()
		step.Shard.EndKey, step.Created.StartKey, step.Created.ShardId = key, key, request.OtherShardId
		// The first replica campaigns first, so the new shard starts with this leader.
		members, own := step.Created.Replicas, slices.IndexFunc(current.Replicas, func(member *wire.Replica) bool { return member.ID() == r.member.ID() })
		members[0], members[own] = members[own], members[0]
		if bytes.Equal(key, current.StartKey) || r.host.GetEstablishment(step.Created.ID()) != EstablishmentUnknown {
			problem = "the key is the shard's start key, or other_shard_id is or was in use"
		}
	}
	if problem != "" {
		return nil, problem
	}
	return step, ""
}
