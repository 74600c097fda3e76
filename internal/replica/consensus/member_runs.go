package consensus

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A machine's boot memory cannot show that a copy of its data directory has run on another machine (R5).
// The members that answered the copy's recovery have observed that run, and refuse the original. A voter that is
// promoted later may never hear from the copy, so the promotion records each member's run as the leader knows it.

// lacksRecordedRun reports whether state records a run of node that history does not include.
func lacksRecordedRun(state *wire.ShardState, node keyspace.NodeID, history lease.RunHistory) bool {
	for _, recorded := range state.MemberRuns {
		if recorded.NodeId == uint64(node) {
			// safeguard: R5-recorded-run
			return !history.Includes(recorded)
		}
	}
	return false
}

// ListMemberRuns returns the runs that an entry which promotes a learner must record.
func (l *Leader) ListMemberRuns() (runs []*wire.ObservedSync) {
	m, peers := l.member, l.member.host.Conditions().Peers
	for _, member := range m.state.Shard.Replicas {
		history := peers.GetPeer(member.Node()).Runs
		if member.ID() == m.id {
			history = peers.Runs
		}
		if len(history) > 0 && !lacksRecordedRun(m.state, member.Node(), history) {
			runs = append(runs, history.MakeFirstSync(member.Node()))
		}
	}
	return runs
}

// MergeMemberRuns returns the latest run of each member of descriptor, in a new slice.
func MergeMemberRuns(descriptor *wire.Descriptor, first, second []*wire.ObservedSync) (merged []*wire.ObservedSync) {
	for _, member := range descriptor.Replicas {
		var latest *wire.ObservedSync
		for _, run := range slices.Concat(first, second) {
			if run.NodeId == member.NodeId && run.Sequence > latest.GetSequence() {
				latest = run
			}
		}
		if latest != nil {
			merged = append(merged, latest)
		}
	}
	return merged
}
