package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// queryReplica returns the answer to a recovery query from run boot of node 2, or nil.
func (f *storeFixture) queryReplica(shard keyspace.ShardID, boot lease.BootID) *wire.RecoveryAnswer {
	query := &wire.ReplicaMessage{FromReplicaId: 2, ToReplicaId: 1, RecoveryQuery: &wire.RecoveryQuery{BootId: uint64(boot)}}
	for _, control := range f.deliverMessage(shard, boot, consensus.Message{Control: query}) {
		if control.RecoveryAnswer != nil {
			return control.RecoveryAnswer
		}
	}
	return nil
}

func (f *storeFixture) removeReplica() {
	f.runUnlocked(func() {
		f.store.ObserveDescriptor(&wire.Descriptor{ShardId: testShard, StartKey: keyspace.FullSpan().Start, NextReplicaId: 4})
	})
}

func TestQueuedMessageOfAnEarlierRunIsDropped(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		earlierBoot := f.livePeers[2].GetBoot()
		f.startPeer(2)
		f.advanceTime()
		require.Nil(f, f.queryReplica(testShard, earlierBoot), "the message was delivered")
		require.NotNil(f, f.queryReplica(testShard, f.livePeers[2].GetBoot()))
	})
}

func TestNodeAnswersForAnAbsentReplicaOnlyWithoutALog(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		const unknownShard, unappliedShard = testShard + 1, testShard + 2
		boot := f.livePeers[2].GetBoot()
		require.False(f, f.queryReplica(unknownShard, boot).IsDestroyed)
		f.config.Log.OpenGroup(raftlog.GroupID{Shard: unappliedShard, Replica: 1}).Reset(20, 7, raftlog.HardState{Term: 7})
		require.Nil(f, f.queryReplica(unappliedShard, boot), "the answer omits a log")
		f.removeReplica()
		require.True(f, f.queryReplica(testShard, boot).IsDestroyed, "the answer omits the destruction")
	})
}

func TestCommitIndexBeyondTheLogStopsTheStore(t *testing.T) {
	runWithStore(t, func(f *storeFixture) {
		f.reboot()
		f.advanceTime()
		heartbeat := consensus.NewRaftMessage(raftpb.MsgHeartbeat, 2, 1, 7)
		heartbeat.Commit = new(uint64(20))
		f.deliverMessage(testShard, f.livePeers[2].GetBoot(), consensus.Message{Raft: heartbeat})
		require.ErrorIs(f, f.failure, consensus.ErrRolledBack, "the store kept running")
	})
}
