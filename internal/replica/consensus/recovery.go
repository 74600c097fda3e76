package consensus

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A node cannot tell from its disk whether that disk is an older one. It may have forgotten entries,
// votes and ceilings, and a majority of it and a lagging member would then undo them. So without proof
// to the contrary (R1) a member assumes that it has forgotten, and goes through three states:
//
//  1. Silent. It exchanges no Raft message, and asks the other members for their terms, logs and floors.
//  2. Bounded, once all of them have answered (R2). Every quorum that counted this member included another
//     one, so the answers bound what it can have forgotten. It takes their highest term and floor, and
//     votes only for a log that is at least as long as the longest of theirs.
//  3. Confirmed, once it has applied that much itself (R3).
//
// Silent members answer too, so a shard whose nodes have all lost power needs one round trip. A majority
// of answers would not do: a leader that has not answered may still count a forgotten acknowledgement.

const (
	// queryInterval separates a member's rounds of queries. It doubles up to maxQueryShift times while no peer changes.
	queryInterval = 40 * time.Millisecond
	maxQueryShift = 5
)

// RecoveryStatus describes a member that is not confirmed. It is immutable.
type RecoveryStatus struct {
	// AwaitedNodes are the silent nodes without whose answer it cannot take part. A sole voter names its own node.
	AwaitedNodes []keyspace.NodeID
}

// GetAwaitedNodes returns nothing for a nil status.
func (s *RecoveryStatus) GetAwaitedNodes() []keyspace.NodeID {
	if s == nil {
		return nil
	}
	return s.AwaitedNodes
}

type recovery struct {
	member  *Member
	answers answerSet
	status  *RecoveryStatus
	// roundCount rounds of queries were sent under peersVersion.
	roundCount   int
	peersVersion uint64
	nextQueryAt  time.Duration
}

func (r *recovery) isBounded() bool { return r.member.binding.entryBound != nil }

// isCoveredBy reports whether a log that ends with last holds every committed entry that the member may have forgotten.
func (r *recovery) isCoveredBy(last *wire.EntryID) bool {
	return r.isBounded() && last.Compare(r.member.binding.entryBound) >= 0
}

func (r *recovery) getStatus() *RecoveryStatus {
	if r.status == nil {
		r.status = &RecoveryStatus{}
	}
	return r.status
}

// tick keeps asking after the member is bounded. The longest log may have been an unsynced one, which no member holds any more.
func (r *recovery) tick() {
	m, peers := r.member, r.member.host.Conditions().Peers
	if r.peersVersion != peers.Version {
		r.peersVersion, r.roundCount, r.nextQueryAt = peers.Version, 0, min(r.nextQueryAt, m.now()+queryInterval)
	}
	if m.now() < r.nextQueryAt {
		return
	}
	r.nextQueryAt = m.now() + queryInterval<<min(r.roundCount, maxQueryShift)
	r.roundCount++
	r.answers = slices.DeleteFunc(r.answers, func(answer receivedAnswer) bool { return !peers.GetPeer(answer.node).IsAlive() })
	query := &wire.RecoveryQuery{BootId: uint64(peers.Runs.GetBoot()), Monotonic: int64(m.now())}
	for _, other := range slices.Concat(m.state.Shard.Replicas, m.unlisted) {
		if other.ID() != m.id {
			m.host.SendMessage(other.Node(), m.state.Shard.ID(), newControlMessage(m.id, other.ID(), &wire.ReplicaMessage{RecoveryQuery: query}))
		}
	}
	r.evaluateAnswers()
}

func (r *recovery) receiveAnswer(from keyspace.NodeID, sender keyspace.ReplicaID, answer *wire.RecoveryAnswer) {
	m := r.member
	// safeguard: R2-own-query
	if lease.BootID(answer.Query.GetBootId()) != m.host.Conditions().Peers.Runs.GetBoot() {
		return
	}
	for _, other := range answer.Shard.GetReplicas() {
		if !m.state.Shard.HasRemoved(other.ID()) && other.Node() != m.config.Node {
			m.recordSender(other.ID(), other.Node())
		}
	}
	r.answers.record(receivedAnswer{RecoveryAnswer: answer, node: from, id: sender}, m.now())
	r.evaluateAnswers()
}

// evaluateAnswers bounds the member, or lowers its bound, if the answers are complete.
func (r *recovery) evaluateAnswers() {
	m := r.member
	own := m.describeLog()
	if own == nil {
		return
	}
	bound, awaited := r.answers.computeBound(m.host, receivedAnswer{RecoveryAnswer: own, node: m.config.Node, id: m.id})
	// A bounded member still waits if only a silent one has the longest log.
	if r.isCoveredBy(own.LastEntry) || m.election.isLeaderAlive() {
		awaited = nil
	}
	if !slices.Equal(awaited, r.getStatus().AwaitedNodes) {
		r.status = &RecoveryStatus{AwaitedNodes: awaited}
	}
	if bound == nil {
		return
	}
	if !r.isBounded() {
		m.binding.raiseFloor(hlc.Timestamp(bound.Floor))
		r.enterTerm(bound.Term)
	}
	// safeguard: R2-falling-bound
	if !r.isCoveredBy(bound.LastEntry) {
		m.binding.entryBound = bound.LastEntry
	}
	r.confirmIfApplied()
}

// enterTerm raises the term to at least term, in which the member may have voted for any candidate.
func (r *recovery) enterTerm(term uint64) {
	m := r.member
	hardState := m.log.HardState()
	if hardState.Term < term || hardState.Vote == 0 {
		// safeguard: R2-term
		hardState.Term, hardState.Vote = max(hardState.Term, term), uint64(m.id)
	}
	m.log.Append(&hardState, nil)
	if err := m.startRaft(); err != nil {
		m.host.Fail(err)
	}
}

func (r *recovery) confirmIfApplied() {
	m := r.member
	// safeguard: R3-applied-entry
	if !r.isCoveredBy(&wire.EntryID{Index: m.state.AppliedIndex, Term: m.state.AppliedTerm}) {
		return
	}
	// A frozen shard's keys may have passed to shards that this disk has forgotten.
	// safeguard: R3-frozen-shard
	if !m.state.Merge.IsFrozen() {
		m.host.ConfirmSpan(m.state.Shard.Span(), m.binding.floor)
		m.recovery = nil
	}
}

// ObserveMerge follows the StateMachine's extension of the span. The absorbed shard was sealed, so its span needs no recovery.
func (m *Member) ObserveMerge() {
	if m.recovery == nil {
		m.host.ConfirmSpan(m.state.Shard.Span(), 0)
	}
}
