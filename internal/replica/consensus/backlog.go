package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// MaxBacklogBytes is the most that one response of a follower can make a leader send.
const MaxBacklogBytes = maxInflightBytes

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
		if id == response.GetFrom() && progress.State == tracker.StateProbe {
			index, isFound = max(progress.Next-1, response.GetIndex()), true
		}
	})
	return index, isFound
}
