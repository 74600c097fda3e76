package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// quorumTimeout is how long a leader continues without a live, bound majority that accepts its clock.
const quorumTimeout = time.Second

// Phase is a leader's progress through its term. It only rises.
type Phase int

const (
	// PhaseApplying lasts until the leader has applied every entry of earlier terms.
	PhaseApplying Phase = iota
	// PhaseFlooring lasts until it has applied its floor (T4).
	PhaseFlooring
	// PhaseServing lasts until it transfers leadership.
	PhaseServing
	// PhaseTransfer is final: the leader serves nothing more in its term (T5).
	PhaseTransfer
)

// Leader is a member's state for one term as leader.
type Leader struct {
	Term  uint64
	Phase Phase
	// HighWater is at or above every timestamp that any leader has issued or read at, from PhaseFlooring on. The StateMachine raises it.
	HighWater hlc.Timestamp

	member *Member
	followers
	quorumGrant quorumGrant
	// quorumLostAt is 0 while hasQuorum holds.
	quorumLostAt time.Duration
	transfer     leadershipTransfer
	// predecessor is the node of the last leader that this member followed, or 0.
	predecessor keyspace.NodeID
	// spaceLostAt is 0 unless NeedsFullVoter has found no majority with space.
	spaceLostAt time.Duration
}

func beginLeadership(m *Member) {
	m.leader, m.election = &Leader{Term: m.term, member: m, quorumLostAt: m.now(), predecessor: m.election.leaderNode}, election{member: m}
	m.machine.BeginLeadership(m.leader)
	m.leader.syncFollowers()
	m.logger.Debug("became leader", "term", m.term)
}

func (l *Leader) end() {
	m := l.member
	l.release()
	m.leader = nil
	m.retainIndex.Store(math.MaxUint64)
	m.logger.Debug("stopped leading", "term", l.Term)
	if !m.election.isLeaderAlive() {
		m.election.campaignAt, m.election.awaitedSyncCount = m.now()+successorTimeout+m.host.RandomDuration(campaignTimeout), syncsPerExchange
	}
	var successor keyspace.NodeID
	if l.transfer.isTransferring {
		successor = l.transfer.target.Node()
	}
	m.machine.EndLeadership(successor)
}

// Close ends the member's leadership, if any. The member must not be used afterwards.
func (m *Member) Close() {
	if m.leader != nil {
		m.leader.end()
	}
}

// RaiseToFloor starts the term above every timestamp that an earlier leader could have used (T4), once
// all earlier entries are applied. If it returns true, the caller must propose an entry with HighWater.
func (l *Leader) RaiseToFloor() bool {
	m := l.member
	if l.Phase != PhaseApplying || m.state.AppliedTerm != l.Term {
		return false
	}
	// safeguard: floor
	floor := max(hlc.Timestamp(m.state.AppliedTimestamp), m.binding.getVoteFloor())
	if conditions := m.host.Conditions(); conditions.Peers.IsFloorPremature(floor, conditions.Now) {
		return false
	}
	l.Phase, l.HighWater = PhaseFlooring, floor+1
	return true
}

// ObserveAppliedProposal starts PhaseServing if the proposal was the floor.
func (l *Leader) ObserveAppliedProposal() {
	if l.Phase == PhaseFlooring {
		l.Phase, l.member.catchUpIndex = PhaseServing, l.member.state.AppliedIndex
	}
}

// Propose appends an entry. next is nil unless the entry changes the members.
func (l *Leader) Propose(data []byte, next *wire.Descriptor) {
	m := l.member
	m.config.Counters.EntriesProposed.Add(1)
	var err error
	if next != nil {
		err = m.raft.ProposeConfChange(makeConfChange(m.state.Shard, next, data))
	} else {
		err = m.raft.Propose(data)
	}
	if err != nil {
		// Raft stopped leading earlier in this cycle, and observeRole will end the leadership.
		m.logger.Debug("proposal dropped", "error", err)
	}
}

// RequestReadIndex starts a round trip to a majority, whose result carries context.
func (l *Leader) RequestReadIndex(context []byte) { l.member.raft.ReadIndex(context) }

// HasAppliedCommitIndex reports whether every entry that was committed at the last Prepare or Finish is applied.
func (l *Leader) HasAppliedCommitIndex() bool {
	return l.member.commitIndex <= l.member.state.AppliedIndex
}

// Tick runs the leader's timers, and may end the leadership. It returns false while the leader transfers leadership, steps down or drains.
func (l *Leader) Tick() bool {
	conditions, now := l.member.host.Conditions(), l.member.now()
	if l.hasQuorum() {
		l.quorumLostAt = 0
	} else if l.quorumLostAt == 0 {
		l.quorumLostAt, l.nextSyncAt = now, 0
	}
	if l.spaceLostAt != 0 && l.member.HasQuorumWithSpace(0) {
		l.spaceLostAt = 0
	}
	if now >= l.nextSyncAt && l.Phase != PhaseTransfer {
		l.syncFollowers()
	}
	switch {
	case l.Phase == PhaseTransfer:
		if now >= l.transfer.deadline+syncsPerExchange*l.member.getMajoritySyncLatency() {
			l.stepDown()
		}
	case !conditions.IsClockHealthy():
		l.checkClock()
	case l.quorumLostAt != 0 && now-l.quorumLostAt > quorumTimeout+3*conditions.Peers.RoundTrip:
		l.transferOrStepDown("it has no majority of live voters whose clocks agree with its own")
	case l.member.isDiskStalled():
		// Without a successor the followers still commit, so merges, repairs and cleanup must continue.
		return !l.TransferLeadershipIfPossible("its disk is stalled")
	case conditions.IsDraining:
		l.TransferLeadershipIfPossible("its node is stopping")
	case conditions.HasHungRead && l.member.state.Merge == nil && l.TransferLeadershipIfPossible("a read of a file has hung on its node"):
	case conditions.IsDegraded && l.shedLeadership():
	case conditions.IsDiskFull && l.member.HasQuorumWithSpace(0) && l.tryTransfer(l.chooseSuccessor(false), "its disk is full"):
	default:
		return true
	}
	return false
}

func (l *Leader) checkClock() {
	if !l.member.host.Conditions().IsClockHealthy() && l.Phase != PhaseTransfer {
		l.transferOrStepDown("the cluster does not accept its clock")
	}
}

func (l *Leader) isIdle() bool {
	m, conditions := l.member, l.member.host.Conditions()
	return l.Phase == PhaseServing && conditions.IsClockHealthy() && !conditions.IsDiskStalled && !conditions.IsDraining &&
		!conditions.IsDegraded && l.quorumLostAt == 0 && l.isSettled() && m.state.Shard.IsStable()
}

// release frees the followers, and passes on HighWater in place of the ceiling, so that the successor's timestamps do not jump.
func (l *Leader) release() {
	b := l.member.binding
	// safeguard: T5-release-carries-high-water
	b.raiseFloor(l.HighWater)
	b.ledTerm, b.releasedTerm = l.Term, max(b.releasedTerm, l.Term)
	b.sendRelease(l.transfer.isTransferring)
}

// stepDown ends the term. Raft has no call for that, but yields to any message from a later term.
func (l *Leader) stepDown() {
	m := l.member
	l.transfer.isTransferring = false
	m.stepRaft(NewRaftMessage(raftpb.MsgAppResp, m.id, m.id, l.Term+1))
	m.observeRole()
}
