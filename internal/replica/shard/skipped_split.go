package shard

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/wire"
)

// Until the right half of a split has committed an entry, its keys may be on a majority only as the left half's
// unsplit data and a logged split entry. No replica may discard those. A snapshot's receiver therefore applies a
// logged split first, and the left half neither removes a replica nor splits again until then. Even then an acknowledging
// node may have applied the split only in memory. Its log has the commit index, so no replica is destroyed or replaced below that.

// maxRecordedSplits bounds ShardState.Splits, which is written with every applied batch. Safety needs only the last one.
const maxRecordedSplits = 16

// Establishment is what a node knows about a right neighbour: the half that a split created, or a merge's partner.
type Establishment int

const (
	// EstablishmentUnknown means that the node has never had state for the shard.
	EstablishmentUnknown Establishment = iota
	// EstablishmentPending means that the node's replica has applied no entry yet.
	EstablishmentPending
	// EstablishmentComplete means that the shard has committed an entry, so a majority of its replicas had state.
	EstablishmentComplete
)

func (d *shardData) getSplitOffEstablishment() Establishment {
	if d.state.SplitOffShardId == 0 {
		return EstablishmentComplete
	}
	return d.host.GetEstablishment(keyspace.ShardID(d.state.SplitOffShardId))
}

func (d *shardData) awaitsSplitOffShard() bool {
	// safeguard: S1-wait-for-right-half
	return d.getSplitOffEstablishment() != EstablishmentComplete
}

func (d *shardData) describeSplitOffWait() *wire.Response {
	return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "shard %d cannot change before shard %d, which it split off, has committed an entry",
		d.state.Shard.ShardId, d.state.SplitOffShardId)
}

// dependsOnSplitOffShard reports whether call must wait while awaitsSplitOffShard holds.
func dependsOnSplitOffShard(call *Call) bool {
	return call.Request.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS || call.Request.Operation == wire.Operation_OPERATION_SPLIT
}

// transferLeadershipIfNeighbourIsMissing covers a leader that skipped a split by a snapshot, and may never get the right half.
// It can learn neither that this half is established, nor how it decided a merge.
func (r *descriptorChanger) transferLeadershipIfNeighbourIsMissing() {
	awaitsSplit := r.getSplitOffEstablishment() == EstablishmentUnknown && slices.ContainsFunc(r.leader.writes, dependsOnSplitOffShard)
	merge := r.state.Merge
	awaitsMerge := merge != nil && !merge.IsFrozen() && r.host.GetEstablishment(merge.Partner.ID()) == EstablishmentUnknown
	// safeguard: S1-transfer-for-split, S2-transfer-for-merge
	if r.leader.isServing() && (awaitsSplit || awaitsMerge) {
		r.leader.TransferLeadershipIfPossible("its node has no replica of the right neighbour that it waits for")
	}
}

// recordSplit allocates a new slice, because copies of the state may share the previous one.
func (d *shardData) recordSplit(entry *raftpb.Entry) {
	retained := d.state.Splits[max(0, len(d.state.Splits)-maxRecordedSplits+1):]
	d.state.Splits = slices.Concat(retained, []*wire.EntryID{{Index: entry.GetIndex(), Term: entry.GetTerm()}})
}

// FindUnappliedSplit returns the index of the last split in the committed state that the replica has logged
// but not applied, or 0. A snapshot of state would clear the right half's keys, although this replica may be
// part of the only majority that holds them.
func (r *Replica) FindUnappliedSplit(state *wire.ShardState) uint64 {
	for _, split := range slices.Backward(state.Splits) {
		if split.Index > r.state.AppliedIndex && consensus.HasEntry(r.log, split.Index, split.Term) {
			return split.Index
		}
	}
	return 0
}
