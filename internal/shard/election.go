package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A leader's failure is the end of its node's epoch. Node heartbeats never queue
// behind appends, so a busy shard causes no election, and an idle one needs no timer.
const (
	// unboundTimeout is how long an unbound follower believes in a silent leader on a live node.
	unboundTimeout = 3 * time.Second
	// campaignStagger separates the first campaigns of a shard's followers.
	campaignStagger = 40 * time.Millisecond
	// campaignTimeout is the least time between two campaigns, and doubles up to maxBackoffShift times.
	campaignTimeout = 100 * time.Millisecond
	maxBackoffShift = 4
	// restartDelay lets a starting replica hear from an existing leader, or from the shard's preferred one.
	restartDelay = 500 * time.Millisecond
	// parkTimeout is how long a request waits for a leader to emerge before it is redirected.
	parkTimeout = 100 * time.Millisecond
	// successorTimeout is how long a former leader leaves the campaign to others.
	successorTimeout = time.Second
)

// election is a follower's knowledge of its leader, and its campaign timer.
type election struct {
	// leaderNode is 0 when no leader is known. The other leader fields describe its last message.
	leaderNode      keyspace.NodeID
	leaderBoot      lease.BootID
	leaderTerm      uint64
	leaderContactAt time.Duration
	// campaignAt is 0 while no campaign is scheduled.
	campaignAt    time.Duration
	attemptCount  int
	nextInquiryAt time.Duration
	// deferredVote is a request that arrived while bound. The binding often ends a moment later.
	deferredVote      *raftpb.Message
	deferredVoteUntil time.Duration
	// grantedVotes holds the grants of the newest term in which this replica has received one.
	grantedVotes []*raftpb.Message
}

func (r *Replica) scheduleFirstCampaign(isPreferred bool) {
	r.election.campaignAt = r.now() + 1
	if !isPreferred {
		r.election.campaignAt += restartDelay + r.getCampaignDelay()
	}
}

// getCampaignDelay orders the voters differently in each shard and term, which spreads a failed node's leaderships.
func (r *Replica) getCampaignDelay() time.Duration {
	var rank, count uint64
	for _, member := range r.state.Shard.Replicas {
		if member.ID() == r.id {
			rank = count
		}
		if member.ID() == r.id || (member.IsVoter() && member.Node() != r.election.leaderNode) {
			count++
		}
	}
	// The multiplier hashes the ID, whose low bits correlate with the shard's placement.
	return time.Duration((rank+(r.state.Shard.ShardId*0x9e3779b97f4a7c15)>>40+r.term)%count) * campaignStagger
}

func (r *Replica) postponeCampaign() {
	r.election.campaignAt = max(r.election.campaignAt, r.now()+2*campaignTimeout+2*r.host.Conditions().Peers.RoundTrip)
}

// screenMessage handles the messages that are not Raft's, and reports whether Raft should see message.
func (r *Replica) screenMessage(from keyspace.NodeID, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		r.recordLeader(from, message.GetTerm())
		// Entries for a stalled disk would only pile up in memory.
		return len(message.Entries) == 0 || !r.host.Conditions().IsDiskStalled
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.sendCommitted(keyspace.ReplicaID(message.GetFrom()), message.GetIndex())
		if r.isBound() {
			r.election.deferredVote, r.election.deferredVoteUntil = message, r.now()+campaignTimeout
			r.inquire()
			return false
		}
		// Raft's own check for a recent leader counts ticks, which followers here do not get.
		return message.GetType() == raftpb.MsgVote || (r.leader == nil && (from == r.election.leaderNode || !r.isLeaderAlive()))
	case raftpb.MsgVoteResp:
		r.promise.floor = max(r.promise.floor, hlc.Timestamp(message.GetRejectHint()))
		return message.GetReject() || r.recordVote(from, message)
	case raftpb.MsgTimeoutNow:
		r.postponeCampaign()
		return r.mayCampaign()
	case raftpb.MsgPreVoteResp:
		return !r.isBound()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		r.recordResponse(message)
		return true
	case MsgBind:
		r.receiveBind(from, message)
	case MsgBound:
		r.receiveBound(message)
	case MsgRelease:
		r.receiveRelease(from, message)
	case MsgCommitted:
		r.receiveCommitted(message)
	case MsgStateless:
		r.sendSnapshot(keyspace.ReplicaID(message.GetFrom()))
	case MsgInquire:
		r.receiveInquiry(from, message)
	default:
	}
	return false
}

// completeVote adds the voter's floor to a granted vote (B5), and leaves the election to its candidate.
func (r *Replica) completeVote(response *raftpb.Message) {
	if !response.GetReject() {
		response.RejectHint = new(uint64(r.getVoteFloor()))
		r.postponeCampaign()
	}
}

func (r *Replica) stepDeferredVote() {
	e := &r.election
	if vote := e.deferredVote; vote != nil && (r.now() > e.deferredVoteUntil || !r.isBound()) {
		e.deferredVote = nil
		if r.now() <= e.deferredVoteUntil {
			r.stepRaft(vote)
		}
	}
}

func (r *Replica) recordLeader(node keyspace.NodeID, term uint64) {
	e := &r.election
	if term >= max(r.term, e.leaderTerm) && term > r.promise.releasedTerm {
		e.leaderNode, e.leaderBoot, e.leaderTerm = node, r.getPeer(node).Boot, term
		e.leaderContactAt, e.campaignAt, e.attemptCount = r.now(), 0, 0
	}
}

// isLeaderAlive reports whether a follower has reason to believe in the leader of its term.
func (r *Replica) isLeaderAlive() bool {
	e := &r.election
	if r.isBound() && r.promise.term == e.leaderTerm && e.leaderTerm >= r.term {
		return true
	}
	peer := r.getPeer(e.leaderNode)
	return e.leaderTerm >= r.term && e.leaderTerm > r.promise.releasedTerm &&
		peer.IsAlive() && peer.Boot == e.leaderBoot && r.now()-e.leaderContactAt < unboundTimeout
}

func (r *Replica) findLiveLeader() keyspace.NodeID {
	switch {
	case r.leader != nil:
		return r.config.Node
	case r.isLeaderAlive():
		return r.election.leaderNode
	}
	return 0
}

func (r *Replica) isFitToLead() bool {
	conditions := r.host.Conditions()
	return conditions.IsClockHealthy && !conditions.IsDiskStalled && !conditions.IsDraining
}

func (r *Replica) mayCampaign() bool {
	return r.isFitToLead() && !r.isBound() && r.state.Shard.FindByID(r.id).IsVoter() && r.isDiskConfirmed(r.config.Node)
}

func (r *Replica) tickElection() {
	e := &r.election
	r.stepDeferredVote()
	if r.isLeaderAlive() {
		return
	}
	if e.campaignAt == 0 {
		e.campaignAt = r.now() + r.getCampaignDelay()
	}
	// A campaign whose term is still being synced has not asked anyone yet.
	if r.now() < e.campaignAt || len(r.unsynced) > 0 {
		return
	}
	// The candidate and its voter each wait for the sync in progress, and for their own.
	backoff := campaignTimeout<<min(e.attemptCount, maxBackoffShift) + 4*r.host.Conditions().SyncLatency
	switch {
	case r.isBound():
		r.inquire()
	case r.mayCampaign() && r.state.Shard.HasQuorum(r.isAlive):
		_ = r.raft.Campaign() // Raft reports no error for a campaign that it declines.
	case r.promise.ledTerm != 0 && r.promise.ledTerm >= e.leaderTerm:
		// No campaign of this replica will prompt an inquiry from followers that missed its release.
		r.sendRelease()
	default:
		e.campaignAt, e.attemptCount = 0, 0
		return
	}
	e.campaignAt = r.now() + backoff + r.host.RandomDuration(backoff) + 3*r.host.Conditions().Peers.RoundTrip
	e.attemptCount++
}

func (r *Replica) redirect(call *Call) {
	// The client may have come from the leader, which no longer leads.
	if e := &r.election; r.now() >= e.nextInquiryAt && r.isBound() {
		e.nextInquiryAt = r.now() + campaignTimeout
		r.inquire()
	}
	call.Finish(&wire.Response{Code: wire.Code_CODE_REDIRECT, Route: r.currentRoute()})
}

// parkOrRedirect holds call briefly while there is no leader, so that it is served the moment that one emerges.
func (r *Replica) parkOrRedirect(call *Call) {
	if call.parkedUntil == 0 {
		call.parkedUntil = min(r.now()+parkTimeout, call.Deadline)
	}
	switch {
	case r.isLeaderAlive():
		r.redirect(call)
	case r.isCopiedSoleVoter():
		call.Finish(wire.ErrorResponse(DescribeCopiedSoleVoter(r.config.Node, r.state.Shard.ID())))
	case r.now() < call.parkedUntil:
		r.parked = append(r.parked, call)
	case !r.host.Conditions().IsClockHealthy:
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
