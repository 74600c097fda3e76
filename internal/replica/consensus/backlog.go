package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// MaxBacklogBytes is the most that one response of a follower can make a leader send.
const MaxBacklogBytes = maxInflightBytes

// spareVoterTimeout is how long a leader waits for a voter that is down or slow before it relies on a full one.
const spareVoterTimeout = 3 * time.Second

// FindBacklog reports whether response would make this leader resume the appends to a follower, and after which index.
// It is false while the follower receives each entry as it is proposed.
func (m *Member) FindBacklog(response *raftpb.Message) (index uint64, isFound bool) {
	kind := response.GetType()
	if m.leader == nil || response.GetTerm() != m.leader.Term || (kind != raftpb.MsgAppResp && kind != raftpb.MsgHeartbeatResp) {
		return 0, false
	}
	if response.GetReject() {
		return response.GetRejectHint(), true
	}
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch {
		case id != response.GetFrom():
		case progress.State == tracker.StateProbe:
			index, isFound = max(progress.Next-1, response.GetIndex()), true
		case progress.State == tracker.StateSnapshot && response.GetIndex() > progress.Match:
			// The follower has acknowledged a snapshot before its sender has reported the end of the transfer.
			index, isFound = response.GetIndex(), true
		}
	})
	return index, isFound
}

// HasQuorumWithSpace reports whether the voters other than excluded, which may be 0, have a majority that can sync and is not full (S12).
func (p *peers) HasQuorumWithSpace(excluded keyspace.ReplicaID) bool {
	return p.state.Shard.HasQuorum(func(member *wire.Replica) bool {
		return member.ID() != excluded && p.IsAlive(member) && !p.isSlow(p.getSyncLatency(member)) && !p.IsDiskFull(member)
	})
}

// NeedsFullVoter reports whether this leader has no majority with space, other than for a moment. It then refuses puts, and full followers use their reserve.
func (m *Member) NeedsFullVoter() bool {
	l := m.leader
	if l == nil {
		return false
	}
	if m.HasQuorumWithSpace(0) {
		l.spaceLostAt = 0
		return false
	}
	l.spaceLostAt = cmp.Or(l.spaceLostAt, m.now())
	return m.now()-l.spaceLostAt >= spareVoterTimeout || !m.state.Shard.HasQuorum(func(member *wire.Replica) bool { return !m.IsDiskFull(member) })
}

// HasExhaustedPeer reports whether another voter is on a live node without space for deletes.
func (p *peers) HasExhaustedPeer() bool {
	return slices.ContainsFunc(p.state.Shard.Replicas, func(member *wire.Replica) bool {
		return member.ID() != p.id && member.IsVoter() && p.IsDiskFull(member) && p.getPeer(member.Node()).DiskExhausted
	})
}

// IsDiskFull reports whether member is on a live node that is in its reserve.
func (p *peers) IsDiskFull(member *wire.Replica) bool {
	if member.ID() == p.id {
		return p.host.Conditions().IsDiskFull
	}
	peer := p.getPeer(member.Node())
	return peer.DiskFull && peer.IsAlive()
}
