package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// LeaderStatus is a serving leader's view of its shard.
type LeaderStatus struct {
	CommitIndex uint64
	HighWater   hlc.Timestamp
	Ceiling     hlc.Timestamp
	HasLease    bool
	// Voters lists those on live nodes that are not stopping. It may include the leader.
	Voters []VoterStatus
}

// VoterStatus is a leader's view of one voter.
type VoterStatus struct {
	Node keyspace.NodeID
	// MatchIndex is the last entry that the voter has synced.
	MatchIndex uint64
	// GrantLag is how far its grant is behind the leader's clock. It has a meaning only with HasGrant.
	GrantLag time.Duration
	// HasGrant is set if the voter is bound to the leader's term (B2), and its clock is verified and agrees with the leader's.
	HasGrant bool
}

// GetLeaderStatus returns nil unless the member is a leader in PhaseServing.
func (m *Member) GetLeaderStatus() *LeaderStatus {
	l, conditions := m.leader, m.host.Conditions()
	if l == nil || l.Phase != PhaseServing {
		return nil
	}
	status := &LeaderStatus{CommitIndex: m.commitIndex, HighWater: l.HighWater, Ceiling: l.GetCeiling(), HasLease: l.HasLease()}
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := m.state.Shard.FindByID(keyspace.ReplicaID(id))
		if !member.IsVoter() || !m.IsAlive(member) {
			return
		}
		isDraining, isClockHealthy := conditions.IsDraining, conditions.IsClockHealthy()
		if peer := m.getPeer(member.Node()); member.ID() != m.id {
			isDraining, isClockHealthy = peer.IsDraining, !peer.ClockUnhealthy
		}
		if grant, isBound := l.findGrant(member); !isDraining {
			status.Voters = append(status.Voters, VoterStatus{
				Node: member.Node(), MatchIndex: progress.Match, GrantLag: conditions.Now.Timestamp().Sub(grant.Ceiling),
				HasGrant: isBound && grant.Ceiling != 0 && isClockHealthy && m.AgreesWithClock(member),
			})
		}
	})
	return status
}
