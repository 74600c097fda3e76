package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// Until the right half of a split has committed an entry, its keys may be on a majority only as the left half's
// unsplit data and a logged split entry. No replica may discard those. A snapshot's receiver therefore applies a
// logged split first, and the left half neither removes a replica nor splits again until then.

// maxRecordedSplits bounds ShardState.Splits, which is written with every applied batch. Safety needs only the last one.
const maxRecordedSplits = 16

// Establishment is what a node knows about a shard that a split created.
type Establishment int

const (
	// EstablishmentUnknown means that the node has never had state for the shard.
	EstablishmentUnknown Establishment = iota
	// EstablishmentPending means that the node's replica has applied no entry yet.
	EstablishmentPending
	// Established means that the shard has committed an entry, so a majority of its replicas had state.
	Established
)

func (r *Replica) getSplitOffEstablishment() Establishment {
	if r.state.SplitOffShardId == 0 {
		return Established
	}
	return r.host.GetEstablishment(keyspace.ShardID(r.state.SplitOffShardId))
}

func (r *Replica) awaitsSplitOffShard() bool { return r.getSplitOffEstablishment() != Established }

// handOverIfUninformed covers a leader that skipped the split by a snapshot, and may never get the right half.
func (r *Replica) handOverIfUninformed() {
	isChangeWaiting := slices.ContainsFunc(r.leader.writes, func(call *Call) bool {
		return call.Request.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS
	})
	if isChangeWaiting && r.leader.phase == phaseServing && r.getSplitOffEstablishment() == EstablishmentUnknown {
		r.handOverIfPossible("it cannot tell whether its last split is complete")
	}
}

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
