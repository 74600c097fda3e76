package placement

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A move can stall for many reasons that the controller cannot see, such as two clocks that disagree only with each other.
// It therefore judges progress and no cause: see journal/decisions/move-operator.md.

const (
	// CopyTimeout is how long a learner may take to receive its Raft snapshot, which may wait behind others.
	CopyTimeout = 10 * time.Minute
	// StepTimeout is how long the rest of a move may make no progress. A leader delays a doubtful promotion by half as much.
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
	// stalledNode had the last of timeoutCount learners that timed out since the last promotion, or is 0.
	stalledNode  keyspace.NodeID
	timeoutCount int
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
			m.stalledNode = m.learner.Node()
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
}

// ObserveLag takes the wire.ShardReport.LearnerLag of the leader of term. A new leader judges a promotion anew.
func (m *MoveOperator) ObserveLag(lag, term uint64, now time.Time) {
	if m.learner != nil && (term > m.term || lag < m.lowestLag) {
		m.lowestLag, m.term, m.progressAt = lag, term, now
	}
}

// HasTimedOut reports whether the shard has a learner or a destination, and has passed its deadline.
func (m *MoveOperator) HasTimedOut(now time.Time) bool {
	timeout := StepTimeout
	if m.learner != nil && m.term == 0 {
		timeout = CopyTimeout
	}
	return (m.learner != nil || m.Destination != nil) && now.Sub(m.progressAt) >= timeout<<min(m.timeoutCount, maxTimeoutDoublings)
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

// DescribeStalledLearner returns the warning for a learner on node that has timed out.
func DescribeStalledLearner(shard *wire.Descriptor, node keyspace.NodeID) string {
	return fmt.Sprintf("a new replica of shard %d on node %d stopped making progress toward a voter, so the copy starts again; "+
		"check that node's disk, its clock and its connection to the shard's leader", shard.ShardId, node)
}
