package shard

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// parkTimeout is how long a request waits for an election before it is redirected.
const parkTimeout = 100 * time.Millisecond

// Submit takes a validated request for this shard.
func (r *Replica) Submit(call *Call) {
	switch {
	case !r.holdsKey(call):
		r.host.Redirect(call)
	case r.state.IsPruned:
		r.parkOrRedirect(call)
		// safeguard: R3-follower-read
	case isReplicaRead(call.Request) && r.Member.IsConfirmed():
		r.submitReplicaRead(call)
	case r.leader != nil:
		r.submitToLeader(call)
	default:
		r.parkOrRedirect(call)
	}
}

func (r *Replica) submitToLeader(call *Call) {
	l := r.leader
	if call.Request.Operation != wire.Operation_OPERATION_POLL { // A split would not divide its cost.
		r.load.record(call)
	}
	switch request := call.Request; {
	// safeguard: T8-quorum-by-default
	case isRead(request.Operation) && (request.At != 0 || request.AllowLease) && l.HasLease():
		l.admissible = append(l.admissible, call)
	case isRead(request.Operation):
		// A read at a timestamp would be exact without a confirmation, which keeps a deposed leader from ignoring a newer watermark.
		r.confirmRead(call)
	case request.Operation == wire.Operation_OPERATION_TRANSFER_LEADER:
		r.transferOnRequest(call)
	case isDescriptorChange(request.Operation):
		// A split or a move relieves an overloaded shard, so it must not expire behind the writes that cause the overload.
		l.writes = slices.Insert(l.writes, 0, call)
	default:
		l.writes = append(l.writes, call)
	}
}

func (r *Replica) transferOnRequest(call *Call) {
	node := keyspace.NodeID(call.Request.AddNodeId)
	target := r.state.Shard.FindByNode(node)
	if node == r.config.Node || ((!call.Request.IsOptional || r.Member.HasFastDisk(target)) && r.leader.TransferLeadershipTo(target)) {
		call.Finish(&wire.Response{Route: r.makeRoute()})
	} else {
		call.Finish(wire.Refusef(wire.Code_CODE_CONDITION_FAILED,
			"shard %d cannot hand over to node %d now: it needs a serving leader and a healthy voter there that has caught up and is not overloaded",
			r.state.Shard.ShardId, node))
	}
}

func (r *Replica) redirect(call *Call) {
	r.Member.CheckLeader()
	call.Finish(&wire.Response{Code: wire.Code_CODE_REDIRECT, Route: r.makeRoute()})
}

// parkOrRedirect holds call briefly while there is no leader, so that it is served as soon as one is elected.
func (r *Replica) parkOrRedirect(call *Call) {
	if call.parkedUntil == 0 {
		call.parkedUntil = min(r.now()+parkTimeout, call.Deadline)
	}
	switch status, conditions := r.Member.GetStatus(), r.host.Conditions(); {
	case status.Leader != 0:
		r.redirect(call)
	case r.now() < call.parkedUntil:
		r.parked = append(r.parked, call)
	case conditions.WaitsForLeases: // Its peers have had no time to answer.
		r.redirect(call)
	case len(status.Recovery.GetAwaitedNodes()) > 0:
		call.Finish(wire.Refusef(wire.Code_CODE_UNAVAILABLE,
			"node %d has restarted, and cannot confirm without node %d that its replica of shard %d is current; see 'driftproof cluster status'",
			r.config.Node, status.Recovery.AwaitedNodes[0], r.state.Shard.ShardId))
	case !conditions.IsClockHealthy() && r.state.Shard.HasQuorum(r.Member.IsAlive):
		call.Finish(r.describeClockSkew())
	default:
		r.redirect(call)
	}
}

func (r *Replica) resubmitParked() {
	parked := r.parked
	r.parked = nil
	for _, call := range parked {
		r.Submit(call)
	}
}
