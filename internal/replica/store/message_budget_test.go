package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/consensus"
)

func TestMessageBudgetDefersEntriesAndKeepsTheOrderOfEachShard(t *testing.T) {
	var budget messageBudget
	large := consensus.Message{Raft: &raftpb.Message{Entries: []*raftpb.Entry{{Data: make([]byte, maxCycleEntryBytes)}}}}
	empty := consensus.Message{Raft: &raftpb.Message{}}
	budget.beginCycle(true)
	require.True(t, budget.admit(envelope{shard: 2, message: large}))
	expected := []envelope{{shard: 3, message: large}, {shard: 3, message: empty}}
	for _, received := range expected {
		require.False(t, budget.admit(received))
	}
	require.True(t, budget.admit(envelope{shard: 4, message: empty}))
	require.True(t, budget.isExhausted())

	require.Equal(t, expected, budget.beginCycle(true))
	for _, received := range expected {
		require.True(t, budget.admit(received))
	}
	require.False(t, budget.hasDeferred())
}

func TestMessageBudgetKeepsAppendsForAWriteRound(t *testing.T) {
	var budget messageBudget
	expected := []envelope{
		{shard: 2, message: consensus.Message{Raft: &raftpb.Message{Entries: []*raftpb.Entry{{}}}}},
		{shard: 2, message: consensus.Message{Raft: &raftpb.Message{}}},
	}
	for _, received := range expected {
		require.Empty(t, budget.beginCycle(false))
		require.False(t, budget.admit(received))
	}
	require.False(t, budget.isExhausted())
	require.Equal(t, expected, budget.beginCycle(true))
}
