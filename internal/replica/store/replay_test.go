package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestReplayOfManyShardsTakesSeveralCycles(t *testing.T) {
	const shardCount, valueBytes = 12, 1 << 20
	runWithStore(t, func(f *storeFixture) {
		w := f.store.workers[0]
		var slots []*slot
		var appliedCounts []int
		var countApplied func()
		countApplied = func() {
			appliedCount := 0
			for _, slot := range slots {
				if consensus.HasAppliedEntry(slot.replica.State()) {
					appliedCount++
				}
			}
			if appliedCounts = append(appliedCounts, appliedCount); len(appliedCounts) < shardCount {
				w.post(input{action: countApplied})
			}
		}
		openReplicas := func() {
			for index := range shardCount {
				descriptor := w.slots[testShard].replica.State().Shard.CloneVT()
				descriptor.ShardId = uint64(100 + index)
				state, slot := consensus.NewState(descriptor), w.getSlot(descriptor.ID())
				require.NoError(f, w.openReplica(slot, mvcc.StoredShard{State: state}))
				put := &wire.Mutation{TenantId: 1, Key: []byte{byte(index)}, Value: make([]byte, valueBytes), Timestamp: 1}
				entry := &raftpb.Entry{Index: new(state.AppliedIndex + 1), Term: new(state.AppliedTerm), Data: wire.Marshal(&wire.Command{Ceiling: 1, Mutations: []*wire.Mutation{put}})}
				slot.log.Append(nil, []*raftpb.Entry{entry})
				w.reopenWithCommit(slot, state, entry.GetIndex())
				slots = append(slots, slot)
			}
			w.post(input{action: countApplied})
		}
		f.runUnlocked(func() { w.post(input{action: openReplicas}) })
		f.advanceTime()
		require.Equal(f, []int{4, 8, 12}, appliedCounts[:3], "shards that have applied their entry after each cycle")
	})
}
