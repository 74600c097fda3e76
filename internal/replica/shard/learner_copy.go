package shard

import (
	"fmt"
	"strings"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRepeatedCopies attempts may fail after their first chunk before a further attempt stops counting as progress.
	maxRepeatedCopies = 2
	// maxCauseLength bounds the error of a peer in a report, in characters.
	maxCauseLength = 300
)

var (
	learnerUnreachable = &wire.LearnerProblem{Cause: "the leader receives no heartbeats from it", IsUnreachable: true}
	learnerSilent      = &wire.LearnerProblem{Cause: "it has not answered the leader"}
)

// learnerCopy is what a leader knows about the snapshots that it has started for one learner.
type learnerCopy struct {
	learner keyspace.ReplicaID
	// hasChunk is set once the present attempt has delivered data. repeatedCount attempts have failed after that.
	hasChunk      bool
	repeatedCount int
	// problem is the last failure, unless progress has followed it.
	problem *wire.LearnerProblem
}

// getLearnerCopy returns nil unless this replica leads, and to is its newest learner.
func (r *Replica) getLearnerCopy(to *wire.Replica) *learnerCopy {
	if r.leader == nil || r.state.Shard.FindNewestLearner().ID() != to.ID() {
		return nil
	}
	current := &r.leader.descriptorChanger.learnerCopy
	if current.learner != to.ID() {
		*current = learnerCopy{learner: to.ID()}
	}
	return current
}

// RecordSnapshotProgress follows the start of a transfer to a member, and with hasChunk each chunk that the member has taken.
func (r *Replica) RecordSnapshotProgress(to *wire.Replica, hasChunk bool) {
	if current := r.getLearnerCopy(to); current != nil {
		if current.hasChunk = hasChunk; hasChunk && current.repeatedCount < maxRepeatedCopies {
			current.problem = nil
		}
	}
}

// RecordSnapshotResult follows the end of a transfer. failure is nil if the member has installed it, or is busy with another.
func (r *Replica) RecordSnapshotResult(to *wire.Replica, failure error) {
	switch current := r.getLearnerCopy(to); {
	case current == nil:
	case failure == nil:
		current.problem = nil
	default:
		if current.hasChunk {
			current.repeatedCount++
		}
		current.problem = &wire.LearnerProblem{Cause: strings.ToValidUTF8(fmt.Sprintf("its copy failed: %.*s", maxCauseLength, failure.Error()), "?")}
	}
}

// CanAppendTo reports whether this replica leads, and can bring member up to date from its log.
func (r *Replica) CanAppendTo(member *wire.Replica) bool {
	if r.leader == nil {
		return false
	}
	_, isKnown := r.leader.MeasureLag(member)
	return isKnown
}

// findLearnerProblem is for a leader whose newest learner lacks its snapshot. The result is immutable.
func (r *Replica) findLearnerProblem(learner *wire.Replica) *wire.LearnerProblem {
	switch current := &r.leader.descriptorChanger.learnerCopy; {
	case !r.Member.IsAlive(learner):
		return learnerUnreachable
	case current.learner != learner.ID():
		return learnerSilent
	default:
		return current.problem
	}
}
