package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestAcknowledgementOfASnapshotResumesABacklog(t *testing.T) {
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(initialIndex)), Term: new(uint64(initialTerm)), ConfState: &raftpb.ConfState{Voters: []uint64{1}, Learners: []uint64{2}},
	}}))
	require.NoError(t, storage.SetHardState(&raftpb.HardState{Term: new(uint64(initialTerm)), Commit: new(uint64(initialIndex))}))
	node, err := raft.NewRawNode(&raft.Config{ID: 1, HeartbeatTick: 1, ElectionTick: 2, Storage: storage, Applied: initialIndex, MaxInflightMsgs: 1})
	require.NoError(t, err)
	require.NoError(t, node.Campaign())
	node.Advance(node.Ready())
	m := &Member{raft: node, leader: &Leader{Term: initialTerm + 1}}

	rejection := NewRaftMessage(raftpb.MsgAppResp, 2, 1, m.leader.Term)
	rejection.Reject, rejection.Index = new(true), new(uint64(initialIndex))
	m.stepRaft(rejection)
	_, isFound := m.FindBacklog(NewRaftMessage(raftpb.MsgHeartbeatResp, 2, 1, m.leader.Term))
	require.False(t, isFound, "Raft sends nothing while it waits for a snapshot")

	acknowledgement := NewRaftMessage(raftpb.MsgAppResp, 2, 1, m.leader.Term)
	acknowledgement.Index = new(uint64(initialIndex))
	index, isFound := m.FindBacklog(acknowledgement)
	require.True(t, isFound)
	require.EqualValues(t, initialIndex, index)
}
