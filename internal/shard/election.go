package shard

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A leader's failure is detected from its node's heartbeats, which never queue
// behind appends. A busy shard therefore causes no election, and the timeout can be short.
const (
	// nodeTimeout is the silence after which a node counts as failed.
	nodeTimeout = 400 * time.Millisecond
	// voteTimeout < nodeTimeout, so that the first follower to campaign finds the other ready to vote.
	voteTimeout = nodeTimeout - lease.HeartbeatInterval
	// replicaTimeout is the silence after which a leader on a live node counts as failed.
	replicaTimeout = 3 * time.Second
	// campaignJitter spreads the campaigns of a shard's followers.
	campaignJitter = 100 * time.Millisecond
	// restartDelay lets a starting replica hear from an existing leader, or from the shard's preferred one.
	restartDelay = 500 * time.Millisecond
	// maxBackoffShift caps the doubling of the time between failed campaigns.
	maxBackoffShift = 3
	// parkTimeout is how long a request waits for a leader to emerge before it is redirected.
	parkTimeout = 100 * time.Millisecond
	// successorTimeout is how long a former leader leaves the campaign to others.
	successorTimeout = time.Second
)

// election is a follower's knowledge of its leader, and its campaign timer.
type election struct {
	// leaderNode is 0 when no leader is known. The other leader fields describe its last message.
	leaderNode    keyspace.NodeID
	leaderBoot    lease.BootID
	leaderTerm    uint64
	leaderHeardAt time.Duration
	// resignedTerm is the highest term whose leader is known to have stopped.
	resignedTerm uint64
	// campaignAt is 0 while no campaign is scheduled.
	campaignAt   time.Duration
	attemptCount int
}

func (r *Replica) scheduleFirstCampaign() {
	r.election.campaignAt = r.now() + 1
	if r.state.Shard.Replicas[0].ID() != r.id {
		r.election.campaignAt += restartDelay + r.host.RandomDuration(campaignJitter)
	}
}

// screenMessage tracks the leader, and reports whether Raft should see message.
func (r *Replica) screenMessage(from keyspace.NodeID, message *raftpb.Message) bool {
	e, conditions := &r.election, r.host.Conditions()
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if term := message.GetTerm(); term >= max(r.term, e.leaderTerm) && term > e.resignedTerm {
			if term != e.leaderTerm || e.leaderNode == 0 {
				e.leaderNode, e.leaderBoot, e.leaderTerm = from, r.config.Peers.GetPeer(from).Boot, term
			}
			e.leaderHeardAt, e.campaignAt, e.attemptCount = r.now(), 0, 0
		}
		// Entries for a stalled disk would only pile up in memory.
		return len(message.Entries) == 0 || !conditions.IsDiskStalled
	case MsgResigned:
		e.resignedTerm = max(e.resignedTerm, message.GetTerm())
		return false
	case raftpb.MsgPreVote:
		// Raft's own version of this check counts ticks, which followers here do not get.
		return r.leader == nil && (from == e.leaderNode || !r.isLeaderAlive(voteTimeout))
	case raftpb.MsgVote:
		e.campaignAt = max(e.campaignAt, r.now()+2*campaignJitter)
		return true
	case raftpb.MsgTimeoutNow:
		e.campaignAt = r.now() + 2*campaignJitter
		return r.mayLead()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}

// isLeaderAlive reports whether a follower has reason to believe in the leader of its term.
func (r *Replica) isLeaderAlive(timeout time.Duration) bool {
	e, now := &r.election, r.host.Conditions().Now
	if e.leaderNode == 0 || e.leaderTerm < r.term || e.leaderTerm <= e.resignedTerm || now.Monotonic-e.leaderHeardAt > replicaTimeout {
		return false
	}
	peer := r.config.Peers.GetPeer(e.leaderNode)
	return peer.Boot == e.leaderBoot && peer.IsHeardWithin(timeout, now)
}

func (r *Replica) findLiveLeader() keyspace.NodeID {
	switch {
	case r.leader != nil:
		return r.config.Node
	case r.isLeaderAlive(nodeTimeout):
		return r.election.leaderNode
	}
	return 0
}

func (r *Replica) mayLead() bool {
	conditions := r.host.Conditions()
	return conditions.IsClockHealthy && !conditions.IsDiskStalled
}

func (r *Replica) tickElection() {
	e := &r.election
	if r.isLeaderAlive(nodeTimeout) || !r.mayLead() || !r.state.Shard.FindByID(r.id).IsVoter() {
		return
	}
	if e.campaignAt == 0 {
		e.campaignAt = r.now() + r.host.RandomDuration(campaignJitter)
	}
	// A campaign whose term is still being synced has not asked anyone yet.
	if r.now() < e.campaignAt || len(r.unsynced) > 0 {
		return
	}
	backoff := campaignJitter << min(e.attemptCount, maxBackoffShift)
	e.campaignAt = r.now() + backoff + r.host.RandomDuration(backoff)
	e.attemptCount++
	_ = r.raft.Campaign() // Raft reports no error for a campaign that it declines.
}

func (r *Replica) redirect(call *Call) {
	call.Finish(&wire.Response{Code: wire.Code_CODE_REDIRECT, Route: r.currentRoute()})
}

// parkOrRedirect holds call briefly while there is no leader, so that it is served the moment that one emerges.
func (r *Replica) parkOrRedirect(call *Call) {
	if call.parkedUntil == 0 {
		call.parkedUntil = min(r.now()+parkTimeout, call.Deadline)
	}
	switch {
	case r.isLeaderAlive(nodeTimeout):
		r.redirect(call)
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
