package placement

import (
	"cmp"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A move can stall for many reasons that the controller cannot see, such as two clocks that disagree only with each other.
// It therefore judges progress, and only passes causes on: see journal/decisions/move-operator.md.

const (
	// CopyTimeout is how long a learner may take to receive its Raft snapshot, which may wait behind others.
	CopyTimeout = 10 * time.Minute
	// StepTimeout is how long a copy may have a problem, and the rest of a move may make no progress. A leader delays a doubtful promotion by half as much.
	StepTimeout = 20 * time.Second
	// Both double with each consecutive timeout of one shard, which bounds the copies that are repeated in vain.
	maxTimeoutDoublings = 6
)

// MoveOperator follows one shard's change of nodes, and holds the deadline for its next progress.
// A new controller forgets it, which leaves a valid placement, and starts the deadline of a learner again.
type MoveOperator struct {
	// Destination holds the nodes that the shard is moving to, one replica at a time. It is nil for a single replacement.
	Destination []keyspace.NodeID
	// learner is the newest of the shard's descriptor, or nil.
	learner *wire.Replica
	// lowestLag is the fewest entries that the learner has lacked in term. term is 0 until the learner has its snapshot.
	lowestLag, term uint64
	progressAt      time.Time
	// problem is the last that the leader of problemTerm has reported, or nil. It has reported one without interruption since problemSince.
	problem      *wire.LearnerProblem
	problemSince time.Time
	// firstTerm is that of the first report of the learner, or 0.
	problemTerm, firstTerm uint64
	// stalledNode had the last of timeoutCount learners that timed out since the last promotion, or is 0.
	stalledNode  keyspace.NodeID
	timeoutCount int
	// stallCause is that learner's problem, or "".
	stallCause string
}

// SetDestination takes the Destination of each Action. Repeating an action is no progress.
func (m *MoveOperator) SetDestination(destination []keyspace.NodeID, now time.Time) {
	if destination != nil && m.Destination == nil {
		m.progressAt = now
	}
	m.Destination = destination
}

// ObserveDescriptor takes each new descriptor of the shard.
func (m *MoveOperator) ObserveDescriptor(descriptor *wire.Descriptor, now time.Time) {
	if m.learner != nil {
		switch current := descriptor.FindByID(m.learner.ID()); {
		case current == nil && m.HasTimedOut(now):
			m.stalledNode, m.stallCause = m.learner.Node(), m.problem.GetCause()
			m.timeoutCount++
		case current == nil:
		case current.ID() == descriptor.FindNewestLearner().ID():
			return
		case current.Role == wire.Role_ROLE_LEARNER:
		default:
			m.stalledNode, m.timeoutCount = 0, 0
		}
	}
	m.learner, m.term, m.progressAt = descriptor.FindNewestLearner(), 0, now
	m.problem, m.firstTerm = nil, 0
}

// ObserveProblem takes the wire.ShardReport.LearnerProblem of the leader of term, which may be nil.
func (m *MoveOperator) ObserveProblem(problem *wire.LearnerProblem, term uint64, now time.Time) {
	if m.problem == nil || term != m.problemTerm {
		m.problemSince = now
	}
	m.problem, m.problemTerm, m.firstTerm = problem, term, cmp.Or(m.firstTerm, term)
}

// NeedsOtherLeader reports whether the only leader that the learner has had cannot reach it.
func (m *MoveOperator) NeedsOtherLeader() bool {
	return m.problem.GetIsUnreachable() && m.problemTerm == m.firstTerm
}

// ObserveLag takes the wire.ShardReport.LearnerLag of the leader of term. A new leader judges a promotion anew.
func (m *MoveOperator) ObserveLag(lag, term uint64, now time.Time) {
	if m.learner != nil && (term > m.term || lag < m.lowestLag) {
		m.lowestLag, m.term, m.progressAt = lag, term, now
	}
}

// HasTimedOut reports whether the shard has a learner or a destination, and has passed its deadline.
func (m *MoveOperator) HasTimedOut(now time.Time) bool {
	timeout, doublingCount := StepTimeout, min(m.timeoutCount, maxTimeoutDoublings)
	if m.learner != nil && m.problem != nil && now.Sub(m.problemSince) >= StepTimeout<<doublingCount {
		return true
	}
	if m.learner != nil && m.term == 0 {
		timeout = CopyTimeout
	}
	return (m.learner != nil || m.Destination != nil) && now.Sub(m.progressAt) >= timeout<<doublingCount
}

// HasLearner reports whether the shard has a learner now.
func (m *MoveOperator) HasLearner() bool { return m.learner != nil }

// HasLearnerSnapshot reports whether that learner has received its snapshot.
func (m *MoveOperator) HasLearnerSnapshot() bool { return m.learner != nil && m.term != 0 }

// FindStalledNode returns the node of the current learner if it has timed out, or else of one that did within CopyTimeout of the last progress, or 0.
func (m *MoveOperator) FindStalledNode(now time.Time) keyspace.NodeID {
	switch {
	case m.learner != nil && m.HasTimedOut(now):
		return m.learner.Node()
	case m.learner != nil || now.Sub(m.progressAt) < CopyTimeout:
		return m.stalledNode
	}
	return 0
}

// GetStallCause returns the problem of the learner of FindStalledNode, or "" if its leader has reported none.
func (m *MoveOperator) GetStallCause(now time.Time) string {
	if m.learner != nil && m.HasTimedOut(now) {
		return m.problem.GetCause()
	}
	return m.stallCause
}

// DescribeStalledLearner returns the warning for a learner on node that has timed out. cause may be "".
func DescribeStalledLearner(shard *wire.Descriptor, node keyspace.NodeID, cause string) string {
	return fmt.Sprintf("a new replica of shard %d on node %d stopped making progress toward a voter, so the copy starts again; %s",
		shard.ShardId, node, cmp.Or(cause, "check that node's disk, its clock and its connection to the shard's leader"))
}
