package controller

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// learnerTimeout is how long a learner may take to become a voter. It doubles with each consecutive
	// timeout of one shard, so that a copy that is only slow finishes in the end.
	learnerTimeout      = 10 * time.Minute
	maxTimeoutDoublings = 6
)

// learnerProgress times a shard's learners. A new controller starts it again.
type learnerProgress struct {
	// learner is that of the shard's descriptor, first seen at addedAt, or nil.
	learner *wire.Replica
	addedAt time.Time
	// stalledNode had the last of timeoutCount learners that timed out since the last promotion, or is 0.
	stalledNode  keyspace.NodeID
	timeoutCount int
}

func (l *learnerProgress) getTimeout() time.Duration {
	return learnerTimeout << min(l.timeoutCount, maxTimeoutDoublings)
}

func (l *learnerProgress) hasTimedOut(now time.Time) bool {
	return l.learner != nil && now.Sub(l.addedAt) >= l.getTimeout()
}

func (l *learnerProgress) observeDescriptor(descriptor *wire.Descriptor, now time.Time) {
	if l.learner != nil {
		switch current := descriptor.FindByID(l.learner.ID()); {
		case current == nil && l.hasTimedOut(now):
			l.stalledNode = l.learner.Node()
			l.timeoutCount++
		case current == nil:
		case current.Role == wire.Role_ROLE_LEARNER:
			return
		default:
			*l = learnerProgress{}
		}
	}
	l.learner, l.addedAt = nil, now
	if changing := findChangingReplica(descriptor); changing != nil && changing.Role == wire.Role_ROLE_LEARNER {
		l.learner = changing
	}
}

// findStalledNode returns the node of the current learner if it has timed out, or else of the last one that did.
func (l *learnerProgress) findStalledNode(now time.Time) keyspace.NodeID {
	if l.hasTimedOut(now) {
		return l.learner.Node()
	}
	return l.stalledNode
}

func describeStalledLearner(shard *wire.Descriptor, node keyspace.NodeID) string {
	return fmt.Sprintf("a new replica of shard %d on node %d did not catch up within %v, so the copy starts again; "+
		"check that node's disk and its connection to the shard's leader", shard.ShardId, node, learnerTimeout)
}

// listStalledLearners describes the first shards that are repeating a copy, or are about to.
func (l shardList) listStalledLearners(now time.Time) (warnings []string) {
	for _, shard := range l {
		if node := shard.learners.findStalledNode(now); node != 0 && shard.learners.learner != nil && len(warnings) < maxListedShards {
			warnings = append(warnings, describeStalledLearner(shard.route.Shard, node))
		}
	}
	return warnings
}
