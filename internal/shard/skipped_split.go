package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxRecordedSplits bounds ShardState.Splits, which is written with every applied batch.
const maxRecordedSplits = 16

// recordSplit allocates a new slice, because copies of the state may share the previous one.
func (r *Replica) recordSplit(entry *raftpb.Entry) {
	retained := r.state.Splits[max(0, len(r.state.Splits)-maxRecordedSplits+1):]
	r.state.Splits = slices.Concat(retained, []*wire.EntryID{{Index: entry.GetIndex(), Term: entry.GetTerm()}})
}

// FindUnappliedSplit returns the index of the last split in the committed state that the replica has logged
// but not applied, or 0. A snapshot of state would clear the right half's keys, although this replica may be
// part of the only majority that holds them.
func (r *Replica) FindUnappliedSplit(state *wire.ShardState) uint64 {
	for _, split := range slices.Backward(state.Splits) {
		if split.Index > r.state.AppliedIndex && r.hasEntry(split.Index, split.Term) {
			return split.Index
		}
	}
	return 0
}

// CloneStored returns the applied state and fences, from which Open can reopen the replica.
func (r *Replica) CloneStored() mvcc.StoredShard {
	return mvcc.StoredShard{State: r.state.CloneVT(), Fences: r.listFences(r.state.Shard.Span())}
}
