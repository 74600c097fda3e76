package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// handoffTimeout bounds a handoff. Raft would resume leading after a failed transfer; this leader must not (T5).
const handoffTimeout = time.Second

type handoff struct {
	target         *wire.Replica
	deadline       time.Duration
	isTransferring bool
}

// canSucceed reports whether member is a voter that could serve right away.
func (r *Replica) canSucceed(member *wire.Replica, progress tracker.Progress) bool {
	if !member.IsVoter() || member.ID() == r.id || member.Role == wire.Role_ROLE_OUTGOING || progress.State != tracker.StateReplicate {
		return false
	}
	peer := r.getPeer(member.Node())
	return peer.IsAlive() && !peer.DiskSlow && !peer.ClockUnhealthy && !peer.IsDraining
}

// chooseSuccessor returns the fit voter with the longest log, or nil.
func (r *Replica) chooseSuccessor() *wire.Replica {
	var best *wire.Replica
	var bestMatch uint64
	r.visitProgress(func(member *wire.Replica, progress tracker.Progress) {
		// Equal logs are decided at random, which spreads a node's leaderships.
		isBetter := progress.Match > bestMatch || (progress.Match == bestMatch && r.host.RandomDuration(2) == 0)
		if r.canSucceed(member, progress) && isBetter {
			best, bestMatch = member, progress.Match
		}
	})
	return best
}

func (r *Replica) getProgress(member *wire.Replica) (result tracker.Progress) {
	r.visitProgress(func(other *wire.Replica, progress tracker.Progress) {
		if other.ID() == member.ID() {
			result = progress
		}
	})
	return result
}

func (r *Replica) transferOnRequest(call *Call) {
	node := keyspace.NodeID(call.Request.AddNodeId)
	switch target := r.state.Shard.FindByNode(node); {
	case node == r.config.Node:
		call.Finish(&wire.Response{Route: r.currentRoute()})
	case r.leader.phase != phaseServing || !r.canSucceed(target, r.getProgress(target)) || r.getPeer(node).IsOverloaded:
		call.Finish(wire.Refusef(wire.Code_CODE_CONDITION_FAILED,
			"shard %d cannot hand over to node %d now: it needs a serving leader and a healthy voter there that has caught up and is not overloaded",
			r.state.Shard.ShardId, node))
	default:
		r.beginHandoff(target, "a transfer was requested")
		call.Finish(&wire.Response{Route: r.currentRoute()})
	}
}

func (r *Replica) handOverIfPossible(reason string) bool {
	successor := r.chooseSuccessor()
	if successor != nil {
		r.beginHandoff(successor, reason)
	}
	return successor != nil
}

// handOverOrStepDown hands over if a successor exists, and steps down otherwise.
func (r *Replica) handOverOrStepDown(reason string) {
	if !r.handOverIfPossible(reason) {
		r.logger.Info("leader steps down", "reason", reason)
		r.stepDown()
	}
}

// beginHandoff stops serving for the rest of the term.
func (r *Replica) beginHandoff(target *wire.Replica, reason string) {
	l := r.leader
	r.logger.Debug("leader hands over", "to_node", target.NodeId, "reason", reason)
	r.config.Counters.Handoffs.Add(1)
	deadline := r.now() + handoffTimeout + 3*r.host.Conditions().Peers.RoundTrip
	l.phase, l.handoff = phaseHandoff, handoff{target: target, deadline: deadline}
	r.continueHandoff()
}

// continueHandoff transfers once the proposed writes are answered. A stalled disk would never answer them.
func (r *Replica) continueHandoff() {
	l := r.leader
	if !l.handoff.isTransferring && (len(l.proposals) == 0 || r.host.Conditions().IsDiskStalled) {
		l.handoff.isTransferring = true
		r.release()
		r.raft.TransferLeader(l.handoff.target.ReplicaId)
	}
}

// release frees the followers, and passes on highWater in place of the ceiling, so that the successor's timestamps do not jump.
func (r *Replica) release() {
	l, p := r.leader, r.promise
	p.floor, p.ledTerm, p.releasedTerm = max(p.floor, l.highWater), l.term, max(p.releasedTerm, l.term)
	r.sendRelease()
}

// stepDown ends the term. Raft has no call for that, but yields to any message from a later term.
func (r *Replica) stepDown() {
	r.leader.handoff.isTransferring = false
	r.stepRaft(NewMessage(raftpb.MsgAppResp, r.id, r.id, r.leader.term+1))
	r.observeRole()
}
