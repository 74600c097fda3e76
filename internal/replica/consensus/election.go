package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A leader's failure is the end of its node's epoch. Node heartbeats never queue
// behind appends, so a busy shard causes no election, and an idle one needs no timer.
const (
	// unboundTimeout is how long an unbound follower waits for a message from a leader on a live node.
	unboundTimeout = 3 * time.Second
	// campaignStagger separates the first campaigns of a shard's followers.
	campaignStagger = 40 * time.Millisecond
	// campaignTimeout is the least time between two campaigns, and doubles up to maxBackoffShift times.
	campaignTimeout = 100 * time.Millisecond
	maxBackoffShift = 4
	// restartDelay lets a starting member hear from an existing leader, or from the shard's preferred one.
	restartDelay = 500 * time.Millisecond
	// successorTimeout is how long a former leader leaves the campaign to others.
	successorTimeout = time.Second
	// idleInquiryInterval bounds the effect of a lost release whose sender has destroyed its replica (B4).
	idleInquiryInterval = time.Minute
)

// election is a follower's knowledge of its leader, its campaign timer, and its votes.
type election struct {
	member *Member
	// leaderNode is 0 when no leader is known. The other leader fields describe its last message.
	leaderNode      keyspace.NodeID
	leaderBoot      lease.BootID
	leaderTerm      uint64
	leaderContactAt time.Duration
	// campaignAt is 0 while no campaign is scheduled. The campaign waits for awaitedSyncCount syncs beyond it.
	campaignAt       time.Duration
	awaitedSyncCount int
	attemptCount     int
	nextInquiryAt    time.Duration
	// deferredVote is a request that arrived while mayVote was false. That often changes a moment later.
	deferredVote      *raftpb.Message
	deferredVoteUntil time.Duration
}

// mayVote is the one condition, beyond Raft's, for an active member's vote or pre-vote, also for
// itself. The candidate's log ends with last. The member must be unbound (B3), and the candidate must
// hold whatever the member may have forgotten (R2).
func (e *election) mayVote(last *wire.EntryID) bool {
	m := e.member
	// safeguard: R2-entry-bound
	return !m.binding.isBound() && (m.recovery == nil || m.recovery.isCoveredBy(last))
}

func (e *election) mayCampaign() bool {
	m, conditions := e.member, e.member.host.Conditions()
	return conditions.IsClockHealthy() && !conditions.IsDraining && !m.isDiskStalled() &&
		m.state.Shard.FindByID(m.id).IsVoter() && e.mayVote(GetLastEntry(m.log))
}

func getCandidateEntry(request *raftpb.Message) *wire.EntryID {
	return &wire.EntryID{Index: request.GetIndex(), Term: request.GetLogTerm()}
}

// admitVoteRequest reports whether Raft should see a request for a vote or pre-vote now.
func (e *election) admitVoteRequest(from keyspace.NodeID, request *raftpb.Message) bool {
	m := e.member
	if !e.mayVote(getCandidateEntry(request)) {
		e.deferredVote, e.deferredVoteUntil = request, m.now()+campaignTimeout
		m.binding.sendInquiry()
		return false
	}
	// Raft's own check for a recent leader counts ticks, which followers here do not get.
	return request.GetType() == raftpb.MsgVote || (m.leader == nil && (from == e.leaderNode || !e.isLeaderAlive()))
}

func (e *election) stepDeferredVote() {
	switch request := e.deferredVote; {
	case request == nil:
	case e.member.now() > e.deferredVoteUntil:
		e.deferredVote = nil
	case e.mayVote(getCandidateEntry(request)):
		e.deferredVote = nil
		e.member.stepRaft(request)
	}
}

// sendGrant adds the voter's floor to a vote (B5), and leaves the election to its candidate.
func (e *election) sendGrant(response *raftpb.Message) {
	m := e.member
	e.postponeCampaign()
	if response.GetType() == raftpb.MsgPreVoteResp {
		m.sendRaft(response)
		return
	}
	// safeguard: B5-vote-carries-floor
	vote := &wire.Vote{Term: response.GetTerm(), Floor: uint64(m.binding.getVoteFloor())}
	m.sendControl(keyspace.ReplicaID(response.GetTo()), &wire.ReplicaMessage{Vote: vote})
}

func (e *election) receiveVote(voter keyspace.ReplicaID, vote *wire.Vote) {
	m := e.member
	m.binding.raiseFloor(hlc.Timestamp(vote.Floor))
	m.stepRaft(NewRaftMessage(raftpb.MsgVoteResp, voter, m.id, vote.Term))
}

// scheduleFirstCampaign lets the descriptor's first member go first.
func (e *election) scheduleFirstCampaign() {
	m := e.member
	e.campaignAt = m.now() + 1
	if m.state.Shard.Replicas[0].ID() != m.id {
		e.campaignAt += restartDelay + e.getCampaignDelay()
	}
}

// getCampaignDelay orders the voters differently in each shard and term, which spreads a failed node's leaderships.
// Nodes that are degraded or overloaded go last.
func (e *election) getCampaignDelay() time.Duration {
	m := e.member
	var rank, count uint64
	for _, member := range m.state.Shard.Replicas {
		if member.ID() == m.id {
			rank = count
		}
		if member.ID() == m.id || (member.IsVoter() && member.Node() != e.leaderNode) {
			count++
		}
	}
	// The multiplier hashes the ID, whose low bits correlate with the shard's placement.
	rank = (rank + (m.state.Shard.ShardId*0x9e3779b97f4a7c15)>>40 + m.term) % count
	if conditions := m.host.Conditions(); conditions.IsDegraded || conditions.IsOverloaded {
		rank += count
	}
	return time.Duration(rank) * campaignStagger
}

// postponeCampaign leaves another candidate the time for its own syncs and for those of its voters.
func (e *election) postponeCampaign() { e.postponeCampaignBy(2 * campaignTimeout) }

// awaitSuccessor also allows for the append that a leader's successor may need before it can campaign.
func (e *election) awaitSuccessor() { e.postponeCampaignBy(3 * campaignTimeout) }

func (e *election) postponeCampaignBy(delay time.Duration) {
	conditions := e.member.host.Conditions()
	e.campaignAt = max(e.campaignAt, conditions.Now.Monotonic+delay+2*conditions.Peers.RoundTrip)
	e.awaitedSyncCount = max(e.awaitedSyncCount, syncsPerExchange)
}

func (e *election) isCampaignDue() bool {
	m := e.member
	// safeguard: fix-slow-sync-election
	syncLatency := max(m.host.Conditions().SyncLatency, m.getMajoritySyncLatency())
	return m.now() >= e.campaignAt+time.Duration(e.awaitedSyncCount)*syncLatency
}

func (e *election) recordLeader(node keyspace.NodeID, term uint64) {
	if m := e.member; term >= max(m.term, e.leaderTerm) && term > m.binding.releasedTerm {
		e.leaderNode, e.leaderBoot, e.leaderTerm = node, m.getPeer(node).Boot, term
		e.leaderContactAt, e.campaignAt, e.attemptCount = m.now(), 0, 0
	}
}

// isLeaderAlive reports whether a follower is bound to the leader of its term, or has recently heard from it.
func (e *election) isLeaderAlive() bool {
	m := e.member
	if m.binding.isBound() && m.binding.term == e.leaderTerm && e.leaderTerm >= m.term {
		return true
	}
	peer := m.getPeer(e.leaderNode)
	return e.leaderTerm >= m.term && e.leaderTerm > m.binding.releasedTerm &&
		peer.IsAlive() && peer.Boot == e.leaderBoot && m.now()-e.leaderContactAt < unboundTimeout
}

func (e *election) tick() {
	m, conditions := e.member, e.member.host.Conditions()
	e.stepDeferredVote()
	if e.isLeaderAlive() {
		if m.now()-e.leaderContactAt >= idleInquiryInterval {
			e.leaderContactAt = m.now()
			m.binding.sendInquiry()
		}
		return
	}
	if e.campaignAt == 0 {
		e.campaignAt, e.awaitedSyncCount = m.now()+e.getCampaignDelay(), 0
	}
	// A campaign whose term is still being synced has not asked anyone yet.
	if !e.isCampaignDue() || len(m.unsynced) > 0 {
		return
	}
	if !m.state.Shard.HasQuorum(m.IsAlive) {
		m.queryExcludedVoters()
	}
	backoff := campaignTimeout << min(e.attemptCount, maxBackoffShift)
	switch {
	case m.binding.isBound():
		m.binding.sendInquiry()
	case e.mayCampaign() && m.state.Shard.HasQuorum(m.IsAlive):
		_ = m.raft.Campaign() // Raft reports no error for a campaign that it declines.
		// safeguard: fix-lost-release
	case m.binding.ledTerm != 0 && m.binding.ledTerm >= e.leaderTerm:
		// No campaign of this member will prompt an inquiry from followers that missed its release.
		m.binding.sendRelease(false)
	default:
		e.campaignAt, e.attemptCount = 0, 0
		return
	}
	// The random part must exceed the time of a message, or two candidates split their votes repeatedly.
	networkDelay := 3 * conditions.Peers.RoundTrip
	e.campaignAt = m.now() + backoff + m.host.RandomDuration(max(backoff, networkDelay)) + networkDelay
	e.awaitedSyncCount = syncsPerExchange + int(m.host.RandomDuration(syncsPerExchange))
	e.attemptCount++
}

// CheckLeader asks the leader whether it still leads, at a bounded rate. A client may have been sent here by it.
func (m *Member) CheckLeader() {
	// safeguard: fix-lost-release
	if e := &m.election; m.now() >= e.nextInquiryAt && m.binding.isBound() {
		e.nextInquiryAt = m.now() + campaignTimeout
		m.binding.sendInquiry()
	}
}
