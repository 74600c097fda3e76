package placement

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// LearnerTimeout is how long a learner may take to become a voter. It doubles with each consecutive
	// timeout of one shard, so that a copy that is only slow finishes in the end.
	LearnerTimeout      = 10 * time.Minute
	maxTimeoutDoublings = 6
)

// LearnerProgress times a shard's learners. A new controller starts it again.
type LearnerProgress struct {
	// learner is that of the shard's descriptor, first seen at addedAt, or nil.
	learner *wire.Replica
	addedAt time.Time
	// stalledNode had the last of timeoutCount learners that timed out since the last promotion, or is 0.
	stalledNode  keyspace.NodeID
	timeoutCount int
}

// HasLearner reports whether the shard has a learner now.
func (l *LearnerProgress) HasLearner() bool { return l.learner != nil }

func (l *LearnerProgress) getTimeout() time.Duration {
	return LearnerTimeout << min(l.timeoutCount, maxTimeoutDoublings)
}

// HasTimedOut reports whether the current learner has passed its deadline.
func (l *LearnerProgress) HasTimedOut(now time.Time) bool {
	return l.learner != nil && now.Sub(l.addedAt) >= l.getTimeout()
}

// ObserveDescriptor takes each new descriptor of the shard.
func (l *LearnerProgress) ObserveDescriptor(descriptor *wire.Descriptor, now time.Time) {
	if l.learner != nil {
		switch current := descriptor.FindByID(l.learner.ID()); {
		case current == nil && l.HasTimedOut(now):
			l.stalledNode = l.learner.Node()
			l.timeoutCount++
		case current == nil:
		case current.Role == wire.Role_ROLE_LEARNER:
			return
		default:
			*l = LearnerProgress{}
		}
	}
	l.learner, l.addedAt = nil, now
	if changing := findChangingReplica(descriptor); changing != nil && changing.Role == wire.Role_ROLE_LEARNER {
		l.learner = changing
	}
}

// FindStalledNode returns the node of the current learner if it has timed out, or else of the last one that did.
func (l *LearnerProgress) FindStalledNode(now time.Time) keyspace.NodeID {
	if l.HasTimedOut(now) {
		return l.learner.Node()
	}
	return l.stalledNode
}

// DescribeStalledLearner returns the warning for a learner on node that has timed out.
func DescribeStalledLearner(shard *wire.Descriptor, node keyspace.NodeID) string {
	return fmt.Sprintf("a new replica of shard %d on node %d did not catch up within %v, so the copy starts again; "+
		"check that node's disk and its connection to the shard's leader", shard.ShardId, node, LearnerTimeout)
}
